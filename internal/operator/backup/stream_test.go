package backup

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func listing(list ...*pb.Backup) backups.Listed {
	return func(context.Context) ([]*pb.Backup, error) { return list, nil }
}

func (m *market) streamTo(location, data string) *Stream {
	s := &Stream{Folder: location, Data: data, Network: m.Network, Genesis: m.Genesis, KeepOpenings: 1}
	if bucket.IsURL(location) {
		s.Bucket = get(bucket.Open(m.t.Context(), location, nil))
	}
	return s
}

// logOf returns the committed log in a stopped keeper's folder.
func (m *market) logOf(data string) backups.Log {
	u := update{Backup: &Backup{Network: m.Network, Genesis: m.Genesis}, from: &source{data: data}}
	log, peeked, err := u.openLog(func(p *consensus.Peeked) uint64 { return p.Commit })
	get(0, err)
	m.t.Cleanup(func() { get(0, peeked.Close()) })
	return log
}

func bucketServedBy(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return get(buckettest.Place(t.TempDir(), server.URL, "assay"))
}

func TestAWriteGoesToTheBackupWhoseIDWasRead(t *testing.T) {
	t.Parallel()
	m, mount, volume := newMarket(t), filepath.Join(t.TempDir(), "mount"), filepath.Join(t.TempDir(), "volume")
	data := m.debit("paid")
	s, log := m.streamTo(mount, data), m.logOf(data)
	get(0, s.CopyEpochs(t.Context(), listing()))
	entries, unmount := log.Entries, sync.OnceFunc(func() {
		get(0, os.Rename(mount, volume))
		get(0, os.MkdirAll(filepath.Join(mount, entriesFolder), 0o700))
	})
	log.Entries = func(from, to uint64) iter.Seq2[consensus.Entry, error] {
		unmount()
		return entries(from, to)
	}
	word := get(s.Append(t.Context(), log, listing()))
	b := get(Open(volume))
	defer b.Close()
	if end := get(b.log.reach(t.Context(), markAt(m.Genesis))); end.index == 0 || end.index != word.GetIndex() {
		t.Errorf("the keeper reports entry %d, and the backup ends at %d", word.GetIndex(), end.index)
	}
	wantError(t, "no longer holds", s.CopyEpochs(t.Context(), listing(word)))
	wantError(t, "no longer holds", CheckInPlace(mount, data, []*pb.Backup{word}, false))
	get(0, CheckInPlace(volume, data, []*pb.Backup{word}, true))
}

func TestAnEmptyFolderIsNeitherVerifiedNorTakenForAFurtherBackup(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	s, another := m.streamTo(dir, m.settle(1)), listing(&pb.Backup{Id: leastID})
	wantError(t, "holds no backup", s.CopyEpochs(t.Context(), another))
	wantError(t, "holds no backup", CheckInPlace(dir, s.Data, get(another(t.Context())), true))
	if left := get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("the mount point has %v", left)
	}
	get(m.backUp(dir, s.Data))
	get(0, s.CopyEpochs(t.Context(), another))
}

func TestABackupInABucketIsNotKnownByItsURL(t *testing.T) {
	t.Parallel()
	m, store := newMarket(t), new(buckettest.Server)
	data, url := m.debit("paid"), bucketServedBy(t, store.ServeHTTP)
	begin := func(url string, listed ...*pb.Backup) *pb.Backup {
		s := m.streamTo(url, data)
		get(0, s.CopyEpochs(t.Context(), listing(listed...)))
		return get(s.Append(t.Context(), m.logOf(data), listing()))
	}
	moved := begin(url)
	begin(bucketServedBy(t, new(buckettest.Server).ServeHTTP), moved)
	for _, path := range store.Paths() {
		store.Set(path, nil)
	}
	if begin(url, moved).GetId() == moved.GetId() {
		t.Error("a new backup has the ID of the one that left its place")
	}
}

// distantStore takes a random time over each call, and notes the IDs that are written.
type distantStore struct {
	store
	rng     *rand.Rand
	written chan string
}

func (s distantStore) travel() { time.Sleep(time.Duration(1 + s.rng.Int64N(1000<<s.rng.IntN(8)))) }

func (s distantStore) List(ctx context.Context) ([]string, error) {
	s.travel()
	return s.store.List(ctx)
}

func (s distantStore) Put(ctx context.Context, name string, data []byte) error {
	s.travel()
	if name == idFile {
		s.written <- string(data)
	}
	return s.store.Put(ctx, name, data)
}

