// Package mend keeps a keeper's archive whole, with the other keepers' copies. It fills the archive for a
// snapshot, fetches the openings that are still within retention, and replaces files that are bad, also in its bucket.
package mend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// What cannot be had is asked for again after a pause that doubles from firstRetry to lastRetry.
const firstRetry, lastRetry = 100 * time.Millisecond, 10 * time.Second

// Core is the part of the keeper's core that a Mender needs.
type Core interface {
	Store() *epochs.Store
	LastArchived() *pb.Checkpoint
	FirstOpenings(last uint64) uint64
	NewLedger(from *pb.Checkpoint) (*ledger.Ledger, error)
}

// Config is what a Mender needs.
type Config struct {
	Network *pb.Network
	Archive *archive.Archive
	Core    Core
	// Memory is the limit of the process, in bytes. With 0, a copy may take any.
	Memory uint64
	// LeastShared is how many claims an epoch must have for Borrow to copy it.
	LeastShared uint32
	// Shelf is the archive's folder if the keeper has a bucket. The latest KeepEpochs then also stay on the disk.
	Shelf      *shelf.Shelf
	KeepEpochs uint64
	// Claim marks the bucket as this network's, and fails if it holds anything else. It is needed with a Shelf.
	Claim func() error
	// Others returns all other keepers that may hold a file, and those of them that are heard from.
	Others func() (all, live []uint64)
	// Peers returns the client that reaches their peer ports.
	Peers func() *http.Client
	// UpToDate reports whether the keeper has caught up with the log.
	UpToDate func() bool
	// Busy reports whether the open epoch needs the keepers' links and cores.
	Busy func() bool
	// OnArchive fires when the archive has grown. Refetched is called after openings or proofs have changed.
	OnArchive *wake.Signal
	Refetched func()
	Logger    *slog.Logger
}

// Mender mends one keeper's archive. It is safe for concurrent use.
type Mender struct {
	Config
	// stuckSince is when fetches of openings began to fail, with none stored since. It is nil if they have not.
	stuckSince        atomic.Pointer[time.Time]
	moveFailure       atomic.Pointer[error]
	hasOpenings       atomic.Bool
	toRepair, toFetch wake.Nudge
	toAskWhole        wake.Nudge
	// whole has, by keeper, its last answer to wholePath.
	whole  sync.Map
	owed   owed
	stalls stalls
	// movesLag is set from when a refill's move fails or stalls until one succeeds, also in a later refill.
	movesLag atomic.Bool
	// turns has a semaphore for each donor, and askers one for each asking.
	turns, askers sync.Map
	// rivalTook is the longest that a second keeper has spent on a file in vain, in this refill.
	rivalTook atomic.Int64

	mu sync.Mutex
	// bad holds what is wrong with each epoch that waits for a repair.
	bad map[uint64]error
	// listed is set once the archive has been searched for missing files.
	listed bool
	// awaited has the epochs that were missing then or in a refill, and that a repair may yet fetch. lost has the bad epochs that cannot be.
	awaited, lost map[uint64]bool
	// indexes has the bad epochs whose index is bad too after their last repair.
	indexes map[uint64]badIndex
	// nowhere has the epochs whose openings no keeper had, each with the last archived epoch when they were asked.
	nowhere map[uint64]uint64
	// replaced is for TakeReplaced. returned has the old ones among them until they are moved again.
	replaced map[uint64]bool
	returned map[uint64]comeback
}

// New returns a Mender that does nothing by itself until Run.
func New(config Config) *Mender {
	return &Mender{
		Config: config, toRepair: make(wake.Nudge, 1), toFetch: make(wake.Nudge, 1), toAskWhole: make(wake.Nudge, 1),
		bad: map[uint64]error{}, awaited: map[uint64]bool{}, lost: map[uint64]bool{}, nowhere: map[uint64]uint64{},
		replaced: map[uint64]bool{}, returned: map[uint64]comeback{}, indexes: map[uint64]badIndex{},
	}
}

// Run works until ctx ends. After an error the keeper must halt.
func (m *Mender) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, loop := range []func(context.Context) error{m.copyOwed, m.keepOpenings, m.repairBad, m.scan, m.askWhole} {
		group.Go(func() error { return loop(ctx) })
	}
	return group.Wait()
}

func (m *Mender) awaitUpToDate(ctx context.Context) bool {
	for !m.UpToDate() {
		if !wake.Sleep(ctx, firstRetry, nil) {
			return false
		}
	}
	return ctx.Err() == nil
}

// errNowhere means that every keeper that was asked has said that it lacks a file.
var errNowhere = errors.New("no other keeper has it")

// errUncheckable means that no two keepers have the same copy of an index, and that its epoch cannot be replayed.
var errUncheckable = errors.New("one keeper alone has it, and an earlier record that a replay needs cannot be had")

