package admit

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxSpread is the longest retry time, as a multiple of the least.
	maxSpread = 8
	// refusalsPerStep is the excess of refusals that adds one such multiple.
	refusalsPerStep = 2000
)

// Backoff chooses retry times. A refused request has already been sent, and
// will be sent again, so a fixed time lets a large backlog use up the keeper
// on refusals. Times spread out for as long as refusals outnumber answers.
type Backoff struct {
	Least time.Duration

	mu     sync.Mutex
	excess int64
}

// Refused counts a refusal, and returns when its client should try again.
func (b *Backoff) Refused() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.excess = min(b.excess+1, (maxSpread-1)*refusalsPerStep)
	return b.Least + rand.N(b.Least*time.Duration(b.excess)/refusalsPerStep+1)
}

// Served counts a request that was admitted and has ended.
func (b *Backoff) Served() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.excess = max(b.excess-1, 0)
}
