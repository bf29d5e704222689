package backup

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestOneFaultyFeedersForgeryIsNamedBesideASoundKeepersCopy(t *testing.T) {
	m := newMarket(t)
	data, sound := m.settle(1), t.TempDir()
	get(m.backUp(sound, data))
	compare := func(dir string) error {
		b := get(Open(dir))
		defer b.Close()
		return b.Compare(t.Context(), data)
	}
	get(0, compare(sound))
	for _, forgery := range []mendtest.Forgery{mendtest.Verdicts, mendtest.Facts, mendtest.Scores, mendtest.Ending} {
		dir := copyOf(t, sound)
		get(0, forgery.Apply(get(disk.OS(filepath.Join(dir, setup.ArchiveFolder))), 1))
		wantError(t, pathOf(dir, archive.File{Epoch: 1, Part: forgery.Part}), compare(dir))
	}
}

// Each forged log ends with the sound keeper's own last entry, or goes on past it.
func TestOneFaultyFeedersEntriesGetNoSoundKeepersWord(t *testing.T) {
	const entries, forgedAt = 9, 4
	h := newHistory(rand.New(rand.NewPCG(1, 0)), entries)
	changed := slices.Clone(h)
	changed[forgedAt].Data = []byte("another batch")
	without := slices.Delete(slices.Clone(h), forgedAt, forgedAt+1)
	for name, c := range map[string]struct{ forged, own history }{
		"one is changed": {changed, h}, "one is left out": {without, h}, "one is added": {h, without},
		"the keeper's last is left out": {without, h[:forgedAt+1]}, "one is changed, and the keeper is behind": {changed, h[:entries-2]},
	} {
		d := memdisk.New()
		sound := logOn(d)
		get(sound.appendOrConfirm(t.Context(), nil, c.own[:2].log()))
		get(logOn(d).Append(t.Context(), nil, c.forged.log()))
		for _, feeder := range []*Log{sound, logOn(d)} {
			if word, err := feeder.appendOrConfirm(t.Context(), nil, c.own.log()); !epochs.IsForeign(err) {
				t.Errorf("if %s, the keeper reports {%v} (%v)", name, word, err)
			}
		}
	}
}

func TestOneFaultyFeedersEpochGetsNoSoundKeepersWord(t *testing.T) {
	testmode.Full(t)
	m, sound := newMarket(t), t.TempDir()
	m.settle(1)
	data := m.debit("paid")
	get(0, m.streamTo(sound, data).CopyEpochs(t.Context(), listing()))
	for _, forgery := range []mendtest.Forgery{mendtest.Ending, mendtest.Start} {
		dir := copyOf(t, sound)
		get(0, forgery.Apply(get(disk.OS(filepath.Join(dir, setup.ArchiveFolder))), 1))
		_, err := m.streamTo(dir, data).Append(t.Context(), m.logOf(data), listing())
		wantError(t, pathOf(dir, archive.File{Epoch: 1, Part: archive.Record}), err)
	}
	get(m.streamTo(sound, data).Append(t.Context(), m.logOf(data), listing()))
}

// A founder has no keeper to compare with.
func TestOneFaultyFeedersForgedEndingFoundsNoNetwork(t *testing.T) {
	testmode.Full(t)
	m, sound := newMarket(t), t.TempDir()
	m.settle(1)
	get(m.backUp(sound, m.debit("paid")))
	for _, forged := range []bool{false, true} {
		for _, hasLog := range []bool{false, true} {
			dir := copyOf(t, sound)
			if forged {
				get(0, mendtest.Theft.Apply(get(disk.OS(filepath.Join(dir, setup.ArchiveFolder))), 1))
			}
			if !hasLog {
				get(0, os.RemoveAll(filepath.Join(dir, entriesFolder)))
			}
			b := get(Open(dir))
			books, err := b.Books(t.Context())
			if err == nil {
				err = b.CheckSigned(t.Context(), books)
			}
			if (err != nil) != forged {
				t.Errorf("forged: %v, with its log: %v, and a founder says: %v", forged, hasLog, err)
			}
			get(0, b.Close())
		}
	}
}
