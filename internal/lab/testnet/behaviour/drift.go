package behaviour

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// drifter gives its host the seat that a table with one entry too few or too
// many would, until a keeper refuses a ballot for it. A host holds no more of
// the table than its seat.
type drifter struct {
	Line
	group *scenario.Group

	mu sync.Mutex
	// wrong is the seat last made up, and noticed the last epoch in which one was refused.
	wrong   *pb.Seat
	noticed uint64
}

func (d *drifter) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := d.Line.Watch(ctx, r)
	epoch, seat := response.GetEpoch(), response.GetStanding().GetSeat()
	d.mu.Lock()
	defer d.mu.Unlock()
	if seat.GetWeight() == 0 || !d.group.Active(epoch.GetNumber()) || d.noticed >= epoch.GetNumber() {
		return response, err
	}
	stretch := protocol.PartOf(epoch.GetSeal(), response.GetStanding().GetAccount().GetClass()).Stretch
	d.wrong = &pb.Seat{Offset: seat.GetOffset() - min(seat.GetOffset()-stretch.Offset, seat.GetWeight()), Weight: seat.GetWeight()}
	if seat.GetOffset() == stretch.Offset {
		d.wrong.Offset += min(seat.GetWeight(), stretch.Weight-seat.GetWeight())
	}
	if d.wrong.GetOffset() == seat.GetOffset() { // it is alone in the table
		d.wrong = nil
		return response, err
	}
	response.Standing.Seat = proto.CloneOf(d.wrong)
	return response, err
}

func (d *drifter) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	ballot := r.GetBallot()
	d.mu.Lock()
	drifted := d.group.Active(ballot.GetEpoch()) && proto.Equal(ballot.GetSeat(), d.wrong)
	d.mu.Unlock()
	if !drifted {
		return d.Line.PostBallot(ctx, r)
	}
	response, err := d.PostFlawed(ctx, ballot, history.Flaw_FLAW_DRIFTED)
	if pb.ReasonOf(err) == pb.Reason_REASON_DRIFTED {
		d.mu.Lock()
		d.noticed = max(d.noticed, ballot.GetEpoch())
		d.mu.Unlock()
	}
	return response, err
}
