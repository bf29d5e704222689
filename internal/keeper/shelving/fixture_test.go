//go:build !race

// On several threads, timers in virtual time can crash the race detector (golang/go#78156). It runs the tests with whole keepers.

package shelving_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/keeper/shelving"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Of the settled epochs, the old ones leave the disk.
const settled, old = 6, 4

// archives is three keepers' archives, each with a store of its own, and no log.
type archives struct {
	t       *testing.T
	network *pb.Network
	sound   *memdisk.Disk
	end     *pb.Checkpoint
	keepers [3]*shelver
	// unpruned is sound with all its openings and proofs.
	unpruned *memdisk.Disk
	// silent are further keepers, from which nobody hears.
	silent []uint64
	// filesSent counts the old epochs' files that keepers have asked each other for.
	filesSent         atomic.Int64
	fingerprintsAsked atomic.Int64
	// busy is set while the open epoch needs the keepers.
	busy atomic.Bool
}

type shelver struct {
	*shelving.Mover
	network *pb.Network
	disk    *memdisk.Disk
	server  *buckettest.Server
	store   *epochs.Store
	end     *pb.Checkpoint
	// keepOpenings is how many epochs keep theirs.
	keepOpenings uint64
}

func (s *shelver) Store() *epochs.Store             { return s.store }
func (s *shelver) LastArchived() *pb.Checkpoint     { return s.end }
func (s *shelver) FirstOpenings(last uint64) uint64 { return last + 1 - s.keepOpenings }

func (s *shelver) NewLedger(from *pb.Checkpoint) (*ledger.Ledger, error) {
	return ledger.New(s.network, from, ledgertest.Combine)
}

func withArchives(t *testing.T, test func(*testing.T, *archives)) {
	t.Helper()
	withHistory(t, settled, 0, test)
}

// withHistory is withArchives for any number of epochs and idle accounts.
func withHistory(t *testing.T, count, idle int, test func(*testing.T, *archives)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		a := playEpochs(t, count, idle)
		for i := range a.keepers {
			a.keepers[i] = a.newKeeper(uint64(i+1), a.sound.Clone(), new(buckettest.Server))
		}
		test(t, a)
	})
}

func playEpochs(t *testing.T, count, idle int) *archives { return playForked(t, count, idle, 0) }

// playForked returns a history that takes another course from one epoch on.
func playForked(t *testing.T, count, idle, forkAt int) *archives {
	const score = 256
	n := ledgertest.New(t, ledgertest.Config{Weights: append([]uint64{score, score}, make([]uint64, idle)...)})
	a := &archives{t: t, network: n.Network, sound: memdisk.New()}
	store := epochs.NewStore(archive.View(a.sound), protocol.NetworkID(n.Network))
	var entries []*pb.Entry
	n.OnEntry = func(entry *pb.Entry) { entries = append(entries, proto.CloneOf(entry)) }
	for i := range count {
		get(0, n.Hosts[0].Claim(score, score).Err)
		n.Seal()
		get(0, n.Hosts[0].Open().Err)
		n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
		if i+1 == forkAt {
			n.Now += time.Hour.Milliseconds()
		}
		epoch := n.Settle()
		get(0, store.Write(epoch, func(yield func(*pb.Entry, error) bool) {
			for _, entry := range entries {
				if entry.GetIndex() > epoch.Before().GetIndex() && entry.GetIndex() <= epoch.After().GetIndex() {
					yield(entry, nil)
				}
			}
		}))
		a.end = epoch.After()
	}
	get(0, a.sound.Sync())
	a.unpruned = a.sound.Clone()
	get(0, archive.View(a.sound).Prune(settled+1))
	get(0, a.sound.Sync())
	return a
}

func (a *archives) newKeeper(id uint64, d *memdisk.Disk, server *buckettest.Server) *shelver {
	files := shelf.New(d, server.Open(a.t, "assay"))
	s := &shelver{network: a.network, disk: d, server: server, end: a.end}
	stored, logger := get(archive.Open(files)), slog.New(slog.DiscardHandler)
	s.store = epochs.NewStore(stored, protocol.NetworkID(a.network))
	s.store.LeadTo(s.LastArchived)
	others := func() []uint64 { return []uint64{id%3 + 1, (id+1)%3 + 1} }
	mender := mend.New(mend.Config{
		Network: a.network, Archive: stored, Core: s, Shelf: files, KeepEpochs: settled - old, OnArchive: new(wake.Signal), Logger: logger,
		Others:    func() (all, live []uint64) { return append(others(), a.silent...), others() },
		Peers:     func() *http.Client { return &http.Client{Transport: a} },
		Claim:     func() error { return nil },
		Refetched: func() {},
		Busy:      func() bool { return a.busy.Load() },
		UpToDate:  func() bool { return true },
	})
	s.store.Untraced = mender.Untraced
	s.Mover = &shelving.Mover{Shelf: files, Claim: func() error { return nil }, Core: s, Mender: mender, OnArchive: new(wake.Signal), Logger: logger}
	return s
}

// restartFirst has keeper 1 forget what it has fetched. Its scan may have read a moved file, which it would then serve from memory.
func (a *archives) restartFirst() *shelver {
	a.keepers[0] = a.newKeeper(1, a.keepers[0].disk, a.keepers[0].server)
	return a.keepers[0]
}

// loseEverywhere also restarts the keepers, so that none serves the files from memory.
func (a *archives) loseEverywhere(files []archive.File) {
	for i, k := range a.keepers {
		for _, f := range files {
			k.server.Set(pathOf(f), nil)
		}
		a.keepers[i] = a.newKeeper(uint64(i+1), k.disk, k.server)
	}
}

// RoundTrip is the keepers' peer ports.
func (a *archives) RoundTrip(r *http.Request) (*http.Response, error) {
	if f, isFile := archive.ParseName(strings.TrimPrefix(r.URL.Path, archive.Route)); isFile && f.Epoch <= old {
		a.filesSent.Add(1)
	}
	if strings.HasPrefix(r.URL.Path, "/archive-fingerprint/") {
		a.fingerprintsAsked.Add(1)
	}
	id := get(pki.ParseKeeperName(r.URL.Hostname()))
	if id > uint64(len(a.keepers)) {
		return nil, http.ErrServerClosed
	}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	a.keepers[id-1].Mender.Register(mux)
	mux.ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// runAWhile runs some keepers for longer than any of their pauses, but for the daily scan.
func (a *archives) runAWhile(keepers ...*shelver) {
	ctx, stop := context.WithTimeout(a.t.Context(), 3*time.Minute)
	defer stop()
	var loops sync.WaitGroup
	for _, s := range keepers {
		loops.Go(func() { s.Run(ctx) })
		loops.Go(func() { get(0, s.Mender.Run(ctx)) })
	}
	loops.Wait()
}

// wantWhole also checks how many epochs have left the disk.
func (a *archives) wantWhole(s *shelver, moved uint64) {
	a.t.Helper()
	for _, f := range get(archive.List(a.sound)) {
		if s.Shelf.Moved(f.Epoch) != (f.Epoch <= moved) {
			a.t.Errorf("%s is in the wrong place, if %d epochs have moved", f.Name(), moved)
		}
		if data, err := disk.ReadFile(s.Shelf, f.Name()); !bytes.Equal(data, a.file(f)) || err != nil {
			a.t.Errorf("%s has changed: %v", f.Name(), err)
		}
	}
}

func (a *archives) file(f archive.File) []byte { return get(disk.ReadFile(a.sound, f.Name())) }

func pathOf(f archive.File) string { return "assay/" + f.Name() }
