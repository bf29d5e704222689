package client

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Successions returns the replacements of the operator's key that the client has been shown.
func (c *Client) Successions() []*pb.Succession { return *c.cluster.successions.Load() }

// followOperator learns of later keys of the operator's from a chain. It reports whether the
// chain leads to the latest key, so that nothing is taken from one that has been replaced.
func (c *cluster) followOperator(chain []*pb.Succession) bool {
	for {
		known := c.successions.Load()
		switch {
		case !protocol.Extends(chain, *known):
			return false
		case len(chain) == len(*known):
			return true
		case protocol.CheckSuccessions(c.network, chain) != nil:
			return false
		}
		later := chain
		if c.successions.CompareAndSwap(known, &later) {
			return true
		}
	}
}
