package client

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// slowestExport is the bytes a second below which an export uses up its relay's time.
	slowestExport = 8 << 10
	// exportDoublings is how often that time doubles, since it may be the client's own link that is slow.
	exportDoublings = 3
)

// ErrExportAgain ends an export that cannot go on from what it has yielded, as when two relays
// send different ones. Discard that, and export again: the client has moved on.
var ErrExportAgain = errors.New("the export cannot go on from another server, and must start again")

var (
	errExportCut  = errors.New("it left out part of the export")
	errExportHeld = errors.New("it holds the export back")
)

// relayedExport is an export that comes through relays, which may end it early, sit on it or refuse it.
type relayedExport struct {
	client  *Client
	request *pb.ExportRequest
	yield   func(*pb.ExportResponse, error) bool
	// yielded counts messages, and digest lets a keeper confirm them when the export resumes.
	yielded uint64
	digest  protocol.ExportDigest
	pieces  exportPieces
	// index and facts are what the last checkpoint must say, if those messages are all that lead to it.
	index, facts uint64
	// holds counts the relays that were left as slow.
	holds int
	// refused is set if the last relay gave a final refusal.
	refused bool
}

func newRelayedExport(c *Client, request *pb.ExportRequest, yield func(*pb.ExportResponse, error) bool) *relayedExport {
	return &relayedExport{client: c, request: request, yield: yield, digest: protocol.NewExportDigest()}
}

// resume takes the rest of the export from one relay. After the last message, its error is errStop.
func (x *relayedExport) resume(ctx context.Context, e *endpoint) error {
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := (schedule.Limit + 2*x.client.signed.patience()) << min(x.holds, exportDoublings)
	timer, deadline := time.AfterFunc(limit, func() { cancel(errExportHeld) }), time.Now().Add(limit)
	defer timer.Stop()
	before, rest := x.yielded, restOf(x.request, x.yielded, x.digest.Sum())
	var ended error
	err := x.pieces.receive(limited, rest, func(message *pb.ExportResponse) error {
		// The reader's time is not the relay's.
		timer.Stop()
		left := time.Until(deadline)
		if ended = x.check(rest, message); ended != nil {
			return errStop
		}
		x.yielded++
		size := x.digest.Add(message)
		if !x.yield(message, nil) || message.GetAfter() != nil {
			ended = errStop
			return errStop
		}
		left = min(left+time.Duration(size)*time.Second/slowestExport, limit)
		deadline = time.Now().Add(left)
		timer.Reset(left)
		return nil
	})
	x.refused = false
	switch {
	case err == nil || errors.Is(ended, errExportCut):
		return x.leave(e, errExportCut)
	case ended != nil:
		return ended
	case before > 0 && pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT:
		return ErrExportAgain
	case errors.Is(context.Cause(limited), errExportHeld):
		x.holds++
		attemptOf(ctx).progressed.CompareAndSwap(false, x.holds <= exportDoublings)
		return x.leave(e, errExportHeld)
	}
	if refusal, is := errors.AsType[*pb.Refusal](err); is {
		refusal.RetryAfterMs = min(refusal.GetRetryAfterMs(), x.client.signed.patience().Milliseconds())
		x.refused = !Retryable(refusal)
	}
	return err
}

func (x *relayedExport) leave(e *endpoint, reason error) error {
	x.client.reject(e)
	return e.unavailable(reason)
}

// check refuses a message that cannot follow those before it, and notes what the last checkpoint must say.
func (x *relayedExport) check(request *pb.ExportRequest, message *pb.ExportResponse) error {
	after := message.GetAfter()
	switch {
	case startsOver(request, message):
		return ErrExportAgain
	case after != nil && (after.GetEpoch() != x.request.GetEpoch()+1 || after.GetIndex() != x.index || after.GetFactCount() != x.facts):
		return errExportCut
	case message.GetBefore() != nil:
		x.facts = message.GetBefore().GetFactCount()
	case message.GetEntry() != nil:
		x.index = message.GetEntry().GetIndex()
	case message.GetFact() != nil:
		x.facts++
	}
	return nil
}
