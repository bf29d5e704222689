// Package statements finds an account's lines and records in a history of any length.
//
// The lines stay in their epochs. An Index only says which epochs name an account: for
// each span of 16, 256 and 4,096 epochs, one file gives each key and name a mask of the
// span's parts that have it. The files follow from the archive, so none is copied or
// backed up, and one that is missing or damaged is made again. Until then a search
// looks into every part of that span. journal/statements.md has the other designs.
package statements

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/retry"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Folder is where in a keeper's data folder the index is kept. It may be deleted while the keeper is stopped.
const Folder = "statements"

const (
	// buildPause is how often Run looks for newly archived epochs.
	buildPause = time.Second
	// longestRetry bounds the pause after a failure, which a lost epoch causes for good.
	longestRetry = 30 * time.Second
	// longestRepairQueue bounds the files that wait to be made again. A later search asks for the rest.
	longestRepairQueue = 64
)

// Record is a keeper's own copy of the record.
type Record interface {
	// Archived returns the last epoch in the store.
	Archived() uint64
	// InMemory returns the open epoch or a settled one that waits for the store, and otherwise nil.
	InMemory(number uint64) ledger.Record
	Store() *epochs.Store
}

// Index is safe for concurrent use. Only Run writes its files.
type Index struct {
	// CopiedEpochs is how many of the latest have their credits and debits copied. It may be set before Run.
	CopiedEpochs uint64

	record  Record
	log     *slog.Logger
	dir     disk.FS
	files   *archive.Archive
	repairs chan span
}

// Open takes over the index in a data folder, which may have none.
func Open(data disk.FS, record Record, log *slog.Logger) (*Index, error) {
	dir, err := data.Sub(Folder)
	if err != nil {
		return nil, err
	}
	files, err := archive.Open(dir)
	return &Index{CopiedEpochs: protocol.UndoEpochs, record: record, log: log, dir: dir, files: files, repairs: make(chan span, longestRepairQueue)}, err
}

// Run keeps the index up with the archive until ctx ends. Its failures slow or stop statements, and nothing else.
func (x *Index) Run(ctx context.Context) error {
	ticker := time.NewTicker(buildPause)
	defer ticker.Stop()
	pauses := retry.Doubling(buildPause, longestRetry)
	var retryAt time.Time
	var built uint64
	var failed error
	for ctx.Err() == nil {
		err := failed
		if archived := x.record.Archived(); archived != built || failed != nil && !time.Now().Before(retryAt) {
			built = archived
			err = x.Build(ctx)
			retryAt = time.Now().Add(pauses.NextBackOff())
		}
		if err == nil {
			pauses.Reset()
			retryAt = time.Time{}
		}
		select {
		case missing := <-x.repairs:
			err = cmp.Or(err, x.build(ctx, missing))
		case <-ticker.C:
		case <-ctx.Done():
		}
		if err != nil && failed == nil && ctx.Err() == nil {
			x.log.Warn("could not extend the index of statements", "reason", err)
		}
		failed = err
	}
	return nil
}

// Build makes every file that is missing, the newest first. It must not run beside Run.
func (x *Index) Build(ctx context.Context) error {
	uncopied := x.copyTransfers(ctx)
	return cmp.Or(x.buildEach(ctx, widestSpans(1, x.record.Archived())), uncopied)
}

// mayGoOn reports whether a failure leaves other epochs worth trying.
func mayGoOn(ctx context.Context, failure error) bool {
	return ctx.Err() == nil && !errors.Is(failure, bucket.ErrFailed)
}

// buildEach goes backwards, and returns the last failure.
func (x *Index) buildEach(ctx context.Context, spans []span) (failure error) {
	for _, s := range slices.Backward(spans) {
		failure = cmp.Or(x.build(ctx, s), failure)
		if !mayGoOn(ctx, failure) {
			break
		}
	}
	return cmp.Or(ctx.Err(), failure)
}

