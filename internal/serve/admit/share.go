package admit

import "time"

// Key is a host's or the operator's public key, or the hash of a relay's token.
type Key = [32]byte

// share is what a known key or a relay may spend. It outlives their connections, since a new one costs nothing.
// The memory's lock guards it.
type share struct {
	// free is its room in KnownHosts that no call holds, on any connection.
	free int64

	// The rest is unset for a relay. client is the key's latest connection while that is open, and throttle that connection's.
	key      Key
	client   *Client
	throttle *throttle
	// expiry is set while it waits to be forgotten.
	expiry *time.Timer
}

// draw is the bytes that a hold has from one share.
type draw struct {
	from  *share
	bytes int64
}

// Recognize moves a known key's share to this connection, on which its signature has come.
// What the key's earlier connections still hold or owe counts against it.
func (c *Client) Recognize(key Key) {
	if c.relay.Load() {
		return
	}
	m := c.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if c.shares[key] != nil || c.closed {
		return
	}
	s := m.byKey[key]
	if s == nil {
		s = &share{free: keyRoom, key: key, throttle: c.throttle}
		m.byKey[key] = s
	}
	if last := s.client; last != nil {
		delete(last.shares, key)
		last.known.Add(-1)
		m.connectedKeys--
	}
	c.throttle.inherit(s.throttle)
	s.client, s.throttle = c, c.throttle
	c.addShare(key, s)
	c.known.Add(1)
	m.connectedKeys++
}

func (c *Client) addShare(key Key, s *share) {
	if c.shares == nil {
		c.shares = map[Key]*share{}
	}
	c.shares[key] = s
}

// KnownKeys returns how many keys have an open connection.
func (m *Memory) KnownKeys() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.connectedKeys
}

// disconnect notes that a connection which has a share has ended.
func (m *Memory) disconnect(s *share) {
	if s.client == nil {
		return
	}
	s.client = nil
	m.connectedKeys--
	m.forgetIfUnused(s)
}

// forgetIfUnused drops a key's share once it has no connection, and is as good as a new one.
func (m *Memory) forgetIfUnused(s *share) {
	if m.byKey[s.key] != s || s.client != nil || s.free < keyRoom || s.expiry != nil {
		return
	}
	debt := s.throttle.debt() + burstTime
	if debt <= 0 {
		delete(m.byKey, s.key)
		return
	}
	s.expiry = time.AfterFunc(debt, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		s.expiry = nil
		m.forgetIfUnused(s)
	})
}

// draw takes room from the shares that the hold's connection has, and reports whether they have that much.
func (h *Hold) draw(bytes int64) bool {
	before := len(h.drawn)
	for _, s := range h.client.shares {
		if bytes == 0 {
			break
		}
		if part := min(s.free, bytes); part > 0 {
			h.drawn = append(h.drawn, draw{s, part})
			bytes -= part
		}
	}
	if bytes > 0 {
		h.drawn = h.drawn[:before]
		return false
	}
	for _, d := range h.drawn[before:] {
		d.from.free -= d.bytes
	}
	return true
}

func (h *Hold) returnDrawn() {
	for _, d := range h.drawn {
		d.from.free += d.bytes
		h.client.memory.forgetIfUnused(d.from)
	}
	h.drawn = nil
}
