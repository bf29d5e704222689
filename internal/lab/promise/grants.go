package promise

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const dayMs = 24 * 60 * 60 * 1000

// keyring says who may sign in the operator's name at some point of a log.
type keyring struct {
	first              []byte
	operator, payments string
	grants             map[string]*pb.Grant
	// moved is what each key has moved since it last had no grant.
	moved    map[string][]movement
	recovery *pb.RecoveryKey
	frozen   bool
}

type movement struct {
	stamp  int64
	amount uint64
}

func keysKeepToTheirGrants(r *run, result *Result) {
	moved := map[string][]movement{}
	for rec := range r.withLogs() {
		newKeyring(r.Network, rec.log.Before, moved).check(rec.log.Log, result)
	}
}

// CheckGrants judges the promise "grants" alone, for a rig that keeps the logs of its epochs out of its history.
func CheckGrants(network *pb.Network, logs []*history.Log) Result {
	result, moved := Result{Promise: "grants"}, map[string][]movement{}
	for _, log := range logs {
		newKeyring(network, log.Before, moved).check(log, &result)
	}
	return result
}

// check requires that each order which an epoch carried out was its key's to give, when that signature was first logged.
func (k *keyring) check(log *history.Log, result *Result) {
	carriedOut, logged, explained := map[protocol.OrderKey]*pb.PastOrder{}, map[string]bool{}, map[*pb.PastOrder]bool{}
	for _, past := range log.After.GetOrders() {
		carriedOut[protocol.KeyOfPastOrder(past)] = past
	}
	for _, past := range log.Before.GetOrders() {
		delete(carriedOut, protocol.KeyOfPastOrder(past))
	}
	for entry, command := range log.Commands() {
		o := command.GetOrder()
		if o == nil || logged[string(o.GetSignature())] {
			continue
		}
		logged[string(o.GetSignature())] = true
		signer, past := signerOf(o, k.first), pastOf(command, carriedOut)
		move := movement{entry.GetStamp(), amountOf(o, past)}
		switch {
		case o.GetRecovery().GetTakeOver():
			k.takeOver(signer, o)
		case past == nil || explained[past]:
		case k.allows(signer, o, move):
			k.carryOut(signer, o, move, entry.GetIndex())
			explained[past] = true
		default:
			explained[past] = false
		}
	}
	for _, past := range log.After.GetOrders() {
		if hadTheRight, wasLogged := explained[past]; wasLogged {
			result.expect(hadTheRight, "order %s was carried out, and no key that signed it had the right", past.GetId())
		}
	}
}

func newKeyring(network *pb.Network, c *pb.Checkpoint, moved map[string][]movement) *keyring {
	k := &keyring{
		operator: string(network.GetOperatorKey()), payments: string(c.GetPaymentsKey()), grants: map[string]*pb.Grant{}, moved: moved,
		first: network.GetOperatorKey(), recovery: c.GetRecovery().GetKey(), frozen: c.GetRecovery().GetTakeoverAt() != 0,
	}
	k.follow(c.GetRoster(), c.GetGrants())
	return k
}

func (k *keyring) follow(roster *pb.Roster, grants []*pb.Grant) {
	for _, succession := range roster.GetSuccessions() {
		k.operator = string(succession.GetKey())
	}
	for _, g := range grants {
		key := string(g.GetKey())
		k.grants[key] = g
		if len(g.GetRights()) == 0 {
			delete(k.moved, key)
		}
		if key == k.payments {
			k.payments = ""
		}
	}
}

func amountOf(o *pb.Order, past *pb.PastOrder) (sum uint64) {
	for row, t := range o.GetTransfers() {
		if !slices.Contains(past.GetShort(), uint32(row)) {
			sum += t.GetCredit() + t.GetDebit()
		}
	}
	return sum
}

func (k *keyring) allows(signer string, o *pb.Order, move movement) bool {
	recoveryKey := string(k.recovery.GetKey())
	switch {
	case signer == k.operator:
		return !k.frozen || string(o.GetRecovery().GetCountersigner()) == recoveryKey
	case signer == recoveryKey && o.GetRoster() != nil:
		return k.frozen
	case signer == k.payments:
		return covers([]pb.Right{pb.Right_RIGHT_DEBIT}, o)
	}
	grant, inADay := k.grants[signer], move.amount
	for _, earlier := range k.moved[signer] {
		if earlier.stamp >= move.stamp-dayMs {
			inADay += earlier.amount
		}
	}
	inTime := grant.GetUntil() == 0 || move.stamp < grant.GetUntil()
	return grant != nil && covers(grant.GetRights(), o) && inTime && (move.amount == 0 || inADay <= grant.GetLimit())
}

func covers(rights []pb.Right, o *pb.Order) bool {
	credits := slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetCredit() > 0 })
	for right, needed := range map[pb.Right]bool{
		pb.Right_RIGHT_UNSPECIFIED: o.GetParams() != nil || o.GetRoster() != nil || o.PaymentsKey != nil || o.GetGrants() != nil || o.GetRecovery() != nil,
		pb.Right_RIGHT_DEPOSIT:     credits && !o.GetEarnings(),
		pb.Right_RIGHT_REWARD:      credits && o.GetEarnings(),
		pb.Right_RIGHT_DEBIT:       slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }),
		pb.Right_RIGHT_HOLD:        o.HoldEpoch != nil,
		pb.Right_RIGHT_BAN:         len(o.GetBans())+len(o.GetUnbans()) > 0,
	} {
		if needed && !slices.Contains(rights, right) {
			return false
		}
	}
	return true
}

func (k *keyring) carryOut(signer string, o *pb.Order, move movement, index uint64) {
	if k.grants[signer] != nil && signer != k.operator {
		k.moved[signer] = append(k.moved[signer], move)
	}
	if o.PaymentsKey != nil {
		k.payments = string(o.GetPaymentsKey())
	}
	k.follow(o.GetRoster(), o.GetGrants())
	switch step := o.GetRecovery(); {
	case k.operator == string(k.recovery.GetKey()):
		k.recovery, k.frozen = nil, false
	case step != nil && (k.recovery.GetKey() == nil || step.GetCountersigner() != nil):
		k.recovery, k.frozen = &pb.RecoveryKey{Key: step.GetAppoint().GetKey(), Index: index}, false
	}
}

func (k *keyring) takeOver(signer string, o *pb.Order) {
	if signer != string(k.recovery.GetKey()) || o.GetSeenIndex() < k.recovery.GetIndex() {
		return
	}
	k.frozen = true
	if !o.GetRecovery().GetKeepGrants() {
		k.payments = ""
		clear(k.grants)
		clear(k.moved)
	}
}
