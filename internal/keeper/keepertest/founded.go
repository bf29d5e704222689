package keepertest

import (
	"os"
	"path/filepath"
)

// KeysAsFounded returns a copy of a keeper's key folder without its floor, for a process that runs on the data folder which
// founding made. The cluster does not use that folder, so the floor is of another history.
func (c *Cluster) KeysAsFounded(id uint64) string {
	c.t.Helper()
	dir := c.t.TempDir()
	files, err := os.ReadDir(string(c.Layout.Keys(id)))
	c.must(err)
	for _, file := range files {
		if isFloor, _ := filepath.Match("*floor*", file.Name()); isFloor || file.IsDir() {
			continue
		}
		content, err := os.ReadFile(c.Layout.Keys(id).Path(file.Name()))
		c.must(err)
		c.must(os.WriteFile(filepath.Join(dir, file.Name()), content, 0o600))
	}
	return dir
}
