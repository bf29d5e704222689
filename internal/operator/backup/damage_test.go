package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/upgrade"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lastState returns what a new network would be founded on.
func lastState(dir string) (*pb.Checkpoint, error) {
	b, err := Open(dir)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	return b.Checkpoint()
}

func releasedBackup(t *testing.T) string {
	return filepath.Join(upgrade.Unpack(t, 1, "backup"), "backup")
}

func currentBackup(t *testing.T) string {
	dir := releasedBackup(t)
	b := get(Open(dir))
	get(0, errors.Join(b.commit(), b.Close()))
	return dir
}

// eachFlip calls check while each bit of a file, in turn, is flipped.
func eachFlip(path string, check func(flipped []byte)) {
	whole := get(os.ReadFile(path))
	for bit := range 8 * len(whole) {
		flipped := bytes.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		get(0, os.WriteFile(path, flipped, 0o600))
		check(flipped)
	}
	get(0, os.WriteFile(path, whole, 0o600))
}

func TestEveryFlippedBitOfTheManifestIsRefused(t *testing.T) {
	dir := currentBackup(t)
	eachFlip(filepath.Join(dir, manifestFile), func(flipped []byte) {
		if _, err := lastState(dir); err == nil {
			t.Errorf("%s is accepted", flipped)
		}
	})
}

func TestAManifestWithNoChecksumNeverGivesOldBalances(t *testing.T) {
	dir := releasedBackup(t)
	want := get(lastState(dir))
	eachFlip(filepath.Join(dir, manifestFile), func(flipped []byte) {
		if got, err := lastState(dir); err == nil && !proto.Equal(got, want) {
			t.Errorf("%s gives the state before epoch %d", flipped, got.GetEpoch())
		}
	})
}

func TestADamagedNetworkFileIsRefusedInEitherVersion(t *testing.T) {
	for _, dir := range []string{releasedBackup(t), currentBackup(t)} {
		path := setup.Layout(dir).Network()
		get(0, os.WriteFile(path, bytes.Replace(get(os.ReadFile(path)), []byte("fixture"), []byte("fixturd"), 1), 0o600))
		_, err := lastState(dir)
		if _, damage := errors.AsType[*disk.CorruptError](err); !damage {
			t.Errorf("got %v", err)
		}
	}
}

func TestAMissingEpochIsFoundAndAnotherVersionIsNamed(t *testing.T) {
	dir := currentBackup(t)
	get(0, os.Remove(filepath.Join(dir, setup.ArchiveFolder, archive.File{Epoch: 2, Part: archive.Index}.Name())))
	b := get(Open(dir))
	_, err := b.Checkpoint()
	wantError(t, "0000000002.index", err)
	wantError(t, "0000000002.index is damaged: it is missing", b.Verify(t.Context()))
	get(0, b.Close())

	get(0, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"version":4,"epoch":"another type"}`), 0o600))
	_, err = Open(dir)
	wantError(t, "format version 4", err)
}

func TestOfTwoNetworksOneGetsANewVolume(t *testing.T) {
	nets := make([]*ledgertest.Net, 2)
	for i, name := range []string{"first", "second"} {
		nets[i] = ledgertest.New(t, ledgertest.Config{Name: name, Weights: []uint64{256}})
	}
	for range 20 {
		dir, errs := t.TempDir(), make([]error, len(nets))
		get(0, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
		var openers sync.WaitGroup
		for i, n := range nets {
			openers.Go(func() {
				b, err := OpenOrCreate(dir, "", n.Network, n.Genesis)
				if err == nil {
					err = b.Close()
				}
				errs[i] = err
			})
		}
		openers.Wait()
		b := get(Open(dir))
		for i, n := range nets {
			if (b.isOf(n.Network) == nil) != (errs[i] == nil) {
				t.Errorf("the backup is of %q, and the openers got %v", b.Network.GetName(), errs)
			}
		}
		get(0, b.Close())
	}
}

func TestAnyOneDeletedFileIsWrittenAgainByItsOwnNetworkOnly(t *testing.T) {
	data := setup.Layout(filepath.Join(upgrade.Unpack(t, 1, "waiting"), "net")).Data(1)
	other := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	for _, name := range []string{manifestFile, "network.json", "genesis.bin", "archive/0000000002.index"} {
		for _, dir := range []string{releasedBackup(t), currentBackup(t)} {
			want, old := get(lastState(dir)), get(Open(dir))
			get(0, errors.Join(old.Close(), os.Remove(filepath.Join(dir, name))))
			if _, err := OpenOrCreate(dir, "", other.Network, other.Genesis); err == nil {
				t.Fatalf("without %s, another network takes the folder", name)
			}
			b := get(OpenOrCreate(dir, "", old.Network, old.Genesis))
			get(0, errors.Join(b.Update(t.Context(), data, 1), b.Verify(t.Context()), b.Close()))
			if got, err := lastState(dir); err != nil || !proto.Equal(got, want) {
				t.Errorf("after %s was deleted: %v", name, err)
			}
		}
	}
}

func TestAManifestWithNoEpochIsRefused(t *testing.T) {
	dir := releasedBackup(t)
	for _, text := range []string{`{"version":1}`, `{"version":1,"epoch":null}`, `{"version":2,"epoch":2}`, ``} {
		get(0, os.WriteFile(filepath.Join(dir, manifestFile), []byte(text), 0o600))
		_, err := Open(dir)
		wantError(t, "damaged", err)
	}
}
