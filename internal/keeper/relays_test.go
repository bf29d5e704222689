package keeper_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// adding returns a change that writes its key folders on a machine of its own.
func adding(t *testing.T, c *keepertest.Cluster, names ...string) operator.RelayChange {
	change := operator.RelayChange{Authority: c.Authority, Layout: setup.Layout(t.TempDir())}
	for _, name := range names {
		change.Add = append(change.Add, name+".invalid:7400")
	}
	return change
}

func removing(ids ...uint64) operator.RelayChange { return operator.RelayChange{Remove: ids} }

func relaysOf(t *testing.T, c *keepertest.Cluster, keeper uint64) *pb.RelayList {
	file := proto.CloneOf(c.Network) // it lists no relays, so the answer has any that the keeper has
	file.Keepers = c.Client.Keepers()
	asker := get(client.New(file, client.Options{}))
	defer asker.Close()
	return get(asker.At(keeper).Watch(t.Context(), new(pb.WatchRequest))).GetRelays()
}

func wantRelays(t *testing.T, c *keepertest.Cluster, names ...string) {
	t.Helper()
	list, want := get(c.AsOperator().LatestRelays(t.Context())), adding(t, c, names...).Add
	if len(list.GetRelays()) != len(want) || len(setup.UnlistedAddresses(list, want)) > 0 {
		t.Errorf("want relays at %v, got %v", want, list.GetRelays())
	}
}

func TestAKeeperIsReadyOnlyWithTheLatestListOfRelays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	var latest *pb.RelayList
	whileDown := func(what string, happen func()) {
		c.Stop(3)
		c.Leader()
		happen()
		c.Start(3)
		c.Leader()
		if got := relaysOf(t, c, 3); !proto.Equal(got, latest) {
			t.Errorf("after %s the keeper has {%v}, want {%v}", what, got, latest)
		}
	}
	whileDown("an addition", func() { latest = get(c.AsOperator().ChangeRelays(ctx, adding(t, c, "a", "b"))) })
	whileDown("a removal", func() { latest = get(c.AsOperator().ChangeRelays(ctx, removing(1))) })
	whileDown("the loss of its disk", func() { c.SetDisk(3, memdisk.New()) })
	whileDown("a new key that has signed no list", func() {
		c.SetDisk(3, memdisk.New())
		c.Operator = get(c.AsOperator().HandOver(ctx, signing.AtHand(ledgertest.Key("next")))).Signer
	})

	c.Change(0, 4)
	c.Start(4)
	c.Leader()
	c.Until("keeper 4 has joined", func() bool { return c.Answer(1) != nil && len(c.Client.Keepers()) == 4 })
	if got := relaysOf(t, c, 4); !proto.Equal(got, latest) {
		t.Errorf("a new keeper has {%v}, want {%v}", got, latest)
	}
}

func TestAListThatOneKeeperWasGivenReachesAll(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	list := c.Operator.Relays(&pb.RelayList{Generation: 7})
	get(c.Client.At(1).OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: list}))
	c.Until("all have it", func() bool { return proto.Equal(relaysOf(t, c, 2), list) && proto.Equal(relaysOf(t, c, 3), list) })
}

func TestAChangeOfRelaysLosesNoOtherThatComesBetweenItsSteps(t *testing.T) {
	t.Parallel()
	for _, step := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("after step ", step), func(t *testing.T) {
			t.Parallel()
			c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
			get(c.AsOperator().ChangeRelays(ctx, adding(t, c, "old")))
			slow, steps := c.AsOperator(), 0
			slow.Client = get(client.New(c.Network, client.Options{Direct: true, Patience: time.Minute, Observe: func(a client.Attempt) {
				if _, isStep := a.Request.(*pb.OfferRelaysRequest); !isStep {
					return
				}
				steps++
				if steps == step {
					get(c.AsOperator().ChangeRelays(ctx, removing(1)))
				}
			}}))
			defer slow.Client.Close()
			change := adding(t, c, "a", "b", "c")
			list := get(slow.ChangeRelays(ctx, change))
			wantRelays(t, c, "a", "b", "c")
			for id := range list.GetGeneration() + 1 {
				if listed := id > 1 && protocol.FindRelay(list, id) != nil; listed != change.Layout.HasRelay(id) {
					t.Errorf("relay %d is listed: %v, but not so for its key folder", id, listed)
				}
			}
		})
	}
}

func TestChangesOfRelaysFromSeveralMachinesAtOnceAllHold(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	get(c.AsOperator().ChangeRelays(ctx, adding(t, c, "old", "older", "stays")))
	var changing sync.WaitGroup
	for _, change := range []operator.RelayChange{removing(1), removing(2), adding(t, c, "a"), adding(t, c, "b", "c")} {
		changing.Go(func() {
			if _, err := c.AsOperator().ChangeRelays(ctx, change); err != nil {
				t.Error(err)
			}
		})
	}
	changing.Wait()
	wantRelays(t, c, "stays", "a", "b", "c")
}

func TestOnlyTheKeyInForceReservesGenerationsAndARestartForgetsNone(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	reserve := func(signer protocol.Signer, generation uint64) (uint64, pb.Reason) {
		request := &pb.OfferRelaysRequest{Reserve: generation, Signature: signer.Sign(protocol.ReservationHash(signer.Network, generation))}
		answer, err := c.Client.OfferRelays(t.Context(), request)
		return answer.GetReserved(), pb.ReasonOf(err)
	}
	_, byHost := reserve(c.Hosts[0].Signer, 9)
	_, beyond := reserve(c.Operator, 1_000_000)
	if got := []pb.Reason{byHost, beyond}; !slices.Equal(got, []pb.Reason{pb.Reason_REASON_BAD_SIGNATURE, pb.Reason_REASON_MALFORMED}) {
		t.Errorf("the refusals are %v", got)
	}
	reserve(c.Operator, 5)
	c.Stop(1)
	c.Start(1)
	if before, _ := reserve(c.Operator, 4); before != 5 {
		t.Errorf("generation %d is reserved, want 5", before)
	}
}

func TestAKeeperIsRefusedAtARelaysAddress(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	invitation, _ := c.Invite(2)
	change := adding(t, c)
	change.Add = []string{invitation.Address}
	get(c.AsOperator().ChangeRelays(t.Context(), change))
	_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Join: &invitation, Authority: c.Authority, Genesis: c.Genesis})
	if !strings.Contains(fmt.Sprint(err), "a port of its own") {
		t.Errorf("the change gives %v", err)
	}
}