func TestKeepersWithNoLockGiveABackupOneID(t *testing.T) {
	const keepers = 5
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(500) {
			shared, written := folderStore{memdisk.New()}, make(chan string, keepers)
			var all sync.WaitGroup
			for keeper := range uint64(keepers) {
				all.Go(func() {
					get(0, giveID(t.Context(), distantStore{shared, rand.New(rand.NewPCG(seed, keeper)), written}))
				})
			}
			all.Wait()
			close(written)
			final := string(get(shared.Get(t.Context(), idFile)))
			for id := range written {
				if id != final {
					t.Fatalf("seed %d: the IDs %q and %q were written", seed, id, final)
				}
			}
		}
	})
}

func TestABackupKeepsItsProofsUntilItIsToldToKeepFewer(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m := newMarket(t)
	data := m.settle(3)
	for _, ofEarlierRelease := range []bool{false, true} {
		dir := t.TempDir()
		get(m.backUp(dir, data))
		if ofEarlierRelease {
			get(0, os.Remove(filepath.Join(dir, retentionFile)))
		}
		get(0, m.streamTo(dir, data).CopyEpochs(t.Context(), listing()))
		oldest := pathOf(dir, archive.File{Epoch: 1, Part: archive.Proofs})
		if _, err := os.Stat(oldest); err != nil {
			t.Error(err)
		}
		b := get(Open(dir))
		get(0, errors.Join(b.SetRetention(1), b.Update(t.Context(), data, 1), b.Close()))
		if _, err := os.Stat(oldest); err == nil {
			t.Errorf("%s is left", oldest)
		}
	}
}

func TestAnEpochReplacesAnEntryThatItLacksOnlyIfTheRulesSkipThat(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m := newMarket(t)
	early := m.settle(1)
	log := m.logOf(m.debit("paid"))
	var debit consensus.Entry
	for entry, err := range log.Entries(log.Start.GetIndex()+1, log.End) {
		if strings.Contains(string(get(entry, err).Data), "paid") {
			debit = entry
		}
	}
	// In the second history, a new leader's empty entry has the debit's index.
	m.putBack(early)
	log = m.logOf(m.debit("other"))
	var shared history
	debit.Index = log.Start.GetIndex() + 1
	for entry, err := range log.Entries(debit.Index, log.End) {
		if get(entry, err).Index == debit.Index {
			shared = append(shared, entry)
			debit.Index++
		}
	}
	second := m.settle(2)
	for _, skipped := range []bool{false, true} {
		dir, last := t.TempDir(), debit
		if skipped {
			last.Data = []byte("no batch")
		}
		get(m.backUp(dir, early))
		b, held := get(Open(dir)), append(shared[:len(shared):len(shared)], last).log()
		held.Start = log.Start
		get(b.log.Append(t.Context(), log.Start, held))
		get(0, b.Close())
		if _, err := m.backUp(dir, second); skipped && err != nil || !skipped && !epochs.IsForeign(err) {
			t.Errorf("an entry that is skipped (%v) gives %v", skipped, err)
		}
	}
}

func TestAKeeperThatIsBehindTheBackupConfirmsOnlyItsOwnHistory(t *testing.T) {
	h, d := newHistory(rand.New(rand.NewPCG(1, 0)), 9), memdisk.New()
	get(logOn(d).Append(t.Context(), nil, h.log()))
	if word, err := logOn(d).appendOrConfirm(t.Context(), nil, h[:4].log()); err != nil || word.GetIndex() != h[3].Index {
		t.Errorf("it reports %v: %v", word, err)
	}
	h[3].Data = []byte("another batch")
	if word, err := logOn(d).appendOrConfirm(t.Context(), nil, h[:4].log()); err == nil {
		t.Errorf("another history is reported as %v", word)
	}
}

