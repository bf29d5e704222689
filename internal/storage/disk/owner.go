package disk

import (
	"errors"
	"io/fs"
	"os"
)

// Root can write in a service's private folder, but the service cannot open what root makes there.
// So such a file or subfolder is given to the folder's owner.

// sharedWriting are the mode bits of a folder whose owner says nothing about whose its files are.
const sharedWriting = 0o022

// user is the owner and group of a file.
type user struct{ uid, gid int }

// isOtherThanRoot reports whether root runs this process, and a file is another user's.
func (u user) isOtherThanRoot() bool { return u.uid != 0 && os.Geteuid() == 0 }

// give changes an open file's owner. A file system that has no owners, or a root that may not change them, leaves it as it is.
func (u user) give(file *os.File) { _ = file.Chown(u.uid, u.gid) }

// hosted is another user's private folder. That user can put links in it at any time, so
// root holds it open, follows no link out of it, and gives away only what it has just made.
type hosted struct {
	*os.Root
	owner user
}

// openIfHosted returns nil unless root runs this process and the folder is another user's private one. The caller closes the result.
func openIfHosted(path string) *hosted {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil
	}
	folder := ifHosted(root)
	if folder == nil {
		_ = root.Close()
	}
	return folder
}

// ifHosted is openIfHosted for a folder that is open.
func ifHosted(root *os.Root) *hosted {
	if info, err := root.Stat("."); err == nil && info.Mode()&sharedWriting == 0 && ownerOf(info).isOtherThanRoot() {
		return &hosted{root, ownerOf(info)}
	}
	return nil
}

// createNew makes a file that does not exist.
func (h *hosted) createNew(name string) (*os.File, error) {
	file, err := h.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		h.owner.give(file)
	}
	return file, err
}

// touch makes a lock's file if that is missing. Whatever keeps it from being made, the lock reports.
func (h *hosted) touch(name string) {
	if file, err := h.createNew(name); err == nil {
		_ = file.Close()
	}
}

// create makes a file in the place of any other.
func (h *hosted) create(name string) (*os.File, error) {
	if err := h.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return h.createNew(name)
}

// mkdir makes a subfolder, unless the name is taken.
func (h *hosted) mkdir(name string) error {
	if err := h.Mkdir(name, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The final dot keeps this from opening a file that has taken the name meanwhile.
	folder, err := h.Open(name + "/.")
	if err != nil {
		return err
	}
	h.owner.give(folder)
	return folder.Close()
}
