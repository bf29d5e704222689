package keys

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// generationFile also matches the hidden drafts that a crash leaves.
var generationFile = regexp.MustCompile(`^\.?(?:share|handover)-(\d+)[-.]`)

// condemnedSuffix marks a file that is to be destroyed. So a crash leaves nothing that looks like a damaged share.
const condemnedSuffix = ".old"

// Retire destroys the shares and handovers that a roster has made obsolete. It condemns them all
// before it destroys any, as a removed keeper that crashes may never hear of the roster again.
func (f Folder) Retire(roster *pb.Roster) error {
	if err := f.FinishDestroying(); err != nil {
		return err
	}
	dir, names, err := f.generationFiles()
	if err != nil {
		return err
	}
	kept := []string{HandoverName(roster), shareName(roster.GetGeneration())}
	for _, name := range names {
		generation, err := strconv.ParseUint(generationFile.FindStringSubmatch(name)[1], 10, 64)
		if err == nil && generation <= roster.GetGeneration() && !slices.Contains(kept, name) && !isCondemned(name) {
			if err := dir.Rename(name, name+condemnedSuffix); err != nil {
				return err
			}
		}
	}
	return f.FinishDestroying()
}

// FinishDestroying destroys the files that are condemned.
func (f Folder) FinishDestroying() error {
	dir, names, err := f.generationFiles()
	if err != nil || !slices.ContainsFunc(names, isCondemned) {
		return err
	}
	if err := dir.Sync(); err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(names), isCondemned)
	for _, name := range names {
		if isCondemned(name) {
			if err := destroy(dir, name, kept...); err != nil {
				return err
			}
		}
	}
	return dir.Sync()
}

func isCondemned(name string) bool { return strings.HasSuffix(name, condemnedSuffix) }

func (f Folder) generationFiles() (disk.FS, []string, error) {
	dir, err := disk.OS(string(f))
	if err != nil {
		return nil, nil, err
	}
	names, err := dir.List()
	return dir, slices.DeleteFunc(names, func(name string) bool { return !generationFile.MatchString(name) }), err
}

func (f Folder) destroyIfPresent(name string) error {
	if _, err := os.Lstat(f.Path(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	dir, err := disk.OS(string(f))
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Rename(name, name+condemnedSuffix), dir.Sync()); err != nil {
		return err
	}
	return destroy(dir, name+condemnedSuffix)
}

// destroy overwrites a condemned file before it removes it, since removal leaves the blocks readable.
// A draft that a crash left can be a second name of a kept file. Then only that name goes.
func destroy(dir disk.FS, name string, kept ...string) error {
	isKept, err := isOneOf(dir, name, kept)
	if err != nil {
		return err
	}
	if isKept {
		return dir.Remove(name)
	}
	secret, err := disk.ReadFile(dir, name)
	if err != nil {
		return err
	}
	file, err := dir.Edit(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, len(secret)), 0)
	return errors.Join(err, file.Sync(), file.Close(), dir.Remove(name))
}

// isOneOf reports whether a name leads to the same file as any of the others.
func isOneOf(dir disk.FS, name string, others []string) (bool, error) {
	file, err := os.Stat(dir.Path(name))
	if err != nil {
		return false, err
	}
	for _, other := range others {
		info, err := os.Stat(dir.Path(other))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if err == nil && os.SameFile(file, info) {
			return true, nil
		}
	}
	return false, nil
}
