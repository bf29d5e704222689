package ledger_test

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	surprisePeriodMs = 300_000
	drawGapMs        = 15_000
)

func bySurprise(t *testing.T) *ledgertest.Net {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.Surprise, p.PeriodMs = true, surprisePeriodMs }})
	n.Unsigned = true
	return n
}

// awaitingDraw returns a network in which the first draw of epoch 2 is due, and has no share yet.
func awaitingDraw(t *testing.T) *ledgertest.Net {
	t.Helper()
	n := bySurprise(t)
	n.RunWhile(func() bool { return n.Open().Number() == 1 })
	n.GoTo(n.Now + drawGapMs - 1)
	if share := n.Open().WantedShare(1); share != nil {
		t.Fatalf("{%v} is wanted before its time", share)
	}
	n.GoTo(n.Now + 1)
	return n
}

func logShare(n *ledgertest.Net, share *pb.Share) bool {
	return n.Log(&pb.Command{Kind: &pb.Command_Share{Share: share}})[0].Changes
}

// skipToNextWork goes from one time that matters to the next, until another epoch has its challenge.
func skipToNextWork(n *ledgertest.Net) {
	for number := n.Open().Number(); n.Open().Number() == number; n.Sign() {
		n.GoTo(max(n.Open().NextDue(n.Now), n.Now+1))
	}
	n.RunWhile(func() bool { return n.Open().Phase() != pb.Phase_PHASE_WORK })
}

func TestSurprisesAverageOneAPeriodAndHaveNoMemory(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const epochs = 2000
	for name, outageMs := range map[string]int64{"calm": 0, "every third epoch overruns": 200_000} {
		n := bySurprise(t)
		start := n.Now
		var draws []float64
		for i := range epochs {
			if outageMs > 0 && i%3 == 0 {
				n.GoTo(n.Open().Summary().GetSealAt())
				n.Sign()
				n.Outage(outageMs)
			}
			skipToNextWork(n)
			draws = append(draws, float64(n.Open().Summary().GetDraw()))
		}
		wantNear(t, name+": the mean period", []float64{float64(n.Now-start) / epochs}, surprisePeriodMs, 0.05)
		if outageMs > 0 {
			continue
		}
		const usual = 12
		var leftWhenOverdue, afterLongWait []float64
		for i, drawn := range draws[:epochs-1] {
			if drawn > usual {
				leftWhenOverdue, afterLongWait = append(leftWhenOverdue, drawn-usual), append(afterLongWait, draws[i+1])
			}
		}
		wantNear(t, "the draws still to come once an epoch is overdue", leftWhenOverdue, usual, 0.15)
		wantNear(t, "the draws of the epoch after an overdue one", afterLongWait, usual, 0.15)
	}
}

func wantNear(t *testing.T, what string, values []float64, want, tolerance float64) {
	t.Helper()
	var sum float64
	for _, v := range values {
		sum += v
	}
	if mean := sum / float64(len(values)); !(math.Abs(mean/want-1) <= tolerance) {
		t.Errorf("%s: %.1f on average, want about %.1f", what, mean, want)
	}
}

func TestHoldingDrawsBackChangesNoneOfThem(t *testing.T) {
	prompt, slow := awaitingDraw(t), awaitingDraw(t)
	prompt.RunWhile(func() bool { return prompt.Open().Phase() == pb.Phase_PHASE_WAITING })
	for slow.Open().Phase() == pb.Phase_PHASE_WAITING {
		slow.GoTo(slow.Now + 10*drawGapMs)
		slow.Sign()
	}
	equal(t, "the draw that wins", slow.Open().Summary().GetDraw(), prompt.Open().Summary().GetDraw())
}

func TestNeitherTimeNorAMinorityBeginsAnEpochBySurprise(t *testing.T) {
	n := awaitingDraw(t)
	revision := n.Open().Summary().GetRevision()
	logShare(n, n.Open().WantedShare(1))
	logShare(n, n.Open().WantedShare(2))
	n.GoTo(n.Now + 100*surprisePeriodMs)
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WAITING)
	equal(t, "draw", n.Open().Summary().GetDraw(), 1)
	equal(t, "revision", n.Open().Summary().GetRevision(), revision)
}

func TestAnOperatorsOrdersPickNoMoment(t *testing.T) {
	for name, give := range map[string]func(*ledgertest.Net){
		"a hold and its release": func(n *ledgertest.Net) {
			accept(t, n.Order(&pb.Order{Id: "hold", HoldEpoch: new(uint64(2))}))
			n.GoTo(n.Now + 10*surprisePeriodMs)
			equal(t, "a share is wanted on hold", n.Open().WantedShare(3) != nil, false)
			accept(t, n.Order(&pb.Order{Id: "release", HoldEpoch: new(uint64)}))
		},
		"settings at once": func(n *ledgertest.Net) { orderChange(t, n, "fee", func(p *pb.Params) { p.Fee++ }) },
	} {
		n := awaitingDraw(t)
		late := []*pb.Share{n.Open().WantedShare(3), n.Open().WantedShare(4), n.Open().WantedShare(5)}
		logShare(n, n.Open().WantedShare(1))
		logShare(n, n.Open().WantedShare(2))
		give(n)
		for _, share := range late {
			equal(t, name+": a share of the void draw counts", logShare(n, share), false)
		}
		e := n.Open().Summary()
		if e.GetPhase() != pb.Phase_PHASE_WAITING || e.GetDraw() != 2 || e.GetDrawAt() != n.Now+drawGapMs {
			t.Fatalf("after %s, the epoch is {%v}", name, e)
		}
	}
}

func TestEndingSurpriseAtOnceBeginsTheEpoch(t *testing.T) {
	n := awaitingDraw(t)
	orderChange(t, n, "end", func(p *pb.Params) { p.Surprise = false })
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WORK)
}

func TestSurpriseNeedsTimeToWaitAndBoundsItsDraws(t *testing.T) {
	for periodMs, sound := range map[int64]bool{0: true, 159_999: false, 160_000: true, 2048 * 60_000: true, 2048*60_000 + 1: false} {
		p := ledgertest.Params()
		p.Surprise, p.PeriodMs = true, periodMs
		if err := protocol.CheckParams(p); (err == nil) != sound {
			t.Errorf("a period of %d ms: %v", periodMs, err)
		}
	}
}
