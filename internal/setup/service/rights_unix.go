//go:build unix

package service

import (
	"io/fs"
	"syscall"
)

// rightsBesideRoot returns what some user other than root may do with a file.
func rightsBesideRoot(info fs.FileInfo) Use {
	mode, owner := Use(info.Mode().Perm()), info.Sys().(*syscall.Stat_t)
	rights := mode
	if owner.Gid != 0 {
		rights |= mode >> 3
	}
	if owner.Uid != 0 {
		rights |= mode >> 6
	}
	return rights
}
