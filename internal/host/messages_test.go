package host

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A message is a request that reaches a keeper. A copy for the second path or keeper is counted apart.
func TestInACalmEpochAHostSendsFewMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs, p.PeriodMs = 60_000, 1_800_000 }, testScore)
		keepers := newFiveKeepers(r, false)
		var mu sync.Mutex
		var seen []proto.Message
		messages, copies := map[string]int{}, 0
		for _, k := range keepers.all {
			k.lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
				mu.Lock()
				switch name := strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request"); {
				case name == "StreamBulletins":
				case len(seen) > 0 && proto.Equal(seen[len(seen)-1], request):
					copies++
				default:
					messages[name]++
				}
				seen = append(seen, request)
				mu.Unlock()
				return truth()
			}
		}
		h := r.start(0, Plan{Target: 100 * testScore, Rate: 8}, keepers.install)
		r.settle()
		r.until(working)
		mu.Lock()
		messages, copies = map[string]int{}, 0
		mu.Unlock()
		r.settle()
		r.until(working)
		h.log.wantCalm(t)
		mu.Lock()
		defer mu.Unlock()
		want := map[string]int{"PostClaim": 3, "PostNote": 5, "PostOpening": 1, "GetBriefs": 1, "PostBallot": 1, "Watch": 2, "ReadClocks": 1}
		if !maps.Equal(messages, want) || copies > 12 {
			t.Errorf("it sent %v, and %d copies", messages, copies)
		}
	})
}

func TestAPollingHostThatAwaitsAChallengeSendsOnePollAWaitByEachPath(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const waits, paths = 20, 2
		r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
		keepers := newFiveKeepers(r, true)
		r.start(0, honest, keepers.install)
		time.Sleep(time.Second)
		before := keepers.calls()
		time.Sleep(waits * millis(longestWaitMs))
		if calls := keepers.calls() - before; calls > waits*paths {
			t.Errorf("it made %d calls in %d waits", calls, waits)
		}
	})
}

func TestAPollingHostAsksFewKeepersSeldom(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		// Version 6 made 27, and sent most polls to two more servers.
		const epochs, mostCallsAnEpoch = 3, 40
		r := newRecord(t, equalWeights(2)...)
		keepers := newFiveKeepers(r, true)
		h := r.start(0, honest, keepers.install)
		r.start(1, honest)
		for range epochs {
			r.wantPaid(r.settle(), 0, testScore)
		}
		h.log.wantCalm(t)
		if calls := keepers.calls(); calls > epochs*mostCallsAnEpoch {
			t.Errorf("it made %d calls in %d epochs", calls, epochs)
		}
	})
}

func (n *fiveKeepers) calls() (sum int32) {
	for _, k := range n.all {
		sum += k.calls.Load()
	}
	return sum
}
