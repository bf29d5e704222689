package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// outgrown is a network of three whose first keeper is down, and will start from a copy of its whole disk from when it was alone.
type outgrown struct {
	*keepertest.Cluster
	data     *memdisk.Disk
	network  atomic.Pointer[pb.Network]
	credited string
	// trusting makes the others take every member to work, as they do for a moment after one has stopped.
	trusting atomic.Bool
}

type trustingReplica struct {
	keeper.Replica
	trusting *atomic.Bool
}

func (r trustingReplica) Status() consensus.Status {
	s := r.Replica.Status()
	if r.trusting.Load() {
		s.Working = s.Members
	}
	return s
}

func outgrow(t *testing.T, copyWhileAwaited bool) *outgrown {
	o, oldKeys := new(outgrown), t.TempDir()
	c := keepertest.New(t, keepertest.Options{Configure: func(id uint64, config *keeper.Config) {
		config.NewReplica = func(config consensus.Config) (keeper.Replica, error) {
			r, err := keeper.NewReplica(config)
			return trustingReplica{r, &o.trusting}, err
		}
		if id == 1 && o.credited != "" {
			config.Data, config.Network, config.Keys = o.data, o.network.Load(), keys.Folder(oldKeys)
			config.OnRoster = func(r *pb.Roster) error {
				o.network.Store(client.WithRoster(o.network.Load(), r))
				return nil
			}
		}
	}})
	o.Cluster = c
	o.network.Store(proto.CloneOf(c.Network))
	copyDisk := func() {
		c.Stop(1)
		o.data = c.Disk(1).Clone()
		noError(t, os.CopyFS(oldKeys, os.DirFS(string(c.Layout.Keys(1)))))
		c.Start(1)
		c.Leader()
	}
	if !copyWhileAwaited {
		copyDisk()
	}
	for id := uint64(2); id <= 3; id++ {
		c.Change(0, id)
		if o.data == nil {
			copyDisk()
		}
		c.Start(id)
		c.Until("it has joined", func() bool { return len(c.Leader().GetMembers()) == int(id) })
	}
	key := openAccount(t, c, "new", "new", "500")
	c.Until("all know it", func() bool { return len(c.Status(2).GetMembers()) == 3 && len(c.Status(3).GetMembers()) == 3 })
	c.Stop(1)
	o.credited = key
	grown := client.WithRoster(c.Network, c.Ordered(2))
	noError(t, setup.WriteNetwork(c.Layout.Network(), grown, grown.GetKeepers()))
	return o
}

func (o *outgrown) expectStopAndRefill(t *testing.T) {
	o.expectOutgrownAndRefill(t, o.Halt(1))
}

func (o *outgrown) expectOutgrownAndRefill(t *testing.T, halt error) {
	if !errors.Is(halt, setup.ErrOutgrown) {
		t.Fatalf("the old disk's keeper ended with: %v", halt)
	}
	if _, err := keeper.Open(o.Config(1)); !errors.Is(err, setup.ErrOutgrown) {
		t.Fatalf("its next start gives: %v", err)
	}
	o.data = memdisk.New()
	o.expectRefill(t)
}

// expectForkAndRefill is for a disk that has met the others' history before their roster. That may still have come before it stopped.
func (o *outgrown) expectForkAndRefill(t *testing.T) {
	if _, err := keeper.Open(o.Config(1)); !errors.Is(err, setup.ErrOutgrown) && !strings.Contains(fmt.Sprint(err), "two histories") {
		t.Fatalf("its next start gives: %v", err)
	}
	if hasOldFile := len(o.network.Load().GetKeepers()) < 3; hasOldFile {
		o.data = memdisk.New()
		o.Start(1)
		if err := o.Halt(1); !errors.Is(err, members.ErrOldFile) {
			t.Fatalf("with an empty disk and the old file it ended with: %v", err)
		}
	}
	o.data = memdisk.New()
	o.expectRefill(t)
}

func (o *outgrown) expectRefill(t *testing.T) {
	o.Start(1)
	expectOn(t, o.Cluster, statusCommand(), 0, "follower", "--wait", "2m")
	_, err := o.Client.At(1).GetAccount(t.Context(), &pb.GetAccountRequest{Host: o.credited})
	noError(t, err)
}

func TestTheFirstKeepersOldDiskStopsAndIsRefilled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	o := outgrow(t, false)
	o.Start(1)
	o.expectStopAndRefill(t)
}

func TestTheFirstKeepersOldDiskIsStoppedBeforeTheOthersMissIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	o := outgrow(t, false)
	credited := o.credited
	o.credited = "" // so its true disk starts once more
	o.trusting.Store(true)
	o.Start(1)
	o.Until("it is back", func() bool { return o.Status(1).GetReady() })
	time.Sleep(time.Second) // for the others to show it their roster; if they are slower, the test is only weaker
	o.Stop(1)
	o.credited = credited
	o.Start(1)
	o.Until("the old disk's keeper stops", func() bool { return o.Ended(1) })
	o.trusting.Store(false)
	o.expectStopAndRefill(t)
}

