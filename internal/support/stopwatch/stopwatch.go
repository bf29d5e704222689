// Package stopwatch times work that may be shorter than a tick of package time's clock, which on Windows is up to 16 ms.
package stopwatch

// Watch is a moment from which time is counted.
type Watch struct{ start reading }

// Start returns a watch that stands at zero.
func Start() Watch { return Watch{now()} }