// donors are the keepers to ask for files, in order. One that fails is asked last from then on.
type donors struct {
	// end is a trusted checkpoint. It is set only if the epochs between it and a wanted file are in place, as a replay needs.
	end *pb.Checkpoint
	// snapshot is what a refill leads to, and nil in a repair.
	snapshot *pb.Checkpoint
	// served is the last epoch that the keeper had archived before the snapshot.
	served uint64
	// The epochs before firstKept belong in the bucket.
	firstKept uint64
	toMove    *backlog
	// yields is set if the keeper votes already, so that nothing waits for these files.
	yields bool
	// checked has the openings and proofs that were checked against their records as they came.
	checked sync.Map
	// chain is nil unless the epochs are checked as they come.
	chain *chain

	mu  sync.Mutex
	ids []uint64
	// failed has those that gave no fingerprint, so that one which is down is waited for only once.
	failed sync.Map
}

func (d *donors) noteFailure(id uint64) { d.failed.Store(id, true) }

func (d *donors) hasFailed(id uint64) bool {
	_, failed := d.failed.Load(id)
	return failed
}

func (d *donors) list() []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.ids)
}

// admit adds a keeper that may not have been heard from when the list was made.
func (d *donors) admit(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(d.ids, id) {
		d.ids = append(d.ids, id)
	}
}

func (d *donors) demote(id uint64) {
	if id == ownBucket {
		d.noteFailure(id)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ids = append(slices.DeleteFunc(d.ids, func(other uint64) bool { return other == id }), id)
}

// fetch stores the first copy of a file that is whole, passes the checks and can be believed.
func (m *Mender) fetch(ctx context.Context, from *donors, f archive.File, checks ...archive.Check) error {
	var failures []string
	var uncheckable int
	for _, id := range m.donorsOf(from, f) {
		err := m.takeOrOvertake(ctx, from, id, f, checks)
		switch {
		case err == nil, errors.Is(err, archive.ErrCannotStore), ctx.Err() != nil:
			return err
		case errors.Is(err, errOneWord) && from.end == nil:
			return err
		case errors.Is(err, fs.ErrNotExist):
			continue
		case errors.Is(err, archive.ErrBadCopy) && id != ownBucket:
			m.Logger.Warn("another keeper has a damaged file", "peer", id, "reason", err)
			if m.admitsDamage(ctx, id, f) {
				continue
			}
		case errors.Is(err, epochs.ErrNoStart):
			uncheckable++
		}
		from.demote(id)
		failures = append(failures, fmt.Sprintf("keeper %d: %v", id, err))
	}
	if len(failures) == 0 {
		return fmt.Errorf("%s: %w", f.Name(), errNowhere)
	}
	if len(failures) == uncheckable && f.Part == archive.Index {
		return fmt.Errorf("%s: %w", f.Name(), errUncheckable)
	}
	return fmt.Errorf("%s cannot be fetched: %q", f.Name(), failures)
}

// replace fetches a file in place of one that has failed its check. Openings and
// proofs may be missing, and those of another history are dropped if need be.
func (m *Mender) replace(ctx context.Context, from *donors, f archive.File, check archive.Check, fault error) error {
	if _, later := errors.AsType[*disk.VersionError](fault); later {
		return fault
	}
	if isPruned(f, fault) {
		return nil
	}
	comes := comebackOf(from, f)
	err := m.admitReturn(f.Epoch, comes)
	if err == nil {
		err = m.fetchOrRebuild(ctx, from, f, check, fault)
	}
	if err != nil && f.Part.Prunable() && epochs.IsForeign(fault) {
		err = m.Archive.Remove(f)
	}
	if err != nil {
		return fmt.Errorf("%s; %w", fault.Error(), err)
	}
	if errors.Is(fault, fs.ErrNotExist) {
		m.Logger.Info("fetched a missing file of the archive", "file", f.Name())
	} else {
		m.Logger.Warn("replaced a bad file of the archive", "file", f.Name(), "reason", fault)
	}
	m.noteReplaced(f, comes)
	if f.Part.Prunable() {
		m.Refetched()
	}
	return nil
}

// fetchOrRebuild makes an index from its traced record if no keeper gives a copy. A refill leaves that to the repairs.
// An index of another history stays, since it may be the true one.
func (m *Mender) fetchOrRebuild(ctx context.Context, from *donors, f archive.File, check archive.Check, fault error) error {
	failure := m.fetch(ctx, from, f, check)
	mayRebuild := f.Part == archive.Index && from.end != nil && from.snapshot == nil && !epochs.IsForeign(fault)
	if failure == nil || !mayRebuild || diskFailure(failure) != nil {
		return failure
	}
	err := m.rebuildIndex(ctx, ownBucket, f, check)
	if err == nil || diskFailure(err) != nil {
		return err
	}
	return fmt.Errorf("%w, and a replay fails: %s", failure, err.Error())
}

func isPruned(f archive.File, fault error) bool {
	return f.Part.Prunable() && errors.Is(fault, fs.ErrNotExist)
}

// diskFailure returns only the error after which the keeper must halt.
func diskFailure(err error) error {
	if errors.Is(err, archive.ErrCannotStore) {
		return err
	}
	return nil
}
