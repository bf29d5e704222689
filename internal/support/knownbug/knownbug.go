// Package knownbug marks the tests of bugs that are still open, which are expected to fail.
//
// Such a test is named TestKnownIssue and a short name for the bug, which the known issues cite. It sets the bug
// up as any test would, so that a failure there is a real one, and then states the right behaviour with Want.
package knownbug

import (
	"fmt"
	"strings"
)

// prefix begins the name of every such test, so that one pattern runs them all.
const prefix = "TestKnownIssue"

// T is the part of testing.T that the marks use.
type T interface {
	Helper()
	Name() string
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Want takes whether the product behaved rightly, and a description of what it did.
// Wrong behaviour is logged, and passes. Right behaviour fails the test, as the mark is then out of date.
func Want(t T, right bool, format string, args ...any) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), prefix) {
		t.Errorf("the name of a test that is expected to fail must begin with %s", prefix)
	}
	if right {
		t.Logf("NOT SHOWN: %s", fmt.Sprintf(format, args...))
		t.Errorf("the bug is gone: make this an ordinary test, and take %s out of the known issues", t.Name())
		return
	}
	t.Logf("KNOWN ISSUE: %s", fmt.Sprintf(format, args...))
}

// WantEveryTime is Want for a bug that does not show in every run. It plays until the bug shows, and fails if no try does.
// Choose so many tries that this does not happen by chance.
func WantEveryTime(t T, tries int, play func() (right bool, did string)) {
	t.Helper()
	right, did := play()
	for try := 1; right && try < tries; try++ {
		right, did = play()
	}
	Want(t, right, "%s", did)
}
