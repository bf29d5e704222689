package client

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Successions returns the replacements of the operator's key that the network file has, or the keepers have certified since.
func (c *Client) Successions() []*pb.Succession { return c.cluster.successions() }

func (c *cluster) successions() []*pb.Succession {
	return protocol.Longest(c.members.Load().roster.GetSuccessions(), c.network.GetRelays().GetSuccessions())
}
