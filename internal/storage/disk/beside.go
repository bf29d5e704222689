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

// newDraftBeside gives a draft of root's to the user that heir names for the file.
func newDraftBeside(path string, heir func(folder Pinned, name string) user) (*Draft, error) {
	folder, err := pinFolderOf(path, true)
	if err != nil {
		return nil, err
	}
	name, file, err := createHeld(folder, filepath.Base(path))
	if err != nil {
		return nil, errors.Join(folder.named(err), folder.Close())
	}
	if owner := heir(folder, filepath.Base(path)); owner.isOtherThanRoot() {
		owner.give(file)
	}
	draft := draftIn(folder, name, osFile{file})
	draft.held = folder.root
	return draft, nil
}

// createHeld makes the file of a draft for a name.
func createHeld(folder Pinned, of string) (name string, _ *os.File, _ error) {
	name = "." + of + "." + rand.Text() + draftSuffix
	file, err := folder.createNew(name)
	if err != nil {
		return "", nil, err
	}
	// The lock tells RemoveDraftsBeside that the writer lives. Where files cannot be locked, that removes nothing.
	locking := hold(file)
	if _, err := folder.root.Lstat(name); errors.Is(locking, syscall.EWOULDBLOCK) || errors.Is(err, fs.ErrNotExist) {
		_ = file.Close() // it was taken for abandoned before it had its lock
		return createHeld(folder, of)
	}
	return name, file, nil
}

func heirOf(folder Pinned, name string) user {
	if old, err := folder.root.Lstat(name); err == nil {
		return ownerOf(old)
	}
	if folder.hosted == nil {
		return user{}
	}
	return folder.hosted.owner
}

// RemoveDraftsBeside deletes the drafts of a path whose writers have died, as one may be a copy or a second name of a secret.
// It does what it can, since the folder may be read-only or hold other users' drafts.
func RemoveDraftsBeside(path string) {
	folder, err := pinFolderOf(path, false)
	if err != nil {
		return
	}
	defer folder.Close()
	prefix := "." + filepath.Base(path)
	names, _ := folder.List()
	for _, name := range names {
		if rest, isOfPath := strings.CutPrefix(name, prefix); isOfPath && draftEnding.MatchString(rest) && removeIfAbandoned(folder, name) {
			_ = folder.Sync()
		}
	}
}

func removeIfAbandoned(folder Pinned, draft string) bool {
	file, err := folder.root.OpenFile(draft, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return hold(file) == nil && folder.Remove(draft) == nil
}

// RenameBeside durably gives a file another name in its folder.
func RenameBeside(path, name string) error {
	folder, err := pinFolderOf(path, false)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := folder.Rename(filepath.Base(path), name); err != nil {
		return err
	}
	return folder.Sync()
}
