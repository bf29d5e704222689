package ledger

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Every order of a granted key that the log decides counts against the key's quota, even if it is refused.

// Usage returns what granted keys have lately added to the record.
func (v *View) Usage() []*pb.Usage { return v.usage }

// quotaSubject is apart from keySubject, which would also void the operator's revocation of the key.
func quotaSubject(key []byte) string { return fmt.Sprintf("quota %x", key) }

// rowsOf returns what an order counts as, before it is carried out.
func (s *state) rowsOf(o *pb.Order) uint64 {
	rows := protocol.LastingRows + len(o.GetTransfers()) + len(o.GetLeases()) + len(o.GetFreeze())
	for _, t := range o.GetTransfers() {
		if s.bank.of(t.GetHost()) == nil {
			rows += protocol.LastingRows
		}
	}
	return uint64(rows)
}

// planQuota returns the change that counts an order. If the order does not fit, the change bars its key.
func (s *state) planQuota(grant *pb.Grant, o *pb.Order) (change, error) {
	if grant == nil {
		return func(*Ledger) {}, nil
	}
	key := grant.GetKey()
	rows, used := s.rowsOf(o), protocol.QuotaUsed(s.usage, key, s.now)
	if quota := protocol.Quota(grant); rows > beyond(quota, used) {
		return func(l *Ledger) { l.bar(quotaSubject(key)) }, pb.Refuse(pb.Reason_REASON_LIMIT,
			"key %x may order %d rows a day and has ordered %d, so not %d more; use another key, a larger quota or a later epoch", key, quota, used, rows)
	}
	return func(l *Ledger) { l.usage = protocol.UsageAfter(l.usage, key, l.now, rows) }, nil
}
