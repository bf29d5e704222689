package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const anHourMs = int64(time.Hour / time.Millisecond)

// inOperatorsName returns the key that a label stands for, as a signer of orders.
func inOperatorsName(n *ledgertest.Net, label string) protocol.Signer {
	return protocol.Signer{Network: n.Operator.Network, Key: ledgertest.Key(label), For: n.Network.GetOperatorKey()}
}

// datedNow dates an order, and gives it an ID that no other has.
func datedNow(n *ledgertest.Net, o *pb.Order) *pb.Order {
	n.Log()
	o.Id, o.Epoch, o.SeenIndex = fmt.Sprint("at ", n.Open().Index()), n.Open().Number(), n.Open().Index()
	return o
}

func orderBy(n *ledgertest.Net, by protocol.Signer, o *pb.Order) *pb.Command {
	return orderCommand(by.Order(datedNow(n, o)))
}

func grantTo(t *testing.T, n *ledgertest.Net, key protocol.Signer, limit uint64, rights ...pb.Right) {
	t.Helper()
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{{Key: key.SigningKey(), Rights: rights, Limit: limit}}})))
}

func depositOf(n *ledgertest.Net, amounts ...uint64) *pb.Order {
	o := new(pb.Order)
	for _, amount := range amounts {
		o.Transfers = append(o.Transfers, &pb.Transfer{Host: n.Hosts[0].Public(), Credit: amount})
	}
	return o
}

// attempt is a signed order, with what the test knows of it.
type attempt struct {
	*pb.Command
	needs    pb.Right
	amount   uint64
	answered bool
}

type movement struct {
	at     int64
	amount uint64
}

// grantsGame has keys give orders at random, while their grants change. It keeps its own account of what each may do.
type grantsGame struct {
	*ledgertest.Net
	t        *testing.T
	rand     *rand.Rand
	attempts []*attempt
	grants   map[string]*pb.Grant
	moved    map[string][]movement
	counts   map[pb.Reason]int
}

func (g *grantsGame) anyKey() protocol.Signer {
	return inOperatorsName(g.Net, fmt.Sprint("clerk ", g.rand.IntN(2)))
}

func (g *grantsGame) signGrant() *attempt {
	grant := &pb.Grant{Key: g.anyKey().SigningKey(), Limit: g.rand.Uint64N(300)}
	for right := pb.Right_RIGHT_DEPOSIT; right <= pb.Right_RIGHT_HOLD && g.rand.IntN(6) > 0; right += pb.Right(1 + g.rand.IntN(4)/3) {
		grant.Rights = append(grant.Rights, right)
	}
	if g.rand.IntN(3) == 0 {
		grant.Until = g.Now + g.rand.Int64N(10*anHourMs)
	}
	return g.keep(&attempt{Command: orderBy(g.Net, g.Operator, &pb.Order{Grants: []*pb.Grant{grant}})})
}

func (g *grantsGame) signAsClerk() *attempt {
	key, host, amount := g.anyKey(), g.Hosts[0].Public(), 1+g.rand.Uint64N(100)
	newcomer := g.NewHost(fmt.Sprint("newcomer ", len(g.attempts)))
	own := &pb.Grant{Key: key.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_REWARD}, Limit: protocol.NoLimit}
	orders := []*pb.Order{
		protocol.OperatorsRight: {Grants: []*pb.Grant{own}},
		pb.Right_RIGHT_DEPOSIT:  depositOf(g.Net, amount, amount),
		pb.Right_RIGHT_REWARD:   {Transfers: []*pb.Transfer{{Host: host, Credit: amount}}, Earnings: true},
		pb.Right_RIGHT_DEBIT:    {Transfers: []*pb.Transfer{{Host: host, Debit: math.MaxUint64}, {Host: host, Debit: amount}}, SkipShort: true},
		pb.Right_RIGHT_NAME:     {Transfers: []*pb.Transfer{{Host: newcomer.Public(), Name: newcomer.Name}}},
		pb.Right_RIGHT_HOLD:     {HoldEpoch: new(uint64)},
	}
	needs := g.rand.IntN(len(orders))
	amounts := []uint64{0, 2 * amount, amount, amount, 0, 0}
	return g.keep(&attempt{Command: orderBy(g.Net, key, orders[needs]), needs: pb.Right(needs), amount: amounts[needs]})
}

func (g *grantsGame) keep(a *attempt) *attempt {
	g.attempts = append(g.attempts, a)
	return a
}

func (g *grantsGame) allows(a *attempt, windowMs int64) bool {
	key := a.GetOrder().GetSigner()
	grant, sum := g.grants[string(key)], a.amount
	for _, m := range g.moved[string(key)] {
		if m.at >= g.Now-windowMs {
			sum += m.amount
		}
	}
	return slices.Contains(grant.GetRights(), a.needs) && (grant.GetUntil() == 0 || g.Now < grant.GetUntil()) && (a.amount == 0 || sum <= grant.GetLimit())
}

// send logs orders in one entry, as if they had raced through different keepers. Fresh ones were signed just now.
func (g *grantsGame) send(fresh bool, attempts ...*attempt) {
	var commands []*pb.Command
	for _, a := range attempts {
		commands = append(commands, a.Command)
	}
	for i, result := range g.Log(commands...) {
		a := attempts[i]
		byClerk := len(a.GetOrder().GetSigner()) > 0
		switch {
		case result.Changes && a.answered:
			g.t.Fatalf("an order that had been answered was carried out: %v", a)
		case byClerk && result.Changes && !g.allows(a, 24*anHourMs):
			g.t.Fatalf("a key did more than its grant allows: %v", a)
		case byClerk && fresh && !result.Changes && g.allows(a, 25*anHourMs):
			g.t.Fatalf("a key was refused what its grant allows: %v", result.Err)
		case result.Changes:
			g.note(a)
		}
		a.answered = true
		fresh = fresh && a.needs != pb.Right_RIGHT_HOLD // a hold voids the one that it races
		g.counts[pb.ReasonOf(result.Err)]++
	}
}

