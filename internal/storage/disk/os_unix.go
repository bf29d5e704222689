//go:build unix

package disk

import (
	"errors"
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

func letGo(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_UN) }

// openFile opens a file, and makes a new one private.
func openFile(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o600) }

func (p Pinned) createNew(name string) (*os.File, error) {
	return p.root.OpenFile(p.at(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

func (d osFolder) Rename(from, to string) error { return os.Rename(d.Path(from), d.Path(to)) }

// onceUnshared makes a change of a name, which no open file hinders here.
func onceUnshared(change func() error) error { return change() }

// makeFolder makes a private folder, unless there is one.
func makeFolder(path string) error { return os.MkdirAll(path, 0o700) }

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Remove implements [FS].
func (p Pinned) Remove(name string) error { return p.named(p.root.Remove(p.at(name))) }

// Sync implements [FS].
func (p Pinned) Sync() error {
	folder, err := p.root.Open(p.within)
	if err != nil {
		return p.named(err)
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Exposed returns the command that makes a file private, or "" unless any user can reach it.
func Exposed(path string) (remedy string, _ error) {
	// otherUsers are the mode bits of those outside a file's owner and group.
	const otherUsers = 0o007
	info, err := os.Stat(path)
	if err != nil || info.Mode().Perm()&otherUsers == 0 {
		return "", err
	}
	return "chmod 600 " + path, nil
}
