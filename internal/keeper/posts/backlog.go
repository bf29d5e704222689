package posts

import (
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/serve/admit"
)

// A post is held up if it takes slowPost in all, and that is the keeper's doing. Junk can make its sender's own post
// wait in the queue, so the post must also take slowService after that, or one in usefulParts of those before it must be sound.
const (
	slowPost    = 2 * time.Second
	slowService = time.Second
	usefulParts = 4
	// A ballot that was overdue when it arrived shows an overload only if so many posts went to the log meanwhile.
	// Otherwise one validator could hold an epoch open, by sending its votes one by one to a keeper with a slow disk.
	rush = 256
)

// flow counts the posts that have left the queue, and those of them that went on to the log.
type flow struct{ taken, submitted atomic.Int64 }

// reading is a flow at one moment.
type reading struct {
	at               time.Time
	taken, submitted int64
}

func (f *flow) read() reading { return reading{time.Now(), f.taken.Load(), f.submitted.Load()} }

// showsBacklog reports whether a sound post that has its result now is a reason to make the epoch wait.
func (f *flow) showsBacklog(p *post) bool {
	switch {
	case p.class == admit.Newcomer, p.command.GetBallot() == nil && p.command.GetOpening() == nil:
		return false
	case p.overdue && f.submitted.Load()-p.arrived.submitted < rush:
		return false
	}
	return heldUp(p.arrived, p.taken)
}

// heldUp judges a sound post that has its result now, by when it arrived and when a worker took it.
func heldUp(arrived, taken reading) bool {
	behindSoundPosts := (taken.submitted-arrived.submitted)*usefulParts >= taken.taken-arrived.taken
	return time.Since(arrived.at) >= slowPost && (behindSoundPosts || time.Since(taken.at) >= slowService)
}
