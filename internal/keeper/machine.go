package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/evidence"
	"kestrelgrid.example/assay/internal/keeper/metrics"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// maxUnarchived bounds the settled epochs in memory when the disk is slow.
const maxUnarchived = 2

// machine is the keeper as the replica sees it. It tells waiters what each entry changed.
type machine struct{ *Keeper }

func (m machine) Apply(entry consensus.Entry) error {
	if err := m.core.Apply(entry); err != nil {
		return err
	}
	m.announce(entry.Stamp)
	for {
		archived := m.latest.OnArchive.Wait()
		if m.core.Unarchived() <= maxUnarchived {
			return nil
		}
		select {
		case <-archived:
		case <-m.stopped:
			return nil
		}
	}
}

// reportSkipped tells the operator of an entry that the rules skipped, and of any keeper that it proves faulty.
func (k *Keeper) reportSkipped(entry *pb.Entry, skip ledger.Skip) {
	faulty := metrics.UnknownKeeper
	if skip.Faulty != 0 {
		faulty = strconv.FormatUint(skip.Faulty, 10)
		k.evidence.Add(skip.Faulty, evidence.UnsoundBatch, func() []byte {
			proof, _ := proto.Marshal(entry) // it was decoded from the log
			return proof
		})
	}
	k.metrics.SkippedEntries.WithLabelValues(faulty).Inc()
	k.skipWarnings.Do(func() {
		k.log.Warn("skipped an unsound entry", "index", entry.GetIndex(), "faulty_keeper", faulty, "reason", skip.Err)
	})
}

func (k *Keeper) reportFork(keeper uint64, proof string) {
	k.evidence.Add(keeper, evidence.TwoHistories, func() []byte { return []byte(proof) })
}

// forgers returns those of some keepers that have signed an unsound batch.
func (k *Keeper) forgers(among []uint64) []uint64 {
	return slices.DeleteFunc(k.evidence.Named(evidence.UnsoundBatch), func(id uint64) bool { return !slices.Contains(among, id) })
}

func (m machine) Restore(index uint64, snapshot []byte) error {
	if err := m.core.Restore(index, snapshot); err != nil {
		return err
	}
	m.log.Info("restored a checkpoint", "index", index)
	m.announce(0)
	m.latest.NoteArchived()
	return nil
}

func (m machine) Prepare(ctx context.Context, from uint64, snapshot []byte) error {
	checkpoint, err := core.DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	if err := m.core.CheckRules(checkpoint); err != nil {
		m.health.Halt(err)
		return err
	}
	m.archiving.Lock()
	defer m.archiving.Unlock()
	m.log.Info("copying settled epochs", "from", from, "through", checkpoint.GetEpoch()-1)
	err = m.mender.FillLatest(ctx, from, checkpoint, m.begunEpoch())
	if foreign, is := errors.AsType[epochs.ForeignError](err); is && !foreign.OtherNetwork {
		err = fmt.Errorf("%w: %w", engine.ErrForked, err)
	}
	if err == nil {
		err = m.mender.CheckContinues(ctx, m.core.View())
	}
	// No further try, from any keeper, can end otherwise.
	if errors.Is(err, archive.ErrCannotStore) || errors.Is(err, engine.ErrForked) || epochs.IsForeign(err) {
		m.health.Halt(err)
	}
	return err
}

// begunEpoch returns the open epoch, or 0 if the ledger has taken no entry.
func (m machine) begunEpoch() uint64 {
	if view := m.core.View(); view.Index() != m.config.Genesis.GetIndex() {
		return view.Number()
	}
	return 0
}

func (m machine) announce(stamp int64) {
	was := m.latest.State().Epoch
	m.latest.NoteEntry(stamp)
	now := m.latest.State().Epoch
	claims := now.GetCounts().GetClaims()
	m.intake.PutKnownHostsFirst()
	if claims >= leastBurstClaims {
		m.bursts.Expect(now.GetSealAt(), m.replica.Now())
	}
	if now.GetNumber() != was.GetNumber() {
		m.toArchive.Send()
	}
	if now.GetNumber() != was.GetNumber() || now.GetPhase() != was.GetPhase() {
		m.log.Info("entered a phase", "epoch", now.GetNumber(), "phase", pb.Word(now.GetPhase()), "claims", claims)
	}
	m.toPropose.Send()
}
