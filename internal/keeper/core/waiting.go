package core

import (
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
)

// post is a client's command, with the other arguments of SubmitInSteps.
type post struct {
	command ledger.Verified
	saved   func()
	done    func(ledger.Result)
}

// waitingPosts wait for room on the links, oldest first. It is safe for concurrent use.
type waitingPosts struct {
	mu      sync.Mutex
	waiting []post
}

func (all *waitingPosts) add(p post) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.waiting = append(all.waiting, p)
}

func (all *waitingPosts) takeOldest() (p post, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.waiting) == 0 {
		return p, false
	}
	p, all.waiting[0] = all.waiting[0], post{}
	all.waiting = all.waiting[1:]
	return p, true
}
