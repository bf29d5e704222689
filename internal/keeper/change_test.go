package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAKeeperThatNobodyCanReachHoldsUpNoChange(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	deaf := false
	var c *keepertest.Cluster
	c = keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		if deaf && id != 1 {
			// Keeper 1's API port takes no keeper's call.
			config.Dial = map[uint64]string{1: c.Network.GetKeepers()[0].GetAddress()}
		}
	}})
	deaf = true
	for id := uint64(2); id <= 5; id++ {
		c.Stop(id)
		c.Start(id)
	}
	c.Until("keeper 2 has a leader", func() bool { return c.Status(2).GetReady() })
	c.Change(5, 6)
	c.Start(6)
	awaitMembers(c, []uint64{1, 2, 3, 4, 6}, 2, 3, 4, 6)
}

func idsUpTo(count uint64) (ids []uint64) {
	for id := range count {
		ids = append(ids, id+1)
	}
	return ids
}

func without(ids []uint64, gone ...uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(gone, id) })
}

func TestUntilItsNewKeeperStartsAChangeCostsNoFault(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, change := range map[string]struct {
		keepers, leave uint64
		crash          []uint64
	}{
		"add to one": {1, 0, nil}, "add to three": {3, 0, []uint64{1}}, "add to five": {5, 0, []uint64{1, 2}},
		"replace one of three": {3, 3, []uint64{1}}, "replace one of five": {5, 5, []uint64{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, newcomer := keepertest.New(t, keepertest.Options{Keepers: int(change.keepers)}), change.keepers+1
			c.Change(change.leave, newcomer)
			// The crashes come between the seed and the openings, and last through the next challenge.
			e := c.Seal(c.Hosts...)
			for _, id := range change.crash {
				c.Stop(id)
			}
			c.Open(e, c.Hosts...)
			c.Vote(e, c.Hosts...)
			c.RunTo(2, pb.Phase_PHASE_WORK)
			settled := get(c.Client.GetEpoch(t.Context(), &pb.GetEpochRequest{Epoch: 1})).GetEpoch()
			if accepted := settled.GetCounts().GetAccepted(); int(accepted) != len(c.Hosts) {
				t.Errorf("%d of %d claims were accepted", accepted, len(c.Hosts))
			}
			// The change also ends without them.
			c.Start(newcomer)
			members := without(idsUpTo(newcomer), change.leave)
			awaitMembers(c, members, without(members, change.crash...)...)
		})
	}
}

func TestAChangeWhoseNewKeeperNeverStartsIsUndone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for keepers, leave := range map[uint64]uint64{1: 0, 3: 3} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			t.Parallel()
			c := keepertest.New(t, keepertest.Options{Keepers: int(keepers)})
			c.Change(leave, keepers+1)
			_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Leave: 1, Genesis: c.Genesis})
			wantReason(t, pb.Reason_REASON_CONFLICT, err)
			c.Change(keepers+1, keepers+2)
			if keepers > 1 {
				c.Stop(1) // the undoing then needs the deal of the keeper that was to leave
				c.Leader()
				_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Leave: keepers + 2, Genesis: c.Genesis})
				get(0, err)
				c.Start(1)
			}
			c.Change(keepers+2, 0)
			awaitMembers(c, idsUpTo(keepers), idsUpTo(keepers)...)
			if s := c.Answer(1); c.Ordered(1).GetGeneration() != 4 || len(s.GetLeaving()) > 0 {
				t.Errorf("keeper 1 has %v", s)
			}
			c.Play()
		})
	}
}

func restart(c *keepertest.Cluster, ids ...uint64) {
	for _, id := range ids {
		c.Stop(id)
	}
	for _, id := range ids {
		c.Start(id)
	}
}

func TestARestartDuringAChangeForgetsNobody(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, publish := withStillMembers(t, 3, new(atomic.Bool))
	c.Change(3, 4)
	c.Start(4)
	awaitMembers(c, []uint64{1, 2, 4}, 1, 2, 4)
	c.Stop(3)
	c.Change(4, 5)
	c.Play()
	publish(get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetNextRoster())
	// After a power cut the record needs all three disks.
	restart(c, 1, 2, 4)
	c.Play()
	c.Start(5)
	awaitMembers(c, []uint64{1, 2, 5}, 1, 2, 5)
}

func TestASuccessorIsFilledBesideTheLeavingKeeperWhileAThirdIsDown(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, publish := withStillMembers(t, 3, new(atomic.Bool))
	c.Change(3, 4)
	c.Start(4)
	awaitMembers(c, []uint64{1, 2, 4}, 1, 2, 4)
	c.Stop(3)
	c.Play()
	c.Change(4, 5)
	publish(get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest))).GetNextRoster())
	c.Stop(2)
	c.Play()
	c.Start(5)
	awaitMembers(c, []uint64{1, 2, 5}, 1, 5)
}

