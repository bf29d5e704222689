package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// HostSession is a client for one host. Its news are bulletins, its posts are acknowledged by two keepers,
// and what neither covers it asks of two.
type HostSession struct {
	*Client
	life context.Context
	host []byte
	news *subscription
	// known is the last answer to Watch that two keepers have given.
	known   atomic.Pointer[pb.WatchResponse]
	knownAt atomic.Pointer[time.Time]
	// wordAfter is the last revision after which one keeper's word of a challenge was passed on, and toldAfter the last after which a poll did that.
	wordAfter, toldAfter atomic.Uint64
	// place is where in its crowd the host asks for overdue news, from a half to 1.
	place        float64
	claimWasSlow atomic.Bool
}

// ForHost returns a session for the host that signs with a key. Its streams end with life.
func (c *Client) ForHost(life context.Context, host protocol.Signer) *HostSession {
	s := &HostSession{Client: c, life: life, host: host.Public(), news: c.subscribe(), place: (1 + rand.Float64()) / 2}
	if len(host.For) == 0 {
		s.news.host = &host
	}
	c.paths() // the first call is to keep to them too
	go s.news.run(life)
	return s
}
