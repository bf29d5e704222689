package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

// draftEnding is what follows the name of a file in that of a draft beside it.
var draftEnding = regexp.MustCompile(`^\.[A-Z2-7]{26,}` + regexp.QuoteMeta(draftSuffix) + `$`)

// NewDraftBeside starts a hidden draft in the folder of a path, making that if
// need be. Its label is its own, so the folder may be one that other processes write to.
// A draft of root's belongs to the owner of the file that it will replace, or else of the private folder that it is in.
func NewDraftBeside(path string) (*Draft, error) { return newDraftBeside(path, heirOf) }

// newDraftBeside gives a draft of root's to the user that heir names for the path.
func newDraftBeside(path string, heir func(path string) user) (*Draft, error) {
	folder, err := OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	name := "." + filepath.Base(path) + "." + rand.Text() + draftSuffix
	file, err := os.OpenFile(folder.Path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	// The lock tells RemoveDraftsBeside that the writer lives. Where files cannot be locked, that removes nothing.
	locking := hold(file)
	if _, err := os.Lstat(file.Name()); errors.Is(locking, syscall.EWOULDBLOCK) || errors.Is(err, fs.ErrNotExist) {
		_ = file.Close() // it was taken for abandoned before it had its lock
		return newDraftBeside(path, heir)
	}
	if owner := heir(path); owner.isOtherThanRoot() {
		owner.give(file)
	}
	return draftIn(folder, name, osFile{file}), nil
}

func heirOf(path string) user {
	if old, err := os.Lstat(path); err == nil {
		return ownerOf(old)
	}
	folder := openIfHosted(filepath.Dir(path))
	if folder == nil {
		return user{}
	}
	defer folder.Close()
	return folder.owner
}

// RemoveDraftsBeside deletes the drafts of a path whose writers have died, as one may be a copy or a second name of a secret.
// It does what it can, since the folder may be read-only or hold other users' drafts.
func RemoveDraftsBeside(path string) {
	folder := osFolder(filepath.Dir(path))
	prefix := "." + filepath.Base(path)
	names, _ := folder.List()
	for _, name := range names {
		if rest, isOfPath := strings.CutPrefix(name, prefix); isOfPath && draftEnding.MatchString(rest) && removeIfAbandoned(folder.Path(name)) {
			_ = folder.Sync()
		}
	}
}

func removeIfAbandoned(draft string) bool {
	file, err := os.OpenFile(draft, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return hold(file) == nil && os.Remove(draft) == nil
}
