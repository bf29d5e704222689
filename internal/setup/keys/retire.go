package keys

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// generationFile also matches the hidden drafts that a crash leaves.
var generationFile = regexp.MustCompile(`^\.?(?:share|handover)-(\d+)[-.]`)

// Retire destroys the shares and handovers that a roster has made obsolete.
func (f Folder) Retire(roster *pb.Roster) error {
	dir, err := disk.OS(string(f))
	if err != nil {
		return err
	}
	names, err := dir.List()
	if err != nil {
		return err
	}
	kept := []string{handoverName(roster), shareName(roster.GetGeneration())}
	for _, name := range names {
		match := generationFile.FindStringSubmatch(name)
		if match == nil || slices.Contains(kept, name) {
			continue
		}
		if generation, err := strconv.ParseUint(match[1], 10, 64); err == nil && generation <= roster.GetGeneration() {
			if err := destroy(dir, name, kept...); err != nil {
				return err
			}
		}
	}
	return dir.Sync()
}

func (f Folder) destroyIfPresent(name string) error {
	if _, err := os.Lstat(f.Path(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	dir, err := disk.OS(string(f))
	if err != nil {
		return err
	}
	return destroy(dir, name)
}

// destroy overwrites a file before it removes it, since removal leaves the
// blocks readable. It renames it first, so a crash leaves nothing that looks
// like a damaged share, and the next Retire finishes the job.
//
// A draft that a crash left can be a second name of a kept file. Then only that name goes.
func destroy(dir disk.FS, former string, kept ...string) error {
	name := former + ".old"
	if err := errors.Join(dir.Rename(former, name), dir.Sync()); err != nil {
		return err
	}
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
