package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Retryable reports whether the same request may succeed later.
func Retryable(err error) bool {
	reason := pb.ReasonOf(err)
	return reason == pb.Reason_REASON_UNAVAILABLE || reason == pb.Reason_REASON_OVERLOADED
}

// refusalFor turns an attempt's error into a refusal, or into the caller's own error.
func (a *attempt) refusalFor(caller context.Context, err error) error {
	e := a.endpoint
	switch {
	case err == nil:
		return nil
	case caller.Err() != nil:
		return caller.Err()
	case errors.Is(err, errKeeperGone):
		return err
	case a.ctx.Err() != nil:
		return e.unavailable(context.Cause(a.ctx))
	}
	refusal := refusalOf(err)
	// Only a faulty server refuses with no reason, and callers would take that for an error of their own.
	if reason := refusal.GetReason(); reason != pb.Reason_REASON_UNAVAILABLE && reason != pb.Reason_REASON_UNSPECIFIED {
		return refusal
	}
	return e.unavailable(refusal)
}

func (e *endpoint) unavailable(cause error) error {
	refusal, _ := errors.AsType[*pb.Refusal](cause)
	return &pb.Refusal{
		Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: refusal.GetRetryAfterMs(),
		Message: fmt.Sprintf("%s at %s is unavailable: %v", e.name(), e.address, cause),
	}
}

// isRefusal reports whether an error is a refusal itself. A wrapped one is a check that failed here, and is no server's word.
func isRefusal(err error) bool {
	_, is := err.(*pb.Refusal) //nolint:errorlint // as said above
	return is
}

// refusalOf returns the refusal that a keeper sent, or the nearest one to an
// error from the layers below it.
func refusalOf(err error) *pb.Refusal {
	if isRefusal(err) {
		refusal, _ := errors.AsType[*pb.Refusal](err)
		return refusal
	}
	if errors.Is(err, frames.ErrTooLarge) {
		return &pb.Refusal{Reason: pb.Reason_REASON_LIMIT, Message: err.Error()}
	}
	if wire, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range wire.Details() {
			value, _ := detail.Value() // a detail of an unknown type is no refusal
			if refusal, ok := value.(*pb.Refusal); ok {
				return refusal
			}
		}
	}
	reason := pb.Reason_REASON_UNAVAILABLE
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		if connect.IsWireError(err) { // otherwise the answer was cut short
			reason = pb.Reason_REASON_MALFORMED
		}
	case connect.CodeResourceExhausted:
		reason = pb.Reason_REASON_LIMIT
	case connect.CodeUnimplemented:
		return &pb.Refusal{
			Reason:  pb.Reason_REASON_MALFORMED,
			Message: fmt.Sprintf("the keeper does not know this call, so it runs another version of Assay: %v", err),
		}
	}
	return &pb.Refusal{Reason: reason, Message: strings.TrimPrefix(err.Error(), "unavailable: ")}
}
