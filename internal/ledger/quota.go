package ledger

import (
	"cmp"
	"fmt"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Every order of a granted key that the log decides counts against the key's quota, even if it is refused.

// Usage returns what granted keys have lately added to the record.
func (v *View) Usage() []*pb.Usage { return v.usage }

// quotaSubject is apart from keySubject, which would also void the operator's revocation of the key.
func quotaSubject(key []byte) string { return fmt.Sprintf("quota %x", key) }

func listedRows(o *pb.Order) int {
	return len(o.GetTransfers()) + len(o.GetLeases()) + len(o.GetFreeze())
}

// epochUse is how many rows a key has listed in the open epoch, and when the hour of its first order ends.
type epochUse struct {
	rows         int
	firstHourEnd int64
}

// rowsOf returns what an order counts as, before it is carried out.
func (s *state) rowsOf(o *pb.Order) uint64 {
	rows := protocol.LastingRows + listedRows(o)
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
	bar := func(l *Ledger) { l.bar(quotaSubject(key)) }
	if quota := protocol.Quota(grant); rows > beyond(quota, used) {
		return bar, pb.Refuse(pb.Reason_REASON_LIMIT,
			"key %x may order %d rows a day and has ordered %d, so not %d more; use another key, a larger quota or a later epoch", key, quota, used, rows)
	}
	use, hourEnd := s.epochUses.get(string(key)), protocol.NextHour(s.now)
	use = epochUse{use.rows + listedRows(o), cmp.Or(use.firstHourEnd, hourEnd)}
	hours := int((hourEnd - use.firstHourEnd) / time.Hour.Milliseconds())
	most := protocol.EpochRows + protocol.EpochRowsAnAccount*len(s.before.GetAccounts()) + protocol.EpochRowsAnHour*hours
	if use.rows > most && s.hasRules6() {
		return bar, pb.Refuse(pb.Reason_REASON_LIMIT, "key %x may order %d rows in this epoch, not %d; use another key or a later epoch", key, most, use.rows)
	}
	return func(l *Ledger) {
		l.usage = protocol.UsageAfter(l.usage, key, l.now, rows)
		l.epochUses.add(string(key), use)
	}, nil
}
