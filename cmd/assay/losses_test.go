package main

import (
	"encoding/hex"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestCreditingItsLossesPaysEachHostAsIfThereHadBeenNoOutage(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const lastEpoch = 22 // a weight of 256 has stopped rising by then
	hit, twin := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	playOut := func(c *keepertest.Cluster) {
		for c.Epoch().GetNumber() <= lastEpoch {
			c.Play()
		}
	}
	var playing sync.WaitGroup
	defer playing.Wait()
	playing.Go(func() { playOut(twin) })

	// In epoch 2 one host is cut off before its claim, one before its opening and one before its votes. In epoch 3 all are.
	hit.Play()
	e := hit.Seal(hit.Hosts[:3]...)
	hit.Open(e, hit.Hosts[:2]...)
	hit.RunPast(e.GetMidpoint())
	hit.Vote(e, hit.Hosts[0])
	hit.RunTo(4, pb.Phase_PHASE_WORK)

	t.Log(expectOn(t, hit, lossesCommand(), 0, "host-3", "--from", "2", "--to", "3"))
	file := expectOn(t, hit, lossesCommand(), 0, "", "--from", "2", "--to", "3", "--csv")
	expectOn(t, hit, creditCommand(), 0, "4 credited now", "--id", "outage", "--force", "--csv", fileHolding(t, file))
	expectOn(t, hit, lossesCommand(), exitBadInput, "not settled", "--from", "2", "--to", "4")
	expectOn(t, hit, lossesCommand(), exitBadInput, "--from and --to", "--from", "2")
	playOut(hit)
	playing.Wait()
	if later := expectOn(t, hit, lossesCommand(), 0, "", "--from", "2", "--to", "3", "--csv"); later != file {
		t.Errorf("the losses were\n%sand are later\n%s", file, later)
	}
	if none := expectOn(t, twin, lossesCommand(), 0, "", "--from", "2", "--to", "3", "--json"); none != "" {
		t.Errorf("with no outage, hosts lost %s", none)
	}
	earnings := func(c *keepertest.Cluster, name string) float64 {
		found, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: name})
		noError(t, err)
		return float64(found.GetAccount().GetEarnings())
	}
	for _, h := range hit.Hosts {
		got, want := earnings(hit, h.Name), earnings(twin, h.Name)
		t.Logf("%s has earned %v, and its twin %v", h.Name, got, want)
		if math.Abs(got-want) > want/1000 {
			t.Errorf("%s is off by over 0.1%%", h.Name)
		}
	}
}

func TestAMachinesLossIsCreditedToItsOwnerAndTheirBooksAddUp(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	acme, machine := c.NewHost("acme"), c.Hosts[3]
	openAccount(t, c, "acme", "acme", fmt.Sprint(10*ledgertest.Funds))
	drafter, err := owner.NewDrafter(t.Context(), c.Client, "acme")
	noError(t, err)
	order, err := drafter.Adopt(t.Context(), c.Operator.Approve(machine.Consent(&pb.Consent{Epoch: 1, Owner: acme.Public()})), "", 5*ledgertest.Funds)
	noError(t, err)
	_, err = owner.Send(t.Context(), c.Client, acme.OwnerOrder(order))
	noError(t, err)
	c.Play()
	playWith(c, c.Hosts[:3]...)
	file := expectOn(t, c, lossesCommand(), 0, ",acme,2864,yes,", "--from", "2", "--to", "2", "--csv")
	expectOn(t, c, creditCommand(), 0, "1 credited now", "--id", "outage", "--csv", fileHolding(t, file))
	expectOn(t, c, hostCommand(), 0, "its earnings go to its owner", "status", "--dir", folderOf(t, machine))
	c.Play()

	accounts := accountBooks(t, c, "--month", monthOfEpoch(t, c, 3))
	expectBooks(t, c, accounts)
	expectOn(t, c, booksCommand(), 0, fmt.Sprintf("%x,0,%d,0,0,0,5016,-500,0,%d,-4516,", acme.Public(), uint64(ledgertest.Funds), uint64(4*ledgertest.Funds)), "--csv")
}

func TestAFileOfLossesPaysOwnersAndKeepsNamesAsText(t *testing.T) {
	t.Parallel()
	payee, machine, forgotten := numberedKey(1), numberedKey(2), numberedKey(3)
	accounts := []*pb.Account{{Key: payee, Name: "=owner"}, {Key: machine, Name: "-rig", Owner: payee}}
	losses := []explain.IncidentLoss{{Key: machine, Unclaimed: 5, LaterWeight: 2}, {Key: forgotten, Votes: 7}}
	var file strings.Builder
	cmd := lossesCommand()
	cmd.SetOut(&file)
	noError(t, listing[explain.IncidentLoss, lossRow]{flatten: lossRowsFor(accounts)}.printAll(cmd, listFormat{new(false), new(true)}, losses))
	rows, _, err := csvfile.ReadAmounts(strings.NewReader(file.String()), false, nil)
	noError(t, err)
	if !strings.Contains(file.String(), hex.EncodeToString(payee)+",'=owner,7,yes,'-rig,") || len(rows) != 2 || !rows[0].Earnings || rows[1].Amount != 7 {
		t.Errorf("the file\n%sreads as %+v", &file, rows)
	}
}

func TestLossesByTimesCoverTheEpochInWhichTheIncidentEnded(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	// Until the seal, keepers that a busy machine holds up can put the work off, or start it again.
	e := c.Seal(c.Hosts[:3]...)
	at := func(afterMs int64) string { return time.UnixMilli(e.GetWorkAt() + afterMs).Format(time.RFC3339Nano) }
	expectOn(t, c, lossesCommand(), exitBadInput, "is not settled yet", "--from", at(1), "--to", at(2))
	c.Open(e, c.Hosts[:3]...)
	c.Vote(e, c.Hosts[:3]...)
	c.RunTo(3, pb.Phase_PHASE_WORK)
	expectOn(t, c, lossesCommand(), 0, "host-3", "--from", at(1), "--to", at(2))
}

func TestABanThatEndsWithinItsEpochIsNoLoss(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	expectOn(t, c, holdCommand(), 0, "", "--epoch", "3")
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(3, pb.Phase_PHASE_WAITING)
	expectOn(t, c, banCommand(), 0, "", "host-3", "--reason", "terms")
	expectOn(t, c, releaseCommand(), 0, "")
	c.RunPast(c.RunTo(3, pb.Phase_PHASE_WORK).GetWorkAt())
	expectOn(t, c, unbanCommand(), 0, "", "host-3")
	playWith(c, c.Hosts[:2]...)
	if out := expectOn(t, c, lossesCommand(), 0, "host-2", "--from", "3", "--to", "3"); strings.Contains(out, "host-3") {
		t.Errorf("the losses are\n%s", out)
	}
}
