package relay_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// waitingForANewcomer returns three keepers, of which the first is to be replaced by one that never starts.
// Its relay comes after that order, so its file lists only the new roster.
func waitingForANewcomer(t *testing.T) (*network, *line) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 1}, 0)
	n.Change(1, 4)
	n.listOrdered()
	address := n.address(n.addRelay())
	return n, n.connect(n.file(), address, false)
}

func TestANoteThroughARelayIsSealedWhileAReplacementWaitsAndAKeeperIsDown(t *testing.T) {
	n, viaRelay := waitingForANewcomer(t)
	n.Stop(2)
	h := n.Hosts[0]
	n.RunPast(n.RunTo(1, pb.Phase_PHASE_WORK).GetSealAt() - 11_000)
	post := h.Claim(n.Epoch())
	get(viaRelay.PostClaim(t.Context(), post))
	note := proto.CloneOf(post.GetClaim())
	note.Score++
	note = h.Signer.Claim(note)
	for _, k := range n.Genesis.GetRoster().GetKeepers() {
		if k.GetId() == 2 {
			continue
		}
		n.Until("both running keepers hold the note", func() bool {
			get(viaRelay.PostNote(t.Context(), &pb.PostNoteRequest{Claim: note}))
			_, metrics := n.fetch(k.GetAddress(), "/metrics")
			return strings.Contains(metrics, "\nassay_keeper_hosts_with_notes 1\n")
		})
	}
	n.RunTo(1, pb.Phase_PHASE_VALIDATION)
	sealed := get(n.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 1, Host: h.Name})).GetHost().GetClaim()
	if sealed.GetScore() != note.GetScore() {
		t.Errorf("the note is for %d, and %d is sealed", note.GetScore(), sealed.GetScore())
	}
}

func TestBulletinsComeWhileAChangeWaitsAndAKeeperIsDown(t *testing.T) {
	const twoReadingsOfTheClocks = 10 * time.Second
	n, viaRelay := waitingForANewcomer(t)
	comesWithin := func(limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		for _, err := range viaRelay.Bulletins(ctx) {
			return err == nil
		}
		return false
	}
	if !comesWithin(patience) {
		t.Fatal("no bulletin came while all three keepers ran")
	}
	n.Stop(2)
	n.RunTo(1, pb.Phase_PHASE_WORK)
	if !comesWithin(twoReadingsOfTheClocks) {
		t.Error("two keepers of three run the record, and no bulletin came")
	}
	if get(viaRelay.PostClaim(t.Context(), n.Hosts[0].Claim(n.Epoch()))).GetAcknowledgement() == nil {
		t.Error("a claim was not acknowledged")
	}
}
