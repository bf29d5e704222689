package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Receipts are kept as lines of JSON in receipts/NETWORK/epoch-N.jsonl, where
// NETWORK is the start of the network's ID in hex.
const (
	receiptsFolder = "receipts"
	receiptsName   = "epoch-%d.jsonl"
	// keptEpochs is for how many epochs receipts are kept: a month in production.
	keptEpochs = 1440
	// maxUnwrittenReceipts bounds those that wait for a broken disk. Further ones are dropped.
	maxUnwrittenReceipts = 1024
)

// receipts keeps keepers' receipts, which are a host's only evidence of a vote
// that the record has dropped.
type receipts struct {
	writer
	dir     disk.FS
	network []byte

	queueMu   sync.Mutex
	unwritten []*pb.Receipt
	// prunedAt is the newest epoch for which old files were removed. Only the writer uses it.
	prunedAt uint64
}

// keep returns at once. A failed write is tried again for as long as ctx lasts.
func (r *receipts) keep(ctx context.Context, receipt *pb.Receipt) {
	r.queueMu.Lock()
	defer r.queueMu.Unlock()
	if len(r.unwritten) < maxUnwrittenReceipts {
		r.unwritten = append(r.unwritten, receipt)
	}
	r.submit(ctx, r.writeAll)
}

func (r *receipts) writeAll() error {
	all, err := r.dir.Sub(receiptsFolder)
	if err != nil {
		return err
	}
	folder, err := all.Sub(NetworkTag(r.network))
	if err != nil {
		return err
	}
	for batch := r.nextBatch(0); len(batch) > 0; batch = r.nextBatch(len(batch)) {
		if err := appendReceipts(folder, batch); err != nil {
			return err
		}
		if epoch := batch[0].GetEpoch(); epoch > r.prunedAt {
			r.prunedAt = epoch
			r.prune(folder, epoch)
		}
	}
	return nil
}

// nextBatch forgets the receipts just written, and returns the next ones that are of one epoch.
func (r *receipts) nextBatch(written int) []*pb.Receipt {
	r.queueMu.Lock()
	defer r.queueMu.Unlock()
	r.unwritten = slices.Delete(r.unwritten, 0, written)
	end := 0
	for end < len(r.unwritten) && r.unwritten[end].GetEpoch() == r.unwritten[0].GetEpoch() {
		end++
	}
	return slices.Clone(r.unwritten[:end])
}

// appendReceipts adds to an epoch's file by replacing it whole, so a power cut cannot tear a line.
func appendReceipts(folder disk.FS, batch []*pb.Receipt) error {
	name := fmt.Sprintf(receiptsName, batch[0].GetEpoch())
	lines, err := disk.ReadFile(folder, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(lines) > 0 && !bytes.HasSuffix(lines, []byte("\n")) {
		lines = append(lines, '\n') // a damaged last line must not spoil the next
	}
	for _, receipt := range batch {
		lines, err = protojson.MarshalOptions{UseProtoNames: true}.MarshalAppend(lines, receipt)
		if err != nil {
			return err
		}
		lines = append(lines, '\n')
	}
	return disk.WriteFile(folder, name, lines)
}

// prune removes the files of epochs that are no longer kept. What it cannot remove waits for the next epoch.
func (r *receipts) prune(folder disk.FS, newest uint64) {
	names, err := disk.RemoveDrafts(folder)
	for _, name := range names {
		var epoch uint64
		_, _ = fmt.Sscanf(name, receiptsName, &epoch) // any other name fails the comparison below
		if name == fmt.Sprintf(receiptsName, epoch) && epoch+keptEpochs <= newest {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	if err != nil {
		r.log.Warn("cannot remove old receipts", "why", err, "advice", adviceDisk)
	}
}
