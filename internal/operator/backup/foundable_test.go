package backup

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// harms return what is left of a file, or nil if it is lost.
var harms = map[string]func([]byte) []byte{
	"lost": func([]byte) []byte { return nil },
	"cut":  func(content []byte) []byte { return content[:len(content)/2] },
	"flipped": func(content []byte) []byte {
		content = slices.Clone(content)
		content[len(content)/2] ^= 0x40
		return content
	},
}

// fedMarket has so many idle accounts that its last epoch is read with the help of earlier ones.
type fedMarket struct {
	*market
	// files is a backup that has all of before. after has one more debit.
	files         map[string][]byte
	data          string
	before, after backups.Log
}

func newFedMarket(t *testing.T) fedMarket {
	m, dir := fedMarket{market: newMarket(t), files: map[string][]byte{}}, t.TempDir()
	idle := make([]csvfile.Amount, 400)
	for i := range idle {
		idle[i] = csvfile.Amount{Key: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", i)).Public().(ed25519.PublicKey), Amount: 1}
	}
	get(m.AsOperator().Transfer(t.Context(), "idle", idle, operator.Credit))
	m.settle(3)
	m.before = m.logOf(m.debit("first"))
	m.data = m.debit("last")
	m.after = m.logOf(m.data)
	s := m.streamTo(dir, m.data)
	get(0, s.CopyEpochs(t.Context(), listing()))
	get(s.Append(t.Context(), m.before, listing()))
	get(0, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			m.files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	maps.DeleteFunc(m.files, func(_ string, content []byte) bool { return len(content) == 0 }) // the lock
	return m
}

// emptyPlace returns a location, and a function that writes or deletes a file there.
type emptyPlace func(t *testing.T) (location string, set func(name string, content []byte))

func emptyFolder(t *testing.T) (string, func(string, []byte)) {
	dir, written := t.TempDir(), time.Unix(1e9, 0)
	return dir, func(name string, content []byte) {
		path := filepath.Join(dir, name)
		if content == nil {
			get(0, os.Remove(path))
			return
		}
		// A volume's clock may not move between two writes of a test.
		written = written.Add(time.Second)
		get(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600), os.Chtimes(path, written, written)))
	}
}

func emptyBucket(t *testing.T) (string, func(string, []byte)) {
	store := new(buckettest.Server)
	return bucketServedBy(t, store.ServeHTTP), func(name string, content []byte) { store.Set("assay/"+name, content) }
}

// feed fills a place, and returns a feeder that has just said how far that reaches.
func (m fedMarket) feed(location string, set func(string, []byte)) (*Stream, *pb.Backup) {
	for name, content := range m.files {
		set(name, content)
	}
	s := m.streamTo(location, m.data)
	return s, get(s.Append(m.t.Context(), m.before, listing()))
}

// founds fails unless a new network would get the last debit from a backup.
func (m fedMarket) founds(location string) error {
	b, err := Open(location)
	if err != nil {
		return err
	}
	defer b.Close()
	books, err := b.Books(m.t.Context())
	if err == nil && !slices.ContainsFunc(books.GetOrders(), func(o *pb.PastOrder) bool { return o.GetId() == "last" }) {
		return errors.New("it lacks the debit")
	}
	return err
}

func TestWhicheverFileIsHarmedAFeederConfirmsOnlyWhatFoundsANetworkAndMendsIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx := newFedMarket(t), t.Context()
	for kind, place := range map[string]emptyPlace{"folder": emptyFolder, "bucket": emptyBucket} {
		withheld := map[string]bool{}
		for name, content := range m.files {
			for harm, leaves := range harms {
				location, set := place(t)
				s, was := m.feed(location, set)
				set(name, leaves(content))
				_, err := s.Append(ctx, m.after, listing(was))
				if err != nil {
					withheld[name] = true
					_ = s.CopyEpochs(ctx, listing(was)) // it names a damaged keep-openings
					_, err = s.Append(ctx, m.after, listing(was))
				}
				if err := errors.Join(err, m.founds(location)); err != nil {
					t.Errorf("%s is %s in a %s: %v", name, harm, kind, err)
				}
			}
		}
		if !withheld["archive/0000000002.record"] {
			t.Errorf("in a %s, the last epoch needs no earlier one: words waited for %v", kind, withheld)
		}
	}
}

func TestAWordRereadsNoSettledFileUntilItsProofExpires(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx, store := newFedMarket(t), t.Context(), new(buckettest.Server)
	var rereads atomic.Int64
	url := bucketServedBy(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/archive/") || strings.HasSuffix(r.URL.Path, genesisFile) {
			rereads.Add(1)
		}
		store.ServeHTTP(w, r)
	})
	s, was := m.feed(url, func(name string, content []byte) { store.Set("assay/"+name, content) })
	s.proof.expires = time.Now().Add(time.Hour)
	rereads.Store(0)
	get(s.Append(ctx, m.after, listing(was)))
	if count := rereads.Load(); count > 0 {
		t.Errorf("a word took %d reads of settled files", count)
	}

	dir, set := emptyFolder(t)
	s, was = m.feed(dir, set)
	path := filepath.Join(dir, genesisFile)
	written := get(os.Stat(path)).ModTime()
	flipBit(path)
	get(0, os.Chtimes(path, written, written))
	s.proof.expires = time.Now()
	if _, err := s.Append(ctx, m.after, listing(was)); !errors.Is(err, backups.ErrUnfoundable) || !strings.Contains(err.Error(), genesisFile) {
		t.Errorf("with a file that has rotted in silence, it gives %v", err)
	}
}

func TestOnlyAWriterRemovesDrafts(t *testing.T) {
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	get(m.backUp(dir, m.debit("paid")))
	draft, content := filepath.Join(dir, "archive", "0000000001.record.draft"), []byte("half")
	get(0, os.WriteFile(draft, content, 0o600))
	booksIn(t, dir)
	if left, err := os.ReadFile(draft); !bytes.Equal(left, content) {
		t.Errorf("a reader has changed the backup: %v", err)
	}
	get(0, get(OpenOrCreate(dir, "", m.Network, m.Genesis)).Close())
	if _, err := os.Stat(draft); err == nil {
		t.Error("a writer has left the draft")
	}
}

func TestAFilledFolderInThePlaceOfALostBackupBecomesANewOne(t *testing.T) {
	t.Parallel()
	m, ctx, dir := newMarket(t), t.Context(), filepath.Join(t.TempDir(), "record")
	data := m.debit("paid")
	s := m.streamTo(dir, data)
	get(0, s.CopyEpochs(ctx, listing()))
	lost := get(s.Append(ctx, m.logOf(data), listing()))
	get(0, os.RemoveAll(dir))
	wantError(t, "--replaces", s.CopyEpochs(ctx, listing(lost)))
	get(m.backUp(dir, data))
	get(0, s.CopyEpochs(ctx, listing(lost)))
	if word := get(s.Append(ctx, m.logOf(data), listing(lost))); word.GetId() == lost.GetId() {
		t.Error("it passes for the lost one")
	}
}
