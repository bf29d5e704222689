package client

import (
	"context"
	"math"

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
	answer, err := confirm(ctx, c, asking((*Client).Watch, request), need[*pb.WatchResponse]{
		proven: saysSo, gist: anyGist[*pb.WatchResponse], alone: ifReachable[*pb.WatchResponse](c), held: catchUpWait, twoAtOnce: true,
	})
	return err == nil && saysSo(answer)
}
