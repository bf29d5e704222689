package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/relays.md states these values.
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
	// yielded counts messages, and digest is their hash.
	yielded int
	digest  []byte
	// index and facts are what the last checkpoint must say, if those messages are all that lead to it.
	index, facts uint64
	// holds counts the relays that were left as slow.
	holds int
	// refused is set if the last relay gave a final refusal.
	refused bool
}

func newRelayedExport(c *Client, request *pb.ExportRequest, yield func(*pb.ExportResponse, error) bool) *relayedExport {
	return &relayedExport{client: c, request: request, yield: yield}
}

// resume takes the rest of the export from one relay. After the last message, its error is errStop.
func (x *relayedExport) resume(ctx context.Context, e *endpoint) (progress bool, err error) {
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := (attemptLimit + 2*x.client.signed.patience()) << min(x.holds, exportDoublings)
	timer, deadline := time.AfterFunc(limit, func() { cancel(errExportHeld) }), time.Now().Add(limit)
	defer timer.Stop()
	before, seen, sum := x.yielded, 0, sha256.New()
	var ended error
	err = receive(limited, x.client, e, x.request, recordStreams.Export, func(message *pb.ExportResponse) error {
		// The reader's time is not the relay's.
		timer.Stop()
		left := time.Until(deadline) + time.Duration(addTo(sum, message))*time.Second/slowestExport
		seen++
		if ended = x.take(message, seen, sum); ended != nil {
			return errStop
		}
		left = min(left, limit)
		deadline = time.Now().Add(left)
		timer.Reset(left)
		return nil
	})
	progress, x.refused = x.yielded > before, false
	switch {
	case err == nil || errors.Is(ended, errExportCut):
		return progress, x.leave(e, errExportCut)
	case ended != nil:
		return progress, ended
	case errors.Is(context.Cause(limited), errExportHeld):
		x.holds++
		return progress || x.holds <= exportDoublings, x.leave(e, errExportHeld)
	}
	if refusal, is := errors.AsType[*pb.Refusal](err); is {
		refusal.RetryAfterMs = min(refusal.GetRetryAfterMs(), x.client.signed.patience().Milliseconds())
		x.refused = !Retryable(refusal)
	}
	return progress, err
}

func (x *relayedExport) leave(e *endpoint, reason error) error {
	x.client.reject(e)
	return e.unavailable(reason)
}

// take handles the n-th message of a stream, whose messages so far have the given hash.
func (x *relayedExport) take(message *pb.ExportResponse, n int, sum hash.Hash) error {
	after := message.GetAfter()
	switch {
	case n <= x.yielded && after != nil, n == x.yielded && !slices.Equal(sum.Sum(nil), x.digest):
		return ErrExportAgain
	case n <= x.yielded:
		return nil
	case after != nil && (after.GetEpoch() != x.request.GetEpoch()+1 || after.GetIndex() != x.index || after.GetFactCount() != x.facts):
		return errExportCut
	case message.GetBefore() != nil:
		x.facts = message.GetBefore().GetFactCount()
	case message.GetEntry() != nil:
		x.index = message.GetEntry().GetIndex()
	case message.GetFact() != nil:
		x.facts++
	}
	x.yielded, x.digest = n, sum.Sum(x.digest[:0])
	if !x.yield(message, nil) || after != nil {
		return errStop
	}
	return nil
}

// addTo hashes a message, and returns its size. Of the network it takes only the ID, as keepers may differ in the rest.
func addTo(sum hash.Hash, message *pb.ExportResponse) (size int) {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // it has just been decoded
	if network := message.GetNetwork(); network != nil {
		encoded = protocol.NetworkID(network)
	}
	size, _ = sum.Write(encoded)
	return size
}