func TestTheFirstKeepersOldDiskThatRanAloneStopsOnceItIsReached(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, copyWhileAwaited := range map[string]bool{"copied before the order": false, "copied after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := outgrow(t, copyWhileAwaited)
			o.Stop(2)
			o.Stop(3)
			o.Start(1)
			o.Until("it serves alone", func() bool { return o.Status(1).GetReady() })
			o.Start(2)
			o.Start(3)
			// Two disks of three need the operator's word.
			for _, id := range []string{"2", "3"} {
				expectOn(t, o.Cluster, vouchCommand(), 0, "Keeper "+id, "--keeper", id, "--force")
			}
			// A disk that awaits keeper 2 hears its votes too, and they may come before its roster.
			if halt := o.Halt(1); copyWhileAwaited && errors.Is(halt, engine.ErrForked) {
				o.expectForkAndRefill(t)
			} else {
				o.expectOutgrownAndRefill(t, halt)
			}
		})
	}
}

func TestStatusFailsOnTwoHistories(t *testing.T) {
	t.Parallel()
	report := func(id, generation uint64, ready bool, voters ...uint64) *pb.NetworkStatus_Report {
		return &pb.NetworkStatus_Report{Status: &pb.GetStatusResponse{
			Keeper: id, Ready: ready, Members: voters, DiskIndex: 9, Roster: &pb.Roster{Generation: generation},
		}}
	}
	for name, c := range map[string]struct {
		first, second *pb.NetworkStatus_Report
		forked        bool
	}{
		"an old disk serves":      {report(1, 1, true, 1), report(2, 3, true, 1, 2, 3), true},
		"an old pair serves":      {report(1, 2, true, 1, 2), report(3, 6, true, 1, 2, 3, 4, 5, 6), true},
		"one of a pair lags":      {report(1, 2, true, 1, 2), report(2, 3, true, 1, 2), false},
		"it stops the other":      {report(1, 1, true, 1), report(2, 2, false, 1, 2), true},
		"it waits to be mended":   {report(1, 1, false, 1), report(2, 3, true, 1, 2, 3), false},
		"the second is joining":   {report(1, 1, true, 1), report(2, 2, true, 1), false},
		"the second was removed":  {report(1, 3, true, 1), report(2, 2, false, 1, 2), false},
		"the second is not there": {report(1, 1, true, 1), new(pb.NetworkStatus_Report), false},
	} {
		if err := checkOneHistory(&pb.NetworkStatus{Keepers: []*pb.NetworkStatus_Report{c.first, c.second}}); (err != nil) != c.forked {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheFirstKeeperIsRefilledFromAnEmptyDiskAndItsFirstNetworkFile(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	o := outgrow(t, false)
	o.data = memdisk.New()
	o.Start(1)
	if err := o.Halt(1); !errors.Is(err, members.ErrOldFile) {
		t.Fatalf("it ended with: %v", err)
	}
	o.expectRefill(t)
}

func TestTheOldMachinesOfAPairStopOnceTheyAreReached(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	pair, isOld := []uint64{1, 2}, false
	oldKeys, oldData := map[uint64]string{1: t.TempDir(), 2: t.TempDir()}, map[uint64]*memdisk.Disk{}
	c := keepertest.New(t, keepertest.Options{Keepers: 2, Configure: func(id uint64, config *keeper.Config) {
		if isOld && oldData[id] != nil {
			config.Data, config.Keys = oldData[id], keys.Folder(oldKeys[id])
		}
	}})
	for _, id := range pair {
		c.Stop(id)
		oldData[id] = c.Disk(id).Clone()
		noError(t, os.CopyFS(oldKeys[id], os.DirFS(string(c.Layout.Keys(id)))))
		c.Start(id)
	}
	for id := uint64(3); id <= 4; id++ {
		c.Leader()
		c.Change(0, id)
		c.Start(id)
		c.Until("it has joined", func() bool { return len(c.Leader().GetMembers()) == int(id) })
	}
	for id := uint64(3); id <= 4; id++ {
		c.Until("it has the certificate", func() bool { return len(c.Status(id).GetMembers()) == 4 && c.Status(id).GetOrdered() == nil })
	}
	for id := uint64(1); id <= 4; id++ {
		c.Stop(id)
	}
	isOld = true
	c.Start(1)
	c.Start(2)
	c.Until("they serve as a pair", func() bool { return c.Status(1).GetReady() && c.Status(2).GetReady() })
	c.Start(3)
	c.Start(4)
	// The first to stop leaves the other without a quorum, which then admits the newcomers and meets their history.
	for _, id := range pair {
		if err := c.Halt(id); !errors.Is(err, setup.ErrOutgrown) && !errors.Is(err, engine.ErrForked) {
			t.Errorf("keeper %d ended with: %v", id, err)
		}
		if _, err := keeper.Open(c.Config(id)); !errors.Is(err, setup.ErrOutgrown) && !strings.Contains(fmt.Sprint(err), "two histories") {
			t.Errorf("its next start gives: %v", err)
		}
	}
}
