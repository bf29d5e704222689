package host

import "kestrelgrid.example/assay/internal/ledger"

// Before rules 7, and while a host has no claim on the record, its closing raise is a post. That must pass the keepers' queue in time.

// Keepers may get six copies of a closing post. They log those of mostClaimsCopied hosts within the passage that the rules allow.
const mostClaimsCopied = 25_000

// closingPostMs returns the closing post's margin, given the least. It is the safe post's if the keepers have no room for one.
func (p postPlan) closingPostMs(leastMs, safeMs int64) int64 {
	queuedMs := p.queuedMs(p.toAnswer)
	// A post is in time once a keeper has it, so a short queue from there on needs no margin.
	harmfulMs := max(min(p.queuedMs(p.toKeeper), queuedMs), queuedMs-p.harmlessMs())
	// All closing posts must follow all the safe ones, or in a short phase the reserve posts.
	if queueFactor*harmfulMs >= max(p.spareMs(), changeKeeperMs) {
		return safeMs
	}
	return max(leastMs, closingSlackMs+queueFactor*harmfulMs)
}

// harmlessMs is half of the wait at a keeper that the rules allow for, since the queue can be twice the lesser of a host's two waits.
func (p postPlan) harmlessMs() int64 { return ledger.PassageMs(p.epoch.GetParams()) / 2 }

// hasRoomForCopies reports whether the closing post may go to several servers and keepers. In a long queue the copies would make other hosts' posts late.
func (p postPlan) hasRoomForCopies() bool { return p.epoch.GetCounts().GetClaims() <= mostClaimsCopied }
