package bank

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
func quotaSubject(key []byte) string { return fmt.Sprintf("%s%x", quotaPrefix, key) }

// grantedQuotaSubject is barred once all granted keys together have ordered as much in the epoch as they may.
const grantedQuotaSubject = quotaPrefix + "granted"

// allKeys stands for their sum in epochUses.
const allKeys = ""

func listedRows(o *pb.Order) int {
	return len(o.GetTransfers()) + len(o.GetLeases()) + len(o.GetFreeze()) + len(o.GetBans()) + len(o.GetUnbans())
}

// epochUse is how many rows a key has had counted in the open epoch, and when the hour of its first order ends.
type epochUse struct {
	rows         int
	firstHourEnd int64
}

// rowsOf returns what an order counts as, before it is carried out.
func (v *View) rowsOf(o *pb.Order) uint64 {
	rows := protocol.LastingRows + listedRows(o)
	for _, t := range o.GetTransfers() {
		if v.Of(t.GetHost()) == nil {
			rows += protocol.LastingRows
		}
	}
	return uint64(rows)
}

// epochRows returns what an order counts as in its epoch. A row stands for about the memory of one line of a statement.
func epochRows(o *pb.Order) int {
	rows := listedRows(o)
	for _, t := range o.GetTransfers() {
		if t.GetCredit() > 0 && t.GetDebit() > 0 {
			rows++
		}
	}
	return max(rows, protocol.LeastEpochRows)
}

// epochUseAfter returns a key's use once an order is counted, and the most rows that one key may have by then.
func (v *View) epochUseAfter(key string, o *pb.Order) (_ epochUse, most int) {
	use, hourEnd := v.epochUses.get(key), protocol.NextHour(v.Now)
	use = epochUse{use.rows + epochRows(o), cmp.Or(use.firstHourEnd, hourEnd)}
	hours := int((hourEnd - use.firstHourEnd) / time.Hour.Milliseconds())
	return use, protocol.EpochRows + protocol.EpochRowsAnAccount*len(v.Before.GetAccounts()) + protocol.EpochRowsAnHour*hours
}

func noChange(*Writer) {}

// planQuota returns the change that counts an order. If the order does not fit, the change bars those like it.
func (v *View) planQuota(grant *pb.Grant, o *pb.Order) (Change, error) {
	own, err := v.planKeysQuota(grant, o)
	if err != nil {
		return own, err
	}
	shared, err := v.planSharedQuota(grant, o)
	if err != nil {
		return shared, err
	}
	return func(w *Writer) {
		own(w)
		shared(w)
	}, nil
}

func (v *View) planKeysQuota(grant *pb.Grant, o *pb.Order) (Change, error) {
	if grant == nil {
		return noChange, nil
	}
	key := grant.GetKey()
	rows, used := v.rowsOf(o), protocol.QuotaUsed(v.usage, key, v.Now)
	bar := func(w *Writer) { w.bar(quotaSubject(key)) }
	if quota := protocol.Quota(grant); rows > beyond(quota, used) {
		return bar, pb.Refuse(pb.Reason_REASON_LIMIT,
			"key %x may order %d rows a day and has ordered %d, so not %d more; use another key, a larger quota or a later epoch", key, quota, used, rows)
	}
	use, most := v.epochUseAfter(string(key), o)
	if use.rows > most && v.hasRules6() {
		return bar, pb.Refuse(pb.Reason_REASON_LIMIT, "key %x may order %d rows in this epoch, not %d; use another key or a later epoch", key, most, use.rows)
	}
	return func(w *Writer) {
		w.usage = protocol.UsageAfter(w.usage, key, w.Now, rows)
		w.epochUses.add(string(key), use)
	}, nil
}

// sharedQuotaSubjects returns none for an order without transfers or leases, so that nothing keeps out a revocation, hold, freeze or ban.
func (v *View) sharedQuotaSubjects(grant *pb.Grant, o *pb.Order) []string {
	if !v.hasRules6() || grant == nil || len(o.GetTransfers())+len(o.GetLeases()) == 0 {
		return nil
	}
	return []string{grantedQuotaSubject}
}

// planSharedQuota bounds the rows of all granted keys together. One leaves room for the others.
func (v *View) planSharedQuota(grant *pb.Grant, o *pb.Order) (Change, error) {
	subjects := v.sharedQuotaSubjects(grant, o)
	if len(subjects) == 0 {
		return noChange, nil
	}
	use, oneKeys := v.epochUseAfter(allKeys, o)
	most := oneKeys + oneKeys/2
	if use.rows > most {
		return func(w *Writer) { w.bar(subjects[0]) }, pb.Refuse(pb.Reason_REASON_LIMIT,
			"this key may bring the rows that all granted keys order in this epoch to %d, not to %d; use a later epoch", most, use.rows)
	}
	return func(w *Writer) { w.epochUses.add(allKeys, use) }, nil
}

// endQuotaBars lets the keys whose grants an order sets use their new quotas at once.
func (w *Writer) endQuotaBars(o *pb.Order) {
	if !w.hasRules6() {
		return
	}
	for _, g := range o.GetGrants() {
		w.endBar(quotaSubject(g.GetKey()))
	}
	w.endBar(quotaSubject(o.GetPaymentsKey()))
}
