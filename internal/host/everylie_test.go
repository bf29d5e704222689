// The walk would take minutes under the race detector, which has the lies of onefaulty_test.go.
//go:build !race

package host

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/wiretest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// wantPaidDespite plays a short epoch, whose work takes half its phase, with a lie told by the host's own keeper.
func wantPaidDespite(t *testing.T, polled bool, told lie) {
	const workSeconds = 16
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs, p.ValidationMs, p.EscalationMs = workSeconds*1000, 16_000, 4000 }, equalWeights(2)...)
		keepers := newFiveKeepers(r, polled)
		keepers.all[0].lie = told
		h := r.start(0, Plan{Target: testScore, Rate: 2 * testScore / workSeconds}, keepers.install, func(c *Config) { c.RestWhenLeased = true })
		r.start(1, honest)
		if r.wantPaid(r.settle(), 0, testScore); t.Failed() {
			t.Log(h.log.String())
		}
	})
}

// trueAnswers returns all that a sound keeper tells a host in that epoch.
func trueAnswers(t *testing.T, polled bool) (answers []proto.Message) {
	var mu sync.Mutex
	wantPaidDespite(t, polled, altering(func(answer proto.Message) {
		mu.Lock()
		defer mu.Unlock()
		answers = append(answers, proto.Clone(answer))
	}))
	return answers
}

// lieTarget is the answers in which a lie is told.
type lieTarget struct {
	kind proto.Message
	when string
	is   func(proto.Message) bool
}

const midWork = "from halfway through the work"

func TestNoFalseFieldCostsAHostItsPay(t *testing.T) {
	testmode.Full(t)
	always := func(proto.Message) bool { return true }
	afterTheSeed := func(m proto.Message) bool { return sealed(m.(*pb.WatchResponse).GetEpoch()) }
	either := []lieTarget{
		{new(pb.WatchResponse), "always", always},
		{new(pb.WatchResponse), "after the seed", afterTheSeed},
		{new(pb.PostClaimResponse), "always", always},
		{new(pb.PostOpeningResponse), "always", always},
		{new(pb.GetBriefsResponse), "always", always},
		{new(pb.GetProgressResponse), "always", always},
		{new(pb.PostBallotResponse), "always", always},
	}
	t.Run("pushed", func(t *testing.T) {
		tellEveryLie(t, false, append(slices.Clip(either),
			lieTarget{new(pb.StreamBulletinsResponse), "always", always},
			lieTarget{new(pb.StreamBulletinsResponse), midWork, always},
			lieTarget{new(pb.ReadClocksResponse), midWork, always},
			lieTarget{new(pb.ReadClocksResponse), "always", always},
		))
	})
	t.Run("polled", func(t *testing.T) {
		tellEveryLie(t, true, append(slices.Clip(either),
			lieTarget{new(pb.WatchResponse), midWork, func(m proto.Message) bool { return working(m.(*pb.WatchResponse).GetEpoch()) }},
		))
	})
}

func tellEveryLie(t *testing.T, polled bool, targets []lieTarget) {
	truths := trueAnswers(t, polled)
	for _, target := range targets {
		for _, l := range wiretest.Lies(target.kind) {
			tell := func(answer proto.Message) {
				if proto.MessageName(answer) == proto.MessageName(target.kind) && target.is(answer) {
					l.Tell(answer)
				}
			}
			changes := func(truth proto.Message) bool {
				told := proto.Clone(truth)
				tell(told)
				return !proto.Equal(told, truth)
			}
			// No witness is asked for here. Package envelope walks the lies about one.
			if slices.ContainsFunc(truths, changes) && !strings.HasPrefix(l.Name, "witness.") {
				t.Run(fmt.Sprint(proto.MessageName(target.kind).Name(), ".", l.Name, " ", target.when), func(t *testing.T) {
					t.Parallel()
					if target.when == midWork {
						synctest.Test(t, func(t *testing.T) { wantWorkKeptDespite(t, polled, altering(tell)) })
					} else {
						wantPaidDespite(t, polled, altering(tell))
					}
				})
			}
		}
	}
}

func TestAFalseAcknowledgementCostsNoClosingRaise(t *testing.T) {
	scoreDespite := func(told lie) (score uint64) {
		synctest.Test(t, func(t *testing.T) {
			r := newRecord(t, testScore)
			keepers, sealAt := newFiveKeepers(r, false), r.until(working).GetSealAt()
			keepers.all[0].lie = func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
				if told == nil || r.clock.now() < sealAt-1000 {
					return truth()
				}
				return told(request, truth)
			}
			r.start(0, Plan{Target: 100 * testScore, Rate: 50}, keepers.install)
			score = r.net.Hosts[0].In(r.settle()).GetClaim().GetScore()
		})
		return score
	}
	full := scoreDespite(nil)
	dropsNotes := inPlaceOf(func(*pb.PostNoteRequest) (proto.Message, error) { return new(pb.PostNoteResponse), nil })
	dropsAll := func(request proto.Message, truth func() (proto.Message, error)) (proto.Message, error) {
		return dropsNotes(request, func() (proto.Message, error) { return liesToHosts()["acknowledges a claim"](request, truth) })
	}
	if got := scoreDespite(dropsAll); got < full {
		t.Errorf("the host was paid for %d of %d", got, full)
	}
}
