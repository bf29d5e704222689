//go:build !linux

package process

import (
	"math"
	"os/exec"
	"time"
)

// Other systems have no signal on a parent's death and no /proc. A child there
// keeps its parent's group and priority, and its memory and waiting are not measured.

func start(cmd *exec.Cmd, _ int) error { return cmd.Start() }

func awaitStop(int) {}

func peakRSS(int) uint64 { return 0 }

func cpuWait(int) time.Duration { return 0 }

// OpenFileLimit is not known here.
func OpenFileLimit() int { return math.MaxInt32 }
