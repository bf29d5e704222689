package client

import (
	"context"
	"math"

	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// IsUnleased reports whether a keeper that has reached some news says that a host is not leased in their epoch. Any wait for
// that is lost pay, so it asks by two paths and takes the first such word. A false one costs a customer a moment.
func (c *Client) IsUnleased(ctx context.Context, host []byte, news *pb.Epoch) bool {
	saysSo := func(a *pb.WatchResponse) bool {
		// No lease covers an epoch that has stopped waiting.
		e := a.GetEpoch()
		isCurrent := e.GetNumber() == news.GetNumber() && e.GetPhase() >= min(news.GetPhase(), pb.Phase_PHASE_CHALLENGE)
		return isCurrent && !protocol.Leased(a.GetStanding().GetAccount().GetAbsence(), e.GetNumber())
	}
	request := &pb.WatchRequest{
		Host: host, AfterRevision: max(news.GetRevision(), 1) - 1, WaitMs: catchUpWait.Milliseconds(),
		Rules: protocol.Version, KnownGeneration: math.MaxUint64,
	}
	watch := c.watching(request)
	ask := func(ctx context.Context, keeper *Client) (*wrapperspb.BoolValue, error) {
		answer, err := watch(ctx, keeper)
		return wrapperspb.Bool(saysSo(answer)), err
	}
	unleased, err := confirmUnless(ctx, c, ask, need{held: catchUpWait, twoAtOnce: true}, waiver[*wrapperspb.BoolValue]{
		proven: (*wrapperspb.BoolValue).GetValue, alone: ifReachable[*wrapperspb.BoolValue](c),
	})
	return err == nil && unleased.GetValue()
}
