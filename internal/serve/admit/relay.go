package admit

// relayKeys is how many known keys' room and cores a relay's connection has. Its own windows keep it within that room.
const relayKeys = 128

// RecognizeRelay says that the connection is a listed relay's. Further calls do nothing.
func (c *Client) RecognizeRelay() {
	if !c.relay.Swap(true) {
		c.known.Add(relayKeys)
	}
}

// Known reports whether the connection is a known key's, or a relay's.
func (c *Client) Known() bool { return c.known.Load() > 0 }
