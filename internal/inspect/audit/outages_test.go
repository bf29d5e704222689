//go:build external

package audit

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The outages lie on both sides of each bound that restarts the work, or adds time to it.
func TestBothVerifiersPassEpochsWithFarKeepersAndOutages(t *testing.T) {
	const workMs, tickMs = 60_000, 1000
	outages := []struct{ afterMs, forMs int64 }{
		{500, tickMs}, {500, tickMs + 1}, {2000, 2000}, {2000, 2001}, {5 * tickMs, 9000}, {5*tickMs + 1, 9000},
		{10_000, 35_000}, {10_000, 35_001}, {10_000, workMs}, {10_000, workMs + 1}, {55_000, 2000},
	}
	for _, rules := range []uint32{protocol.Version5, protocol.Version6} {
		for _, farMs := range []int64{0, 300} {
			t.Run(fmt.Sprintf("rules %d, told after %d ms", rules, farMs), func(t *testing.T) {
				t.Parallel()
				w := newTunedWorld(t, ledger.CombineBLS, ledgertest.Config{Rules: rules, Tune: func(p *pb.Params) {
					p.WorkMs, p.ValidationMs, p.EscalationMs = workMs, workMs, workMs
				}})
				w.Network.Version = rules
				var files []*file
				for _, outage := range outages {
					w.RunWhile(func() bool { return w.Open().Phase() != pb.Phase_PHASE_WORK })
					w.tellChallenge(farMs)
					w.Now = w.Open().Summary().GetWorkAt() + outage.afterMs
					w.Outage(outage.forMs)
					w.RunWhile(func() bool { return w.Open().Phase() != pb.Phase_PHASE_WORK })
					files = append(files, w.fileOf(w.Settle()))
				}
				if files[4].summary.GetAttempt() != 1 || files[5].summary.GetAttempt() != 0 || int64(files[5].summary.GetToldAfterMs()) != farMs {
					t.Fatalf("the outages miss the bound: %v, %v", files[4].summary, files[5].summary)
				}
				expect(t, Options{Network: w.Network}, files)
				if runSecondVerifier(t, Options{Network: w.Network}, files) {
					t.Error("the second verifier fails honest epochs")
				}
			})
		}
	}
}

func TestBothVerifiersLetAFlickerEndARowOfOutagesOnlyUnderRules6(t *testing.T) {
	const workMs, outageMs = 60_000, 40_000
	for rules, attempt := range map[uint32]uint32{protocol.Version6: 0, protocol.Version7: 1} {
		w := newTunedWorld(t, ledger.CombineBLS, ledgertest.Config{Rules: rules, Tune: func(p *pb.Params) { p.WorkMs = workMs }})
		w.Network.Version = rules
		w.RunTo(w.Open().Summary().GetWorkAt() + workMs/2)
		w.Outage(outageMs)
		w.RunTo(w.Now + 5)
		w.Outage(4)
		w.RunTo(w.Now + 1000)
		w.Outage(outageMs)
		w.RunWhile(func() bool { return w.Open().Phase() != pb.Phase_PHASE_WORK })
		f := w.fileOf(w.Settle())
		if f.summary.GetAttempt() != attempt {
			t.Errorf("under rules %d the work starts again %d times", rules, f.summary.GetAttempt())
		}
		if runSecondVerifier(t, Options{Network: w.Network}, []*file{f}) {
			t.Errorf("under rules %d the second verifier fails an honest epoch", rules)
		}
	}
}

// tellChallenge has every keeper say that it had the challenge so late.
func (w *world) tellChallenge(lateMs int64) {
	stamp := w.Open().Summary().GetWorkAt()
	w.Now = stamp + lateMs + 1
	for _, k := range w.Open().Roster().GetKeepers() {
		command := ledgertest.Heartbeat(0, w.Now)
		command.GetHeartbeat().HadChallengeAt = stamp + lateMs
		w.LogAs(k.GetId(), command)
	}
}
