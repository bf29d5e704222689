//go:build unix

package payout

import (
	"os"

	"golang.org/x/sys/unix"
)

// hold locks an open file, until release or until every process that shares it has closed it.
func hold(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

func release(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_UN) }
