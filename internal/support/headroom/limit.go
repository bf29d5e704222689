package headroom

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// defaultPart of the machine's memory is the default limit. The rest is for sockets and files.
	defaultPart = 0.75
	// fallbackLimit is the default if the system does not say how much memory it has.
	fallbackLimit = 4 << 30
	// goPart of a limit is for Go's own memory. The rest is for the program's code, and for overshoot.
	goPart = 0.9
)

// DefaultLimit returns GOMEMLIMIT if that is set, and otherwise three quarters of the machine's or container's memory.
func DefaultLimit() int64 {
	if set := debug.SetMemoryLimit(-1); set != math.MaxInt64 {
		return set
	}
	total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return fallbackLimit
	}
	return int64(defaultPart * float64(total))
}

// Limit makes the collector run as often as it must for the process to stay within the given bytes.
func Limit(bytes int64) { debug.SetMemoryLimit(int64(goPart * float64(bytes))) }
