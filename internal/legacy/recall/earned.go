package recall

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// earned holds accounts' earnings as rules 4 would have kept them: rewards, less fees, burns and debits.
type earned map[protocol.Key]share

type share struct {
	sum int64
	// fee is the last one. uncovered has the fees that no reward covered, which come out of any back pay: that is their epochs' reward.
	fee, uncovered int64
	// owner is set once a machine's sum has gone to its owner's.
	owner []byte
}

// earnedAt returns the sums at a checkpoint, given what that lacks.
func earnedAt(start *pb.Checkpoint, lacking *pb.Recall) earned {
	e := earned{}
	for _, row := range lacking.GetEarnings() {
		e[protocol.Key(row.GetHost())] = share{sum: int64(row.GetAmount())}
	}
	for _, a := range start.GetAccounts() {
		payee := payeeOf(a)
		e[payee] = share{sum: e[payee].sum + int64(a.GetEarnings())}
		if len(a.GetOwner()) > 0 {
			e[protocol.Key(a.GetKey())] = share{owner: a.GetOwner()}
		}
	}
	return e
}

// payeeOf returns the key to which an account's earnings are paid: its own, or its owner's.
func payeeOf(a *pb.Account) protocol.Key {
	return protocol.Key(protocol.SigningKey(a.GetKey(), a.GetOwner()))
}

// ownersOf returns the owner of each machine among some accounts.
func ownersOf(accounts []*pb.Account) map[protocol.Key][]byte {
	owners := map[protocol.Key][]byte{}
	for _, a := range accounts {
		if len(a.GetOwner()) > 0 {
			owners[protocol.Key(a.GetKey())] = a.GetOwner()
		}
	}
	return owners
}

// add takes each account's lines oldest first, and by ID those of their orders that say what they move.
// A machine counts as adopted from the first line between it and its owner.
func (e earned) add(lines []*pb.Line, orders map[string]*pb.Order, owners map[protocol.Key][]byte) {
	slices.SortStableFunc(lines, inTurn)
	for i, line := range lines {
		key := protocol.Key(line.GetHost())
		if other := line.GetOther(); other != nil && owners[protocol.Key(other)] != nil {
			machine := protocol.Key(other)
			e[key], e[machine] = share{sum: e[key].sum + e[machine].sum}, share{owner: line.GetHost()}
		}
		if owner := e[key].owner; owner != nil {
			key = protocol.Key(owner)
		}
		s := e[key].after(line, orders[line.GetOrder()])
		// What a host's reward and its earnings do not cover comes out of the deposit, and not out of later rewards.
		if hostIsDone := i+1 == len(lines) || inTurn(line, lines[i+1]) != 0; hostIsDone && s.sum < 0 {
			s = share{uncovered: s.uncovered + min(-s.sum, s.fee)}
		}
		e[key] = s
	}
}

// inTurn orders lines by time, and then by key, which is the order in which a settlement sweeps machines.
func inTurn(a, b *pb.Line) int {
	last := func(line *pb.Line) int {
		if line.GetAtSettlement() {
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetStamp(), b.GetStamp()), last(a)-last(b), bytes.Compare(a.GetHost(), b.GetHost()))
}

// after returns a share with one more line. The line's order is nil if that does not say what it moves.
func (s share) after(line *pb.Line, order *pb.Order) share {
	switch amount := line.GetAmount(); line.GetKind() {
	case pb.LineKind_LINE_KIND_REWARD:
		s.sum += amount
	case pb.LineKind_LINE_KIND_BURN:
		s.sum, s.fee, s.uncovered = s.sum+amount, 0, 0 // an offence forfeits what is unpaid, so any back pay is for later epochs
	case pb.LineKind_LINE_KIND_FEE:
		s.sum, s.fee = s.sum+amount, -amount
	case pb.LineKind_LINE_KIND_BACK_PAY:
		s.sum, s.uncovered = s.sum+amount-min(s.uncovered, amount), 0
	case pb.LineKind_LINE_KIND_DEBIT:
		if !order.GetDeposit() {
			s.sum -= min(-amount, max(s.sum, 0)) // the rest is taken from the deposit
		}
	case pb.LineKind_LINE_KIND_CREDIT:
		if order.GetEarnings() {
			s.sum += amount
		}
	default:
	}
	return s
}

// lacking returns, in order of key, what each payee among some accounts has earned and lacks in its earnings.
func (e earned) lacking(accounts []*pb.Account) (rows []*pb.RecalledEarnings) {
	groups := map[protocol.Key][]*pb.Account{}
	for _, a := range accounts {
		groups[payeeOf(a)] = append(groups[payeeOf(a)], a)
	}
	for _, a := range accounts {
		if amount := e.beyond(groups[protocol.Key(a.GetKey())]); amount > 0 {
			rows = append(rows, &pb.RecalledEarnings{Host: a.GetKey(), Amount: amount})
		}
	}
	return rows
}

// beyond returns by how much some accounts' sums exceed their earnings.
func (e earned) beyond(group []*pb.Account) uint64 {
	var sum int64
	for _, a := range group {
		sum += e[protocol.Key(a.GetKey())].sum
	}
	rest := uint64(max(sum, 0))
	for _, a := range group {
		rest -= min(rest, a.GetEarnings())
	}
	return rest
}
