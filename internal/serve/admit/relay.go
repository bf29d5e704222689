package admit

// A relay's connection has the room and cores of relayKeys known keys. All of its connections together have the room of relayConnections.
const relayKeys, relayConnections = 128, 3

// RecognizeRelay says that the connection is that of the listed relay whose token has some hash. Further calls do nothing.
func (c *Client) RecognizeRelay(tokenHash Key) {
	if c.relay.Load() {
		return
	}
	m := c.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if c.relay.Swap(true) {
		return
	}
	if m.byRelay[tokenHash] == nil {
		m.byRelay[tokenHash] = &share{free: relayConnections * relayKeys * keyRoom}
	}
	c.addShare(tokenHash, m.byRelay[tokenHash])
	c.known.Add(relayKeys)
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
