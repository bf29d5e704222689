package keeper_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

func TestEachPostOfABatchGetsItsOwnResult(t *testing.T) {
	t.Parallel()
	const hosts = 300
	var k *keeper.Keeper
	c := keepertest.New(t, keepertest.Options{Hosts: hosts, Opened: func(opened *keeper.Keeper) { k = opened }})
	e := c.Epoch()
	var commands []*pb.Command
	var want []pb.Reason
	add := func(claim *pb.Claim, reason pb.Reason) {
		commands, want = append(commands, &pb.Command{Kind: &pb.Command_Claim{Claim: claim}}), append(want, reason)
	}
	for i, h := range c.Hosts {
		claim := h.Claim(e).GetClaim()
		add(claim, pb.Reason_REASON_UNSPECIFIED)
		if i%50 == 0 {
			forged := proto.CloneOf(claim)
			forged.Score++
			add(forged, pb.Reason_REASON_BAD_SIGNATURE)
			add(c.NewHost("stranger").Claim(e).GetClaim(), pb.Reason_REASON_UNFUNDED)
		}
	}
	// A keeper's own commands have no signature, so no client may post one.
	ruling := &pb.Ruling{Epoch: 1, Keeper: 1, Clean: vote.All().Append(nil)}
	commands = append(commands, &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
	want = append(want, pb.Reason_REASON_MALFORMED)

	for _, repeat := range []bool{false, true} {
		for i, result := range get(k.Intake().PostAll(t.Context(), commands)) {
			changes := !repeat && want[i] == pb.Reason_REASON_UNSPECIFIED
			if pb.ReasonOf(result.Err) != want[i] || result.Changes != changes {
				t.Errorf("post %d gives %+v, want %v", i, result, want[i])
			}
		}
	}
	if claims := c.Epoch().GetCounts().GetClaims(); claims != hosts {
		t.Errorf("the record has %d claims", claims)
	}
}

func TestABallotThatIsSentAgainAfterTheSettlementGetsItsFirstReceipt(t *testing.T) {
	t.Parallel()
	var k *keeper.Keeper
	c, ctx := keepertest.New(t, keepertest.Options{Opened: func(opened *keeper.Keeper) { k = opened }}), t.Context()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	// The second has the first's votes and more, so some of its fates are duplicates.
	part, whole, unsent := c.Hosts[0].Ballot(e, 0), c.Hosts[0].Ballot(e), c.Hosts[1].Ballot(e)
	receipts := map[*pb.PostBallotRequest]*pb.Receipt{}
	for _, ballot := range []*pb.PostBallotRequest{part, whole} {
		receipts[ballot] = get(c.Client.PostBallot(ctx, ballot)).GetReceipt()
	}
	forged, byAnother := proto.CloneOf(part), proto.CloneOf(part)
	forged.Ballot.Signature[0]++
	thief := c.NewHost("thief").Signer
	thief.For = c.Hosts[0].Public()
	thief.Ballot(byAnother.GetBallot())
	check := func() {
		t.Helper()
		for ballot, first := range receipts {
			again := get(c.Client.PostBallot(ctx, ballot)).GetReceipt()
			if again.Keeper, again.Signature = first.GetKeeper(), first.GetSignature(); !proto.Equal(again, first) {
				t.Errorf("the receipt was {%v}, and is {%v}", first, again)
			}
		}
		for ballot, want := range map[*pb.PostBallotRequest]pb.Reason{
			unsent: pb.Reason_REASON_TOO_LATE, byAnother: pb.Reason_REASON_TOO_LATE, forged: pb.Reason_REASON_BAD_SIGNATURE,
		} {
			if _, err := c.Client.PostBallot(ctx, ballot); pb.ReasonOf(err) != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
	c.RunTo(2, pb.Phase_PHASE_WORK)
	check()
	c.Until("the epoch is archived", func() bool { return k.Archived() == 1 })
	check()
}
