package host

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The outage holds up the early post too, so the closing one is all that the host has timed.
// A raise at once does not count here, since hosts of version 5 make none.
func TestTheRulesLeaveTimeToRaiseAClosingPostThatWaitedOutAnOutage(t *testing.T) {
	testmode.Full(t)
	for _, workMs := range []int64{20_000, 40_000, 600_000} {
		for percent := int64(1); percent <= 30; percent++ {
			n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}, Tune: func(p *pb.Params) { p.WorkMs = workMs }})
			usualSealAt, overMs := n.Open().Summary().GetSealAt(), workMs*percent/100
			n.RunTo(usualSealAt - workMs*3/4)
			n.Outage(usualSealAt + overMs - n.Now)
			n.RunTo(n.Now + 1000)
			for _, returnMs := range []int64{0, 1000, 3000} {
				plan := postPlan{epoch: n.Open().Summary()}
				plan.note(millis(overMs+returnMs), millis(overMs+returnMs), false)
				if at, _ := plan.next(usualSealAt - closingSlackMs); at <= usualSealAt+1 || at >= plan.epoch.GetSealAt() {
					t.Errorf("in a phase of %d ms, an outage ends %d ms after the seal, and a host that is back %d ms later plans no raise", workMs, overMs, returnMs)
				}
			}
		}
	}
}

func TestAClosingPostThatIsAnsweredLateIsRaisedOnceIfTheSealHasMoved(t *testing.T) {
	const workMs = 40_000
	for movedMs, want := range map[int64]int{0: 0, 9000: 1, 14_000: 1} {
		plan := postPlan{epoch: &pb.Epoch{SealAt: workMs + movedMs, Params: &pb.Params{WorkMs: workMs}}}
		plan.note(millis(5000), millis(5000), false)
		raises := 0
		for at, _ := plan.next(workMs - closingSlackMs); at < plan.epoch.GetSealAt(); at, _ = plan.next(at) {
			raises++
		}
		if raises != want {
			t.Errorf("with a seal that has moved by %d ms, it plans %d raises", movedMs, raises)
		}
	}
}
