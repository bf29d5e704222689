package relay_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestANoteThatOneServerGetsReachesEveryKeeperAndIsSealed(t *testing.T) {
	testmode.Full(t)
	for name, send := range map[string]func(n *network, viaRelay *client.Client, claim *pb.Claim){
		"a relay": func(n *network, viaRelay *client.Client, claim *pb.Claim) {
			get(viaRelay.PostNote(n.t.Context(), &pb.PostNoteRequest{Claim: claim}))
		},
		"a keeper": func(n *network, _ *client.Client, claim *pb.Claim) {
			get(n.Client.At(2).PostNote(n.t.Context(), &pb.PostNoteRequest{Claim: claim}))
		},
		"a closing post that a keeper refuses": func(n *network, viaRelay *client.Client, claim *pb.Claim) {
			if _, err := viaRelay.PostClaim(n.t.Context(), &pb.PostClaimRequest{Claim: claim, Closing: true}); pb.ReasonOf(err) != pb.Reason_REASON_LIMIT {
				n.t.Fatalf("a post past the limit got %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 1}, 1)
			viaRelay, h := n.connect(n.file(), n.address(n.list.GetGeneration()), false), n.Hosts[0]
			n.RunPast(n.RunTo(1, pb.Phase_PHASE_WORK).GetSealAt() - 11_000)
			claim := h.Claim(n.Epoch()).GetClaim()
			raise := func() *pb.Claim {
				claim = proto.CloneOf(claim)
				claim.Score++
				return h.Signer.Claim(claim)
			}
			for range protocol.MaxRaises {
				get(n.Client.PostClaim(t.Context(), &pb.PostClaimRequest{Claim: raise()}))
			}
			note := raise()
			for _, k := range n.Network.GetKeepers() {
				n.Until("every keeper holds the note", func() bool {
					send(n, viaRelay.Client, note)
					_, metrics := n.fetch(k.GetAddress(), "/metrics")
					return strings.Contains(metrics, "\nassay_keeper_hosts_with_notes 1\n")
				})
			}
			// A post that is not marked as closing becomes no note.
			if _, err := viaRelay.PostClaim(t.Context(), &pb.PostClaimRequest{Claim: raise()}); pb.ReasonOf(err) != pb.Reason_REASON_LIMIT {
				t.Fatalf("a post past the limit got %v", err)
			}
			n.RunTo(1, pb.Phase_PHASE_VALIDATION)
			sealed := get(n.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 1, Host: h.Name})).GetHost().GetClaim()
			if sealed.GetScore() != note.GetScore() {
				t.Errorf("the note is for %d, and %d is sealed", note.GetScore(), sealed.GetScore())
			}
		})
	}
}
