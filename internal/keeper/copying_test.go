package keeper_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// slowPast is a data folder whose archive takes the first epoch only once it is released, as if the history were endless.
type slowPast struct {
	disk.FS
	released <-chan struct{}
}

func (d slowPast) Sub(name string) (disk.FS, error) {
	sub, err := d.FS.Sub(name)
	if name == setup.ArchiveFolder {
		return slowPast{sub, d.released}, err
	}
	return sub, err
}

func (d slowPast) Create(name string) (disk.File, error) {
	if strings.HasPrefix(name, "0000000001.") {
		<-d.released
	}
	return d.FS.Create(name)
}

// withSlowPast returns three keepers with three epochs. Those that start later cannot store the first until release is called.
func withSlowPast(t *testing.T) (c *keepertest.Cluster, release func()) {
	var slow atomic.Bool
	released := make(chan struct{})
	c = keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) {
		if slow.Load() {
			config.Data = slowPast{config.Data, released}
		}
	}})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	playArchived(t, c, 3, 1, 2, 3)
	slow.Store(true)
	return c, release
}

func awaitCopying(c *keepertest.Cluster, id uint64) {
	c.Ignore(id)
	c.Until("it serves, and says that it copies", func() bool { return client.KeeperState(c.Status(id)) == "copying" })
}

func TestAnEmptyKeeperVotesBeforeItHasTheHistoryAndDoesNotCountAsACopy(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, release := withSlowPast(t)
	want := get(verdictOf(t, c, 1, 1))
	c.Stop(3)
	c.Disk(3).Wipe()
	c.Start(3)
	awaitCopying(c, 3)
	refusal := failure(verdictOf(t, c, 3, 1))
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, refusal)
	if !strings.Contains(refusal.Error(), "copying") {
		t.Errorf("an epoch that it has yet to copy gives: %v", refusal)
	}
	last := get(verdictOf(t, c, 1, 3))
	for fact, err := range c.Client.At(3).Facts(t.Context(), last.GetSeq()) {
		wantEqual(t, get(fact, err), last)
		break
	}

	cautious := c.AsOperator()
	cautious.Cautious = true
	_, _, err := cautious.ChangeKeepers(t.Context(), operator.Change{Leave: 1, Authority: c.Authority, Genesis: c.Genesis})
	if !errors.Is(err, operator.ErrNeedsForce) || !strings.Contains(err.Error(), "copying") {
		t.Fatalf("the removal of one of two whole keepers gives %v", err)
	}

	c.Stop(2)
	c.Play()
	if s := c.Answer(3); s.GetReady() || s.GetEpochsToCopy() == 0 {
		t.Errorf("it has voted for an epoch, and says %v", s)
	}
	release()
	c.Start(2)
	c.Until("it is ready", func() bool { return c.Status(3).GetReady() })
	wantEqual(t, get(verdictOf(t, c, 3, 1)), want)
	awaitSameFiles(c, c.Disk(3), c.Disk(1), 3)
}

func TestKeepersThatAreReplacedInTurnLoseNoHistory(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, release := withSlowPast(t)
	whole := c.Disk(1).Clone()
	isInForce := func(id uint64) bool { return setup.IDs(c.Status(3).GetRoster().GetKeepers())[2] == id }
	c.Change(1, 4)
	c.Start(4)
	c.Until("the first newcomer has taken over", func() bool { return isInForce(4) })
	c.Client.Survey(t.Context(), time.Minute) // it learns of keeper 4
	awaitCopying(c, 4)
	c.Until("keeper 1 has left", func() bool { return len(c.Status(3).GetLeaving()) == 0 })
	c.Stop(1)

	// Keeper 3 alone would be left with the first epoch.
	c.Change(2, 5)
	c.Start(5)
	c.Ignore(5)
	c.Play()
	c.Play()
	if isInForce(5) {
		t.Fatal("the second newcomer has taken over too")
	}
	release()
	c.Until("it has taken over", func() bool { return isInForce(5) })
	awaitSameFiles(c, c.Disk(5), whole, 3)
}

// The tree of facts grows from epoch 1, which a keeper copies last. So it counts for the record's quorum long before it does for a proof's.
func TestKnownIssueAKeeperThatCopiesSignsNoProof(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, _ := withSlowPast(t)
	request := &pb.GetProofRequest{Facts: []uint64{get(verdictOf(t, c, 1, 3)).GetSeq()}}
	c.Stop(3)
	c.Disk(3).Wipe()
	c.Start(3)
	awaitCopying(c, 3)
	c.Stop(2)
	c.Play()
	_, err := c.Client.At(1).GetProof(t.Context(), request)
	if err != nil && !strings.Contains(err.Error(), "copying") {
		t.Fatal(err)
	}
	knownbug.Want(t, err == nil, "two of three keepers have settled an epoch, and a proof of the one before gives: %v", err)
}
