// Package evidence keeps what proves another keeper faulty, so that it outlasts the log and restarts.
// It keeps only the first of each kind against each keeper, so a faulty one cannot fill the disk with it.
package evidence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
)

// Fault is what a keeper has signed. It is part of a file's name.
type Fault string

// The file of TwoHistories has both signed votes as text. That of UnsoundBatch has the log's Entry in binary form.
const (
	TwoHistories Fault = "two-histories"
	UnsoundBatch Fault = "unsound-batch"
	// Contradicted names the keeper itself. Its file is a FollowSignerResponse with its own bulletin, and two other keepers' for the same entry.
	Contradicted Fault = "contradicted"
)

const (
	nameFormat = "evidence-keeper-%d-%s"
	retryEvery = 10 * time.Second
	// forkFile has the reason for which the keeper halted, if it met two histories.
	forkFile = "halted-on-two-histories"
)

const forkRemedy = "if the other keepers run, move the data folder aside and they will refill this one; if all have halted, found a new network from the backup"

type charge struct {
	keeper uint64
	fault  Fault
}

func (c charge) fileName() string { return fmt.Sprintf(nameFormat, c.keeper, c.fault) }

// Book is the evidence in one keeper's data folder. It is safe for concurrent use.
type Book struct {
	dir   disk.FS
	log   *slog.Logger
	added wake.Nudge

	mu sync.Mutex
	// charges holds the evidence that is not on disk yet, and otherwise nil.
	charges map[charge][]byte
}

// Open reads who is named in a data folder. It refuses one whose keeper has met two histories, since its own may be the false one.
func Open(dir disk.FS, log *slog.Logger) (*Book, error) {
	names, err := dir.List()
	if slices.Contains(names, forkFile) {
		reason, err := disk.ReadFile(dir, forkFile)
		return nil, errors.Join(fmt.Errorf("this keeper has halted before: %s; %s", reason, forkRemedy), err)
	}
	b := &Book{dir: dir, log: log, added: make(wake.Nudge, 1), charges: map[charge][]byte{}}
	for _, name := range names {
		var c charge
		_, _ = fmt.Sscanf(name, nameFormat, &c.keeper, &c.fault) // any other name fails the comparison below
		if name == c.fileName() {
			b.charges[c] = nil
		}
	}
	return b, err
}

// Add names a keeper at once, and has Run store the proof, which it asks for only if it is the first.
func (b *Book) Add(keeper uint64, fault Fault, proof func() []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, named := b.charges[charge{keeper, fault}]; !named {
		b.charges[charge{keeper, fault}] = proof()
		b.added.Send()
	}
}

// StoreFork keeps the keeper from starting again on this data folder. It returns the reason with its remedy.
func (b *Book) StoreFork(reason error) error {
	return errors.Join(fmt.Errorf("%w; %s", reason, forkRemedy), disk.WriteFile(b.dir, forkFile, []byte(reason.Error())))
}

// Named returns the keepers with evidence of a fault against them, in order.
func (b *Book) Named(fault Fault) (keepers []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for c := range b.charges {
		if c.fault == fault {
			keepers = append(keepers, c.keeper)
		}
	}
	slices.Sort(keepers)
	return keepers
}

// Run stores new evidence until ctx ends, and once more then, since a keeper may halt on what it has seen.
func (b *Book) Run(ctx context.Context) error {
	for live := true; live; {
		live = wake.Sleep(ctx, retryEvery, b.added)
		b.mu.Lock()
		charges := maps.Clone(b.charges)
		b.mu.Unlock()
		for c, proof := range charges {
			if proof != nil {
				b.store(c, proof)
			}
		}
	}
	return nil
}

func (b *Book) store(c charge, proof []byte) {
	if err := disk.WriteFile(b.dir, c.fileName(), proof); err != nil {
		b.log.Warn("cannot store the evidence against a keeper", "faulty_keeper", c.keeper, "reason", err)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.charges[c] = nil
}
