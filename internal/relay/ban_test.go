package relay_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestNoPostOrNoteOfABannedHostIsSealedThroughARelayOrAKeeper(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 2}, 1)
	viaRelay, h := n.connect(n.file(), n.address(n.list.GetGeneration()), false), n.Hosts[0]
	n.RunTo(1, pb.Phase_PHASE_WORK)
	get(n.AsOperator().Ban(t.Context(), []string{h.Name}, &pb.Ban{Reason: "fraud"}, func(operator.Holder) {}))
	n.Play()
	n.RunPast(n.RunTo(2, pb.Phase_PHASE_WORK).GetSealAt() - 11_000)
	claim := h.Claim(n.Epoch()).GetClaim()
	for _, server := range []*client.Client{viaRelay.Client, n.Client} {
		for _, closing := range []bool{false, true} {
			_, err := server.PostClaim(t.Context(), &pb.PostClaimRequest{Claim: claim, Closing: closing})
			if pb.ReasonOf(err) != pb.Reason_REASON_LIMIT || !strings.Contains(err.Error(), `"fraud"`) {
				t.Errorf("its claim gets %v", err)
			}
		}
		_, _ = server.PostNote(t.Context(), &pb.PostNoteRequest{Claim: claim}) // only the seal answers a note
	}
	if sealed := n.RunTo(2, pb.Phase_PHASE_VALIDATION).GetCounts().GetClaims(); sealed > 0 {
		t.Errorf("%d claims are sealed", sealed)
	}

	var banned []string
	for page, err := range viaRelay.FeedFrom(t.Context(), 1, 1) {
		for _, item := range get(page, err) {
			if item.GetNotice().GetBan() != nil {
				banned = append(banned, item.GetNotice().GetName())
			}
		}
	}
	if listed := get(viaRelay.Bans(t.Context())); len(listed) != 1 || len(banned) != 1 || banned[0] != h.Name {
		t.Errorf("the relay lists %v, and its feed bans %v", listed, banned)
	}
}
