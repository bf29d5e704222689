package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// market is a lone keeper on a real folder.
type market struct {
	*keepertest.Cluster
	t    *testing.T
	data string
}

func newMarket(t *testing.T) *market { return foundMarket(t, keepertest.Options{}) }

func foundMarket(t *testing.T, options keepertest.Options) *market {
	m, configure := &market{t: t}, options.Configure
	options.Configure = func(id uint64, config *keeper.Config) {
		if m.data == "" {
			m.data = filepath.Join(filepath.Dir(string(config.Keys)), "data")
		}
		config.Data = get(disk.OS(m.data))
		if configure != nil {
			configure(id, config)
		}
	}
	m.Cluster = keepertest.New(t, options)
	return m
}

func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	get(0, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func pathOf(dir string, f archive.File) string {
	return filepath.Join(dir, setup.ArchiveFolder, f.Name())
}

// settle plays up to an epoch, and returns a copy of the data folder once that has all of it.
func (m *market) settle(last uint64) string {
	for m.Epoch().GetNumber() <= last {
		m.Play()
	}
	m.Until("the epoch is archived", func() bool {
		_, err := os.Stat(pathOf(m.data, archive.File{Epoch: last, Part: archive.Proofs}))
		return err == nil && get(setup.ReadSettled(m.data)).GetEpoch() > last
	})
	m.Stop(1)
	defer m.Start(1)
	return copyOf(m.t, m.data)
}

// putBack rolls the keeper back to a copy of its folder.
func (m *market) putBack(data string) {
	m.Stop(1)
	m.data = copyOf(m.t, data)
	m.Start(1)
}

// backUp runs one backup that does not wait, and returns how many epochs the folder then holds.
func (m *market) backUp(dir, data string) (uint64, error) {
	b := get(OpenOrCreate(dir, "", m.Network, m.Genesis))
	defer b.Close()
	b.patience = 0
	err := b.Update(m.t.Context(), data, keeper.DefaultKeepOpenings)
	return b.Epoch, err
}

// expectWhole checks that a backup founds a network on epoch last, and exports every epoch with its openings.
func (m *market) expectWhole(dir string, last uint64) {
	m.t.Helper()
	b := get(Open(dir))
	defer b.Close()
	if err := b.Verify(m.t.Context()); err != nil || b.Epoch != last {
		m.t.Fatalf("it holds %d epochs: %v", b.Epoch, err)
	}
	get(setup.Deal(m.t.TempDir(), setup.Plan{
		Name: "successor", Keepers: []setup.Addresses{{API: "keeper.example:7400", Peer: "keeper.example:7401"}},
		Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
			return operator.Succeeding(get(b.Checkpoint())).Genesis(roster, m.t.TempDir())
		},
	}))
	for number := uint64(1); number <= last; number++ {
		for item, err := range b.Export(m.t.Context(), number, true) {
			get(item, err)
		}
	}
}

func TestAfterAnyDamageToItsSourceABackupIsWholeOrFails(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const last = 3
	m := newMarket(t)
	early, otherHistory := m.settle(1), m.settle(last)
	m.putBack(early)
	sound, otherNetwork := m.settle(last), newMarket(t).settle(last)
	begun := t.TempDir()
	get(m.backUp(begun, early))

	from := func(other string) func(string, archive.File) {
		return func(data string, f archive.File) {
			get(0, os.WriteFile(pathOf(data, f), get(os.ReadFile(pathOf(other, f))), 0o600))
		}
	}
	for name, spoil := range map[string]func(data string, f archive.File){
		"missing":   func(data string, f archive.File) { get(0, os.Remove(pathOf(data, f))) },
		"cut short": func(data string, f archive.File) { get(0, os.Truncate(pathOf(data, f), 40)) },
		"flipped": func(data string, f archive.File) {
			content := get(os.ReadFile(pathOf(data, f)))
			content[len(content)/2] ^= 1
			get(0, os.WriteFile(pathOf(data, f), content, 0o600))
		},
		"another history's": from(otherHistory),
		"another network's": from(otherNetwork),
	} {
		for _, f := range get(archive.List(get(setup.ReadArchive(sound, m.Network, nil)))) {
			data := copyOf(t, sound)
			spoil(data, f)
			for _, dir := range []string{t.TempDir(), copyOf(t, begun)} {
				hadIt := f.Epoch == 1 && !get(disk.IsEmpty(dir))
				_, err := m.backUp(dir, data)
				if err != nil && hadIt {
					t.Errorf("%s is %s, which the backup already has: %v", f.Name(), name, err)
				}
				// A failed backup has taken nothing wrong, so a sound keeper completes it.
				if err != nil {
					get(m.backUp(dir, sound))
				}
				m.expectWhole(dir, last)
			}
		}
	}
}

func TestABackupTakesNoSecondHistory(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	early, first := m.settle(1), m.settle(3)
	get(m.backUp(dir, first))
	m.putBack(early)
	var second string
	for last := uint64(2); last <= 4; last++ {
		second = m.settle(last)
		if _, err := m.backUp(dir, second); !epochs.IsForeign(err) {
			t.Errorf("a keeper with %d epochs of another history gives %v", last, err)
		}
	}
	m.expectWhole(dir, 3)

	// Earlier releases joined the two.
	for _, f := range archive.FilesOf(4) {
		get(0, os.WriteFile(pathOf(dir, f), get(os.ReadFile(pathOf(second, f))), 0o600))
	}
	b := get(Open(dir))
	defer b.Close()
	for _, err := range []error{b.Verify(t.Context()), b.Restore(t.Context(), t.TempDir(), m.Network)} {
		if !epochs.IsForeign(err) {
			t.Errorf("a joined backup gives %v", err)
		}
	}
}

func TestABackupOfAKeeperThatLacksEpochsOrProofsIsIncomplete(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m := newMarket(t)
	sound := m.settle(2)
	for name, spoil := range map[string]func(data string, b *Backup){
		"is behind":       func(_ string, b *Backup) { b.AtLeast = 3 },
		"is being filled": func(data string, _ *Backup) { get(0, os.RemoveAll(filepath.Join(data, setup.LogFolder))) },
		"has lost all openings": func(data string, _ *Backup) {
			get(0, archive.View(get(setup.ReadArchive(data, m.Network, nil))).Prune(3))
		},
	} {
		data, b := copyOf(t, sound), get(OpenOrCreate(t.TempDir(), "", m.Network, m.Genesis))
		b.patience = 0
		spoil(data, b)
		if err := b.Update(t.Context(), data, 1); !errors.Is(err, ErrIncomplete) || b.Epoch != 2 {
			t.Errorf("a keeper that %s gives %d epochs and %v", name, b.Epoch, err)
		}
		get(0, b.Close())
	}
}

func TestAFirstBackupThatWroteNothingDoesNotBlockItsFolder(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	get(0, os.Mkdir(filepath.Join(dir, setup.ArchiveFolder), 0o700))
	get(m.backUp(dir, m.settle(1)))
	m.expectWhole(dir, 1)
}
