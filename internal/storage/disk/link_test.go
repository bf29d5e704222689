package disk_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const serviceUser = 4711

// serviceAndVictim returns a service's private folder, and a folder of root's that has the file "victim".
func serviceAndVictim(t *testing.T) (service, outside string) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a folder to another user")
	}
	top := t.TempDir()
	service, outside = filepath.Join(top, "service"), filepath.Join(top, "outside")
	check(t, os.Mkdir(service, 0o700))
	check(t, os.Mkdir(outside, 0o700))
	check(t, os.Chown(service, serviceUser, serviceUser))
	check(t, os.WriteFile(filepath.Join(outside, "victim"), []byte("root's"), 0o600))
	return service, outside
}

func TestRootFollowsNoLinkOutOfAServicesFolder(t *testing.T) {
	for name, c := range map[string]struct {
		links map[string]string
		path  string
	}{
		"a link to a file":           {map[string]string{"network.json": "../outside/victim"}, "network.json"},
		"a link to a link":           {map[string]string{"network.json": "next", "next": "../outside/victim"}, "network.json"},
		"a link to a folder":         {map[string]string{"keys": "../outside"}, "keys/victim"},
		"root's link to such a link": {map[string]string{"../mine": "service/next", "next": "../outside/victim"}, "../mine"},
	} {
		service, outside := serviceAndVictim(t)
		for link, target := range c.links {
			check(t, os.Symlink(target, filepath.Join(service, link)))
		}
		err := disk.Replace(filepath.Join(service, c.path), []byte("steered"), 0o644)
		if got := text(must(disk.OS(outside)), "victim"); got != "root's" || err == nil || !strings.Contains(err.Error(), "link") {
			t.Errorf("%s: root's file holds %q, and the error is %v", name, got, err)
		}
	}
}

func TestRootFollowsItsOwnLinksAndThoseWithinAServicesFolder(t *testing.T) {
	service, outside := serviceAndVictim(t)
	check(t, disk.Replace(filepath.Join(service, "real"), []byte("old"), 0o644))
	check(t, os.Symlink("real", filepath.Join(service, "relative")))
	check(t, os.Symlink(filepath.Join(service, "relative"), filepath.Join(service, "absolute")))
	check(t, os.Symlink("../service/absolute", filepath.Join(outside, "mine")))
	check(t, disk.Replace(filepath.Join(outside, "mine"), []byte("new"), 0o640))
	mode := must(os.Stat(filepath.Join(service, "real"))).Mode()
	if got := text(must(disk.OS(service)), "real"); got != "new" || mode != 0o640 {
		t.Errorf("the file holds %q, with mode %v", got, mode)
	}
}

func TestRootWritesThroughNoSwappedSubfolder(t *testing.T) {
	service, outside := serviceAndVictim(t)
	drafts, folder, link := filepath.Join(service, "drafts"), filepath.Join(service, "folder"), filepath.Join(service, "link")
	check(t, os.Mkdir(folder, 0o700))
	check(t, os.Symlink(outside, link))
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
	var swapper sync.WaitGroup
	swapper.Go(func() {
		for ctx.Err() == nil {
			for _, next := range []string{folder, link} {
				if os.Rename(next, drafts) == nil {
					_ = os.Rename(drafts, next)
				} else {
					_ = os.RemoveAll(drafts) // root has made it anew
				}
			}
		}
	})
	private := must(disk.OS(outside))
	untouched := func() bool { return text(private, "victim") == "root's" && len(must(private.List())) == 1 }
	for ctx.Err() == nil && untouched() {
		_ = disk.Replace(filepath.Join(drafts, "victim"), []byte("steered"), 0o600) // a refusal is right
	}
	stop()
	swapper.Wait()
	if !untouched() {
		t.Errorf("root's folder has %q, and its file holds %q", must(private.List()), text(private, "victim"))
	}
}
