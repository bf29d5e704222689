package backups

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The record's list is one keeper's word. So a feeder confirms an order only once it has itself
// seen that in its backup or, if it cannot reach that, once two other feeders have.

const (
	seenPath = "/backup-seen"
	// witnesses is how many other keepers include a sound one.
	witnesses = 2
	// askEvery is also how long a feeder's own look may take before it asks the others.
	askEvery, askPatience = 250 * time.Millisecond, 5 * time.Second
)

// sightings is how far each other keeper says that it has seen its backup reach.
type sightings struct {
	mu sync.Mutex
	by map[uint64]*pb.Backup
	// asking has the keepers that have yet to answer.
	asking sync.Map
}

func (s *sightings) note(keeper uint64, seen *pb.Backup) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.by == nil {
		s.by = map[uint64]*pb.Backup{}
	}
	s.by[keeper] = seen
}

// show reports whether enough of some keepers have seen a backup reach an entry.
func (s *sightings) show(keepers []uint64, id, index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for _, keeper := range keepers {
		if seen := s.by[keeper]; seen.GetId() == id && seen.GetIndex() >= index {
			count++
		}
	}
	return count >= witnesses
}

// Register serves what other keepers' Feeders ask for. It checks no identity, so it belongs on the peer port.
func (f *Feeder) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET "+seenPath, func(w http.ResponseWriter, _ *http.Request) { peer.Answer(w, f.seen.Load(), nil) })
}

// Lacks reports whether this keeper's backup is listed and not known to have an entry. Until the keeper has
// reached its backup, that may be any listed one. While none is listed, none has the entry. The channel is closed when more is known.
func (f *Feeder) Lacks(view *ledger.View, index uint64) (_ bool, looked <-chan struct{}) {
	looked = f.onSeen.Wait()
	if f.Target == nil {
		return false, looked
	}
	seen := f.seen.Load()
	return len(view.Backups()) == 0 || slices.ContainsFunc(view.Backups(), func(listed *pb.Backup) bool {
		if seen != nil && (seen.GetId() != listed.GetId() || seen.GetIndex() >= index) {
			return false
		}
		others, _ := f.Others()
		return f.parted.Load() || !f.sightings.show(others, listed.GetId(), index)
	}), looked
}

// askOthers asks what the other keepers have seen, for as long as the backup is not known to have the last order.
func (f *Feeder) askOthers(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		wanted := f.Core.View().BookedIndex()
		wake.Sleep(ctx, askEvery, nil)
		if lacks, _ := f.Lacks(f.Core.View(), wanted); !lacks {
			f.awaitBooking(ctx, wanted)
			continue
		}
		_, live := f.Others()
		for _, keeper := range live {
			if _, asked := f.sightings.asking.LoadOrStore(keeper, true); !asked {
				calls.Go(func() { f.ask(ctx, keeper) })
			}
		}
	}
}

func (f *Feeder) ask(ctx context.Context, keeper uint64) {
	defer f.sightings.asking.Delete(keeper)
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	if seen := new(pb.Backup); peer.Get(ctx, f.Peers(), keeper, seenPath, seen) == nil {
		f.sightings.note(keeper, seen)
		f.onSeen.Fire()
	}
}
