package backup

import (
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// tail is what a survivor's disk has beyond the backup's log. A disk learns of a commit only with a later entry, so the
// last confirmed orders may be here. So may entries that were never committed, which is why a tail is replayed but not stored.
type tail struct {
	piece
	rank consensus.Rank
	// vouched is set once the operator has said where it ends.
	vouched bool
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
	if err := u.mendLastRecord(ctx); err != nil {
		return err
	}
	if errors.Is(u.from.doubt, consensus.ErrNotFilled) {
		return nil
	}
	if err := u.addLog(ctx); err != nil {
		return err
	}
	found, err := u.readTail(ctx)
	if err != nil {
		return err
	}
	if found.rank.Above(b.tail.rank) {
		b.tail = found
	}
	keeper, err := setup.KeeperOf(data)
	b.survivors = append(b.survivors, keeper)
	return err
}

// EndTailAt takes the operator's word that the survivors' last entries count up to an index, and no further.
func (b *Backup) EndTailAt(index uint64) {
	b.tail.entries = slices.DeleteFunc(b.tail.entries, func(e consensus.Entry) bool { return e.Index > index })
	b.tail.vouched = true
}

// DoubtfulEntry is one of a survivor's last entries. Only lost disks knew whether its orders were confirmed or refused.
type DoubtfulEntry struct {
	Index  uint64
	Orders []string
}

// doubtsAbout is given the part of the tail that was replayed. A refusal is a committed entry, so the best disk of a majority holds no refused order.
func (b *Backup) doubtsAbout(replayed []consensus.Entry, roster *pb.Roster) (doubts []DoubtfulEntry) {
	heard := slices.DeleteFunc(setup.IDs(roster.GetKeepers()), func(id uint64) bool { return !slices.Contains(b.survivors, id) })
	if b.tail.vouched || len(heard) >= protocol.Majority(len(roster.GetKeepers())) {
		return nil
	}
	for _, e := range replayed {
		var orders []string
		for _, c := range ordersIn(e) {
			orders = append(orders, describeOrder(c))
		}
		if len(orders) > 0 {
			doubts = append(doubts, DoubtfulEntry{e.Index, orders})
		}
	}
	return doubts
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
	log, peeked, err := u.openLog(func(p *consensus.Peeked) uint64 { return p.LastIndex })
	if err != nil {
		return tail{}, err
	}
	defer peeked.Close()
	err = u.log.checkPassesThrough(log, end)
	if errors.Is(err, errBackupAhead) || epochs.IsForeign(err) {
		return tail{}, nil
	}
	if err != nil {
		return tail{}, err
	}
	rank, err := peeked.Rank()
	if err != nil {
		return tail{}, err
	}
	found := tail{piece: piece{after: end}, rank: rank}
	for entry, err := range log.Entries(end.index+1, log.End) {
		if err != nil {
			return tail{}, err
		}
		found.entries = append(found.entries, entry)
	}
	return found, nil
}

// readAll passes on the log's entries after a checkpoint, and then those of the best tail that continue it. It returns the latter.
func (b *Backup) readAll(ctx context.Context, start *pb.Checkpoint, take func(consensus.Entry) error) ([]consensus.Entry, error) {
	end := markAt(start)
	err := b.log.Read(ctx, start, func(e consensus.Entry) error {
		end = markOf(e)
		return take(e)
	})
	rest, continues := b.tail.from(end)
	if err != nil || !continues {
		return nil, err
	}
	for _, e := range rest.entries {
		if err := take(e); err != nil {
			return nil, err
		}
	}
	return rest.entries, nil
}
