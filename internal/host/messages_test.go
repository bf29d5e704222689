package host

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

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
		delete(messages, "ReadClocks") // the streams' upkeep: one in 30 to 40 minutes
		want := map[string]int{"PostClaim": 3, "PostNote": 2, "PostOpening": 1, "GetBriefs": 1, "PostBallot": 1, "Watch": 2}
		if !maps.Equal(messages, want) || copies > 6 {
			t.Errorf("it sent %v, and %d copies", messages, copies)
		}
	})
}