// stillMembers is a replica that changes no members while its flag is set. A roster is then in force before
// the log's voters follow it, as it is briefly in each change, and for as long as a change of rules 3 lasts.
type stillMembers struct {
	keeper.Replica
	still *atomic.Bool
}

func (r stillMembers) ChangeMembers(ctx context.Context, wanted consensus.Members) error {
	if r.still.Load() && !slices.Equal(wanted.Voters, r.Status().Members) {
		<-ctx.Done()
		return ctx.Err()
	}
	return r.Replica.ChangeMembers(ctx, wanted)
}

// withStillMembers makes a cluster with such replicas, whose keepers all start from the last roster that publish was given.
func withStillMembers(t *testing.T, keepers int, still *atomic.Bool) (c *keepertest.Cluster, publish func(*pb.Roster)) {
	var published *pb.Roster
	c = keepertest.New(t, keepertest.Options{Keepers: keepers, Configure: func(_ uint64, config *keeper.Config) {
		if published != nil {
			config.Network = client.WithRoster(config.Network, published)
		}
		config.NewReplica = func(config consensus.Config) (keeper.Replica, error) {
			runner, err := keeper.NewReplica(config)
			return stillMembers{runner, still}, err
		}
	}})
	return c, func(roster *pb.Roster) { published = roster }
}

func TestAVoterThatOnlyTheArchiveNamesIsFoundAfterARestart(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var still atomic.Bool
	c, publish := withStillMembers(t, 3, &still)
	c.Change(3, 4)
	c.Start(4)
	awaitMembers(c, []uint64{1, 2, 4}, 1, 2, 4)
	c.Stop(3)
	still.Store(true)
	c.Change(4, 5)
	c.Start(5)
	awaitMembers(c, []uint64{1, 2, 4}, 1, 2, 5)
	for range 2 { // so that the logs start after keeper 4 joined and left
		c.Play()
	}
	publish(c.Ordered(1))
	c.Stop(5)
	restart(c, 1, 2, 4)
	c.Leader()
	still.Store(false)
	c.Start(5)
	awaitMembers(c, []uint64{1, 2, 5}, 1, 2, 5)
}

func TestALoneKeeperRestartsAtEachStepOfGettingCompany(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var still atomic.Bool
	still.Store(true)
	c, publish := withStillMembers(t, 1, &still)
	c.Change(0, 2)
	publish(c.Ordered(1))
	restart(c, 1)
	c.Play()

	c.Start(2)
	awaitMembers(c, []uint64{1}, 1, 2)
	restart(c, 1, 2)
	c.Leader()
	still.Store(false)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Play()
}

func TestALoneKeepersDiskFromDuringItsChangeDoesNotRunAlone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var old *memdisk.Disk
	var published *pb.Roster
	c := keepertest.New(t, keepertest.Options{Configure: func(id uint64, config *keeper.Config) {
		if published != nil && id == 1 {
			config.Network, config.Data = client.WithRoster(config.Network, published), old
		}
	}})
	c.Change(0, 2)
	c.Stop(1)
	old = c.Disk(1).Clone()
	c.Start(1)
	c.Start(2)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Play()
	published = c.Ordered(1)
	c.Stop(1)
	c.Stop(2)
	c.Start(1)
	waitsAndSays := func(phrase string) func() bool {
		return func() bool {
			s := c.Status(1)
			if s.GetLeader() == 1 {
				t.Fatalf("the old disk leads alone: %v", s)
			}
			return strings.Contains(s.GetWaiting(), phrase)
		}
	}
	c.Until("it knows by its floor", waitsAndSays("an old copy"))

	// A key folder of version 7 has none, so only the network file names the other keeper.
	c.Stop(1)
	if err := os.Remove(floorOf(t, c, 1)); err != nil {
		t.Fatal(err)
	}
	c.Start(1)
	c.Until("it has given up looking for others", waitsAndSays("the record needs"))
}

func TestALoneKeeperRestartsBeforeItsFileShowsThatAChangeIsUndone(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var published *pb.Roster
	var tries atomic.Int32
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		if published != nil {
			config.Network = client.WithRoster(config.Network, published)
		}
		config.OnRoster = func(*pb.Roster) error {
			tries.Add(1)
			return errors.New("the disk is full")
		}
	}})
	c.Change(0, 2)
	published = c.Ordered(1)
	c.Change(2, 0)
	c.Until("it has tried to write the file twice", func() bool { return tries.Load() > 1 })
	restart(c, 1)
	c.Play()
}
