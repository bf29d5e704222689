//go:build linux

package service

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWhatTheServiceCouldNotUseIsRefused(t *testing.T) {
	dir, before := t.TempDir(), hiddenFolders
	hiddenFolders = []string{dir + "/home/"}
	t.Cleanup(func() { hiddenFolders = before })
	at := func(name string) string { return filepath.Join(dir, name) }
	for _, err := range []error{
		os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.Mkdir(at("home"), 0o755), os.WriteFile(at("home/runner"), nil, 0o755),
		os.Symlink(at("home/runner"), at("link")), os.WriteFile(at("shut"), nil, 0), os.Mkdir(at("roots"), 0o700), os.WriteFile(at("roots/runner"), nil, 0o755),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	refusals := map[string]string{at("link"): "cannot see " + at("home/runner"), at("shut"): "only root may use " + at("shut")}
	if os.Getuid() == 0 {
		refusals[at("roots/runner")] = "only root may use " + at("roots") + ":"
	}
	for path, want := range refusals {
		if err := Machine("/").CheckUsable(path, Run); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", path, err, want)
		}
	}
	if err := Machine("/").CheckUsable("/bin/sh", Run); err != nil {
		t.Error(err)
	}
}
