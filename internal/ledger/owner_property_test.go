package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ownedChaos adds owners, payouts and replaced keys to chaos. Its dishonest hosts stand for thieves with a machine's key.
type ownedChaos struct {
	*chaos
	owners   []*ledgertest.Owner
	payments protocol.Signer
	// given holds the orders that have been carried out.
	given []*pb.Command
	seen  map[string]int
}

// The network itself checks at each settlement that every account's lines add up.
func TestMoneyIsConservedAndOwnersLoseOnlyByOrdersWhateverKeysDo(t *testing.T) {
	testmode.Full(t)
	underEachRules(t, playOwners)
}

func playOwners(t *testing.T, rules uint32) {
	seen := map[string]int{}
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &ownedChaos{chaos: newChaos(t, rules, seed), seen: seen}
			m.owners = []*ledgertest.Owner{m.NewOwner("acme", 3*allowance), m.NewOwner("rival", allowance)}
			m.moreSteps = []func(){m.step}
			for range 3 {
				start := len(m.entries)
				e := m.playEpoch()
				m.checkMoney(e)
				if e.Number() > 1 {
					m.checkReplay(e, m.entries[start:])
				}
			}
			m.checkAgainstTwin(map[fmt.Stringer]int{})
		})
	}
	for _, want := range []string{"adoption", "allowance", "replacement", "payout", "short row", "machine's burn", "owner's earnings", "exact earnings"} {
		if seen[want] == 0 {
			t.Errorf("no seed led to any %s", want)
		}
	}
	t.Log(seen)
}

func (m *ownedChaos) step() {
	oneOf(m.chaos, m.adopt, m.fund, m.replaceKey, m.payOut, m.changeOperatorsKeys, m.replayOrder)()
}

// give reports whether an order was carried out.
func (m *ownedChaos) give(what string, cmd *pb.Command) bool {
	r := m.Post(cmd)
	if r.Changes {
		m.given = append(m.given, cmd)
		m.seen[what]++
		m.seen["short row"] += len(r.Short)
	}
	return r.Changes
}

func (m *ownedChaos) someAllowance() uint64 {
	return oneOf[uint64](m.chaos, 0, 20_000, allowance, allowance, math.MaxUint64)
}

func (m *ownedChaos) adopt() {
	owner := oneOf(m.chaos, m.owners...)
	if m.oneIn(4) {
		m.give("adoption", owner.Command(owner.Adoption(oneOf(m.chaos, m.Hosts...), m.someAllowance())))
	}
}

func (m *ownedChaos) fund() {
	order := &pb.OwnerOrder{Machine: oneOf(m.chaos, m.Hosts...).Public(), Allowance: new(m.someAllowance())}
	m.give("allowance", oneOf(m.chaos, m.owners...).Command(order))
}

func (m *ownedChaos) replaceKey() {
	host := m.rng.IntN(len(m.Hosts))
	next := m.Hosts[host].Successor(fmt.Sprint("key ", m.Open().Index()))
	if m.give("replacement", oneOf(m.chaos, m.owners...).Command(ledgertest.Replacement(next))) {
		m.Hosts[host] = next
	}
}

func (m *ownedChaos) payOut() {
	if m.payments.Key == nil {
		return
	}
	order := &pb.Order{Id: fmt.Sprint("payout ", m.Open().Index()), Epoch: m.Open().Number(), SeenIndex: m.Open().Index(), SkipShort: true}
	for _, key := range [][]byte{oneOf(m.chaos, m.Hosts...).Public(), oneOf(m.chaos, m.owners...).Public()} {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: key, Debit: oneOf[uint64](m.chaos, 1, 500, math.MaxUint64)})
	}
	m.give("payout", orderCommand(m.payments.Order(order)))
}

func (m *ownedChaos) changeOperatorsKeys() {
	label := fmt.Sprint("operator's key ", m.Open().Index())
	switch m.rng.IntN(20) {
	case 0:
		replaceOperator(m.t, m.Net, label)
	case 1, 2:
		m.payments = signing(m.NewHost(label).Signer, m.Network.GetOperatorKey())
		accept(m.t, m.Order(&pb.Order{Id: label, PaymentsKey: m.payments.SigningKey()}))
	}
}

