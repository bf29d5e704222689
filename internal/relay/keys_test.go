package relay_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOwnerBehindARelayReplacesAKeyBetweenTheClaimAndTheOpening(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{}, 1), t.Context()
	players := n.players(func(int) string { return n.address(1) })
	machine, acme := players[0], n.NewHost("acme")
	drafter := func() owner.Drafter { return get(owner.NewDrafter(ctx, machine.Client, acme.Name)) }
	send := func(order *pb.OwnerOrder, err error) {
		get(owner.Send(ctx, machine.Client, acme.OwnerOrder(get(order, err))))
	}
	get(n.AsOperator().Transfer(ctx, "acme", []csvfile.Amount{{Name: acme.Name, Key: acme.Public(), Amount: ledgertest.Funds}}, operator.Credit))
	send(drafter().Adopt(ctx, n.Operator.Approve(machine.Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()})), "", ledgertest.Funds))

	n.play(players, func() {
		stale := machine.Opening(n.Epoch())
		machine.For, machine.Key = machine.Public(), ledgertest.Key("next")
		send(drafter().ReplaceKey(ctx, machine.Name, owner.NewKey{Signer: machine.SigningKey(), Machine: machine.Public()}))
		if _, err := machine.PostOpening(ctx, stale); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("the old key's opening gives %v", err)
		}
	})
	n.play(players, func() {})
	own := get(owner.Find(ctx, machine.Client, acme.Name))
	own, machines, err := owner.Machines(ctx, machine.Client, own)
	if err != nil || len(machines) != 1 || own.GetEarnings() == 0 {
		t.Errorf("the owner is {%v}, with the machines %v (%v)", own, machines, err)
	}
}

func TestRelaysAndHostsFollowANewOperatorsKeyFromTheFirstFile(t *testing.T) {
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{Keepers: 3}, 1), t.Context()
	firstFile, old := n.file(), n.AsOperator()
	running := n.connect(firstFile, n.address(1), false)
	n.Change(3, 0)
	n.Stop(3)

	n.Operator = get(old.HandOver(ctx, signing.AtHand(ledgertest.Key("next")))).Signer
	forged := old.Signer.Relays(&pb.RelayList{Generation: 99})
	if _, err := old.Client.OfferRelays(ctx, &pb.OfferRelaysRequest{Relays: forged}); pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
		t.Errorf("the old key's list gives %v", err)
	}
	n.addRelay()
	for name, l := range map[string]*line{"a running host": running, "a new host": n.connect(firstFile, n.address(1), false)} {
		n.Until(name+" follows", func() bool {
			get(l.Watch(ctx, new(pb.WatchRequest)))
			return len(l.Relays().GetRelays()) == 2 && len(l.Keepers()) == 2
		})
		l.Learn(old.Signer.Order(&pb.Order{Roster: &pb.Roster{Generation: 99, Keepers: n.Network.GetKeepers(), Commits: [][]byte{{1}}}}).GetRoster())
		if len(l.Keepers()) != 2 {
			t.Errorf("%s follows a roster that the old key signed", name)
		}
	}
}

func TestARelayStaysWithTheKeepersInForceWhileAChangeWaitsAndOnceItIsCancelled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, ctx := newNetwork(t, keepertest.Options{Keepers: 3}, 1), t.Context()
	firstFile := n.file()
	n.Change(3, 4)
	n.listOrdered()
	later := n.addRelay()
	waitingFile := n.file()
	reachesThird := func(file *pb.Network, relay uint64) func() bool {
		return func() bool {
			l := n.connect(file, n.address(relay), false)
			_, _ = l.hasty().GetEpoch(ctx, new(pb.GetEpochRequest))
			_, err := l.Via(3).GetEpoch(ctx, new(pb.GetEpochRequest))
			return err == nil && protocol.FindKeeper(l.Keepers(), 4) == nil
		}
	}
	for _, when := range []string{"while the change waits", "once it is cancelled"} {
		n.Until("the first relay calls keeper 3 "+when, reachesThird(firstFile, 1))
		n.Until("a client with the later file takes keeper 3's word "+when, reachesThird(waitingFile, 1))
		n.Until("the later relay calls keeper 3 "+when, reachesThird(waitingFile, later))
		get(n.AsOperator().HandOver(ctx, signing.AtHand(ledgertest.Key("next"))))
	}
}
