package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	testmode.Full(t)
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	m.settle(2)
	data := m.debit("paid")
	for _, pattern := range []string{manifestFile, networkFile, genesisFile, "entries/id", "entries/*.entries", "archive/*2.index", "archive/*2.record"} {
		dir := t.TempDir()
		s := m.streamTo(dir, data)
		get(0, s.CopyEpochs(ctx, listing()))
		get(s.Append(ctx, m.logOf(data), listing()))
		was := get(s.Append(ctx, m.logOf(data), listing()))
		if path := get(filepath.Glob(filepath.Join(dir, pattern)))[0]; filepath.Dir(pattern) == "archive" {
			get(0, os.Truncate(path, 100)) // a copy reads only parts of these
		} else {
			flipBit(path)
		}
		s.scrubbed = time.Time{}
		err := s.CopyEpochs(ctx, listing(was))
		word, appendErr := s.Append(ctx, m.logOf(data), listing())
		if err := errors.Join(err, appendErr); err != nil || word.GetId() != was.GetId() {
			t.Fatalf("after %s rotted, it is backup %d (%v)", pattern, word.GetId(), err)
		}
		b := get(Open(dir))
		if err := errors.Join(b.Verify(ctx), b.Close()); err != nil || len(booksIn(t, dir).GetOrders()) != 1 {
			t.Errorf("%s is not mended: %v", pattern, err)
		}
	}
}

func TestASurvivorMendsTheRecordThatAFounderReplays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, dir, record := newMarket(t), t.TempDir(), archive.File{Epoch: 1, Part: archive.Record}
	sound := m.settle(1)
	get(m.backUp(dir, sound))
	rotten := copyOf(t, sound)
	for _, folder := range []string{dir, rotten} {
		content := get(os.ReadFile(pathOf(folder, record)))
		content[len(content)/4] ^= 0x40 // among the entries, which only a replay reads
		get(0, os.WriteFile(pathOf(folder, record), content, 0o600))
	}
	b := get(Open(dir))
	defer b.Close()
	for _, survivor := range []string{rotten, without(t, sound, record), sound} {
		get(0, b.Salvage(t.Context(), survivor, 1))
		if err := b.CheckSigned(t.Context(), Books{}); (err == nil) != (survivor == sound) {
			t.Errorf("the survivor is sound: %v, and a founder says: %v", survivor == sound, err)
		}
	}
}

func TestARottenRetentionIsNamedAndStopsOnlyThePruning(t *testing.T) {
	testmode.Full(t)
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
	testmode.Full(t)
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
	testmode.Full(t)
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

func TestAFlippedDigitMakesNoSecondBackup(t *testing.T) {
	t.Parallel()
	m, ctx, dir := newMarket(t), t.Context(), t.TempDir()
	data := m.debit("paid")
	s, noteless := m.streamTo(dir, data), m.streamTo(dir, copyOf(t, data))
	get(0, s.CopyEpochs(ctx, listing()))
	was := get(s.Append(ctx, m.logOf(data), listing()))
	flip := func() {
		path := filepath.Join(dir, entriesFolder, idFile)
		digits := get(os.ReadFile(path))
		digits[1] ^= 1
		get(0, os.WriteFile(path, digits, 0o600))
	}
	for _, s := range []*Stream{s, noteless} {
		flip()
		get(0, s.CopyEpochs(ctx, listing(was)))
		if word := get(s.Append(ctx, m.logOf(data), listing(was))); word.GetId() != was.GetId() {
			t.Fatalf("backup %d is reported as backup %d", was.GetId(), word.GetId())
		}
	}
	flip()
	rotten := &pb.Backup{Id: get(idAt(inFolder(dir)))}
	if findListed(rotten.GetId(), []*pb.Backup{was, rotten}) != rotten || findListed(123456789, []*pb.Backup{{Id: 123456700}}) != nil {
		t.Error("a listed ID, or one with two other digits, is taken for rot")
	}
	get(0, CheckInPlace(dir, data, []*pb.Backup{was}, true))
	if id := get(idAt(inFolder(dir))); id != was.GetId() {
		t.Errorf("a check leaves the ID %d", id)
	}
}

func TestABackupWhoseLogEndsInALostEpochGoesOnAndKeepsThatLog(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const lost, last = 2, 4
	m, ctx, dir := newMarket(t), t.Context(), t.TempDir()
	m.settle(lost - 1)
	data := m.debit("paid")
	s := m.streamTo(dir, data)
	get(0, s.CopyEpochs(ctx, listing()))
	was := get(s.Append(ctx, m.logOf(data), listing()))
	salvaged := get(Open(copyOf(t, dir)))
	defer salvaged.Close()

	data = without(t, m.settle(last), archive.File{Epoch: lost, Part: archive.Record})
	for range 2 {
		err := m.streamTo(dir, data).CopyEpochs(ctx, listing(was))
		if reached := booksIn(t, dir).GetEpoch(); reached != last+1 || !errors.Is(err, backups.ErrGap) {
			t.Fatalf("the books are those of epoch %d, with %d settled (%v)", reached, last, err)
		}
	}
	if len(get(filepath.Glob(filepath.Join(dir, "entries/*.entries")))) == 0 {
		t.Error("what was left of the lost epoch is deleted")
	}
	get(s.Append(ctx, m.logOf(data), listing(was)))
	if err := salvaged.Salvage(ctx, data, 1); err != nil || salvaged.Epoch != last {
		t.Errorf("a survivor brings it to epoch %d (%v)", salvaged.Epoch, err)
	}
}

func TestOnlyAnEntryOfBothHistoriesVouchesForAnOwnersOrderInALostEpoch(t *testing.T) {
	t.Parallel()
	ctx, log := t.Context(), LogIn(memdisk.New(), nil)
	order := get(proto.Marshal(&pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_OwnerOrder{OwnerOrder: &pb.OwnerOrder{Nonce: 1}}}}}))
	p := piece{entries: []consensus.Entry{{Index: 1, Stamp: 10}, {Index: 2, Stamp: 20, Data: order}, {Index: 3, Stamp: 30}}}
	get(0, errors.Join(putID(ctx, log.store, leastID), log.store.Put(ctx, p.span().name(), p.encode(nil))))
	for word, vouches := range map[*pb.Backup]bool{
		{Id: leastID, Index: 2, Stamp: 20}: true,
		{Id: leastID, Index: 3, Stamp: 30}: true,
		{Id: leastID, Index: 1, Stamp: 10}: false,
		{Id: leastID, Index: 3, Stamp: 31}: false,
		{Id: mostID, Index: 3, Stamp: 30}:  false,
	} {
		if err := log.checkLeadsTo(ctx, nil, &pb.Checkpoint{Index: 9, Backups: []*pb.Backup{word}}); (err == nil) != vouches {
			t.Errorf("with the word {%v}, it gives %v", word, err)
		}
	}
}
