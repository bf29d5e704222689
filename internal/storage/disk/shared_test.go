package disk_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestOneOfManyWritersOfANewFileWins(t *testing.T) {
	for range 50 {
		dir := t.TempDir()
		errs := make([]error, 4)
		var writers sync.WaitGroup
		for i := range errs {
			writers.Go(func() { errs[i] = disk.WriteNew(filepath.Join(dir, "secret"), fmt.Append(nil, i)) })
		}
		writers.Wait()
		folder := must(disk.OS(dir))
		for i, err := range errs {
			stored := text(folder, "secret") == fmt.Sprint(i)
			if stored && err != nil || !stored && !errors.Is(err, fs.ErrExist) {
				t.Fatalf("the file holds %s, and the writers got %v", text(folder, "secret"), errs)
			}
		}
		if names := must(folder.List()); !slices.Equal(names, []string{"secret"}) {
			t.Fatalf("the folder holds %v", names)
		}
	}
}

func TestDraftsOfOnePathDoNotMix(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "export")
	first, second := must(disk.NewDraftBeside(path)), must(disk.NewDraftBeside(path))
	must(first.Write([]byte("the first")))
	must(second.Write([]byte("other")))
	check(t, second.Commit("export"))
	check(t, first.Commit("export"))
	if got := text(must(disk.OS(dir)), "export"); got != "the first" {
		t.Errorf("the file holds %q", got)
	}
}

func TestANewVolumeIsEmpty(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "volume")
	if !must(disk.IsEmpty(dir)) {
		t.Error("a missing folder is not empty")
	}
	check(t, must(disk.Lock(dir)).Close())
	check(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	check(t, os.Mkdir(filepath.Join(dir, ".snapshot"), 0o700))
	if !must(disk.IsEmpty(dir)) {
		t.Error("a new volume is not empty")
	}
	check(t, os.WriteFile(filepath.Join(dir, "owner"), nil, 0o600))
	if must(disk.IsEmpty(dir)) {
		t.Error("a folder with data is empty")
	}
	if _, err := disk.IsEmpty(filepath.Join(dir, "owner")); err == nil {
		t.Error("a file passes for a folder")
	}
}

func TestOnlyTheDraftsOfAPathWhoseWritersDiedAreRemoved(t *testing.T) {
	dir := t.TempDir()
	path, ending := filepath.Join(dir, "a.key"), "."+strings.Repeat("A", 26)+".draft"
	others := []string{".a.key.mine.draft", ".a.key.next" + ending, ".b.key" + ending}
	for _, name := range append(others, ".a.key"+ending) {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte("secret"), 0o600))
	}
	live := must(disk.NewDraftBeside(path))
	must(live.Write([]byte("live")))
	check(t, disk.Replace(path, []byte("other"), 0o600))
	check(t, live.Commit("a.key"))
	folder := must(disk.OS(dir))
	if names := must(folder.List()); !slices.Equal(names, append(others, "a.key")) || text(folder, "a.key") != "live" {
		t.Errorf("the folder holds %v, and the file %q", names, text(folder, "a.key"))
	}
}

func TestWritersThatRemoveDraftsDoNotFailEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network.json")
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for range 25 {
				if err := disk.Replace(path, []byte("text"), 0o644); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}
