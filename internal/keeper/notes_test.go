package keeper_test

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestClosingNotesOutlastAPowerCutOfAllKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: 1})
	h, keepers := c.Hosts[0], []uint64{1, 2, 3}
	c.RunUpTo(c.Epoch().GetSealAt() - 1000)
	post := h.Claim(c.Epoch())
	get(c.Client.PostClaim(t.Context(), post))
	note := proto.CloneOf(post.GetClaim())
	note.Score++
	for _, id := range keepers {
		c.Until("the note is stored", func() bool {
			get(c.Client.At(id).PostNote(t.Context(), &pb.PostNoteRequest{Claim: h.Signer.Claim(note)}))
			stored, _ := disk.ReadFile(c.Disk(id), "notes")
			return len(stored) > 0
		})
	}
	for _, id := range keepers {
		c.Stop(id)
		c.Disk(id).Crash(rand.New(rand.NewPCG(id, 0)))
	}
	for _, id := range keepers {
		c.Start(id)
	}
	c.RunTo(1, pb.Phase_PHASE_VALIDATION)
	if sealed := get(c.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 1, Host: h.Name})).GetHost().GetClaim(); sealed.GetScore() != note.GetScore() {
		t.Errorf("the note is for %d, and %d is sealed", note.GetScore(), sealed.GetScore())
	}
}
