package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (l *Ledger) beginWork(challenge []byte) {
	l.summary.Challenge, l.summary.WorkAt = challenge, l.now
	l.clock.windowAt, l.clock.told, l.clock.hadAt, l.clock.notedAt = l.now, nil, nil, nil
	l.setDue(theSeal, l.now+l.params().GetWorkMs())
	l.placeInPeriod()
	l.enter(pb.Phase_PHASE_WORK)
}

// restartWork gives up a work phase that an outage or an order has spoiled, and refunds its claims.
func (l *Ledger) restartWork() {
	for _, a := range l.bank.All() {
		if a.Read().Score > 0 {
			a.Change((*bank.Holding).Refund)
		}
	}
	l.counts().Claims = 0
	l.summary.Attempt++
	l.clock.due[theSeal] = 0
	l.summary.Challenge, l.summary.WorkAt, l.summary.SealAt, l.summary.ToldAfterMs = nil, 0, 0, 0
	l.enter(pb.Phase_PHASE_CHALLENGE)
}
