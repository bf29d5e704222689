package posts

import (
	"sync/atomic"
	"time"
)

// A post is held up if it takes slowPost in all, and that is the keeper's doing. Junk can make its sender's own post
// wait in the queue, so the post must also take slowService after that, or one in usefulParts of those before it must be sound.
const (
	slowPost    = 2 * time.Second
	slowService = time.Second
	usefulParts = 4
)

// flow counts the posts that have left the queue, and those of them that went on to the log.
type flow struct{ taken, submitted atomic.Int64 }

// reading is a flow at one moment.
type reading struct {
	at               time.Time
	taken, submitted int64
}

func (f *flow) read() reading { return reading{time.Now(), f.taken.Load(), f.submitted.Load()} }

// heldUp judges a sound post that has its result now, by when it arrived and when a worker took it.
func heldUp(arrived, taken reading) bool {
	behindSoundPosts := (taken.submitted-arrived.submitted)*usefulParts >= taken.taken-arrived.taken
	return time.Since(arrived.at) >= slowPost && (behindSoundPosts || time.Since(taken.at) >= slowService)
}
