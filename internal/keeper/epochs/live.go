package epochs

import (
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// InMemory reads an epoch of the ledger.
func InMemory(record ledger.Record) Epoch { return live{record} }

type live struct{ record ledger.Record }

func (l live) Summary() *pb.Epoch { return l.record.Summary() }

// checkSealed refuses a read that means nothing until the seed exists.
func (l live) checkSealed() error {
	if l.record.Phase() < pb.Phase_PHASE_VALIDATION {
		return pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d is not sealed", l.record.Number())
	}
	if view, ok := l.record.(*ledger.View); ok && view.Upgrading() {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is upgrading epoch %d", view.Number())
	}
	return nil
}

func (l live) Host(host string) (*pb.HostRecord, error) {
	if err := l.checkSealed(); err != nil {
		return nil, err
	}
	position, found := l.record.Find(host)
	if !found {
		return nil, NoHost(l.record.Number(), host)
	}
	return l.record.Host(position), nil
}

func (l live) Claimants(claims []uint32) ([]*pb.HostRecord, error) {
	if err := l.checkSealed(); err != nil {
		return nil, err
	}
	hosts := make([]*pb.HostRecord, len(claims))
	for i, claim := range claims {
		position, found := l.record.Claimant(claim)
		if !found {
			return nil, NoClaim(l.record.Number(), claim)
		}
		hosts[i] = l.record.Host(position)
	}
	return hosts, nil
}

func (l live) Hosts(from []byte, limit int) (hosts []*pb.HostRecord, _ error) {
	if err := l.checkSealed(); err != nil {
		return nil, err
	}
	for position := l.record.Seek(from); position < l.record.Hosts() && len(hosts) < limit; position++ {
		hosts = append(hosts, l.record.Host(position))
	}
	return hosts, nil
}

func (l live) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	facts, first := l.record.Facts(), l.record.Before().GetFactCount()
	facts = facts[min(max(from, first)-first, uint64(len(facts))):]
	return slices.Clip(facts[:min(limit, len(facts))]), nil
}

func (l live) Seats() (*Seats, error) {
	if err := l.checkSealed(); err != nil {
		return nil, err
	}
	table := l.record.Table()
	return &Seats{Table: table, Name: func(row int) string { return l.record.Name(table.Row(row).ID) }}, nil
}
