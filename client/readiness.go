package client

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Readiness is what the record says about the next rules.
type Readiness struct {
	*pb.GetSettingsResponse
	// Sealed is the last epoch that has a seal, or nil.
	Sealed *pb.Epoch
}

// ConfirmReadiness returns no one keeper's word: two have given the same epoch, rules, keepers and weights.
func (c *Client) ConfirmReadiness(ctx context.Context) (Readiness, error) {
	// The network file may list relays that have gone.
	if _, err := c.Watch(ctx, new(pb.WatchRequest)); err != nil {
		return Readiness{}, err
	}
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	switch open := now.GetEpoch(); {
	case err != nil:
		return Readiness{}, err
	case open.GetSeal() != nil:
		return Readiness{now, open}, nil
	case open.GetNumber() == 1:
		return Readiness{now, nil}, nil
	}
	last, err := c.Wary().GetEpoch(ctx, &pb.GetEpochRequest{Epoch: now.GetEpoch().GetNumber() - 1})
	return Readiness{now, last.GetEpoch()}, err
}

// ClassReadiness is how much of one class's weight knows the next rules.
type ClassReadiness struct {
	Class        string
	Ready, Total uint64
}

// Share returns that as a number from 0 to 1.
func (c ClassReadiness) Share() float64 { return float64(c.Ready) / float64(max(c.Total, 1)) }

// LeastReady returns the class with weight that has the smallest share ready. Each has its own units and committees, so none makes up for another.
func (r Readiness) LeastReady() (least ClassReadiness) {
	for part := range protocol.Parts(r.Sealed.GetSeal()) {
		own := ClassReadiness{part.Class, protocol.InClass(r.Sealed, part.Class).GetReadyWeight(), part.Stretch.Weight}
		if least.Total == 0 || own.Total > 0 && own.Share() < least.Share() {
			least = own
		}
	}
	return least
}
