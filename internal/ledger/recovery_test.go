package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var keyGames = flag.Int("key-games", testmode.Pick(1, 8), "how many seeds each random test of keys plays")

const recoveryDelayMs = 72 * anHourMs

// guardedNet is a network with a real group key, whose operator has a recovery key.
type guardedNet struct {
	*ledgertest.Net
	groupKey beacon.Share
	recovery protocol.Signer
}

func newGuardedNet(t *testing.T) *guardedNet {
	t.Helper()
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	n.Network.GroupKey = group.Key()
	n.Join(n.Network)
	n.Sign()
	g := &guardedNet{n, shares[0], inOperatorsName(n, "recovery")}
	accept(t, g.Post(g.appointment(g.recovery.SigningKey(), nil)))
	return g
}

func appointing(key []byte, countersigner *protocol.Signer) *pb.RecoveryStep {
	step := &pb.RecoveryStep{Appoint: new(pb.RecoveryKey)}
	if key != nil {
		step.Appoint = &pb.RecoveryKey{Key: key, DelayMs: recoveryDelayMs}
	}
	if countersigner != nil {
		step.Countersigner = countersigner.SigningKey()
	}
	return step
}

func (g *guardedNet) appointment(key []byte, countersigner *protocol.Signer) *pb.Command {
	step := appointing(key, countersigner)
	cmd := orderBy(g.Net, g.Operator, &pb.Order{Recovery: step})
	if countersigner != nil {
		step.Countersignature = countersigner.Sign(protocol.CountersignatureHash(protocol.OrderHash(g.Operator.Network, cmd.GetOrder())))
	}
	return cmd
}

func (g *guardedNet) takeover(keepGrants bool) *pb.Command {
	return orderBy(g.Net, g.recovery, &pb.Order{Recovery: &pb.RecoveryStep{TakeOver: true, KeepGrants: keepGrants}})
}

// recovered returns the order that makes the recovery key the operator's, with a word that honest keepers give only in time.
func (g *guardedNet) recovered() *pb.Command {
	appointed, roster := g.Open().Recovery().GetKey(), g.recovery.HandOver(g.Open().Roster(), g.recovery)
	place := len(roster.GetSuccessions())
	last := roster.GetSuccessions()[place-1]
	last.Appointer, last.Signature = appointed.GetAppointer(), appointed.GetAppointment()
	last.KeepersWord = g.groupKey.Sign(protocol.RecoveredHash(g.Operator.Network, place, last.GetKey()))
	return orderBy(g.Net, g.recovery, &pb.Order{Roster: roster})
}

func (g *guardedNet) removeLastKeeper(prepared bool) ledger.Result {
	inForce := g.Open().Roster()
	o := &pb.Order{Roster: ledgertest.Roster(inForce.GetGeneration()+1, len(inForce.GetKeepers())-1)}
	o.Dealing = ledgertest.DealingFor(g.Open(), o.GetRoster())
	if prepared {
		o.Prepared = g.groupKey.Sign(protocol.PreparedHash(g.Operator.Network, o.GetRoster(), o.GetDealing()))
	}
	return g.Post(orderBy(g.Net, g.Operator, o))
}

// thiefMoves does one thing with the operator's key that might keep a takeover out. The thief has seen that order.
func (g *guardedNet) thiefMoves(r *rand.Rand, takeover *pb.Order) {
	own := inOperatorsName(g.Net, fmt.Sprint("thief ", g.Open().Index()))
	switch r.IntN(9) {
	case 0, 1:
		if g.Post(orderBy(g.Net, g.Operator, &pb.Order{Roster: g.Operator.HandOver(g.Open().Roster(), own)})).Changes {
			own.Successions = g.Open().Roster().GetSuccessions()
			g.Operator = own
		}
	case 2:
		g.Post(g.appointment([][]byte{nil, own.SigningKey(), g.recovery.SigningKey()}[r.IntN(3)], nil))
	case 3:
		g.Post(g.appointment(own.SigningKey(), &own))
	case 4:
		squatter := datedNow(g.Net, depositOf(g.Net, 1))
		squatter.Id = takeover.GetId()
		g.Post(orderCommand(g.Operator.Order(squatter)))
	case 5:
		grant := &pb.Grant{Key: [][]byte{own.SigningKey(), g.recovery.SigningKey()}[r.IntN(2)], Rights: []pb.Right{pb.Right_RIGHT_HOLD}}
		g.Post(orderBy(g.Net, g.Operator, &pb.Order{Grants: []*pb.Grant{grant}, PaymentsKey: g.Operator.SigningKey()}))
	case 6:
		g.removeLastKeeper(true)
	case 7:
		g.Post(orderBy(g.Net, g.Operator, &pb.Order{HoldEpoch: new(g.Open().Number() + 1)}))
	default:
		g.Outage(r.Int64N(anHourMs))
	}
}

