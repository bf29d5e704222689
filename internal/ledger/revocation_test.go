package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// holdNext leaves a network in a held epoch, in which only what the rules ask for reaches the log.
func holdNext(t *testing.T, n *ledgertest.Net) {
	t.Helper()
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{HoldEpoch: new(n.Open().Number() + 1)})))
	n.Settle()
}

// passRunning lets time pass in a log that gets an entry each hour.
func passRunning(n *ledgertest.Net, ms int64) {
	for end := n.Now + ms; n.Now < end; n.Log() {
		n.Now = min(n.Now+anHourMs, end)
	}
}

func TestAStalledGrantBringsNoPaymentsKeyBack(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := smallNet(t)
	clerk := inOperatorsName(n, "clerk")
	for _, key := range [][]byte{clerk.SigningKey(), {}} {
		stalled := orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{{Key: clerk.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEBIT}}}})
		accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PaymentsKey: key})))
		wantVoid(t, n, stalled)
	}
}

func TestSpendingOutlastsARevocationAndCountsForJustADay(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := smallNet(t)
	clerk := inOperatorsName(n, "clerk")
	grantTo(t, n, clerk, 100, pb.Right_RIGHT_DEPOSIT)
	accept(t, n.Post(orderBy(n, clerk, depositOf(n, 100))))
	dayEnd := n.Now + 24*anHourMs
	grantTo(t, n, clerk, 0)
	holdNext(t, n)
	grantTo(t, n, clerk, 100, pb.Right_RIGHT_DEPOSIT)
	n.Now = dayEnd - 1
	wantRefusal(t, n.Post(orderBy(n, clerk, depositOf(n, 1))), pb.Reason_REASON_LIMIT)
	n.Now = dayEnd
	accept(t, n.Post(orderBy(n, clerk, depositOf(n, 100))))
}

func TestAQuotaReturnsUnderAHold(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := smallNet(t)
	clerk := inOperatorsName(n, "clerk")
	grantTo(t, n, clerk, 100, pb.Right_RIGHT_DEBIT)
	holdNext(t, n)
	leaveRoomFor(t, n, clerk, 0)
	debit := func() *pb.Command { return orderBy(n, clerk, debitsOf(n.Hosts[0].Public(), 1)) }
	wantRefusal(t, n.Post(debit()), pb.Reason_REASON_LIMIT)
	refused := debit()
	wantRefusal(t, n.Post(refused), pb.Reason_REASON_LIMIT)
	_, wanted := n.NextTick()
	equal(t, "the log is to end the bar", wanted, true)
	passRunning(n, 25*anHourMs)
	wantRefusal(t, n.Post(refused), conflict)
	accept(t, n.Post(debit()))
}

func TestAnOwnersOrdersReturnUnderAHold(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n, o := ownerWithToken(t, 1)
	holdNext(t, n)
	for range 2 {
		for range 16 {
			accept(t, o.Give(&pb.OwnerOrder{Withdrawal: new(uint64)}))
		}
		passRunning(n, anHourMs-1000)
		wantRefusal(t, o.Give(&pb.OwnerOrder{Withdrawal: new(uint64)}), pb.Reason_REASON_LIMIT)
		passRunning(n, 1000)
	}
}

func TestADelayInAGenesisBeginsWithTheFirstEntry(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	key := &pb.RecoveryKey{Key: make([]byte, 32), DelayMs: recoveryDelayMs}
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	genesis := proto.CloneOf(n.Genesis)
	genesis.Recovery = &pb.Recovery{Key: key, TakeoverAt: n.Now + 1}
	l, err := ledger.New(n.Network, genesis, ledgertest.Combine)
	must(t, err)
	var first *pb.Entry
	n.OnEntry = func(e *pb.Entry) { first = e }
	n.Log()
	_, err = l.Apply(first)
	must(t, err)
	equal(t, "the takeover", l.View().Recovery().GetTakeoverAt(), first.GetStamp()+recoveryDelayMs)
}

func TestATakeoverRipensOnlyWhileTheLogRuns(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	for _, outageMs := range []int64{0, recoveryDelayMs} {
		g := newGuardedNet(t)
		holdNext(t, g.Net)
		accept(t, g.Post(g.takeover(false)))
		due := g.Now + recoveryDelayMs
		g.GoTo(g.Now + outageMs)
		g.RunTo(due)
		equal(t, "the takeover is on time", g.Open().Recovery().GetTakeoverAt() == due, outageMs == 0)
		equal(t, "the veto counts", g.Post(g.appointment(nil, &g.recovery)).Changes, outageMs > 0)
	}
}

func TestNoOtherDelayRipensInAnOutage(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	g := newGuardedNet(t)
	accept(t, g.Post(g.appointment(nil, nil)))
	g.Outage(recoveryDelayMs)
	accept(t, g.Post(g.takeover(false)))

	o := newGuardedOwner(t)
	takeover := o.takeover()
	accept(t, o.Post(takeover))
	o.Settle()
	o.Outage(recoveryDelayMs)
	o.Settle()
	equal(t, "bytes of the owner's new key", len(o.AccountOf(takeover.GetOwnerOrder().GetOwner()).GetSigner()), 0)
}

func TestThePauseBetweenChangesOfKeepersStandsStillInAnOutage(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	g := newGuardedNet(t)
	accept(t, g.removeLastKeeper(true))
	g.Outage(recoveryDelayMs)
	wantRefusal(t, g.removeLastKeeper(true), pb.Reason_REASON_LIMIT)
	passRunning(g.Net, recoveryDelayMs)
	accept(t, g.removeLastKeeper(true))
}

func TestAFrozenKeysSuccessionDoesNotVerify(t *testing.T) {
	g := newGuardedNet(t)
	accept(t, g.Post(g.takeover(false)))
	unlogged := g.Operator.HandOver(g.Open().Roster(), inOperatorsName(g.Net, "thief"))
	wantRefusal(t, g.Post(orderBy(g.Net, g.Operator, &pb.Order{Roster: unlogged})), pb.Reason_REASON_WRONG_KEY)
	equal(t, "a client that is shown the thief's roster finds it sound", protocol.CheckRoster(g.Network, unlogged) == nil, false)
}
