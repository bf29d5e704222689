package keeper_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The leader's files are forged after it has stored them, and a keeper that missed those epochs then takes its snapshot.
func TestOneFaultyArchiveMisleadsNoKeeperThatCatchesUp(t *testing.T) {
	testmode.Full(t)
	for _, keepers := range []uint64{3, 5} {
		t.Run(fmt.Sprint(keepers, " keepers"), func(t *testing.T) {
			t.Parallel()
			c := keepertest.New(t, keepertest.Options{Keepers: int(keepers)})
			var last uint64
			for _, forgery := range []mendtest.Forgery{mendtest.Verdicts, mendtest.Facts} {
				late := c.Leader().GetKeeper()%keepers + 1
				c.Stop(late)
				last += 2
				for id := uint64(1); id <= keepers; id++ {
					if id != late {
						playArchived(t, c, last, id)
					}
				}
				leader := c.Leader().GetKeeper()
				sound := c.Disk(leader).Clone()
				get(0, forgery.Apply(archiveOf(c.Disk(leader)), last))
				c.Start(late)
				c.Until("it has caught up", func() bool { return c.Status(late).GetReady() })
				for _, f := range archive.FilesOf(last) {
					if got := contentOf(c.Disk(late), f); got != nil && !bytes.Equal(got, contentOf(sound, f)) {
						t.Fatalf("with forged %s, it has stored a false %s", forgery.Name, f.Name())
					}
				}
				awaitSameFiles(c, c.Disk(late), sound, last)
				copyEpochs(c.Disk(leader), sound, last, last)
			}
		})
	}
}

// With so many idle accounts, only the first record starts with a whole checkpoint.
func TestOneFaultyArchiveGetsNoFileIntoARefill(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 300})
	c.Hosts = c.Hosts[:4]
	playArchived(t, c, 3, 1)
	c.Stop(1)
	mendtest.Run(t, c.Network, archiveOf(c.Disk(1)), 3)
}

func TestARefillEndsBesideASenderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	playArchived(t, c, 1, 1)
	c.Stop(1)
	if took := mendtest.TimeBesideAHungSender(t, c.Network, archiveOf(c.Disk(1)), 1); took > 10*time.Second {
		t.Errorf("the refill of one epoch took %v", took)
	}
}

func TestARefillWaitsForAHungDiskOnlyOnce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	playArchived(t, c, 3, 1)
	c.Stop(1)
	took := func(epochs uint64) time.Duration {
		return mendtest.TimeBesideAHungSender(t, c.Network, archiveOf(c.Disk(1)), epochs)
	}
	if one, three := took(1), took(3); three > one {
		t.Errorf("in virtual time one epoch took %v, and three took %v", one, three)
	}
	pruned := archiveOf(c.Disk(1).Clone())
	get(0, pruned.Remove(archive.File{Epoch: 2, Part: archive.Openings}.Name()))
	if late := mendtest.TimeBesideAHungSender(t, c.Network, mendtest.HeardLate(pruned), 3); late > took(1) {
		t.Errorf("with a third keeper that is heard late and lacks a file, it took %v", late)
	}
}

func TestOneFaultyArchiveMisleadsNoRepair(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 2, 1, 2, 3)
	sound := c.Disk(1).Clone()
	for _, forgery := range []mendtest.Forgery{mendtest.Verdicts, mendtest.Scores} {
		get(0, forgery.Apply(archiveOf(c.Disk(1)), 1))
		c.Stop(3)
		damage(c.Disk(3), archive.File{Epoch: 1, Part: forgery.Part})
		c.Start(3)
		awaitSameFiles(c, c.Disk(3), sound, 2)
		copyEpochs(c.Disk(1), sound, 1, 1)
	}
}

// withForgedVerdicts returns keepers of which the first has false verdicts of epoch 1.
func withForgedVerdicts(t *testing.T) *keepertest.Cluster {
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 3, 1, 2, 3)
	c.Stop(1)
	get(0, mendtest.Verdicts.Apply(archiveOf(c.Disk(1)), 1))
	get(0, mendtest.Facts.Apply(archiveOf(c.Disk(1)), 1))
	c.Start(1)
	return c
}

func outcomeBy(t *testing.T, c *client.Client) pb.Outcome {
	return get(c.GetVerdict(t.Context(), &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"})).GetVerdict().GetOutcome()
}

func TestOneFaultyKeeperFalsifiesNoVerdictForTheClient(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := withForgedVerdicts(t)
	truth := outcomeBy(t, c.Client.PatientlyAt(2))
	outcomeBy(t, c.Client.PatientlyAt(1)) // the liar serves again
	for spread := range byte(16) {
		reader := c.Client.Share(client.Options{Spread: []byte{spread}})
		if said := outcomeBy(t, reader); said != truth {
			t.Errorf("the client took %v for %v", said, truth)
		}
		if said, truth := streamedBy(t, reader), streamedBy(t, c.Client.PatientlyAt(2)); !slices.Equal(said, truth) {
			t.Errorf("the client's stream had %v for %v", said, truth)
		}
	}
}

// streamedBy returns the outcomes of epoch 1's facts.
func streamedBy(t *testing.T, c *client.Client) (outcomes []pb.Outcome) {
	for fact, err := range c.Facts(t.Context(), 0) {
		if get(fact, err).GetEpoch() > 1 {
			break
		}
		outcomes = append(outcomes, fact.GetOutcome())
	}
	return outcomes
}

func TestKnownIssueOneKeeperFalsifiesAPlainLookUp(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// The liar may find its files wrong, and mend them, before it is asked.
	knownbug.WantEveryTime(t, 8, func() (bool, string) {
		c := withForgedVerdicts(t)
		said, truth := outcomeBy(t, c.Client.PatientlyAt(1)), outcomeBy(t, c.Client.PatientlyAt(2))
		return said == truth, "the client took " + said.String() + " for " + truth.String()
	})
}