func (g *grantsGame) note(a *attempt) {
	key := string(a.GetOrder().GetSigner())
	g.moved[key] = append(g.moved[key], movement{g.Now, a.amount})
	for _, grant := range a.GetOrder().GetGrants() {
		g.grants[string(grant.GetKey())] = grant
	}
}

func (g *grantsGame) refound() {
	books := g.Books()
	var err error
	if g.Genesis, err = ledger.Genesis(books.GetParams(), ledgertest.Roster(1, 5), books.GetAccounts(), 0); err != nil {
		g.t.Fatal(err)
	}
	g.Start(g.Network.GetName() + " again")
	for _, a := range g.attempts {
		if _, err := ledger.NewVerifier(g.Network).Verify(a.Command); err == nil {
			g.t.Fatalf("the new network takes an order of the old: %v", a)
		}
	}
	g.attempts, g.grants, g.moved = nil, map[string]*pb.Grant{}, map[string][]movement{}
}

func (g *grantsGame) move() {
	switch draw := g.rand.IntN(200); {
	case draw < 20:
		g.send(true, g.signGrant())
	case draw < 110:
		g.send(true, g.signAsClerk(), g.signAsClerk())
	case draw < 120:
		g.signGrant()
		g.signAsClerk()
	case draw < 170 && len(g.attempts) > 0:
		g.send(false, g.attempts[g.rand.IntN(len(g.attempts))], g.attempts[g.rand.IntN(len(g.attempts))])
	case draw < 194:
		g.Outage(g.rand.Int64N(9 * anHourMs))
	case draw < 196:
		g.Settle()
	case draw < 199:
		leaver := 2 + g.rand.Uint64N(4)
		accept(g.t, changeRoster(g.Net, func(k *pb.Keeper) bool { return k.GetId() != leaver }))
	default:
		g.refound()
	}
}

func TestNoKeyDoesMoreThanItsGrantWhileOrdersRaceAndAreReplayed(t *testing.T) {
	t.Parallel()
	counts := map[pb.Reason]int{}
	for seed := range uint64(*keyGames) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := &grantsGame{
				Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}}), t: t, rand: rand.New(rand.NewPCG(seed, 0)),
				grants: map[string]*pb.Grant{}, moved: map[string][]movement{}, counts: counts,
			}
			for range 300 {
				g.move()
			}
		})
	}
	t.Log(counts)
	for _, reason := range []pb.Reason{0, wrongKey, pb.Reason_REASON_LIMIT, pb.Reason_REASON_CONFLICT} {
		if counts[reason] == 0 {
			t.Errorf("no order ended with %v", reason)
		}
	}
}

func TestAmountsThatOverflowDoNotSlipUnderALimit(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	clerk := inOperatorsName(n, "clerk")
	grantTo(t, n, clerk, 100, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_DEBIT)
	inAndOut := &pb.Transfer{Host: n.Hosts[0].Public(), Credit: 1 << 62, Debit: 1 << 62}
	wantRefusal(t, n.Post(orderBy(n, clerk, &pb.Order{Transfers: []*pb.Transfer{inAndOut, inAndOut}})), pb.Reason_REASON_LIMIT)
}

func TestAGrantForThePaymentsKeyTakesThePlaceOfItsOwn(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	payer := inOperatorsName(n, "payer")
	debit := func() ledger.Result {
		return n.Post(orderBy(n, payer, &pb.Order{Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Debit: 11}}}))
	}
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PaymentsKey: payer.SigningKey()})))
	accept(t, debit())
	late := orderBy(n, n.Operator, &pb.Order{PaymentsKey: payer.SigningKey()})
	grantTo(t, n, payer, 10, pb.Right_RIGHT_DEBIT)
	wantRefusal(t, n.Post(late), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, debit(), pb.Reason_REASON_LIMIT)
	grantTo(t, n, payer, 0)
	wantRefusal(t, debit(), wrongKey)
}

func TestNamingAndApprovingNeedRightsOfTheirOwn(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	clerk, owner := inOperatorsName(n, "clerk"), n.NewOwner("acme", ledgertest.Funds)
	try := func() (named, adopted ledger.Result) {
		adoption := owner.Adoption(n.Hosts[0], 0)
		clerk.Approve(adoption.GetConsent())
		row := &pb.Transfer{Host: n.NewHost("new").Public(), Name: "new", Credit: 1}
		return n.Post(orderBy(n, clerk, &pb.Order{Transfers: []*pb.Transfer{row}})), owner.Give(adoption)
	}
	grantTo(t, n, clerk, 10, pb.Right_RIGHT_DEPOSIT)
	named, adopted := try()
	wantRefusal(t, named, wrongKey)
	wantRefusal(t, adopted, wrongKey)
	grantTo(t, n, clerk, 10, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_NAME, pb.Right_RIGHT_APPROVE)
	named, adopted = try()
	accept(t, named)
	accept(t, adopted)
}

func TestOnlySoManyKeysHaveGrants(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	for i := range protocol.MaxGrants {
		grantTo(t, n, inOperatorsName(n, fmt.Sprint(i)), 0, pb.Right_RIGHT_HOLD)
	}
	oneMore := &pb.Grant{Key: n.Hosts[0].Public(), Rights: []pb.Right{pb.Right_RIGHT_HOLD}}
	wantRefusal(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{oneMore}})), pb.Reason_REASON_LIMIT)
	equal(t, "the checkpoint's grants", len(n.Settle().After().GetGrants()), protocol.MaxGrants)
}
