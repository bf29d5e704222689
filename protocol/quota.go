package protocol

import (
	"bytes"
	"cmp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A quota bounds what a granted key can add to the record, in rows. journal/quota.md has the reasons.
const (
	// QuotaRows is the quota of the payments key, and of a grant that names none.
	// It is twice what a day's payouts take, if 100,000 hosts are paid every half hour.
	QuotaRows = 10_000_000
	// LastingRows is what an order and a new account each count as, since checkpoints keep those.
	LastingRows = 32
	// EpochRows bounds a key's transfers, leases and freezes in one epoch, since keepers hold those in memory.
	EpochRows = 400_000
	// EpochRowsAnAccount are added for each account that the epoch began with.
	EpochRowsAnAccount = 8
	// EpochRowsAnHour are added in each further hour, since a held epoch may never end.
	EpochRowsAnHour = MaxTransfers
	// LeastEpochRows is what a smaller order counts as in its epoch.
	LeastEpochRows = 4
	// usualQuota lets a key open 15,000 accounts a day, with an order for each.
	usualQuota = 1_000_000
	// spareOrders are for refusals and names.
	spareOrders = 32
)

// Quota returns how many rows a grant's key may order in a day.
func Quota(g *pb.Grant) uint64 { return cmp.Or(g.GetQuota(), QuotaRows) }

// DefaultQuota returns a quota for a new grant. A key that moves funds has no use for more orders than its limit has units.
func DefaultQuota(g *pb.Grant) uint64 {
	const openingRows = 2*LastingRows + 1
	orders := min(cmp.Or(g.GetLimit(), NoLimit), usualQuota) + spareOrders
	return min(orders*openingRows, usualQuota)
}

// QuotaUsed returns how many rows count against a key's quota at a time: those of that hour and the 24 before.
func QuotaUsed(usage []*pb.Usage, key []byte, now int64) (rows uint64) {
	for _, u := range usage {
		if bytes.Equal(u.GetKey(), key) && !overADayAgo(u.GetHour(), now) {
			rows = cappedSum(rows, u.GetRows())
		}
	}
	return rows
}

// UsageAfter returns all keys' usage once one has added some rows. It changes no part of the old list.
func UsageAfter(usage []*pb.Usage, key []byte, now int64, rows uint64) []*pb.Usage {
	latest := &pb.Usage{Key: key, Hour: uint64(now / hourMs), Rows: rows}
	after := make([]*pb.Usage, 0, len(usage)+1)
	for _, u := range usage {
		switch {
		case u.GetHour() == latest.GetHour() && bytes.Equal(u.GetKey(), key):
			latest.Rows += u.GetRows()
		case !overADayAgo(u.GetHour(), now):
			after = append(after, u)
		}
	}
	return append(after, latest)
}

// NextHour returns the first whole hour after a time.
func NextHour(now int64) int64 { return (now/hourMs + 1) * hourMs }
