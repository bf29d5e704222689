package keeper

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const lineagePause = 250 * time.Millisecond

// openMender makes the part that keeps the archive whole. It asks no other keeper until this one runs.
func (k *Keeper) openMender() {
	k.mender = mend.New(mend.Config{
		Archive: k.archive, Core: k.core, Others: k.others, UpToDate: k.health.UpToDate, Busy: k.inBurst, OnArchive: &k.latest.OnArchive, Logger: k.log,
		Network: k.config.Network, Peers: func() *http.Client { return k.peers.Client() },
		Shelf: k.shelf, KeepEpochs: k.config.Bucket.KeepEpochs, Claim: k.claimBucket, Memory: uint64(k.memory()),
		LeastShared: cmp.Or(k.config.LeastSharedClaims, mend.LeastSharedClaims),
		Refetched: func() {
			k.core.GatherAgain()
			k.latest.NoteArchived()
		},
	})
	k.health.Storage = storage{k}
	k.core.Store().Untraced = k.mender.Untraced
}

// The last of workParts of the work phase is left for the transfers that are under way to end.
const workParts = 10

func (k *Keeper) inBurst() bool { return isBurst(k.latest.State().Epoch, k.replica.Now()) }

// isBurst reports whether many claims of an epoch wait to be decided or settled, or soon will.
func isBurst(e *pb.Epoch, now int64) bool {
	counts := e.GetCounts()
	decided := counts.GetAccepted() + counts.GetFailed() + counts.GetRejected() + counts.GetAbandoned()
	switch {
	case counts.GetClaims() < leastBurstClaims:
		return false
	case e.GetPhase() == pb.Phase_PHASE_VALIDATION:
		return counts.GetClaims() >= decided+leastBurstClaims
	}
	return e.GetPhase() > pb.Phase_PHASE_WORK || now > e.GetSealAt()-(e.GetSealAt()-e.GetWorkAt())/workParts
}

// keepLineage checks ahead of look-ups that the archive's epochs lead to the log.
func (k *Keeper) keepLineage(ctx context.Context) error {
	for pause := time.Duration(0); wake.Sleep(ctx, pause, nil); pause = wake.UntilTick(lineagePause) {
		if err := k.core.Store().KeepLineage(ctx); err != nil {
			k.log.Warn("cannot save which epochs lead to the log", "reason", err)
		}
	}
	return nil
}

// others returns the other keepers that vote or are in the roster, and those of them that are heard from.
func (k *Keeper) others() (all, live []uint64) {
	status := k.replica.Status()
	ids := slices.Concat(status.Members, status.Live, setup.IDs(k.latest.State().Roster.GetKeepers()))
	slices.Sort(ids)
	all = slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == k.ID() })
	live = slices.DeleteFunc(slices.Clone(all), func(id uint64) bool { return !slices.Contains(status.Live, id) })
	return all, live
}

// storage is the keeper's files as its health sees them.
type storage struct{ *Keeper }

func (s storage) OwesEpochs() int { return s.mender.Owes() }

func (s storage) LacksProofs() bool {
	return !s.mender.HasEpochs() || !s.mender.HasOpenings() || s.core.RefillingProofs()
}

func (s storage) ExpectOpenings(epoch uint64) error { return s.mender.ExpectOpenings(epoch) }

func (s storage) Report(err error) bool { return s.mender.Report(err) }
