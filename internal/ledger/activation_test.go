package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const nextRules = protocol.Version + 1

func readinessOf(n *ledgertest.Net, keeper uint64, version uint32) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Readiness{Readiness: &pb.Readiness{Keeper: keeper, Version: version, SeenIndex: n.Open().Index()}}}
}

func sayKnown(n *ledgertest.Net, version uint32, keepers ...uint64) {
	for _, keeper := range keepers {
		n.Log(readinessOf(n, keeper, version))
	}
}

func orderRules(n *ledgertest.Net, version uint32, epoch uint64) ledger.Result {
	return n.Order(&pb.Order{Id: fmt.Sprint("rules-", n.Open().Index()), Upgrade: &pb.Upgrade{Version: version, Epoch: epoch}})
}

func settleInto(t *testing.T, n *ledgertest.Net, version uint32) {
	t.Helper()
	open := n.Open().Number()
	n.RunWhile(func() bool { return n.Open().Number() == open })
	if got := n.Settled.After().GetVersion(); got != version {
		t.Fatalf("epoch %d has rules %d, want %d", open+1, got, version)
	}
}

func TestRulesChangeAtTheOrderedBoundaryAndThisProgramGoesNoFurther(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	sayKnown(n, nextRules, 1, 2, 3, 4, 5)
	settleInto(t, n, protocol.Version) // keepers alone change nothing
	sayKnown(n, 0, 5)                  // nor does one block it
	accept(t, orderRules(n, nextRules, 4))
	settleInto(t, n, protocol.Version)
	settleInto(t, n, nextRules)
	after := n.Settled.After()
	if after.GetUpgradeEpoch() != 0 || len(after.GetReadyKeepers()) > 0 {
		t.Errorf("the order or the words outlast the change: %d, %v", after.GetUpgradeEpoch(), after.GetReadyKeepers())
	}
	_, applyErr := n.Apply(&pb.Entry{Index: after.GetIndex() + 1, Stamp: n.Now})
	_, startErr := ledger.New(n.Network, after, ledgertest.Combine)
	if !errors.Is(applyErr, protocol.ErrUnknownVersion) || !errors.Is(startErr, protocol.ErrUnknownVersion) {
		t.Errorf("unknown rules were run: %v, %v", applyErr, startErr)
	}
}

func TestAnActivationWaitsWhileTooFewKeepersAreReady(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	sayKnown(n, nextRules, 3, 1, 2, 2)
	wantRefusal(t, orderRules(n, nextRules, 2), pb.Reason_REASON_CONFLICT)
	sayKnown(n, nextRules+1, 4)
	wantRefusal(t, orderRules(n, nextRules+1, 2), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, orderRules(n, protocol.Version-1, 2), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, orderRules(n, nextRules, 0), pb.Reason_REASON_MALFORMED)
	accept(t, orderRules(n, nextRules, 2))
	sayKnown(n, protocol.Version, 4)
	settleInto(t, n, protocol.Version)
	sayKnown(n, nextRules, 5)
	settleInto(t, n, nextRules)
}

func TestAWordThatIsLoggedAgainCountsForNothing(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	old := readinessOf(n, 1, nextRules)
	first := n.Log(old)[0]
	sayKnown(n, protocol.Version, 1)
	again := n.Log(old)[0]
	settleInto(t, n, protocol.Version)
	if later := n.Log(old)[0]; !first.Changes || again.Changes || later.Changes {
		t.Errorf("it counted at first: %v, after a rollback: %v, in the next epoch: %v", first.Changes, again.Changes, later.Changes)
	}
}

func TestOnlyTheRosterInForceCountsAsReady(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	sayKnown(n, nextRules, 2, 3, 4, 5)
	accept(t, orderRules(n, nextRules, 2))
	next := ledgertest.Roster(2, 5)
	next.Keepers[4] = ledgertest.Roster(2, 6).GetKeepers()[5]
	accept(t, n.Order(&pb.Order{Id: "replace", Roster: next}))
	sayKnown(n, nextRules, 6)
	n.Log(&pb.Command{Kind: &pb.Command_Join{Join: n.Open().WantedJoin(6)}})
	settleInto(t, n, protocol.Version)
	if ready := n.Settled.After().GetReadyKeepers(); !slices.Equal(ready, []uint64{2, 3, 4}) {
		t.Errorf("keepers %v are ready", ready)
	}
	sayKnown(n, nextRules, 6)
	settleInto(t, n, nextRules)
}