func TestARecoveryKeyWinsWhateverAThiefDoesWithTheOperatorsKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*keyGames) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g, r := newGuardedNet(t), rand.New(rand.NewPCG(seed, 0))
			takeover := g.takeover(false)
			for range 60 {
				g.thiefMoves(r, takeover.GetOrder())
			}
			accept(t, g.Post(takeover))
			frozen := g.Open()
			for range 30 {
				g.thiefMoves(r, takeover.GetOrder())
			}
			g.Settle()
			wantRefusal(t, g.Post(g.recovered()), pb.Reason_REASON_TOO_EARLY)
			passRunning(g.Net, recoveryDelayMs)
			now := g.Open()
			if !proto.Equal(now.Roster(), frozen.Roster()) || len(now.Roster().GetKeepers()) < 4 || len(now.Grants())+len(now.PaymentsKey()) > 0 {
				t.Errorf("the thief is left with roster %v and grants %v", now.Roster(), now.Grants())
			}
			accept(t, g.Post(g.recovered()))
			wantRefusal(t, g.Post(orderBy(g.Net, g.Operator, depositOf(g.Net, 1))), wrongKey)
			accept(t, g.Post(orderBy(g.Net, g.recovery, depositOf(g.Net, 1))))
			equal(t, "the recovery afterwards", g.Open().Recovery(), nil)
		})
	}
}

func TestBothKeysTogetherEndATakeoverForGood(t *testing.T) {
	g := newGuardedNet(t)
	clerk := inOperatorsName(g.Net, "clerk")
	grantTo(t, g.Net, clerk, 10, pb.Right_RIGHT_DEPOSIT)
	takeover := g.takeover(true)
	accept(t, g.Post(takeover))
	accept(t, g.Post(orderBy(g.Net, clerk, depositOf(g.Net, 1))))
	whileFrozen := orderBy(g.Net, g.Operator, depositOf(g.Net, 1))
	wantRefusal(t, g.Post(whileFrozen), wrongKey)

	accept(t, g.Post(g.appointment(g.recovery.SigningKey(), &g.recovery)))
	wantRefusal(t, g.Post(takeover), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, g.Post(whileFrozen), pb.Reason_REASON_CONFLICT)
	accept(t, g.Post(orderBy(g.Net, g.Operator, depositOf(g.Net, 1))))

	// Keepers may have given their word once the delay is over, so it is then too late.
	accept(t, g.Post(g.takeover(true)))
	passRunning(g.Net, recoveryDelayMs)
	wantRefusal(t, g.Post(g.appointment(nil, &g.recovery)), wrongKey)
}

func TestATakeoverIsListedAmongTheOrdersOnce(t *testing.T) {
	g := newGuardedNet(t)
	g.Settle()
	takeover := g.takeover(false)
	accept(t, g.Post(takeover))
	accept(t, g.Log(takeover)[0])
	listed := g.Open().Orders()
	if len(listed) != 1 || !listed[0].GetOrder().GetRecovery().GetTakeOver() {
		t.Errorf("the orders are %v", listed)
	}
}

func TestALostRecoveryKeyIsReplacedAfterItsDelay(t *testing.T) {
	g := newGuardedNet(t)
	lost := g.takeover(false)
	g.recovery = inOperatorsName(g.Net, "next")
	accept(t, g.Post(g.appointment(g.recovery.SigningKey(), nil)))
	early := g.takeover(false)
	wantRefusal(t, g.Post(early), wrongKey)
	passRunning(g.Net, recoveryDelayMs)
	wantRefusal(t, g.Post(lost), wrongKey)
	wantRefusal(t, g.Post(early), pb.Reason_REASON_CONFLICT)
	accept(t, g.Post(g.takeover(false)))
}

func TestGuardedKeepersChangeOnceInADelayAndOnlyWithTheirShares(t *testing.T) {
	g := newGuardedNet(t)
	wantRefusal(t, g.removeLastKeeper(false), pb.Reason_REASON_MALFORMED)
	junk := &pb.Order{Roster: ledgertest.Roster(2, 5), Prepared: g.groupKey.Sign(protocol.PreparedHash(g.Operator.Network, ledgertest.Roster(2, 4), nil))}
	wantRefusal(t, g.Post(orderBy(g.Net, g.Operator, junk)), pb.Reason_REASON_BAD_SIGNATURE)
	accept(t, g.removeLastKeeper(true))
	wantRefusal(t, g.removeLastKeeper(true), pb.Reason_REASON_LIMIT)
	passRunning(g.Net, recoveryDelayMs)
	accept(t, g.removeLastKeeper(true))
	accept(t, g.Post(g.appointment(g.recovery.SigningKey(), &g.recovery)))
	accept(t, g.removeLastKeeper(true))
}

