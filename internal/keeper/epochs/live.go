package epochs

import (
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// InMemory reads an epoch of the ledger, holding lock during each read.
func InMemory(epoch *ledger.Epoch, lock sync.Locker) Epoch { return live{epoch, lock} }

type live struct {
	epoch *ledger.Epoch
	lock  sync.Locker
}

func (l live) Summary() *pb.Epoch {
	l.lock.Lock()
	defer l.lock.Unlock()
	return l.epoch.Summary()
}

// sealed runs a read that means nothing until the seed exists.
func sealed[T any](l live, read func(*ledger.Epoch) (T, error)) (none T, err error) {
	l.lock.Lock()
	defer l.lock.Unlock()
	if l.epoch.Phase() < pb.Phase_PHASE_VALIDATION {
		return none, pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed", l.epoch.Number())
	}
	return read(l.epoch)
}

func (l live) Host(host string) (*pb.HostRecord, error) {
	return sealed(l, func(e *ledger.Epoch) (*pb.HostRecord, error) {
		position, ok := e.Find(host)
		if !ok {
			return nil, NoHost(e.Number(), host)
		}
		return e.Host(position), nil
	})
}

func (l live) Claimant(claim uint32) (*pb.HostRecord, error) {
	return sealed(l, func(e *ledger.Epoch) (*pb.HostRecord, error) {
		position, ok := e.Claimant(claim)
		if !ok {
			return nil, NoClaim(e.Number(), claim)
		}
		return e.Host(position), nil
	})
}

// Hosts takes the lock for each host, so that a long page holds up no entry.
// Positions do not change once the epoch is sealed.
func (l live) Hosts(from []byte, limit int) (hosts []*pb.HostRecord, _ error) {
	var first, end int
	if _, err := sealed(l, func(e *ledger.Epoch) (any, error) {
		first, end = e.Seek(from), e.Hosts()
		return nil, nil
	}); err != nil {
		return nil, err
	}
	for position := first; position < end && len(hosts) < limit; position++ {
		l.lock.Lock()
		hosts = append(hosts, l.epoch.Host(position))
		l.lock.Unlock()
	}
	return hosts, nil
}

func (l live) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	l.lock.Lock()
	defer l.lock.Unlock()
	facts, first := l.epoch.Facts(), l.epoch.Before().GetFactCount()
	facts = facts[min(max(from, first)-first, uint64(len(facts))):]
	end := min(limit, len(facts))
	return facts[:end:end], nil
}

func (l live) Seats() (*Seats, error) {
	return sealed(l, func(e *ledger.Epoch) (*Seats, error) {
		table := e.Table()
		return &Seats{Table: table, Name: func(row int) string {
			l.lock.Lock()
			defer l.lock.Unlock()
			return e.Name(table.Row(row).ID)
		}}, nil
	})
}
