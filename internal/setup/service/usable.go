package service

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// hiddenFolders are those that the unit keeps from the host.
var hiddenFolders = []string{"/home/", "/root/", "/run/user/", "/tmp/", "/var/tmp/"}

// Use is a right to a file, as in its mode's last three bits.
type Use fs.FileMode

// A folder is entered by the right to run it.
const (
	Read Use = 0o4
	Run  Use = 0o1
)

// CheckUsable fails if the service could not see an absolute path or what that links to, or if only root may use it.
func (m Machine) CheckUsable(path string, use Use) error {
	target, err := filepath.EvalSymlinks(path)
	for _, hidden := range hiddenFolders {
		for _, seen := range []string{path, target} {
			if strings.HasPrefix(seen, hidden) {
				return fmt.Errorf("the service cannot see %s, or anything else in %s: move it, as to /usr/local or /etc/assay", seen, hidden)
			}
		}
	}
	if err != nil {
		return err
	}
	return m.checkRights(target, use)
}

func (m Machine) checkRights(path string, use Use) error {
	// systemd gives the host's folder, and all in it, to the service's user.
	if strings.HasPrefix(path, m.Folder()+"/") {
		return nil
	}
	for ; path != filepath.Dir(path); path, use = filepath.Dir(path), Run {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if rightsBesideRoot(info)&use == 0 {
			return fmt.Errorf("the service runs as the user %s, and only root may use %s: change its mode or its owner", user, path)
		}
	}
	return nil
}
