package core

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// stepProofs tells the proof store who the keepers are, and when to refill the open epoch.
func (c *Core) stepProofs(now Moment, view *ledger.View, roundGap time.Duration) (pause time.Duration) {
	keepers := proofs.Keepers{Listings: view.Roster().GetKeepers()}
	for _, keeper := range view.Roster().GetKeepers() {
		keepers.Roster = append(keepers.Roster, keeper.GetId())
	}
	keepers.Leaving = slices.DeleteFunc(slices.Clone(now.Members), func(id uint64) bool { return slices.Contains(keepers.Roster, id) })
	if now.Ready() && len(keepers.Leaving) > 0 {
		c.config.Proofs.Refill(view.Number())
	}
	if now.Ready() && !c.refill.done.Load() {
		c.refillAfterStart(now, view)
	}
	c.config.Proofs.Expect(c.FirstOpenings(view.Number()-1)-1, view.Number(), int(view.Summary().GetCounts().GetClaims()))
	room := c.config.Proofs.Room(now.Now)
	room.Thin = room.Thin || !room.Ample && now.ThinLinks
	c.admitOpenings(room)
	return c.config.Proofs.Step(now.Now, keepers, roundGap)
}

// refill is how far a keeper has come in getting back the proofs that it may have
// lost. Nothing tells it that its disk is an old one, so it does that at every start.
type refill struct {
	// commit is how far the log reached when it caught up, and epoch the one that
	// was open once it had applied that. Each is 0 until then.
	commit, epoch uint64
	done          atomic.Bool
}

// refillAfterStart leaves settled epochs to GatherProofs, and an epoch that had no openings yet to nobody.
func (c *Core) refillAfterStart(now Moment, view *ledger.View) {
	c.refill.commit = cmp.Or(c.refill.commit, now.Commit)
	if now.Applied < c.refill.commit { // guard: refill-after-log
		return
	}
	if c.refill.epoch == 0 && view.Phase() >= pb.Phase_PHASE_VALIDATION { // guard: start-refill
		c.config.Proofs.Refill(view.Number())
	}
	c.refill.epoch = cmp.Or(c.refill.epoch, view.Number())
	if c.config.Copying != nil && c.config.Copying() || c.gathering.again.Load() {
		return
	}
	c.refill.done.Store(c.gathering.examined.Load() >= c.refill.epoch-1 && c.config.Proofs.Progress().Done())
}

// RefillingProofs reports whether this keeper still lacks proofs that it may have
// lost before it started, and that another may have. While it does, no other disk should be replaced.
func (c *Core) RefillingProofs() bool { return !c.refill.done.Load() }

// gathering is how far GatherProofs has come.
type gathering struct {
	// examined is the last archived epoch that it has looked at.
	examined atomic.Uint64
	// pending holds the epochs up to that one whose proofs are not in the archive.
	pending []uint64
	// again is set if it must look at every epoch once more.
	again atomic.Bool
	// lastSettled saves reading the record of the last epoch that was settled here.
	lastSettled atomic.Pointer[loggedProofs]
}

// loggedProofs are the digests of all of an epoch's proofs.
type loggedProofs struct {
	epoch   uint64
	digests []proofs.Digest
}

func (c *Core) proofsOf(number uint64) ([]proofs.Digest, error) {
	if last := c.gathering.lastSettled.Load(); last != nil && last.epoch == number {
		return slices.Clip(last.digests), nil
	}
	return c.store.Proofs(number)
}

// GatherAgain tells GatherProofs that the openings or proofs of archived epochs have come or gone.
func (c *Core) GatherAgain() { c.gathering.again.Store(true) }

// GatherProofs has the proof store fetch the proofs of archived epochs, and
// archives those that are complete. It returns how many epochs still lack theirs.
// Call it after Archive and Restore, and again while some do. It holds up
// nothing else. After an error the keeper must halt.
func (c *Core) GatherProofs() (pending int, err error) {
	if err := c.findPending(); err != nil {
		return 0, err
	}
	var left []uint64
	for _, number := range c.gathering.pending {
		done, err := c.archiveProofs(number)
		if err != nil {
			return 0, err
		}
		if !done {
			left = append(left, number)
		}
	}
	c.gathering.pending = left
	return len(left), nil
}

// findPending starts to gather the epochs that lack their proofs. Each new epoch has it look at all again, since a file may have gone.
func (c *Core) findPending() error {
	g, last := &c.gathering, c.Position().Archived
	if g.again.Swap(false) {
		g.examined.Store(0)
	}
	if last == g.examined.Load() {
		return nil
	}
	// The last epoch's proofs stay in any case, for keepers that keep more openings than this one.
	first := c.FirstOpenings(last)
	c.config.Proofs.Forget(0, min(first, last)-1)
	g.pending = slices.DeleteFunc(g.pending, func(number uint64) bool { return number < first })
	for number := first; number <= last; number++ {
		if slices.Contains(g.pending, number) {
			continue
		}
		if err := c.examine(number); err != nil {
			return err
		}
	}
	g.examined.Store(last)
	return nil
}

// examine starts to gather an archived epoch's proofs, or drops its loose copies if the archive has them.
func (c *Core) examine(number uint64) error {
	// While its openings may yet come from another keeper, a loose copy may be one of the last.
	kept, err := c.config.Archive.Exists(archive.File{Epoch: number, Part: archive.Openings})
	if !kept || err != nil {
		return err
	}
	lacks, err := c.store.LacksProofs(number)
	if err != nil {
		return err
	}
	if !lacks {
		c.config.Proofs.Forget(number, number)
		return nil
	}
	digests, err := c.proofsOf(number)
	if err != nil {
		return err
	}
	c.config.Proofs.Gather(number, digests)
	c.gathering.pending = append(c.gathering.pending, number)
	return nil
}

// archiveProofs reports whether an epoch needs no more gathering. Its proofs may have come with a snapshot.
func (c *Core) archiveProofs(number uint64) (done bool, _ error) {
	if err := c.config.Proofs.Archive(number); err != nil {
		return false, err
	}
	lacks, err := c.store.LacksProofs(number)
	if lacks || err != nil {
		return false, err
	}
	c.config.Proofs.Forget(number, number)
	return true, nil
}

// LacksProofs reports whether an archived epoch cannot be exported with its openings until GatherProofs has got them.
func (c *Core) LacksProofs(number uint64) (bool, error) { return c.store.LacksProofs(number) }