// build makes what is missing of a span's files, as far as its epochs are archived.
func (x *Index) build(ctx context.Context, s span) error {
	archived := x.record.Archived()
	if s.first > archived || ctx.Err() != nil {
		return ctx.Err()
	}
	if exists, err := x.files.Exists(s.file()); exists || err != nil {
		return err
	}
	if s.isEpoch() {
		return x.buildOldLines(s)
	}
	parts := make([]span, fanOut)
	for i := range parts {
		parts[i] = s.part(i)
	}
	if err := x.buildEach(ctx, parts); err != nil || s.last() > archived {
		return err
	}
	return x.dropIfDamaged(x.buildMasks(ctx, s, nil))
}

var errOldLayout = errors.New("the epoch's index has no lines")

// buildOldLines stores the lines of an epoch that was archived without them.
func (x *Index) buildOldLines(epoch span) error {
	noTable := func() (*archive.Table, error) { return nil, errOldLayout }
	err := x.record.Store().ReadBooks(epoch.first, noTable, func(epochs.Books) error { return nil })
	if !errors.Is(err, errOldLayout) {
		return err
	}
	rows, err := x.record.Store().OldLines(epoch.first)
	if err := errors.Join(err, x.files.Remove(archive.File{Epoch: epoch.first, Part: formerLines})); err != nil {
		return err
	}
	return x.files.WriteTable(epoch.file(), func(yield func(archive.Row, error) bool) {
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
	})
}

// terms are sorted lists of rows, of which only the keys count.
type terms []iter.Seq2[archive.Row, error]

// buildMasks opens the rest of a span's parts, one in each call, and then merges them into its file.
func (x *Index) buildMasks(ctx context.Context, s span, opened []terms) error {
	if len(opened) == fanOut {
		return x.files.WriteTable(s.file(), mergeTerms(ctx, opened))
	}
	part := s.part(len(opened))
	if part.isEpoch() {
		return x.readBooks(part, func(b epochs.Books) error { return x.buildMasks(ctx, s, append(opened, b.Terms())) })
	}
	table, err := x.files.Table(part.file())
	if err != nil {
		return err
	}
	defer table.Close()
	return x.buildMasks(ctx, s, append(opened, terms{table.Scan(nil)}))
}

// errBuilding does not last: Run is making the file.
var errBuilding = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is still working out the statements of epochs from before its upgrade")

// readBooks reads an archived epoch.
func (x *Index) readBooks(epoch span, use func(epochs.Books) error) error {
	openOld := func() (*archive.Table, error) {
		table, err := x.files.Table(epoch.file())
		if errors.Is(err, fs.ErrNotExist) {
			return nil, errLost
		}
		return table, err
	}
	err := x.dropIfDamaged(x.record.Store().ReadBooks(epoch.first, openOld, use))
	if errors.Is(err, errLost) {
		x.repair(epoch)
		return errBuilding
	}
	return err
}

// partsWith returns the parts of a span that may have a term.
func (x *Index) partsWith(s span, term []byte) (mask, error) {
	if s.last() > x.record.Archived() {
		return allParts, nil
	}
	value, err := x.readMask(s, term)
	if err = x.dropIfDamaged(err); errors.Is(err, errLost) || errors.Is(err, fs.ErrNotExist) {
		x.repair(s)
		return allParts, nil
	}
	return value, err
}

func (x *Index) readMask(s span, term []byte) (mask, error) {
	table, err := x.files.Table(s.file())
	if err != nil {
		return 0, err
	}
	defer table.Close()
	value, found, err := table.Get(term)
	if !found {
		return 0, err
	}
	return mask(binary.BigEndian.Uint16(value)), nil
}

func (x *Index) repair(s span) {
	select {
	case x.repairs <- s:
	default:
	}
}

var errLost = errors.New("a file of the index of statements is missing or damaged")

// dropIfDamaged removes the file that err names, if it is one of the index. That error must not halt the keeper, so it becomes errLost.
func (x *Index) dropIfDamaged(err error) error {
	var path string
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		path = damage.Path
	} else if version, ok := errors.AsType[*disk.VersionError](err); ok {
		path = version.Path
	}
	name := filepath.Base(path)
	if path != x.dir.Path(name) {
		return err
	}
	return errors.Join(fmt.Errorf("%w: %s", errLost, name), x.dir.Remove(name))
}
