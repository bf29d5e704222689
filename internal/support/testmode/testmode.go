// Package testmode chooses between the quick tests, which are the default, and all of them.
//
// With ASSAY_TESTS=full in the environment, every test runs and every sweep plays all its cases.
package testmode

import (
	"fmt"
	"os"
)

const (
	variable = "ASSAY_TESTS"
	full     = "full"
)

// T is the part of testing.TB that Full uses.
type T interface {
	Helper()
	Skipf(format string, args ...any)
}

// Full skips a slow test unless all tests are asked for.
func Full(t T) {
	t.Helper()
	if !isFull() {
		t.Skipf("it is slow; %s=%s runs it", variable, full)
	}
}

// Pick returns few by default, and all if all tests are asked for.
func Pick[V any](few, all V) V {
	if isFull() {
		return all
	}
	return few
}

// isFull panics on a misspelt mode, which would otherwise pass for a run of everything.
func isFull() bool {
	mode := os.Getenv(variable)
	if mode != "" && mode != full {
		panic(fmt.Sprintf("%s is %q, but must be %q or empty", variable, mode, full))
	}
	return mode == full
}
