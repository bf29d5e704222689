package main

import (
	"context"
	"math/rand/v2"
	"sync"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// recentTricks is how many of its newest posts the thief prefers. A keeper that is behind would take those.
const recentTricks = 6

// thief keeps sending posts that their keys may not sign. It gets a key only once its replacement is acknowledged.
type thief struct {
	sync.Mutex
	tricks []func(context.Context, *client.Client)
}

func (t *thief) learn(trick func(context.Context, *client.Client)) {
	t.Lock()
	defer t.Unlock()
	t.tricks = append(t.tricks, trick)
}

func (t *thief) order(r *pb.PostOrderRequest) {
	t.learn(func(ctx context.Context, c *client.Client) { _, _ = c.CarryOut(ctx, r) })
}

// try sends a recent post and an older one. The record holds the answers.
func (t *thief) try(ctx context.Context, c *client.Client) {
	t.Lock()
	tricks := t.tricks
	t.Unlock()
	if n := len(tricks); n > 0 {
		tricks[n-1-rand.N(min(n, recentTricks))](ctx, c)
		tricks[rand.N(n)](ctx, c)
	}
}
