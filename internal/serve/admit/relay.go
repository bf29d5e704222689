package admit

// relayKeys is how many known keys' room and cores a relay's connection has.
const relayKeys = 128

// RecognizeRelay says that the connection is a listed relay's. Further calls do nothing.
func (c *Client) RecognizeRelay() {
	if !c.relay.Swap(true) {
		c.known.Add(relayKeys)
	}
}

// Known reports whether the connection is a known key's, or a relay's.
func (c *Client) Known() bool { return c.known.Load() > 0 }

// ForStrangers says, before the hold grows, that its call is a relay's on behalf of strangers.
func (h *Hold) ForStrangers() { h.forStrangers = true }

// hasSpareRoom reports whether some bytes would leave known hosts half of a relay's room, and half of
// their pool, which all relays share. The caller holds the memory's lock.
func (c *Client) hasSpareRoom(bytes int64) bool {
	m := c.memory
	return c.held[KnownHosts]+bytes <= c.known.Load()*keyRoom/2 && m.used[KnownHosts]+bytes <= m.size[KnownHosts]/2
}
