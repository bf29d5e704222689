package main

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func statusText(t *testing.T, status *pb.NetworkStatus) string {
	t.Helper()
	var out strings.Builder
	if err := printStatus(&out, status, nil); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestStatusShowsAnEpochThatIsNotDueAndATableCarriedOver(t *testing.T) {
	waiting := &pb.Epoch{Number: 9, Phase: pb.Phase_PHASE_WAITING, DueAt: 100_000, CarriedEpochs: 2}
	out := statusText(t, &pb.NetworkStatus{Epoch: waiting, Now: 10_000})
	if !strings.Contains(out, "waiting, 1m30s until it is due") || !strings.Contains(out, "over since epoch 7") {
		t.Errorf("got %s", out)
	}
}

// stoppedWithAnOldDisk returns a network whose keepers 1 and 2 wait for a quorum, the first with an old copy of its disk.
func stoppedWithAnOldDisk(t *testing.T) *keepertest.Cluster {
	t.Helper()
	restored := map[uint64]*memdisk.Disk{}
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if restored[id] != nil {
			config.Data = restored[id]
		}
	}})
	c.Stop(1)
	old := c.Disk(1).Clone()
	c.Start(1)
	c.Play()
	c.Until("keeper 2 has the epoch", func() bool { return c.Status(2).GetEpoch().GetNumber() == 2 })
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	restored[1] = old
	c.Start(1)
	c.Start(2)
	c.Until("both wait for a quorum", func() bool {
		return strings.Contains(c.Status(1).GetWaiting(), "not heard from") &&
			strings.Contains(c.Status(2).GetWaiting(), "not heard from")
	})
	return c
}

func TestStatusWarnsOfADiskThatIsAnOldCopy(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := stoppedWithAnOldDisk(t)
	out := expectOn(t, c, statusCommand(), exitUnavailable, "Warning: keeper 1's disk ends")
	if strings.Contains(out, "keeper 2's disk ends") || strings.Contains(out, "vouch for the disks") {
		t.Errorf("it doubts the newest disk, or advises vouching:\n%s", out)
	}
	for id := uint64(1); id <= 2; id++ {
		if reach := fmt.Sprintf("entry %d, ", c.Answer(id).GetDiskIndex()); !strings.Contains(out, reach) {
			t.Errorf("it does not show %q:\n%s", reach, out)
		}
	}
}

func TestStatusDoubtsNoDiskThatEndsAMomentBeforeAnother(t *testing.T) {
	const now = 1_800_000_000_000
	for earlyMs, want := range map[int64]string{0: "", 40: "", 2040: "keeper 1's disk ends 2s before keeper 2's"} {
		got := strings.Join(diskNotes(&pb.NetworkStatus{Keepers: []*pb.NetworkStatus_Report{
			{Status: &pb.GetStatusResponse{Keeper: 1, Recovering: true, DiskTerm: 2, DiskIndex: 7, DiskStamp: now - earlyMs}},
			{Status: &pb.GetStatusResponse{Keeper: 2, Recovering: true, DiskTerm: 3, DiskIndex: 9, DiskStamp: now}},
		}}), "\n")
		if (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("for a disk that ends %d ms early, it says %q", earlyMs, got)
		}
	}
}

func TestStatusNamesNoEpochForATableThatARefoundingCarriedOver(t *testing.T) {
	for _, carried := range []uint32{1, 3} {
		out := statusText(t, &pb.NetworkStatus{Epoch: &pb.Epoch{Number: 1, CarriedEpochs: carried}})
		if !strings.Contains(out, "over since before this network was founded.") {
			t.Errorf("got %s", out)
		}
	}
}

func TestStatusShowsTheRateOfEachClassWithAPool(t *testing.T) {
	gpu := &pb.ClassEpoch{Name: "gpu", Params: &pb.Params{RewardPerUnit: 3, RewardPool: 100}, PeakPace: 200}
	if out := statusText(t, &pb.NetworkStatus{Epoch: &pb.Epoch{Number: 1, Classes: []*pb.ClassEpoch{gpu}}}); !strings.Contains(out, "Class gpu: The reward pool of 100") {
		t.Errorf("got %s", out)
	}
}

func TestANewcomerThatIsAwaitedRaisesNoNeedOfADebit(t *testing.T) {
	t.Parallel()
	lone := &pb.GetStatusResponse{Keeper: 1, Ready: true, DiskIndex: 1, Members: []uint64{1}}
	status := &pb.NetworkStatus{Ready: true, Keepers: []*pb.NetworkStatus_Report{{Keeper: 1, Status: lone}, {Keeper: 2}}}
	if notes := debitNotes(status); notes != nil {
		t.Errorf("the status says %q", notes)
	}
}
