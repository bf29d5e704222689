package relay

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// notesLimit is how long a batch of notes may take. By then the seal is past, and a keeper that hangs must not make them pile up.
const notesLimit = 3 * time.Second

// passNotes gives a batch to every keeper, whatever its condition: there is no time to find out which of them will be heard.
func (r *Relay) passNotes(claims []*pb.Claim) {
	request := &pb.PassNotesRequest{Token: r.identity.Token, Claims: claims}
	for _, u := range *r.keepers.Load() {
		go func() {
			ctx, cancel := context.WithTimeout(u.life, notesLimit)
			defer cancel()
			_, _ = u.quick.PassNotes(ctx, request) // any two keepers are enough
		}()
	}
}

// noteIfClosing also makes a note of a claim that is marked as its host's last.
func (r *Relay) noteIfClosing(ctx context.Context, q *pb.Question) {
	post := new(pb.PostClaimRequest)
	if q.GetProcedure() == api.NodeServicePostClaimProcedure && bounded.Small.UnmarshalKnown(q.GetRequest(), post) == nil && post.GetClosing() {
		_, _ = r.notes.PostNote(ctx, &pb.PostNoteRequest{Claim: post.GetClaim()}) // the post itself gets any refusal
	}
}

// PostNote is answered here, since no keeper answers a note.
func (p plainService) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	return p.relay.notes.PostNote(ctx, r)
}

func isNote(request proto.Message) bool {
	_, is := request.(*pb.PostNoteRequest)
	return is
}
