package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// marketPool is about half of what the hosts would earn.
const marketPool = 6000

// RunMarket is Run with surprise and a reward pool, and with leases and pauses among the faults.
func RunMarket(seed uint64, trace io.Writer) (Result, error) {
	plan := func(w *world) {
		w.planFaults()
		w.every(3*time.Second, w.excuseHost)
	}
	return run(seed, trace, phase, plan, asMarket)
}

func asMarket(_ *world, p *pb.Params) ([]*pb.Account, []*pb.Class) {
	p.Surprise, p.RewardPool = true, marketPool
	return nil, nil
}

// excuseHost has some keeper take a lease or a pause of one of two hosts, which claims nothing while that lasts.
func (w *world) excuseHost() {
	p, h, seen := w.victim(), pick(w, w.hosts[:2]...), w.auditor.ledger.View()
	if p == nil {
		return
	}
	epochs := w.rand.Uint64N(2)
	order := protocol.Signer{Network: w.id, Key: w.operator.key}.Order(&pb.Order{
		Id: fmt.Sprint("lease-", w.now), Epoch: seen.Number(), SeenIndex: seen.Index(), Leases: []*pb.Lease{{Host: h.public(), Epochs: epochs}},
	})
	pause := h.signer().Goodbye(&pb.Goodbye{Epoch: seen.Number(), PauseUntil: seen.Number() + epochs})
	command, err := w.verifier.Verify(pick(w, &pb.Command{Kind: &pb.Command_Order{Order: order}}, &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: pause}}))
	if err != nil {
		w.fail("progress", "a lease or a pause was refused: %v", err)
		return
	}
	p.do(func() {
		p.post(command, func(result ledger.Result) {
			if result.Changes {
				w.note("excuse", h.name)
			}
		})
	})
}

func (h *host) rests(standing *pb.Standing, open *pb.Epoch) bool {
	absence, epoch := standing.GetAccount().GetAbsence(), open.GetNumber()
	excused := max(absence.GetLeasedUntil(), absence.GetPausedUntil()) >= epoch || h.joinsLive && open.GetParams().GetShadow()
	if excused && !slices.Contains(h.rested, epoch) {
		h.rested = append(h.rested, epoch)
	}
	return excused
}

// checkDrawIsDue fails if a share of a draw leaves a keeper before the log has reached the draw's time. The moment could then be known ahead.
func (a *auditor) checkDrawIsDue(p *process, share *pb.Share) {
	if share.GetPurpose() != pb.Purpose_PURPOSE_MOMENT {
		return
	}
	open := a.ledger.View()
	e := open.Summary()
	lastDue := e.GetDraw()
	if open.Now() < e.GetDrawAt() {
		lastDue--
	}
	if share.GetEpoch() > e.GetNumber() || share.GetEpoch() == e.GetNumber() && share.GetAttempt() > lastDue {
		a.w.fail("P6", "keeper %d gave out its share of epoch %d's draw %d ahead of time", p.id, share.GetEpoch(), share.GetAttempt())
	}
}

// timeDrawn returns how long draws have kept epochs waiting. That is luck, and no fault's doing.
func (w *world) timeDrawn() time.Duration {
	draws := w.auditor.ledger.View().Summary().GetDraw()
	for _, e := range w.auditor.settled {
		draws += e.Summary().GetDraw()
	}
	return time.Duration(int64(draws)*protocol.DrawGapMs(w.genesis.GetParams())) * time.Millisecond
}
