package backup

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// isLost reports whether an error says that neither the backup nor the keeper has a sound copy of a file.
func (u update) isLost(err error) bool {
	_, mendable := u.rottenIn(err)
	return !mendable && (isDamage(err) || errors.Is(err, archive.ErrBadCopy))
}

// passGap is given the checkpoint before an epoch that is lost, and returns the next from which the copy can go on.
// It fails with the loss if there is none yet, or if the backup's log has an order that the keeper's history may lack.
func (u update) passGap(ctx context.Context, before *pb.Checkpoint, held fileSet, loss error) (*pb.Checkpoint, error) {
	lost := before.GetEpoch()
	if lost > u.Epoch {
		if err := u.checkKeeperPassed(before); err != nil {
			return nil, err
		}
	}
	for number := u.firstLacking(held, lost+1); number <= u.last+1; number = u.firstLacking(held, number+1) {
		start, err := u.startOf(number, held)
		if err == nil && start != nil && lost > u.Epoch {
			if err := u.log.checkLeadsTo(ctx, before, start); err != nil {
				return nil, errors.Join(loss, err)
			}
		}
		// This epoch comes first, so that the backup never ends at one whose checkpoint is lost.
		if err == nil && start != nil && number <= u.last {
			_, _, err = u.copyEpoch(ctx, start, held)
		}
		if err != nil && !u.isLost(err) {
			return nil, err
		}
		if err == nil && start != nil {
			return start, u.copyBackFrom(ctx, start, held, lost)
		}
	}
	return nil, loss
}

// checkKeeperPassed fails unless the keeper's own history leads through the backup's last checkpoint.
func (u update) checkKeeperPassed(end *pb.Checkpoint) error {
	if u.Epoch == 0 {
		return nil
	}
	return u.storeOf(u.from.archive).CheckEnd(end)
}

// checkLeadsTo fails unless a later checkpoint is known to have each order that the log has between two.
// That one names its own last entry, the last that this backup was said to have, and the operator's orders.
func (l *Log) checkLeadsTo(ctx context.Context, before, later *pb.Checkpoint) error {
	id, err := readID(ctx, l.store)
	if isFailedRead(err) {
		return err
	}
	word := findListed(id, later.GetBackups())
	stamps := map[uint64]int64{word.GetIndex(): word.GetStamp(), later.GetIndex(): later.GetStamp()}
	carriedOut := protocol.OrderKeys(later.GetOrders())
	var doubt error
	err = l.Read(ctx, before, func(e consensus.Entry) error {
		for _, c := range ordersIn(e) {
			if o := c.GetOrder(); o == nil || !carriedOut[protocol.KeyOfOrder(o)] {
				doubt = fmt.Errorf("nothing shows that the keeper's history has %q, which the backup has in entry %d", describeOrder(c), e.Index)
			}
		}
		if stamp, known := stamps[e.Index]; known {
			if stamp != e.Stamp {
				return l.ofAnotherHistory("")
			}
			doubt = nil
		}
		if e.Index >= later.GetIndex() {
			return errEnough
		}
		return nil
	})
	if err == nil || errors.Is(err, errEnough) {
		return doubt
	}
	return err
}

// startOf returns the checkpoint before an epoch, or nil if neither the backup nor that epoch's own record has it.
func (u update) startOf(number uint64, held fileSet) (*pb.Checkpoint, error) {
	if held[archive.File{Epoch: number - 1, Part: archive.Index}] {
		if start, err := u.checkpointAfter(number - 1); !u.isLost(err) {
			return start, err
		}
	}
	return u.from.joined.WholeStart(number)
}

// copyBackFrom copies the epochs between a lost one and a checkpoint. With no start of their own, each is checked against the next.
func (u update) copyBackFrom(ctx context.Context, end *pb.Checkpoint, held fileSet, lost uint64) error {
	err := u.from.joined.Trace(end, u.firstLacking(held, lost+1), func(f archive.File, check archive.Check) error {
		if f.Part.Prunable() {
			return nil
		}
		if err := checkIn(u.from.both)(f, check); err != nil || held[f] {
			return err
		}
		return u.copyFile(ctx, f)
	})
	if u.isLost(err) {
		return nil
	}
	return err
}