func TestACancellationEndsAnActivationAndVoidsOneOnItsWay(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	sayKnown(n, nextRules, 1, 2, 3, 4, 5)
	accept(t, orderRules(n, nextRules, 2))
	late := n.Operator.Order(&pb.Order{Id: "late", Epoch: 1, SeenIndex: n.Open().Index(), Upgrade: &pb.Upgrade{Version: nextRules, Epoch: 2}})
	backdated := n.Operator.Order(&pb.Order{Id: "cancel", Epoch: 1, Upgrade: &pb.Upgrade{Version: protocol.Version, Epoch: 2}})
	accept(t, n.Post(&pb.Command{Kind: &pb.Command_Order{Order: backdated}}))
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Order{Order: late}}), pb.Reason_REASON_CONFLICT)
	settleInto(t, n, protocol.Version)
}

func TestAKeeperCannotAddAnActivationOrAHostsWord(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	sayKnown(n, nextRules, 1, 2, 3, 4, 5)
	order := n.Operator.Order(&pb.Order{Id: "empty", Epoch: 1, SeenIndex: n.Open().Index()})
	order.Upgrade = &pb.Upgrade{Version: nextRules, Epoch: 2}
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Order{Order: order}}), pb.Reason_REASON_BAD_SIGNATURE)
	claim := n.Hosts[0].ClaimCommand(n.Hosts[0].Work(256, 256))
	claim.GetClaim().KnowsNextRules = true
	wantRefusal(t, n.Post(claim), pb.Reason_REASON_BAD_SIGNATURE)
	wantRefusal(t, n.LogAs(1, &pb.Command{Kind: &pb.Command_Readiness{Readiness: &pb.Readiness{Keeper: 2}}})[0], pb.Reason_REASON_WRONG_KEY)
}

func TestTheSealCountsTheWeightThatIsReady(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{300, 400, 0, 500}})
	for i, h := range n.Hosts {
		cmd := h.ClaimCommand(h.Work(256, 256))
		cmd.GetClaim().KnowsNextRules = i < 3
		h.Signer.Claim(cmd.GetClaim())
		accept(t, n.Post(cmd))
	}
	accept(t, n.Hosts[1].Claim(512, 512)) // its program was rolled back
	n.Seal()
	if got := n.Open().Summary().GetReadyWeight(); got != 300 {
		t.Errorf("a weight of %d is ready", got)
	}
}

func TestEachClassCountsItsOwnReadyWeight(t *testing.T) {
	n := classNet(t, nil, nil)
	playClasses(t, n, n.Hosts)
	for _, h := range n.Hosts[:4] {
		cmd := h.ClaimCommand(h.Work(classScore, classScore))
		cmd.GetClaim().KnowsNextRules = true
		h.Signer.Claim(cmd.GetClaim())
		accept(t, n.Post(cmd))
	}
	n.Seal()
	e := n.Settle().Summary()
	equal(t, "the main class's ready weight", e.GetReadyWeight(), 3*classScore)
	equal(t, "the other's", protocol.InClass(e, "gpu").GetReadyWeight(), classScore/5)
}

// The next release would read such a field, and find the signature false. So this one must not drop it and go on.
func TestABatchWithAnythingOfLaterRulesIsSkipped(t *testing.T) {
	ledgertest.Since(t, protocol.Version)
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})
	const firstLater = nextRules * protocol.FieldsAVersion
	for _, c := range []struct {
		version uint32
		field   protowire.Number
		skipped bool
	}{{protocol.Version, firstLater - 1, false}, {protocol.Version, firstLater, true}, {nextRules, firstLater - 1, true}} {
		cmd := ledgertest.Heartbeat(0, n.Now)
		batch := &pb.Batch{Version: c.version, Keeper: 1, Commands: []*pb.Command{cmd}}
		signErr := ledgertest.SignBatch(n.Operator.Network, n.Open().Roster(), batch)
		cmd.GetHeartbeat().ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, c.field, protowire.VarintType), 0))
		data, encodeErr := proto.Marshal(batch)
		applied, err := n.Apply(ledger.DecodeEntry(n.Open().Index()+1, n.Now, data))
		if err := errors.Join(signErr, encodeErr, err); err != nil || (applied.Skipped != nil) != c.skipped {
			t.Errorf("%+v: skipped as %v (%v)", c, applied.Skipped, err)
		}
		if err := n.Open().CheckFields(cmd); (err != nil) != (c.field == firstLater) {
			t.Errorf("%+v: a post of it gets %v", c, err)
		}
	}
}

func TestANetworkActivatesEachVersionInTurn(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Rules: protocol.Version5})
	for range protocol.Version - protocol.Version5 {
		n.Activate()
	}
	equal(t, "the rules", n.Settle().After().GetVersion(), protocol.Version)
}
