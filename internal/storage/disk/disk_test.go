package disk_test

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func text(dir disk.FS, name string) string {
	data, err := disk.ReadFile(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return "missing"
	}
	return string(must(data, err))
}

func TestRealAndSimulatedFoldersBehaveAlike(t *testing.T) {
	for name, dir := range map[string]disk.FS{"real": must(disk.OS(filepath.Join(t.TempDir(), "a", "b"))), "simulated": memdisk.New()} {
		t.Run(name, func(t *testing.T) {
			file := must(dir.Create("one"))
			must(file.WriteAt([]byte("hello"), 2))
			check(t, file.Truncate(6))
			check(t, disk.WriteFile(dir, "two", []byte("replaced")))
			check(t, disk.WriteFile(must(dir.Sub("sub")), "three", nil))
			check(t, dir.Rename("one", "two"))
			if got, names := text(dir, "two"), must(dir.List()); got != "\x00\x00hell" || !slices.Equal(names, []string{"two"}) {
				t.Fatalf("got %q in %v", got, names)
			}
			reader := must(dir.Open("two"))
			defer reader.Close()
			if _, err := reader.WriteAt([]byte("x"), 0); err == nil {
				t.Error("a file opened for reading took a write")
			}
			check(t, dir.Remove("two"))
			if n, err := reader.ReadAt(make([]byte, 9), 2); n != 4 || !errors.Is(err, io.EOF) {
				t.Errorf("a removed file read %d bytes, %v", n, err)
			}
			check(t, file.Close())
			if _, err := file.ReadAt(make([]byte, 1), 0); !errors.Is(err, fs.ErrClosed) {
				t.Errorf("a closed file gave %v", err)
			}
			_, opened := dir.Edit("two")
			for _, err := range []error{opened, dir.Remove("two"), dir.Rename("two", "one")} {
				if !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("a missing file gave %v", err)
				}
			}
		})
	}
}

func TestWriteFileLeavesTheOldOrTheNewThroughACrashAtAnyStep(t *testing.T) {
	for try := range uint64(400) {
		d := memdisk.New()
		check(t, disk.WriteFile(d, "f", []byte("old")))
		d.StopAfter(int(try % 8))
		err := disk.WriteFile(d, "f", []byte("the new"))
		d.Crash(rand.New(rand.NewPCG(try, 0)))
		if got := text(d, "f"); got != "the new" && (got != "old" || err == nil) {
			t.Fatalf("try %d: %q after %v", try, got, err)
		}
		if names := must(disk.RemoveDrafts(d)); len(names) != 1 || len(must(d.List())) != 1 {
			t.Fatalf("try %d: left %v", try, must(d.List()))
		}
	}
}

func TestWriteFileOnAFullDiskKeepsTheOld(t *testing.T) {
	d := memdisk.New()
	check(t, disk.WriteFile(d, "f", []byte("old")))
	d.SetFull(true)
	if err := disk.WriteFile(d, "f", []byte("new")); !errors.Is(err, syscall.ENOSPC) || text(d, "f") != "old" || len(must(d.List())) != 1 {
		t.Fatalf("got %v, and %q in %v", err, text(d, "f"), must(d.List()))
	}
}

func TestFilesArePrivate(t *testing.T) {
	dir := must(disk.OS(t.TempDir()))
	check(t, disk.WriteFile(dir, "secret", nil))
	if mode := must(os.Stat(dir.Path("secret"))).Mode().Perm(); mode != 0o600 {
		t.Fatalf("mode %v", mode)
	}
}

func TestSimulatedCrashesLoseTearAndKeepUnsyncedWorkBySeed(t *testing.T) {
	crash := func(seed uint64) string {
		d := memdisk.New()
		check(t, disk.WriteFile(d, "f", []byte("a")))
		must(must(d.Edit("f")).WriteAt([]byte("bc"), 1))
		check(t, must(d.Create("g")).Sync())
		d.Crash(rand.New(rand.NewPCG(seed, 0)))
		return text(d, "f") + "/" + text(d, "g")
	}
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		left := crash(seed)
		if seen[left] = true; crash(seed) != left {
			t.Fatalf("seed %d does not repeat", seed)
		}
	}
	for _, want := range []string{"a/", "ab/", "abc/", "a\x00c/", "a\x00\x00/", "abc/missing"} {
		if !seen[want] {
			t.Errorf("no crash left %q", want)
		}
	}
}

func TestASimulatedFailedSyncLosesWritesThatStayReadable(t *testing.T) {
	d := memdisk.New()
	check(t, disk.WriteFile(d, "f", []byte("old")))
	file := must(d.Edit("f"))
	must(file.WriteAt([]byte("new"), 0))
	d.SetFailSync(true)
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	d.SetFailSync(false)
	check(t, file.Sync())
	d.Kill()
	if _, err := file.Size(); text(d, "f") != "new" || !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("after a kill: %q, and the old handle gave %v", text(d, "f"), err)
	}
	backup := d.Clone()
	d.Crash(nil)
	backup.Crash(nil)
	if text(d, "f") != "old" || text(backup, "f") != "new" {
		t.Fatalf("after a crash: %q, and %q in the clone", text(d, "f"), text(backup, "f"))
	}
	if d.Wipe(); text(d, "f") != "missing" {
		t.Fatal("a wipe left the file")
	}
}
