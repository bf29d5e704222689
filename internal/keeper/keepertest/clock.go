package keepertest

import "time"

// Advance moves the clock in one step. That is an outage, unless the open epoch is waiting.
func (c *Cluster) Advance(by time.Duration) { c.wallMs.Add(by.Milliseconds()) }