func TestStreamingLosesNothingWhicheverCallToTheStoreFails(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	first := m.debit("first")
	m.settle(1)
	later := m.debit("second")
	firstLog, laterLog := m.logOf(first), m.logOf(later)
	var store atomic.Pointer[buckettest.Server]
	var untilFailure atomic.Int64
	var carriedOut atomic.Bool
	url := bucketServedBy(t, func(w http.ResponseWriter, r *http.Request) {
		if untilFailure.Add(-1) != 0 {
			store.Load().ServeHTTP(w, r)
			return
		}
		if carriedOut.Load() {
			store.Load().ServeHTTP(httptest.NewRecorder(), r)
		}
		w.WriteHeader(http.StatusConflict)
	})
	begun := new(buckettest.Server)
	store.Store(begun)
	get(0, m.streamTo(url, first).CopyEpochs(ctx, listing()))
	confirmed := get(m.streamTo(url, first).Append(ctx, firstLog, listing()))
	expect := func(call int64, word *pb.Backup) {
		b := get(Open(url))
		if end := get(b.log.reach(ctx, markAt(get(b.Checkpoint())))); end.index < word.GetIndex() || b.Verify(ctx) != nil {
			t.Fatalf("after call %d failed, the backup ends at %d, not %d: %v", call, end.index, word.GetIndex(), b.Verify(ctx))
		}
	}
	rng := rand.New(rand.NewPCG(1, 0))
	for call, failed := int64(1), true; failed; call++ {
		store.Store(new(buckettest.Server))
		for _, path := range begun.Paths() {
			store.Load().Set(path, begun.Get(path))
		}
		s := m.streamTo(url, later)
		carriedOut.Store(rng.IntN(2) == 0)
		untilFailure.Store(call)
		_ = s.CopyEpochs(ctx, listing(confirmed)) // it may meet the failure
		word, err := s.Append(ctx, laterLog, listing())
		if err != nil {
			word = confirmed
		}
		failed = untilFailure.Swap(0) <= 0
		expect(call, word)
		get(0, s.CopyEpochs(ctx, listing(confirmed)))
		expect(call, get(s.Append(ctx, laterLog, listing())))
	}
}

func TestAFailedCopyToABucketGoesOnWhereItStopped(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, store := newMarket(t), new(buckettest.Server)
	var mended atomic.Bool
	url := bucketServedBy(t, func(w http.ResponseWriter, r *http.Request) {
		name, writes := filepath.Base(r.URL.Path), r.Method == http.MethodPut
		switch {
		case !mended.Load() && writes && name == (archive.File{Epoch: 3, Part: archive.Record}).Name():
			w.WriteHeader(http.StatusConflict)
			return
		case mended.Load() && writes && name == genesisFile:
			t.Error("the genesis is written again")
		}
		store.ServeHTTP(w, r)
	})
	s := m.streamTo(url, m.settle(3))
	if err := s.CopyEpochs(t.Context(), listing()); err == nil || s.doubted.Load() != 3 {
		t.Errorf("all from epoch %d is to be read back: %v", s.doubted.Load(), err)
	}
	mended.Store(true)
	get(0, s.CopyEpochs(t.Context(), listing()))
}

// meetingStore answers a read only once all that are expected have begun. A further one panics.
type meetingStore struct {
	store
	expected *sync.WaitGroup
}

func (s meetingStore) Get(ctx context.Context, name string) ([]byte, error) {
	s.expected.Done()
	s.expected.Wait()
	return s.store.Get(ctx, name)
}

func TestPiecesAreReadSideBySideAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, d := newHistory(rand.New(rand.NewPCG(1, 0)), 9), memdisk.New()
		for last := range h {
			get(logOn(d).Append(t.Context(), nil, h[:last+1].log()))
		}
		restarted, reads := logOn(d), new(sync.WaitGroup)
		reads.Add(len(h))
		restarted.store = meetingStore{restarted.store, reads}
		for range 2 {
			if end := get(restarted.reach(t.Context(), mark{})); end != markOf(h[len(h)-1]) {
				t.Errorf("it ends at %v", end)
			}
		}
	})
}

func TestABucketVerifiesWhileKeepersPruneIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, url := newMarket(t), bucketServedBy(t, new(buckettest.Server).ServeHTTP)
	feed := func(epoch uint64, order string) {
		m.settle(epoch)
		s := m.streamTo(url, m.debit(order))
		get(0, s.CopyEpochs(t.Context(), listing()))
		get(s.Append(t.Context(), m.logOf(s.Data), listing()))
	}
	feed(1, "first")
	b := get(OpenOrCreate(url, "", m.Network, m.Genesis))
	defer b.Close()
	b.archive = archive.Share(listedAs{b.folder, get(b.folder.List())})
	feed(2, "second")
	get(0, b.Verify(t.Context()))
}

// listedAs is a folder whose listing is out of date.
type listedAs struct {
	disk.FS
	names []string
}

func (l listedAs) List() ([]string, error) { return l.names, nil }

func TestACopyToABucketNeedsNoTemporaryFolder(t *testing.T) {
	m, url := newMarket(t), bucketServedBy(t, new(buckettest.Server).ServeHTTP)
	data := m.settle(1)
	t.Setenv("TMPDIR", filepath.Join(data, "missing"))
	b := get(OpenOrCreate(url, data, m.Network, m.Genesis))
	defer b.Close()
	get(0, b.Update(t.Context(), data, 1))
}
