package serve

import (
	"cmp"
	"context"
	"strings"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// docs/limits.md states the values in this file.
const (
	kib = 1 << 10
	mib = 1 << 20

	// MaxWait is the longest that a poll may wait.
	MaxWait = 30 * time.Second
	// MaxPageSize is the most items in a page.
	MaxPageSize = 1000
	// MinMemory is the least memory limit under which the largest order fits.
	MinMemory = 1024 * mib

	// readTimeout bounds a TLS handshake, and the reading of one request.
	readTimeout = 30 * time.Second
	// answerTimeout bounds a call from its start to the end of its answer.
	answerTimeout = MaxWait + 30*time.Second
	idleTimeout   = 5 * time.Minute

	maxStreams     = 4096
	maxHeaderBytes = 8 * kib
	// streamWindow is how much of a body HTTP/2 buffers for a handler that does not read it.
	streamWindow = mib

	// connectionBytes is the most that a connection holds: its buffers for TLS and HTTP/2, and its goroutines.
	connectionBytes = 96 * kib
	// callBytes stands for a call's goroutine, stream, headers and a small answer.
	callBytes   = 32 * kib
	smallAnswer = 4 * kib
	// answerGrowth is what a larger answer holds for each of its bytes: the message, and its encoding.
	answerGrowth = 4

	// The work that a client is charged for a call, for a byte of its request or answer, and for a message of a stream.
	callWork    = 100 * time.Microsecond
	byteWork    = 4 * time.Nanosecond
	messageWork = 20 * time.Microsecond
	// The same for a read of its socket, and for a record of TLS or a frame of HTTP/2 that it sends.
	readWork  = 5 * time.Microsecond
	frameWork = 10 * time.Microsecond
)

// Limits bounds one kind of call.
type Limits struct {
	// Name is the kind, in the plural.
	Name string
	// MaxBody is the largest request, with room for its JSON form.
	MaxBody int64
	// DecodedPerByte is what a request holds for each of its bytes, once received and decoded.
	DecodedPerByte int64
	// MaxFields, if set, bounds a request's fields before it is decoded. An empty message takes far more room than its 2 bytes.
	MaxFields int
	// ExtraBytes and ExtraWork are what a call takes beyond an ordinary one.
	ExtraBytes int64
	ExtraWork  time.Duration
	// Stream is set if the answer comes in parts.
	Stream bool
	// Timeout bounds the call. If it is 0, a stream may take any time, and any other call answerTimeout.
	Timeout time.Duration
	// Dialogue is set if the request goes on while it is answered. MaxBody then bounds each of its messages.
	Dialogue bool
}

var (
	ballots  = &Limits{Name: "ballots", MaxBody: 128 * kib, DecodedPerByte: 4, ExtraWork: callWork}
	openings = &Limits{Name: "openings", MaxBody: 256 * kib, DecodedPerByte: 4, ExtraWork: callWork}
	claims   = &Limits{Name: "claims", MaxBody: 2 * kib, DecodedPerByte: 4}
	orders   = &Limits{Name: "orders", MaxBody: 2 * mib, DecodedPerByte: 64}
	polls    = &Limits{Name: "polls", MaxBody: 64 * kib, DecodedPerByte: 8}
	deals    = &Limits{Name: "operator's calls", MaxBody: mib, DecodedPerByte: 64}
	lookups  = &Limits{Name: "look-ups", MaxBody: 4 * kib, DecodedPerByte: 16}
	scrapes  = &Limits{Name: "scrapes", MaxBody: 4 * kib, ExtraBytes: mib, ExtraWork: 2 * time.Millisecond}

	subscriptions = &Limits{Name: "subscriptions", MaxBody: 2 * kib, ExtraBytes: 256 * kib, Stream: true}
	exports       = &Limits{Name: "exports", MaxBody: 2 * kib, ExtraBytes: 16 * mib, Stream: true, Timeout: time.Hour}
	downloads     = &Limits{Name: "downloads", MaxBody: 2 * kib, ExtraBytes: 16 * mib, Stream: true, Timeout: time.Hour}
	reflections   = &Limits{
		Name: "reflections", MaxBody: 4 * kib, ExtraBytes: 256*kib + streamWindow, Stream: true, Timeout: answerTimeout, Dialogue: true,
	}
)

// limitsByPath has the calls that are no look-ups, apart from those that limitsOf finds by a prefix.
func limitsByPath() map[string]*Limits {
	return map[string]*Limits{
		api.NodeServicePostBallotProcedure:      ballots,
		api.NodeServicePostOpeningProcedure:     openings,
		api.NodeServicePostClaimProcedure:       claims,
		api.NodeServicePostNoteProcedure:        claims,
		api.NodeServicePostGoodbyeProcedure:     claims,
		api.NodeServicePostInstructionProcedure: claims,
		api.NodeServicePostEnrolmentProcedure:   claims,
		api.NodeServicePostOrderProcedure:       orders,
		api.NodeServiceWatchProcedure:           polls,
		api.NodeServiceGetBriefsProcedure:       polls,
		api.NodeServiceGetProgressProcedure:     polls,
		api.OperatorServiceReshareProcedure:     deals,
		api.OperatorServicePrepareProcedure:     deals,
		api.OperatorServiceRenewProcedure:       deals,
		api.AdminServiceVouchProcedure:          deals,
		api.RecordServiceStreamFactsProcedure:   subscriptions,
		api.RecordServiceExportProcedure:        exports,
		metricsPath:                             scrapes,
	}
}

func (s *Server) limitsOf(path string) *Limits {
	switch {
	case s.limits[path] != nil:
		return s.limits[path]
	case strings.HasPrefix(path, downloadsPath):
		return downloads
	case strings.HasPrefix(path, reflectionPath):
		return reflections
	}
	return lookups
}

// bound returns the context of a call.
func (l *Limits) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.Stream && l.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, cmp.Or(l.Timeout, answerTimeout))
}

func (l *Limits) tooLarge() error {
	return pb.Refuse(pb.Reason_REASON_LIMIT, "the request is too large: %s may have %d bytes", l.Name, l.MaxBody)
}

// Overloaded returns the refusal of a server that has no room now.
func Overloaded(retryAfter time.Duration, message string) error {
	return &pb.Refusal{Reason: pb.Reason_REASON_OVERLOADED, Message: message, RetryAfterMs: retryAfter.Milliseconds()}
}
