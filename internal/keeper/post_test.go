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
