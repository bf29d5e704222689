//go:build !linux

package swarm

import "syscall"

// useEveryPort is needed only on Linux.
func useEveryPort(_, _ string, _ syscall.RawConn) error { return nil }
