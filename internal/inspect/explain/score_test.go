package explain_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAMissingClaimOrALowScoreIsGivenItsReason(t *testing.T) {
	c, ctx := keepertest.New(t, keepertest.Options{Hosts: 5, Newcomers: 1}), t.Context()
	steady, capped, broke, stopped, leaver, newcomer := c.Hosts[0], c.Hosts[1], c.Hosts[2], c.Hosts[3], c.Hosts[4], c.Hosts[5]
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	leaveWith := func(h *keepertest.Host, free uint64) {
		found, err := c.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: h.Name})
		must(found, err)
		debit := &pb.Transfer{Host: h.Public(), Debit: found.GetAccount().GetBalance() - free}
		order := c.Operator.Order(&pb.Order{Id: h.Name, Epoch: c.Epoch().GetNumber(), Transfers: []*pb.Transfer{debit}})
		must(c.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: order}))
	}
	c.Hosts = c.Hosts[:5]
	must(c.Client.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: leaver.Goodbye(&pb.Goodbye{Epoch: 1})}))
	c.Play()
	stake := protocol.Stake(c.Epoch().GetParams(), keepertest.Score)
	leaveWith(capped, stake)
	leaveWith(broke, stake-3)
	leaveWith(newcomer, stake-7)
	c.Seal(steady, capped)
	// Funds that come after the seal were of no use to the claim.
	late := c.Operator.Order(&pb.Order{Id: "late", Epoch: 2, Transfers: []*pb.Transfer{{Host: broke.Public(), Credit: stake}}})
	must(c.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: late}))

	for _, state := range []string{"open", "settled"} {
		for h, want := range map[*keepertest.Host]string{
			capped:   fmt.Sprintf("%d was free to stake. Its funds limited its score", stake),
			broke:    "It lacked the funds for any claim: the minimum score of 256 needs a stake of " + fmt.Sprint(stake) + ", which is 3 more.",
			newcomer: "which is 7 more.",
			stopped:  "The record cannot show whether the host was stopped",
			leaver:   "It said goodbye",
			steady:   "",
		} {
			x, err := explain.Host(ctx, c.Client, 2, h.Name)
			must(x, err)
			if said := strings.Join(x.Claim, " "); !strings.Contains(said, want) || h == steady && strings.Contains(said, "funds") {
				t.Errorf("in the %s epoch, %s is told: %s", state, h.Name, said)
			}
		}
		c.RunTo(3, pb.Phase_PHASE_WORK)
	}
	if _, err := explain.Host(ctx, c.Client, 2, "stranger"); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND || !strings.Contains(err.Error(), "funds") {
		t.Errorf("a key that was never funded gets %v", err)
	}
}

func TestAHostThatMayRestIsNotCalledStopped(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{Newcomers: 1})
	resting, newcomer := c.Hosts[3], c.Hosts[4]
	if _, err := c.Client.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: resting.Goodbye(&pb.Goodbye{Epoch: 1, PauseUntil: 1})}); err != nil {
		t.Fatal(err)
	}
	wantTold := func(h *keepertest.Host, want string) {
		t.Helper()
		if x, err := explain.Host(t.Context(), c.Client, 1, h.Name); err != nil || !strings.Contains(strings.Join(x.Claim, " "), want) {
			t.Errorf("%s is told %v: %v", h.Name, x, err)
		}
	}
	c.Seal(c.Hosts[:3]...)
	wantTold(resting, "It is leased or paused")
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantTold(newcomer, "whether the host was leased, paused, stopped")
}
