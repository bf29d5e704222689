package keeper_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestADamagedShareIsReportedAndReadAgain(t *testing.T) {
	t.Parallel()
	// Before it starts, the keeper is made to hold the share of another key in memory.
	holdForeignShare := func(k *keeper.Keeper) {
		group, dealt, err := beacon.Deal([]uint64{1}, rand.Reader)
		shares, foreign := k.Shares(), keys.Folder(t.TempDir())
		if err := foreign.SaveShare(1, get(dealt, err)[0]); err != nil {
			t.Fatal(err)
		}
		own := shares.Keys
		shares.Keys = foreign
		get(shares.For(&pb.Roster{Generation: 1, Commits: group.Commits}))
		shares.Keys = own
	}
	c := keepertest.New(t, keepertest.Options{Opened: holdForeignShare})
	c.Play()
	wantMetric(t, c, 1, "assay_keeper_damaged_shares_total 1")
	wantMetric(t, c, 1, "assay_keeper_proposal_errors_total 1")
}

func TestAZeroedShareIsMadeAgain(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 0)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Stop(3)
	// The order is in a settled epoch, so the deals come from the checkpoint.
	c.Play()
	for id := uint64(1); id <= 2; id++ {
		c.Stop(id)
		for _, path := range get(filepath.Glob(c.Layout.Keys(id).Path("*-2*"))) {
			get(0, os.WriteFile(path, make([]byte, 100), 0o600))
		}
		c.Start(id)
	}
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	for id := uint64(1); id <= 2; id++ {
		get(c.Layout.Keys(id).Share(c.Ordered(id)))
	}
	c.Play()
}

func TestSigningNeedsNoDisk(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	if err := os.RemoveAll(string(c.Layout.Keys(1))); err != nil {
		t.Fatal(err)
	}
	c.Play()
	wantMetric(t, c, 1, "assay_keeper_proposal_errors_total 0")
}

func TestAFounderWhoseShareAndHandoverAreDamagedStarts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Stop(1)
	for _, name := range []string{"share-1.key", fmt.Sprintf("handover-1-%.8x.pem", protocol.RosterHash(c.Genesis.GetRoster()))} {
		get(0, os.WriteFile(c.Layout.Keys(1).Path(name), make([]byte, 100), 0o600))
	}
	c.Start(1)
	c.Until("it has caught up", func() bool { return c.Status(1).GetReady() })
	if c.Answer(1).GetHoldsShare() {
		t.Error("it says that it has a share")
	}
	// These keepers were dealt their shares, so there are no deals until the next change.
	c.Change(0, 4)
	c.Start(4)
	awaitMembers(c, []uint64{1, 2, 3, 4}, 1, 2, 3, 4)
	c.Until("it holds a share", func() bool { return c.Status(1).GetHoldsShare() })
}

// A removed keeper that crashed may never hear of the roster again.
func TestAStartDestroysAShareThatACrashLeftCondemned(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Stop(3)
	share := c.Layout.Keys(3).Path("share-1.key")
	blocks := get(os.Open(share))
	defer blocks.Close()
	get(0, os.Rename(share, share+".old"))
	c.Start(3)
	if left, text := get(filepath.Glob(share+"*")), get(io.ReadAll(blocks)); len(left) > 0 || len(bytes.Trim(text, "\x00")) > 0 {
		t.Errorf("%v are left, and the share's blocks hold %q", left, text)
	}
}

// The earlier release ordered a fourth keeper, and stored the deals with the first three alone.
func TestANewcomerFromBeforeRules7JoinsWithACopyOfTheHandover(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, From: keepertest.BooksOfRules(t, protocol.Version6)})
	invitation, await := c.Invite(4)
	entry := get(get(invitation.Client()).Introduce(t.Context(), new(pb.IntroduceRequest))).GetKeeper()
	entry.Id = 4
	first := c.Genesis.GetRoster()
	next := &pb.Roster{Generation: 2, Keepers: append(slices.Clone(first.GetKeepers()), entry)}
	var deals [][]byte
	for id := uint64(1); id <= 2; id++ {
		deals = append(deals, get(keys.Ceremony(next, first.GetCommits()).Reshare(get(c.Layout.Keys(id).Share(first)), rand.Reader)))
	}
	handover := get(keys.NewHandover(next, first.GetCommits(), deals))
	for id := uint64(1); id <= 3; id++ {
		get(0, c.Layout.Keys(id).SaveHandover(handover))
	}
	now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	order := &pb.Order{Id: "add", Epoch: 1, SeenIndex: now.GetIndex(), Roster: handover.GetRoster()}
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
	// To repeat the command only gives the newcomer its files.
	_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Join: &invitation, Authority: c.Authority, Genesis: c.Genesis})
	get(0, err)
	await()
	c.Start(4)
	c.Until("the next rules are ordered", func() bool { return failure(c.AsOperator().Activate(t.Context(), 0, time.Second)) == nil })
	c.Play()
	name := keys.HandoverName(handover.GetRoster())
	get(0, os.WriteFile(c.Layout.Keys(4).Path(name), get(os.ReadFile(c.Layout.Keys(2).Path(name))), 0o600))
	awaitMembers(c, []uint64{1, 2, 3, 4}, 1, 2, 3, 4)
	c.Stop(1)
	c.Leader()
	c.Play()
}
