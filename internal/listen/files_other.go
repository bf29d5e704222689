//go:build !unix

package listen

import "math"

// openFileLimit returns how many descriptors the process may have open.
func openFileLimit() int64 { return math.MaxInt32 }
