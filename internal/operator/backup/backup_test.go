package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, text string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want %q", err, text)
	}
}

func TestBackupGrowsWithARunningKeeperAndRestoresOnlyWhereItIsSafe(t *testing.T) {
	testmode.Full(t)
	data, dir, ctx := "", t.TempDir(), t.Context()
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		data = filepath.Join(filepath.Dir(string(config.Keys)), "data")
		config.Data = get(disk.OS(data))
	}})
	b := get(OpenOrCreate(dir, "", c.Network, c.Genesis))
	for epoch := uint64(1); epoch <= 2; epoch++ {
		c.Play()
		c.Until("the backup has the epoch", func() bool { return b.Update(ctx, data, 1) == nil && b.Epoch == epoch })
	}
	get(0, b.Close())
	b = get(Open(dir))
	defer b.Close()
	if last := get(b.Checkpoint()); last.GetEpoch() != 3 || len(get(b.archive.Files())) != 6 {
		t.Errorf("the backup ends before epoch %d, and holds %v", last.GetEpoch(), get(b.archive.Files()))
	}

	other := keepertest.New(t, keepertest.Options{})
	wantError(t, "another network", b.Update(ctx, other.Layout.Data(1), 1))
	wantError(t, "another network", b.Restore(ctx, t.TempDir(), other.Network))
	wantError(t, "empty folder", b.Restore(ctx, data, c.Network))
	_, err := OpenOrCreate(data, "", c.Network, c.Genesis)
	wantError(t, "not a backup", err)
	get(0, b.Restore(ctx, t.TempDir(), c.Network))

	name := archive.File{Epoch: 1, Part: archive.Record}.Name()
	get(0, os.Truncate(filepath.Join(dir, "archive", name), 100))
	wantError(t, name, b.Verify(t.Context()))
	if err := b.Restore(ctx, t.TempDir(), c.Network); !errors.Is(err, archive.ErrBadCopy) {
		t.Errorf("restoring a damaged backup gives %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	network, written := &pb.Network{Name: "test"}, Manifest{Version: manifestVersion, Epoch: 3}
	f.Add([]byte(`{"version":1,"epoch":3}`))
	f.Add(written.encode(network))
	f.Fuzz(func(t *testing.T, text []byte) {
		if m, err := parseManifest(manifestFile, text, network); err == nil && m.Version != 1 && m != written {
			t.Errorf("read %v", m)
		}
	})
}

func TestARestoredKeeperHasTheModule(t *testing.T) {
	testmode.Full(t)
	data, ctx, module := "", t.Context(), wasmtest.Mix()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 && data != "" {
			config.Data = get(disk.OS(data))
		}
	}})
	// A backup is taken from a real folder, so keeper 1 moves to one.
	c.Stop(1)
	data = t.TempDir()
	c.Start(1)
	c.UseModule(module)
	c.Play()
	b := get(OpenOrCreate(t.TempDir(), "", c.Network, c.Genesis))
	defer b.Close()
	c.Until("the backup has the epoch", func() bool { return b.Update(ctx, data, 0) == nil && b.Epoch > 0 })
	c.Stop(1)
	data = t.TempDir()
	get(0, b.Restore(ctx, data, c.Network))

	// Before it has heard from any other keeper, its disk has the module.
	restored := Backup{Manifest: b.Manifest, Network: b.Network, place: inFolder(data)}
	get(0, restored.findEpochs(get(restored.place.archiveToExtend(0))))
	if got := get(restored.Checkpoint()).GetModule(); !bytes.Equal(got, module) {
		t.Errorf("the restored folder has %d bytes of a module of %d", len(got), len(module))
	}
	c.Start(1)
	c.Play()
	c.Until("it serves the module", func() bool {
		served, _ := c.Client.At(1).Module(ctx, puzzle.ModuleKind(module))
		return bytes.Equal(served, module)
	})
}
