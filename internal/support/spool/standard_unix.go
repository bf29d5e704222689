//go:build unix

package spool

import (
	"os"

	"golang.org/x/sys/unix"
)

// StandardFiles returns the files through which the process must write its standard output and error from now on.
//
// When Go crashes, it writes to descriptor 2 before it exits, and no Writer can come between. So if that
// is a pipe or a socket, it is set not to wait, and what does not fit of a crash's report is lost.
// Writes to the returned files still wait.
func StandardFiles() (stdout, stderr *os.File) {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return os.Stdout, os.Stderr
	}
	// The setting is shared with whoever inherited the same pipe, so where possible the process opens it anew.
	own, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.Dup2(own, unix.Stderr)
		_ = unix.Close(own)
	}
	_ = unix.SetNonblock(unix.Stderr, true)
	return waiting(unix.Stdout, os.Stdout), waiting(unix.Stderr, os.Stderr)
}

// waiting returns a file whose writes wait, whether or not its descriptor is set to.
func waiting(descriptor int, original *os.File) *os.File {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return original
	}
	return os.NewFile(uintptr(duplicate), original.Name())
}
