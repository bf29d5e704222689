package keys

import (
	"encoding/pem"
	"io"
	"os"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestRetireKeepsThePresentAndTheFutureAndFinishesAfterACrash(t *testing.T) {
	folder, roster := Folder(t.TempDir()), &pb.Roster{Generation: 2}
	kept := []string{HandoverName(roster), "handover-3-00.pem", "share-2.key", SigningFile}
	for _, name := range append([]string{"share-1.key", "handover-1-00.pem.old", "handover-2-00.pem"}, kept...) {
		get(0, WriteNew(folder.Path(name), []byte("secret")))
	}
	blocks := get(os.Open(folder.Path("share-1.key")))
	defer blocks.Close()
	get(0, folder.Retire(roster))
	if left := get(get(disk.OS(string(folder))).List()); !slices.Equal(left, kept) {
		t.Errorf("%v are left, want %v", left, kept)
	}
	if old := get(io.ReadAll(blocks)); !slices.Equal(old, make([]byte, len("secret"))) {
		t.Errorf("the old share's blocks hold %q", old)
	}
}

func TestRetireSparesAKeptFileOfWhichACrashLeftASecondName(t *testing.T) {
	folder, roster := Folder(t.TempDir()), &pb.Roster{Generation: 2}
	kept := []string{HandoverName(roster), "share-2.key"}
	for _, name := range kept {
		get(0, WriteNew(folder.Path(name), []byte("secret")))
		get(0, os.Link(folder.Path(name), folder.Path("."+name+".DRAFT")))
	}
	get(0, folder.Retire(roster))
	if left := get(get(disk.OS(string(folder))).List()); !slices.Equal(left, kept) {
		t.Errorf("%v are left, want %v", left, kept)
	}
	for _, name := range kept {
		if text := get(os.ReadFile(folder.Path(name))); string(text) != "secret" {
			t.Errorf("%s holds %q", name, text)
		}
	}
}

func FuzzHandover(f *testing.F) {
	f.Add([]byte("\x08\x01\x12\x06\x08\x02\x12\x02\x08\x01\x22\x01\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := parseHandover(pem.EncodeToMemory(&pem.Block{Type: blockHandover, Bytes: data})); err == nil {
			if _, err := NewHandover(h.GetRoster(), h.GetOldCommits(), h.GetDeals()); err == nil {
				t.Error("deals that nobody signed make a group")
			}
		}
	})
}