func TestClientsFollowNoRecoveryThatLacksAnyOfItsSignatures(t *testing.T) {
	g := newGuardedNet(t)
	for name, spoil := range map[string]func(*pb.Succession){
		"nothing":           func(*pb.Succession) {},
		"the keepers' word": func(s *pb.Succession) { s.KeepersWord = nil },
		"the word's place": func(s *pb.Succession) {
			s.KeepersWord = g.groupKey.Sign(protocol.RecoveredHash(g.Operator.Network, 2, s.GetKey()))
		},
		"the acceptance":  func(s *pb.Succession) { s.Acceptance = s.GetSignature() },
		"the appointment": func(s *pb.Succession) { s.Signature = s.GetAcceptance() },
		"the appointer": func(s *pb.Succession) {
			s.Appointer, s.Signature = s.GetKey(), g.recovery.Sign(protocol.AppointmentHash(g.Operator.Network, s.GetKey()))
		},
	} {
		roster := g.recovered().GetOrder().GetRoster()
		spoil(roster.GetSuccessions()[0])
		if err := protocol.CheckOrderedRoster(g.Network, roster); (err == nil) != (name == "nothing") {
			t.Errorf("with %s spoilt, it gives %v", name, err)
		}
	}
}

// guardedOwner is an owner with one machine and a recovery key.
type guardedOwner struct {
	*ledgertest.Net
	owner, recovery protocol.Signer
}

func newGuardedOwner(t *testing.T) *guardedOwner {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	owner := n.NewOwner("acme", ledgertest.Funds)
	g := &guardedOwner{n, owner.Signer, signing(n.NewHost("recovery").Signer, owner.Public())}
	wantRefusal(t, g.Post(g.appointment(g.recovery.SigningKey(), nil)), wrongKey)
	accept(t, owner.Give(owner.Adoption(n.Hosts[0], ledgertest.Funds)))
	accept(t, g.Post(g.appointment(g.recovery.SigningKey(), nil)))
	return g
}

func (g *guardedOwner) order(by protocol.Signer, o *pb.OwnerOrder) *pb.Command {
	o.Epoch, o.SeenIndex = g.Open().Number(), g.Open().Index()
	if !o.GetRecovery().GetTakeOver() {
		o.Nonce = g.AccountOf(by.Public()).GetNonce() + 1
	}
	return &pb.Command{Kind: &pb.Command_OwnerOrder{OwnerOrder: by.OwnerOrder(o)}}
}

func (g *guardedOwner) appointment(key []byte, countersigner *protocol.Signer) *pb.Command {
	step := appointing(key, countersigner)
	cmd := g.order(g.owner, &pb.OwnerOrder{Recovery: step})
	if countersigner != nil {
		step.Countersignature = countersigner.Sign(protocol.CountersignatureHash(protocol.OwnerOrderHash(g.owner.Network, cmd.GetOwnerOrder())))
	}
	return cmd
}

func (g *guardedOwner) takeover() *pb.Command {
	return g.order(g.recovery, &pb.OwnerOrder{Recovery: &pb.RecoveryStep{TakeOver: true}})
}

func (g *guardedOwner) funding(by protocol.Signer, allowance uint64) *pb.Command {
	return g.order(by, &pb.OwnerOrder{Machine: g.Hosts[0].Public(), Allowance: &allowance})
}

func TestAnOwnersRecoveryKeyWinsAgainstAThiefWhoUsesUpItsOrders(t *testing.T) {
	g := newGuardedOwner(t)
	takeover := g.takeover()
	accept(t, g.Post(g.appointment(nil, nil)))
	for range 40 {
		g.Post(g.funding(g.owner, 5))
	}
	accept(t, g.Post(takeover))
	g.Settle()
	early := g.funding(g.recovery, 6)
	for _, cmd := range []*pb.Command{early, g.funding(g.owner, 5), g.appointment(nil, &g.owner)} {
		wantRefusal(t, g.Post(cmd), wrongKey)
	}
	passRunning(g.Net, recoveryDelayMs)
	g.Settle()
	wantRefusal(t, g.Post(early), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, g.Post(g.funding(g.owner, 5)), wrongKey)
	accept(t, g.Post(g.funding(g.recovery, 7)))
	if a := g.AccountOf(g.owner.Public()); !bytes.Equal(a.GetSigner(), g.recovery.SigningKey()) || a.GetRecovery() != nil {
		t.Errorf("the account is %v", a)
	}
}

func TestAnOwnerWithBothKeysBeatsAThiefOfItsRecoveryKey(t *testing.T) {
	g := newGuardedOwner(t)
	accept(t, g.Post(g.takeover()))
	g.Settle()
	accept(t, g.Post(g.appointment(g.NewHost("next").Public(), &g.recovery)))
	wantRefusal(t, g.Post(g.takeover()), wrongKey)
	passRunning(g.Net, recoveryDelayMs)
	g.Settle()
	accept(t, g.Post(g.funding(g.owner, 7)))
}

func TestAStrangerWhoNamesItselfAsSignerVoidsNoneOfAnOwnersOrders(t *testing.T) {
	g := newGuardedOwner(t)
	own := g.funding(g.owner, 7)
	if r := g.Post(g.funding(signing(g.NewHost("stranger").Signer, g.owner.Public()), 1<<62)); r.NeedsEntry() || pb.ReasonOf(r.Err) != wrongKey {
		t.Errorf("the stranger's order gives %+v", r)
	}
	accept(t, g.Post(own))
}
