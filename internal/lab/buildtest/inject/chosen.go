package inject

import "os"

// BugVariable chooses one of the bugs in a build that holds many, which spares a build for each.
const BugVariable = "PLANTED_BUG"

var chosenBug = os.Getenv(BugVariable)

// Has reports whether this process has a bug.
func Has(bug string) bool { return bug == chosenBug }

// Either returns wrong if this process has a bug, and otherwise right.
func Either[T any](bug string, wrong, right T) T {
	if Has(bug) {
		return wrong
	}
	return right
}
