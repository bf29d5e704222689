package client

// Via is At for a caller that may not reach the keepers' ports: if the network has relays, its
// calls go through those. A keeper that is not ready then cannot be told from one that is down.
// It can name any keeper of the network file, even one that a later roster has dropped.
func (c *Client) Via(keeper uint64) *Client {
	via := *c
	via.byFile, via.fileOnly, via.pinned = true, false, nil
	if c.cluster.members.Load().relayed() {
		via.named = keeper
	} else {
		via.only, via.named, via.patient = keeper, 0, false
	}
	return &via
}
