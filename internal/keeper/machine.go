package keeper

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// maxUnarchived bounds the settled epochs in memory when the disk is slow.
	maxUnarchived = 2
	// fillStreams is how many archive files are copied at once, to hide round trips.
	fillStreams = 8
)

// machine is the keeper as the replica sees it. It tells waiters what each entry changed.
type machine struct{ *Keeper }

func (m machine) Apply(entry replica.Entry) error {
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
	last, firstOpenings, err := m.core.Needs(snapshot)
	if err != nil {
		return err
	}
	m.archiving.Lock()
	defer m.archiving.Unlock()
	m.log.Info("copying settled epochs", "from", from, "through", last)
	group, ctx := errgroup.WithContext(ctx)
	for first, span := uint64(1), last/fillStreams+1; first <= last; first += span {
		group.Go(func() error { return m.fill(ctx, from, first, min(first+span-1, last), firstOpenings) })
	}
	return group.Wait()
}

// fill turns to the other keepers if the sender's files are damaged. The
// sender may never read them itself, and so stay the leader.
func (m machine) fill(ctx context.Context, from, first, last, firstOpenings uint64) error {
	fillFrom := func(id uint64) error {
		return m.archive.Fill(ctx, archive.HTTPSource(m.peers.Client(), peer.URL(id, "")), first, last, firstOpenings)
	}
	err := fillFrom(from)
	if !errors.Is(err, archive.ErrBadCopy) {
		return err
	}
	m.log.Warn("another keeper has a damaged file", "peer", from, "reason", err)
	for _, id := range m.replica.Status().Live {
		if id == from || id == m.ID() {
			continue
		}
		failure := fillFrom(id)
		if failure == nil {
			return nil
		}
		err = fmt.Errorf("%w; from keeper %d: %w", err, id, failure)
	}
	return err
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
