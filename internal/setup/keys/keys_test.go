package keys

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestKeyIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "host.key")
	key := get(Generate(path))
	if _, err := Generate(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second key gives %v", err)
	}
	if !get(Load(path)).Equal(key) {
		t.Error("the key has changed")
	}
	if mode := get(os.Stat(path)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the file has mode %v", mode)
	}
}

func TestLoadSaysWhatIsWrongWithAFile(t *testing.T) {
	folder := Folder(t.TempDir())
	if _, _, err := folder.Generate(); err != nil {
		t.Fatal(err)
	}
	get(0, WriteNew(folder.Path("empty"), nil))
	for name, want := range map[string]string{"missing": "no such file", "empty": "not a PEM file", TLSKeyFile: "not an Ed25519 key"} {
		if _, err := Load(folder.Path(name)); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gives %v, want %q", name, err, want)
		}
	}
}

// withShare returns a folder with a share of a new roster.
func withShare(tb testing.TB) (Folder, *pb.Roster) {
	group, shares, err := beacon.Deal([]uint64{1, 2, 3}, rand.Reader)
	folder := Folder(tb.TempDir())
	get(0, errors.Join(err, folder.SaveShare(7, shares[1])))
	return folder, &pb.Roster{Generation: 7, Commits: group.Commits}
}

func TestShareLoadsOnlyForItsOwnRoster(t *testing.T) {
	folder, roster := withShare(t)
	if share := get(folder.Share(roster)); share.Index != 2 {
		t.Errorf("got %v", share)
	}
	_, other := withShare(t)
	if _, err := folder.Share(other); err == nil {
		t.Error("it loads for another network's roster")
	}
	roster.Generation++
	if _, err := folder.Share(roster); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the next generation gives %v", err)
	}
}

func FuzzKeyFile(f *testing.F) {
	folder, roster := withShare(f)
	get(Generate(folder.Path(SigningFile)))
	f.Add(get(os.ReadFile(folder.Path(SigningFile))))
	f.Add(get(os.ReadFile(folder.sharePath(roster.GetGeneration()))))
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := parseKey(text); err == nil && len(Public(key)) != 32 {
			t.Errorf("accepted the key %x", key)
		}
		if share, err := parseShare(text); err == nil && len(share.Sign(text)) != beacon.SignatureSize {
			t.Errorf("accepted %v", share)
		}
	})
}
