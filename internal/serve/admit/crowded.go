package admit

// Crowded reports whether a lack of room for the client's call is the server's trouble. It is not
// if the client is a stranger and few others hold room: anyone can use up the share of one address.
func (c *Client) Crowded() bool { return c.Known() || c.memory.Fullness(FirstCalls) > evictAbove }
