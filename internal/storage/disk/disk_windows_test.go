package disk_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/windows"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// newFolder stands in for t.TempDir, whose removal fails under Wine 8.
func newFolder() string { return filepath.Join(must(os.MkdirTemp("", "disk")), "a", "b") }

func TestOnWindowsAFileIsReplacedOnceItsReaderHasLetGo(t *testing.T) {
	dir := must(disk.OS(newFolder()))
	check(t, disk.WriteFile(dir, "file", []byte("old")))
	reader := must(os.Open(dir.Path("file")))
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Second, func() { _ = reader.Close() })
		check(t, disk.WriteFile(dir, "file", []byte("new")))
	})
	if got := text(dir, "file"); got != "new" {
		t.Errorf("it holds %q", got)
	}
}

func TestOnWindowsASecretIsPrivateAndHasNoSecondName(t *testing.T) {
	folder := newFolder()
	dir, path := must(disk.OS(folder)), filepath.Join(folder, "key")
	check(t, disk.WriteFile(dir, ".key."+strings.Repeat("A", 26)+".draft", nil))
	disk.RemoveDraftsBeside(path)
	check(t, disk.WriteNew(path, []byte("secret")))
	check(t, must(disk.Scratch(folder)).Close())
	if names, remedy := must(dir.List()), must(disk.Exposed(path)); !slices.Equal(names, []string{"key"}) || remedy != "" {
		t.Errorf("the folder holds %v, and the key needs %q", names, remedy)
	}
	everyoneReads, _, err := must(windows.SecurityDescriptorFromString("D:(A;;FR;;;WD)")).DACL()
	check(t, err)
	check(t, windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, everyoneReads, nil))
	if remedy := must(disk.Exposed(path)); !strings.HasSuffix(remedy, "/remove:g *S-1-1-0") {
		t.Errorf("a key that everyone can read needs %q", remedy)
	}
}

func TestOnWindowsALiveDraftIsKept(t *testing.T) {
	path := filepath.Join(newFolder(), "file")
	draft := must(disk.NewDraftBeside(path))
	defer draft.Discard()
	disk.RemoveDraftsBeside(path)
	check(t, draft.Commit("file"))
	must(os.Stat(path))
}

func TestOnWindowsAMissingDriveIsAnError(t *testing.T) {
	if _, err := os.Stat(`B:\`); err == nil {
		t.Skip("this machine has the drive")
	}
	if _, err := disk.OS(`B:\host`); err == nil {
		t.Error("the folder was made")
	}
}