func (m *ownedChaos) replayOrder() {
	if len(m.given) == 0 {
		return
	}
	cmd := oneOf(m.chaos, m.given...)
	if m.Log(cmd)[0].Changes {
		m.t.Fatalf("{%v} was carried out twice", cmd)
	}
}

func (m *ownedChaos) checkMoney(e ledger.Record) {
	var held, earnings uint64
	// An owner's earnings may be with its machines, and any account's may be locked.
	withMachines := map[string]uint64{}
	for _, a := range e.After().GetAccounts() {
		withMachines[string(protocol.SigningKey(a.GetKey(), a.GetOwner()))] += protocol.Total(a)
	}
	for _, a := range e.After().GetAccounts() {
		held, earnings = held+protocol.Total(a), earnings+a.GetEarnings()
		isMachine := len(a.GetOwner()) > 0
		if a.GetEarnings() > withMachines[string(a.GetKey())] || isMachine && a.GetBalance() > 0 && protocol.Total(a) > a.GetAllowance() {
			m.t.Fatalf("an account has more earnings or free funds than it may: {%v}", a)
		}
		if position, ok := e.Find(a.GetName()); ok && isMachine && e.Host(position).GetPayout().GetBurnt() > 0 {
			m.seen["machine's burn"]++
		}
		if a.GetNonce() > 0 {
			m.seen["owner's earnings"] += int(min(a.GetEarnings(), 1))
			m.checkOwner(e.(*ledger.View), a)
		}
	}
	m.checkEarnings(e.(*ledger.View))
	t := e.After().GetTotals()
	if earnings > t.GetRewarded() {
		m.t.Fatalf("the accounts have earnings of %d, and %d was ever rewarded", earnings, t.GetRewarded())
	}
	equal(m.t, "all that is held", held, t.GetCredited()+t.GetRewarded()-t.GetDebited()-t.GetFees()-t.GetBurnt())
	equal(m.t, "all that was credited", t.GetCredited(), m.Genesis.GetTotals().GetCredited()+4*allowance)
}

// checkEarnings works out from the lines what each owner with its machines, and each other host, has earned and not been paid.
func (m *ownedChaos) checkEarnings(e *ledger.View) {
	type sums struct {
		before, after, gained, lost uint64
		// cushion is the payee's own earnings before the epoch. Losses up to that are all taken from earnings.
		cushion uint64
		// A machine's debit may be of its allowance.
		machineDebited bool
	}
	before, payees := map[string]uint64{}, map[string]sums{}
	for _, a := range e.Before().GetAccounts() {
		before[string(a.GetKey())] = a.GetEarnings()
	}
	for _, a := range e.After().GetAccounts() {
		payee := string(protocol.SigningKey(a.GetKey(), a.GetOwner()))
		s := payees[payee]
		s.before, s.after, s.cushion = s.before+before[string(a.GetKey())], s.after+a.GetEarnings(), before[payee]
		for _, line := range e.Lines(protocol.Key(a.GetKey())) {
			switch line.GetKind() {
			case pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY:
				s.gained += uint64(line.GetAmount())
			case pb.LineKind_LINE_KIND_FEE, pb.LineKind_LINE_KIND_BURN:
				s.lost += uint64(-line.GetAmount())
			case pb.LineKind_LINE_KIND_DEBIT:
				s.lost += uint64(-line.GetAmount())
				s.machineDebited = s.machineDebited || string(a.GetKey()) != payee
			default:
			}
		}
		payees[payee] = s
	}
	for payee, s := range payees {
		most := s.before + s.gained
		least := most - min(most, s.lost)
		if s.lost <= s.cushion && !s.machineDebited {
			most = least
			m.seen["exact earnings"] += int(min(s.lost, 1))
		}
		if s.after < least || s.after > most {
			m.t.Fatalf("%.4x has earnings of %d, and its lines give %d to %d: %+v", payee, s.after, least, most, s)
		}
	}
}

// checkOwner fails if a settlement took from an owner, or if it dealt with a host that is not its machine.
func (m *ownedChaos) checkOwner(e *ledger.View, owner *pb.Account) {
	for _, line := range e.Lines(protocol.Key(owner.GetKey())) {
		stranger := line.GetOther() != nil && !bytes.Equal(m.AccountOf(line.GetOther()).GetOwner(), owner.GetKey())
		if stranger || line.GetAtSettlement() && line.GetAmount() < 0 {
			m.t.Fatalf("an owner has the line {%v}", line)
		}
	}
}
