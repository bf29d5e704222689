package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// maxLinks is how many links Linux follows in one path.
const maxLinks = 40

// Target returns the file that a path stands for, following symbolic links. It need not exist, unless a link names it.
// Root is refused a link that another user can have made, unless it stays within its own folder.
func Target(path string) (string, error) { return follow(path, maxLinks) }

// follow resolves a path's folder, and then its last name. It reads each link once, and returns a path that has none.
func follow(path string, linksLeft int) (string, error) {
	folder, name := filepath.Split(strings.TrimRight(path, string(filepath.Separator)))
	if name == "" {
		return path, nil
	}
	folder, err := follow(folder, linksLeft)
	if err != nil {
		return "", err
	}
	path = filepath.Join(folder, name)
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0:
		return path, nil
	case err != nil:
		return "", err
	case linksLeft == 0:
		return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
	}
	target, err := followLink(path, linksLeft-1)
	if err != nil {
		return "", err
	}
	if isAnotherUsers(path, info) && !isWithin(filepath.Dir(path), target) {
		return "", fmt.Errorf("%s is a link that another user can change, so root does not follow it out of its folder: "+
			"run this as that user, or name the file itself", path)
	}
	return target, nil
}

func followLink(link string, linksLeft int) (string, error) {
	target, err := os.Readlink(link)
	if err != nil {
		return "", err
	}
	if !filepath.IsAbs(target) {
		// Join would drop a name before "..", though it may be a link.
		target = filepath.Dir(link) + string(filepath.Separator) + target
	}
	target, err = follow(target, linksLeft)
	if err != nil {
		return "", err
	}
	_, err = os.Lstat(target)
	return target, err
}

// isAnotherUsers reports whether root runs this process, and another user owns a link or its folder.
func isAnotherUsers(link string, info fs.FileInfo) bool {
	folder, err := os.Stat(filepath.Dir(link))
	return ownerOf(info).isOtherThanRoot() || err == nil && ownerOf(folder).isOtherThanRoot()
}

func isWithin(folder, path string) bool {
	folder, folderErr := filepath.Abs(folder)
	path, pathErr := filepath.Abs(path)
	relative, err := filepath.Rel(folder, path)
	return errors.Join(folderErr, pathErr, err) == nil && filepath.IsLocal(relative)
}
