package explain

import (
	"fmt"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Shadow says what it means that a network is in shadow.
const Shadow = "The network is in shadow: work is checked and weighed, with no funds, fees or rewards until the operator runs `assay go-live`."

// Absence puts an account's lease and pause in a few words, or in none if it has neither.
func Absence(a *pb.Absence) string {
	var parts []string
	excused := a.GetExcusedWeight()
	if a.GetUnscaled() {
		parts, excused = []string{"paid in full from its next claim"}, 0
	}
	for _, part := range []struct {
		format string
		value  uint64
	}{
		{"leased up to epoch %d", a.GetLeasedUntil()},
		{"paused up to epoch %d", a.GetPausedUntil()},
		{"its imported weight is kept up to epoch %d", a.GetAwaitedUntil()},
		{"paid as if it had %d more weight", excused},
		{"may pause again in epoch %d", a.GetNextPause()},
	} {
		if part.value > 0 {
			parts = append(parts, fmt.Sprintf(part.format, part.value))
		}
	}
	return strings.Join(parts, "; ")
}
