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

// hostAt holds the lock only to copy a host's record. A reader that held it
// while it searched would hold up every entry whenever it lost its core.
func (l live) hostAt(position int) *pb.HostRecord {
	l.lock.Lock()
	sitting := l.epoch.Sitting(position)
	l.lock.Unlock()
	read := l.epoch.Locate(position, sitting)
	l.lock.Lock()
	defer l.lock.Unlock()
	return read()
}

// found returns the host at the position that find gives, or else the error.
func (l live) found(find func(*ledger.Epoch) (int, bool), missing func(epoch uint64) error) (*pb.HostRecord, error) {
	position, err := sealed(l, func(e *ledger.Epoch) (int, error) {
		position, ok := find(e)
		if !ok {
			return 0, missing(e.Number())
		}
		return position, nil
	})
	if err != nil {
		return nil, err
	}
	return l.hostAt(position), nil
}

func (l live) Host(host string) (*pb.HostRecord, error) {
	return l.found(func(e *ledger.Epoch) (int, bool) { return e.Find(host) }, func(epoch uint64) error { return NoHost(epoch, host) })
}

func (l live) Claimants(claims []uint32) (hosts []*pb.HostRecord, err error) {
	hosts = make([]*pb.HostRecord, len(claims))
	for i, claim := range claims {
		hosts[i], err = l.found(func(e *ledger.Epoch) (int, bool) { return e.Claimant(claim) }, func(epoch uint64) error { return NoClaim(epoch, claim) })
		if err != nil {
			return nil, err
		}
	}
	return hosts, nil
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
		hosts = append(hosts, l.hostAt(position))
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
