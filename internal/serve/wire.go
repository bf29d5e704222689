package serve

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var codes = map[pb.Reason]connect.Code{
	pb.Reason_REASON_MALFORMED:     connect.CodeInvalidArgument,
	pb.Reason_REASON_BAD_SIGNATURE: connect.CodeUnauthenticated,
	pb.Reason_REASON_BAD_PROOF:     connect.CodeInvalidArgument,
	pb.Reason_REASON_UNFUNDED:      connect.CodeFailedPrecondition,
	pb.Reason_REASON_TOO_EARLY:     connect.CodeFailedPrecondition,
	pb.Reason_REASON_TOO_LATE:      connect.CodeFailedPrecondition,
	pb.Reason_REASON_NOT_SEALED:    connect.CodeFailedPrecondition,
	pb.Reason_REASON_DRIFTED:       connect.CodeFailedPrecondition,
	pb.Reason_REASON_NOT_FOUND:     connect.CodeNotFound,
	pb.Reason_REASON_CONFLICT:      connect.CodeAlreadyExists,
	pb.Reason_REASON_LIMIT:         connect.CodeOutOfRange,
	pb.Reason_REASON_OVERLOADED:    connect.CodeResourceExhausted,
	pb.Reason_REASON_OUTDATED:      connect.CodeFailedPrecondition,
	pb.Reason_REASON_WRONG_KEY:     connect.CodePermissionDenied,
	pb.Reason_REASON_UNAVAILABLE:   connect.CodeUnavailable,
}

// wireError gives an error its status code, with the refusal as its detail.
func (s *Server) wireError(err error) error {
	if _, sent := errors.AsType[*connect.Error](err); sent || err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	refusal := s.refusalOf(err)
	wire := connect.NewError(codes[refusal.GetReason()], refusal)
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		wire.AddDetail(detail)
	}
	if ms := refusal.GetRetryAfterMs(); ms > 0 {
		wire.Meta().Set("Retry-After", strconv.FormatInt((ms+999)/1000, 10))
	}
	return wire
}

var (
	errUnknownCall = pb.Refuse(pb.Reason_REASON_MALFORMED, "the server does not know this call, so it runs another version of Assay")
	errEnded       = &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: "the call ended before it had an answer"}
)

// refusalOf returns what a client is told of an error.
func (s *Server) refusalOf(err error) *pb.Refusal {
	if refusal, ok := errors.AsType[*pb.Refusal](err); ok {
		return refusal
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return errEnded
	}
	s.config.Logger.Error("could not answer a request", "reason", err)
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: "this server could not read its record; its log says why"}
}

// Refuse answers a request that no Connect handler has taken, in Connect's form.
func (s *Server) Refuse(w http.ResponseWriter, r *http.Request, refusal error) {
	// This fails only if the client has gone.
	_ = errorWriter.Write(w, r, s.wireError(refusal))
}

var errorWriter = connect.NewErrorWriter()

// interceptor runs every call of Connect, and takes the room for its answer.
type interceptor struct{ *Server }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = i.run(request.Spec().Procedure, func() error {
			response, err = next(ctx, request)
			if err != nil {
				return err
			}
			return callOf(ctx).holdAnswer(response.Any().(proto.Message))
		})
		return response, i.wireError(err)
	}
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		// Without this, nginx holds messages back until its buffer is full.
		conn.ResponseHeader().Set("X-Accel-Buffering", "no")
		defer ExpectEnd(ctx)
		return i.wireError(i.run(conn.Spec().Procedure, func() error { return next(ctx, conn) }))
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// run guards, counts and times one call.
func (s *Server) run(procedure string, handle func() error) error {
	start := time.Now()
	err := panics.Catch(func() error { return s.config.Guard(procedure, handle) })
	s.metrics.observe(procedure, err, time.Since(start))
	return err
}
