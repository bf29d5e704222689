package ledger

import "kestrelgrid.example/assay/protocol"

// Overloaded keepers leave no gap in the log. What shows is that openings go on coming late.
// Each buys the rest a little time, so a cartel that opens slowly can delay an epoch only so far.
const (
	// leastOpeningWorthMs covers keepers that take at least 125 openings a second. With more, the dust
	// that half of a default network can claim would make the next epoch late.
	leastOpeningWorthMs = 8
	// In a congested epoch, all openings together are worth this many validation and escalation windows.
	congestedWindows = 2
)

// noteCongestion is called as the midpoint passes. An attacker has too little weight to cause congestion by holding its own openings back.
func (l *Ledger) noteCongestion() {
	if l.rules() < protocol.Version4 {
		return
	}
	var unopened uint64
	for index, c := range l.snapshot.claims {
		if !l.voting.opened(uint32(index)) {
			unopened += l.snapshot.members[c.position].weight
		}
	}
	if unopened > protocol.MulDiv(l.table.Total(), 2, 3) {
		l.clock.congested, l.summary.DutiesExcused = true, true
	}
}

// noteLateOpening puts off the abandonment of the claims that may be queued behind one that was opened after the midpoint.
func (l *Ledger) noteLateOpening() {
	if l.rules() < protocol.Version4 {
		return
	}
	c, worthMs := &l.clock, int64(leastOpeningWorthMs)
	if c.congested {
		worthMs = max(worthMs, congestedWindows*(l.windows.validationMs+l.windows.escalationMs)/int64(len(l.snapshot.claims)))
	}
	c.backlogUntil = min(max(c.backlogUntil, l.now)+worthMs, l.now+longestGraceMs)
}
