package backup

import (
	"cmp"
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// tail is what a survivor's disk has beyond the backup's log. A disk learns of a commit only with a later entry, so the
// last confirmed orders may be here. So may entries that were never committed, which is why a tail is replayed but not stored.
type tail struct {
	piece
	// term and index are those of the disk's last entry.
	term, index uint64
}

// outranks is Raft's rule for elections. Among a majority of disks, the one that outranks the others has every committed entry.
func (t tail) outranks(other tail) bool {
	return cmp.Or(cmp.Compare(t.term, other.term), cmp.Compare(t.index, other.index)) > 0
}

func (t tail) orderIDs() (ids []string) {
	for _, e := range t.entries {
		for _, c := range ordersIn(e) {
			ids = append(ids, describeOrder(c))
		}
	}
	return ids
}

// Salvage adds what a keeper's data folder has beyond the backup, for Books. The keeper may be behind, and may lack proofs.
func (b *Backup) Salvage(ctx context.Context, data string, keepOpenings uint64) error {
	u, err := b.newUpdate(data, keepOpenings)
	if err != nil {
		return err
	}
	if _, err := u.addEpochs(ctx); err != nil {
		return err
	}
	if errors.Is(u.from.doubt, replica.ErrNotFilled) {
		return nil
	}
	if err := u.addLog(ctx); err != nil {
		return err
	}
	found, err := u.readTail(ctx)
	if err == nil && found.outranks(b.tail) {
		b.tail = found
	}
	return err
}

// readTail returns the zero tail if the keeper's disk ends before the backup's log, or has entries that the backup's replaced.
func (u update) readTail(ctx context.Context) (tail, error) {
	last, err := u.Checkpoint()
	if err != nil {
		return tail{}, err
	}
	end, err := u.log.reach(ctx, markAt(last))
	if err != nil && !isDamage(err) {
		return tail{}, err
	}
	log, peeked, err := u.from.openLog(u.Genesis)
	if err != nil {
		return tail{}, err
	}
	defer peeked.Close()
	log.End = peeked.LastIndex
	err = u.log.checkPassesThrough(log, end)
	if errors.Is(err, errBackupAhead) || epochs.IsForeign(err) {
		return tail{}, nil
	}
	if err != nil {
		return tail{}, err
	}
	found := tail{piece{after: end}, peeked.LastTerm, peeked.LastIndex}
	for entry, err := range log.Entries(end.index+1, log.End) {
		if err != nil {
			return tail{}, err
		}
		found.entries = append(found.entries, entry)
	}
	return found, nil
}

// readAll passes on the log's entries after a checkpoint, and then those of the best tail that continue it.
func (b *Backup) readAll(ctx context.Context, start *pb.Checkpoint, take func(replica.Entry) error) error {
	end := markAt(start)
	err := b.log.Read(ctx, start, func(e replica.Entry) error {
		end = markOf(e)
		return take(e)
	})
	rest, continues := b.tail.from(end)
	if err != nil || !continues {
		return err
	}
	for _, e := range rest.entries {
		if err := take(e); err != nil {
			return err
		}
	}
	return nil
}
