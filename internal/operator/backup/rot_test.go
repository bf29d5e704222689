package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func flipBit(path string) {
	content := get(os.ReadFile(path))
	content[len(content)/2] ^= 0x40
	get(0, os.WriteFile(path, content, 0o600))
}

// booksIn returns what a new network would take over.
func booksIn(t *testing.T, place string) Books {
	b := get(Open(place))
	defer b.Close()
	return get(b.Books(t.Context()))
}

func TestAFeederMendsWhatRotsInItsBackup(t *testing.T) {
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	m.settle(2)
	data := m.debit("paid")
	for _, pattern := range []string{manifestFile, networkFile, genesisFile, "entries/id", "entries/*.entries", "archive/*2.index", "archive/*2.record"} {
		dir := t.TempDir()
		s := m.streamTo(dir, data)
		get(0, s.CopyEpochs(ctx, listing()))
		get(s.Append(ctx, m.logOf(data)))
		was := get(s.Append(ctx, m.logOf(data)))
		if path := get(filepath.Glob(filepath.Join(dir, pattern)))[0]; filepath.Dir(pattern) == "archive" {
			get(0, os.Truncate(path, 100)) // a copy reads only parts of these
		} else {
			flipBit(path)
		}
		s.scrubbed = time.Time{}
		err := s.CopyEpochs(ctx, listing(was))
		word, appendErr := s.Append(ctx, m.logOf(data))
		if err := errors.Join(err, appendErr); err != nil || word.GetId() != was.GetId() {
			t.Fatalf("after %s rotted, it is backup %d (%v)", pattern, word.GetId(), err)
		}
		b := get(Open(dir))
		if err := errors.Join(b.Verify(ctx), b.Close()); err != nil || len(booksIn(t, dir).GetOrders()) != 1 {
			t.Errorf("%s is not mended: %v", pattern, err)
		}
	}
}

func TestARottenRetentionIsNamedAndStopsOnlyThePruning(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	get(0, m.streamTo(dir, m.settle(1)).CopyEpochs(t.Context(), listing()))
	flipBit(filepath.Join(dir, retentionFile))
	wantError(t, retentionFile, m.streamTo(dir, m.settle(2)).CopyEpochs(t.Context(), listing()))
	get(0, os.Remove(filepath.Join(dir, retentionFile)))
	m.expectWhole(dir, 2)
}

func without(t *testing.T, data string, f archive.File) string {
	data = copyOf(t, data)
	get(0, os.Remove(pathOf(data, f)))
	return data
}

func TestALostOldFileCostsABackupOnlyItsEpoch(t *testing.T) {
	t.Parallel()
	const last = 4
	m := newMarket(t)
	sound := m.settle(last)
	for _, lost := range append(archive.KeptFilesOf(1), archive.KeptFilesOf(last-1)...) {
		dir := t.TempDir()
		s := m.streamTo(dir, without(t, sound, lost))
		for range 2 {
			if err := s.CopyEpochs(t.Context(), listing()); !errors.Is(err, backups.ErrGap) || booksIn(t, dir).GetEpoch() != last+1 {
				t.Fatalf("without %s, the copy gives %v", lost.Name(), err)
			}
		}
		if indexes := get(filepath.Glob(filepath.Join(dir, "archive/*.index"))); len(indexes) != last-1 {
			t.Errorf("without %s, the backup has %v", lost.Name(), indexes)
		}
		get(m.backUp(dir, sound))
		m.expectWhole(dir, last)
	}
}

func TestAGapJoinsNoOtherHistoryAndReplacesNoEntries(t *testing.T) {
	t.Parallel()
	m, ahead, logged := newMarket(t), t.TempDir(), t.TempDir()
	early := m.settle(1)
	get(m.backUp(logged, m.debit("paid")))
	get(0, m.streamTo(ahead, m.settle(2)).CopyEpochs(t.Context(), listing()))
	m.putBack(early)
	other := m.settle(4)
	if held, err := m.backUp(ahead, without(t, other, archive.File{Epoch: 3, Part: archive.Record})); !epochs.IsForeign(err) || held != 2 {
		t.Errorf("the backup has %d epochs (%v)", held, err)
	}
	if _, err := m.backUp(logged, without(t, other, archive.File{Epoch: 2, Part: archive.Record})); err == nil || len(booksIn(t, logged).GetOrders()) != 1 {
		t.Errorf("the debit is gone, or the copy passes: %v", err)
	}
}

func TestKnownIssueAFlippedDigitListsASecondBackup(t *testing.T) {
	t.Parallel()
	m, ctx, dir := newMarket(t), t.Context(), t.TempDir()
	m.settle(1)
	data := m.debit("paid")
	s := m.streamTo(dir, data)
	get(0, s.CopyEpochs(ctx, listing()))
	was := get(s.Append(ctx, m.logOf(data)))
	path := filepath.Join(dir, entriesFolder, idFile)
	digits := get(os.ReadFile(path))
	digits[1] ^= 1
	get(0, os.WriteFile(path, digits, 0o600))

	get(0, s.CopyEpochs(ctx, listing(was)))
	word := get(s.Append(ctx, m.logOf(data)))
	knownbug.Want(t, word.GetId() == was.GetId(), "backup %d is reported as backup %d", was.GetId(), word.GetId())
}

func TestKnownIssueABackupStopsInALostEpoch(t *testing.T) {
	t.Parallel()
	const lost, last = 2, 4
	m, ctx, dir := newMarket(t), t.Context(), t.TempDir()
	m.settle(lost - 1)
	data := m.debit("paid")
	s := m.streamTo(dir, data)
	get(0, s.CopyEpochs(ctx, listing()))
	was := get(s.Append(ctx, m.logOf(data)))

	data = without(t, m.settle(last), archive.File{Epoch: lost, Part: archive.Record})
	err := m.streamTo(dir, data).CopyEpochs(ctx, listing(was))
	reached := booksIn(t, dir).GetEpoch()
	knownbug.Want(t, reached == last+1, "the books are those of epoch %d, with %d settled (%v)", reached, last, err)
}
