//go:build external

package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// These tests need root.
const serviceUser = 4321

func servicesFolder(t *testing.T, mode fs.FileMode) string {
	t.Helper()
	dir := t.TempDir()
	noError(t, os.Chmod(dir, mode))
	noError(t, os.Chown(dir, serviceUser, serviceUser))
	return dir
}

// expectOwner checks the owner of all that is in a folder, and that there is something.
func expectOwner(t *testing.T, dir string, want uint32) {
	t.Helper()
	found := 0
	noError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		noError(t, err)
		info, err := entry.Info()
		noError(t, err)
		if got := info.Sys().(*syscall.Stat_t).Uid; path != dir && got != want {
			t.Errorf("%s belongs to user %d, not %d", path, got, want)
		}
		found++
		return nil
	}))
	if found < 2 {
		t.Errorf("%s is empty", dir)
	}
}

func TestWhatRootRestoresBelongsToTheKeepersUser(t *testing.T) {
	t.Parallel()
	c, folder := backedUp(t)
	home := servicesFolder(t, 0o700)
	expectOn(t, c, keeperCommand(), 0, "Restored 1", "restore", "--data", filepath.Join(home, "data"), folder)
	expectOwner(t, home, serviceUser)
}

func TestWhatRootsLeaveWritesBelongsToTheHostsUser(t *testing.T) {
	t.Parallel()
	c, dir := keepertest.New(t, keepertest.Options{}), servicesFolder(t, 0o700)
	key := filepath.Join(dir, keys.HostFile)
	noError(t, keys.Save(key, c.Hosts[0].Key))
	noError(t, os.Chown(key, serviceUser, serviceUser))
	expectOn(t, c, hostCommand(), 0, "", "leave", "--now", "--dir", dir)
	// Without --now, it takes the folder's lock.
	lock, err := disk.Lock(dir)
	noError(t, err)
	noError(t, lock.Close())
	expectOwner(t, dir, serviceUser)
}

func TestAFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	t.Parallel()
	dir := servicesFolder(t, 0o700)
	path := filepath.Join(dir, "backup.json")
	noError(t, os.WriteFile(path, nil, 0o600))
	noError(t, os.Chown(path, serviceUser, serviceUser))
	noError(t, keys.Replace(path, []byte("new")))
	expectOwner(t, dir, serviceUser)
}

func TestWhatRootSetsUpForANodeBelongsToItsUser(t *testing.T) {
	t.Parallel()
	c, data := settledOnDisk(t)
	backups, host, keeper := servicesFolder(t, 0o700), servicesFolder(t, 0o700), servicesFolder(t, 0o700)
	expectOn(t, c, keeperCommand(), 0, "holds 1 settled", "backup", "--data", data, backups)
	expectOn(t, c, hostCommand(), 0, "", "init", "--dir", filepath.Join(host, "new"))
	_, err := enrol.NewCandidate(enrol.Home{Dir: keeper, Public: setup.Layout(keeper), Data: filepath.Join(keeper, "data")}, c.Reserve(4))
	noError(t, err)
	_, _, err = keys.Folder(filepath.Join(keeper, "keys")).Generate()
	noError(t, err)
	noError(t, keys.Replace(filepath.Join(keeper, "keys", keys.CertificateFile), []byte("certificate")))
	for _, dir := range []string{backups, host, keeper} {
		expectOwner(t, dir, serviceUser)
	}
}

func TestAKeyThatRootReplacesKeepsItsOwner(t *testing.T) {
	t.Parallel()
	for _, owner := range []int{0, serviceUser} {
		dir := servicesFolder(t, 0o700)
		key := keys.Replaceable(filepath.Join(dir, "operator.key"))
		_, err := keys.Generate(string(key))
		noError(t, err)
		noError(t, os.Chown(string(key), owner, owner))
		_, err = key.Next()
		noError(t, err)
		noError(t, key.Promote())
		expectOwner(t, dir, uint32(owner))
	}
}

func TestRootGivesAwayNothingElse(t *testing.T) {
	t.Parallel()
	secrets, shared, linking, linked := servicesFolder(t, 0o700), servicesFolder(t, 0o777), servicesFolder(t, 0o700), fileHolding(t, "root's")
	_, err := keys.Generate(filepath.Join(secrets, "operator.key"))
	noError(t, err)
	noError(t, keys.Replace(filepath.Join(secrets, "operator.key"), nil))
	_, err = keys.LoadOrGenerateOwners(filepath.Join(secrets, "owner.key"))
	noError(t, err)
	_, err = setup.Layout(t.TempDir()).ReplaceAuthority(filepath.Join(secrets, "ca.key"), "test")
	noError(t, err)
	noError(t, os.Symlink(linked, filepath.Join(linking, "outputs.draft")))
	for _, path := range []string{shared, linking} {
		dir, err := disk.OS(path)
		noError(t, err)
		noError(t, disk.WriteFile(dir, "outputs", []byte("new")))
	}
	for _, dir := range []string{secrets, shared, filepath.Dir(linked)} {
		expectOwner(t, dir, 0)
	}
	if text := textOf(t, linked); text != "root's" {
		t.Errorf("the linked file holds %q", text)
	}
}
