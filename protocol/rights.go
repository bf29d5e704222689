package protocol

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// MaxGrants is how many keys can have a grant, beside the payments key.
	MaxGrants = 64
	// NoLimit is the limit of a key that may move any amount.
	NoLimit = math.MaxUint64
	// OperatorsRight stands for all that cannot be granted.
	OperatorsRight = pb.Right_RIGHT_UNSPECIFIED

	hourMs    = 3_600_000
	hoursADay = 24
)

// rightOfField has the fields of an order that a right covers. One that is neither here nor in
// freeFields is the operator's alone, and so is every field that is added later.
var rightOfField = map[protoreflect.Name]pb.Right{
	"hold_epoch": pb.Right_RIGHT_HOLD,
	"leases":     pb.Right_RIGHT_LEASE,
	"freeze":     pb.Right_RIGHT_FREEZE,
	"bans":       pb.Right_RIGHT_BAN,
	"unbans":     pb.Right_RIGHT_BAN,
}

// freeFields need no right by themselves. Each transfer needs its own.
var freeFields = []protoreflect.Name{
	"id", "epoch", "seen_index", "signer", "signature",
	"transfers", "skip_short", "leave_out", "list_hash", "earnings", "deposit", "names_machines", "already_paid",
}

// RightsFor returns the rights that an order needs, in ascending order. There is always one.
func RightsFor(o *pb.Order) (rights []pb.Right) {
	need := func(right pb.Right, needed bool) {
		if needed && !slices.Contains(rights, right) {
			rights = append(rights, right)
		}
	}
	for field := range o.ProtoReflect().Range {
		need(rightOfField[field.Name()], !slices.Contains(freeFields, field.Name()))
	}
	for _, t := range o.GetTransfers() {
		need(pb.Right_RIGHT_DEPOSIT, t.GetCredit() > 0 && !o.GetEarnings())
		need(pb.Right_RIGHT_REWARD, t.GetCredit() > 0 && o.GetEarnings())
		need(pb.Right_RIGHT_DEBIT, t.GetDebit() > 0)
		need(pb.Right_RIGHT_NAME, t.GetCredit() == 0 && t.GetDebit() == 0)
	}
	need(OperatorsRight, len(rights) == 0 || len(o.ProtoReflect().GetUnknown()) > 0)
	slices.Sort(rights)
	return rights
}

// RightName returns the word for a right, such as "deposit".
func RightName(r pb.Right) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(r.String(), "RIGHT_"), "_", "-"))
}

// RightNames is RightName for each right.
func RightNames(rights []pb.Right) (names []string) {
	for _, right := range rights {
		names = append(names, RightName(right))
	}
	return names
}

// FindGrant returns a key's grant, or nil. The payments key has one to debit, with no limit.
func FindGrant(grants []*pb.Grant, paymentsKey, key []byte) *pb.Grant {
	for _, g := range grants {
		if bytes.Equal(g.GetKey(), key) {
			return g
		}
	}
	if len(key) == 0 || !bytes.Equal(key, paymentsKey) { // guard: payments-key
		return nil
	}
	return &pb.Grant{Key: paymentsKey, Rights: []pb.Right{pb.Right_RIGHT_DEBIT}, Limit: NoLimit}
}

// CheckGrant refuses a key that is not the operator's, unless its grant has the rights at a time.
func CheckGrant(key []byte, g *pb.Grant, now int64, rights ...pb.Right) error {
	switch {
	case g == nil:
		return wrongKey("key %.32x has no grant, and is neither the operator's key nor the payments key, or has been replaced", key)
	case GrantEnded(g, now): // guard: grant-end
		return wrongKey("the grant of key %x ended at %s", key, time.UnixMilli(g.GetUntil()).UTC().Format(time.RFC3339))
	case slices.Contains(rights, OperatorsRight):
		return wrongKey("only the operator's key can do this, and key %x has a grant", key)
	}
	for _, right := range rights {
		if !slices.Contains(g.GetRights(), right) { // guard: grant-right
			return wrongKey("the grant of key %x lacks the right %q", key, RightName(right))
		}
	}
	return nil
}

// GrantEnded reports whether a grant has ended by a time.
func GrantEnded(g *pb.Grant, now int64) bool { return g.GetUntil() != 0 && now >= g.GetUntil() }

// Spent returns what counts against a grant's limit at a time: what it has moved in each hour whose last order is under a day old.
func Spent(g *pb.Grant, now int64) (sum uint64) {
	for _, s := range recentSpending(g, now) {
		sum = cappedSum(sum, s.GetAmount())
	}
	return sum
}

// WithinLimit reports whether a grant may move an amount at a time.
func WithinLimit(g *pb.Grant, now int64, amount uint64) bool {
	return amount == 0 || cappedSum(Spent(g, now), amount) <= g.GetLimit()
}

// SpendingAfter returns a grant's spending once it has moved an amount. It shares no changed part with the grant.
func SpendingAfter(g *pb.Grant, now int64, amount uint64) []*pb.Spending {
	spent, hour := recentSpending(g, now), uint64(now/hourMs)
	if last := len(spent) - 1; last >= 0 && spent[last].GetHour() == hour {
		amount = cappedSum(amount, spent[last].GetAmount())
		spent = spent[:last]
	}
	return append(spent, &pb.Spending{Hour: hour, Amount: amount})
}

func recentSpending(g *pb.Grant, now int64) []*pb.Spending {
	return slices.DeleteFunc(slices.Clone(g.GetSpent()), func(s *pb.Spending) bool {
		return overADayAgo(s.GetHour(), now) || s.GetLastAt() != 0 && now-s.GetLastAt() >= hoursADay*hourMs
	})
}

func overADayAgo(hour uint64, now int64) bool { return cappedSum(hour, hoursADay) < uint64(now/hourMs) }

// Moved returns the sum of an order's credits and debits, without the rows that it leaves out.
func Moved(o *pb.Order, short []uint32) (sum uint64) {
	for i, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(short, uint32(i)); !leftOut {
			sum = cappedSum(sum, cappedSum(t.GetCredit(), t.GetDebit()))
		}
	}
	return sum
}

func cappedSum(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}
