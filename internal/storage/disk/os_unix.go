//go:build unix

package disk

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func ownerOf(info fs.FileInfo) user {
	stat := info.Sys().(*syscall.Stat_t)
	return user{int(stat.Uid), int(stat.Gid)}
}

// hold locks an open file until it is closed. If another holds it, the error matches syscall.EWOULDBLOCK.
func hold(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
