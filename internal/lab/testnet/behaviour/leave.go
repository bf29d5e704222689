package behaviour

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// leaver is the line of a host that says goodbye when it opens its last claim.
// At that moment it has both bonds locked, and still has duties to do.
type leaver struct {
	Line
	player Player
}

func (l leaver) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	if epoch := r.GetOpening().GetEpoch(); epoch == l.player.Group.LastEpoch() {
		goodbye := l.player.Signer.Goodbye(&pb.Goodbye{Epoch: epoch})
		if _, err := l.PostGoodbye(ctx, &pb.PostGoodbyeRequest{Goodbye: goodbye}); err != nil {
			return nil, err // the host tries both again
		}
	}
	return l.Line.PostOpening(ctx, r)
}
