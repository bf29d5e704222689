package protocol

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// From rules 7, an order's ID belongs to the role of the key that gave it. journal/roles.md has the reasons.

// NoRole is that of the operator's key, and of every key under earlier rules. An ID that it has used is closed to all roles.
const NoRole = ""

// rightsByRank lists the rights that can name a role, the one that does most first.
var rightsByRank = []pb.Right{
	pb.Right_RIGHT_DEBIT, pb.Right_RIGHT_REWARD, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_LEASE,
	pb.Right_RIGHT_FREEZE, pb.Right_RIGHT_BAN, pb.Right_RIGHT_HOLD, pb.Right_RIGHT_NAME, pb.Right_RIGHT_APPROVE,
}

// RoleOf returns the role of a granted key under some rules: the one that its grant names, or else its highest right.
// A nil grant stands for the operator's key.
func RoleOf(rules uint32, g *pb.Grant) string {
	if rules < Version7 {
		return NoRole
	}
	if g.GetRole() != "" {
		return g.GetRole()
	}
	for _, right := range rightsByRank {
		if slices.Contains(g.GetRights(), right) {
			return RightName(right)
		}
	}
	return NoRole
}

// CheckRole refuses a name that no role can have.
func CheckRole(name string) error {
	if !className.MatchString(name) {
		return malformed("a role's name has 1 to 32 of a-z, 0-9 and -; %.40q will not do", name)
	}
	return nil
}

// Binds reports whether a past order keeps a role from giving other content under its ID.
func Binds(past *pb.PastOrder, role string) bool {
	return past.GetRole() == NoRole || past.GetRole() == role
}

// AmountsHash covers what an order moves and no more, so that no other way to write it can pass for a new order. It is nil if that is nothing.
func AmountsHash(o *pb.Order) []byte {
	rows := slices.DeleteFunc(slices.Clone(o.GetTransfers()), func(t *pb.Transfer) bool { return t.GetCredit()|t.GetDebit() == 0 })
	if len(rows) == 0 {
		return nil
	}
	slices.SortFunc(rows, func(a, b *pb.Transfer) int {
		return cmp.Or(bytes.Compare(a.GetHost(), b.GetHost()), cmp.Compare(a.GetCredit(), b.GetCredit()), cmp.Compare(a.GetDebit(), b.GetDebit()))
	})
	f := canon.New("amounts").Uint(uint64(len(rows)))
	for _, t := range rows {
		f = f.Bytes(t.GetHost()).Uint(t.GetCredit()).Uint(t.GetDebit())
	}
	return f.Sum()
}

// OrderKey tells an order from all others that are carried out. Its ID alone does not, since several roles can use one.
type OrderKey struct{ id, content string }

// KeyOfOrder returns the key that an order has once it is carried out.
func KeyOfOrder(o *pb.Order) OrderKey { return OrderKey{o.GetId(), string(OrderContentHash(o))} }

// KeyOfPastOrder returns the key of an order that was carried out.
func KeyOfPastOrder(past *pb.PastOrder) OrderKey {
	return OrderKey{past.GetId(), string(past.GetContentHash())}
}

// OrderKeys returns the keys of some past orders.
func OrderKeys(orders []*pb.PastOrder) map[OrderKey]bool {
	keys := make(map[OrderKey]bool, len(orders))
	for _, past := range orders {
		keys[KeyOfPastOrder(past)] = true
	}
	return keys
}

// FindRepeated returns the one of an ID's past orders that has an order's content, or nil.
func FindRepeated(sameID []*pb.PastOrder, o *pb.Order) *pb.PastOrder {
	if len(sameID) == 0 {
		return nil
	}
	content := OrderContentHash(o)
	for _, past := range sameID {
		if bytes.Equal(past.GetContentHash(), content) {
			return past
		}
	}
	return nil
}
