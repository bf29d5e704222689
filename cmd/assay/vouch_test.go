package main

import "testing"

func TestVouchingForADiskThatEndsEarlyNeedsForce(t *testing.T) {
	t.Parallel()
	c := stoppedWithAnOldDisk(t)
	vouch := func(code int, want string, flags ...string) {
		t.Helper()
		expectOn(t, c, vouchCommand(), code, want, append(flags, "--operator-key", c.Layout.OperatorKey())...)
	}
	vouch(exitBadInput, "before keeper 2's", "--keeper", "1")
	vouch(0, "now counts", "--keeper", "2")
	vouch(0, "now counts", "--keeper", "1", "--force")
}
