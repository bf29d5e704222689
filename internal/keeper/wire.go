package keeper

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/disk"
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
	pb.Reason_REASON_UNAVAILABLE:   connect.CodeUnavailable,
}

var errHalting = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is halting")

// wireError gives an error its status code, with the refusal as its detail.
func (k *Keeper) wireError(err error) error {
	if _, sent := errors.AsType[*connect.Error](err); sent || err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	refusal, ok := errors.AsType[*pb.Refusal](err)
	if !ok {
		k.log.Error("could not answer a request", "reason", err)
		refusal = &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: "this keeper could not read its record; its log says why"}
	}
	wire := connect.NewError(codes[refusal.GetReason()], refusal)
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		wire.AddDetail(detail)
	}
	if ms := refusal.GetRetryAfterMs(); ms > 0 {
		wire.Meta().Set("Retry-After", strconv.FormatInt((ms+999)/1000, 10))
	}
	return wire
}

// vet passes on the error of a read, and halts the keeper if it is damage on
// disk. Once the ledger has failed, no read can be trusted.
func (k *Keeper) vet(err error) error {
	if _, corrupt := errors.AsType[*disk.CorruptError](err); corrupt {
		select {
		case k.halts <- err:
		default:
		}
		return errHalting
	}
	if k.core.Broken() {
		return errHalting
	}
	return err
}

// interceptor vets, counts and times every call.
type interceptor struct{ *Keeper }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		v := visitOf(ctx)
		err = i.call(v, request.Spec(), func() error {
			if response, err = next(ctx, request); err != nil {
				return err
			}
			return i.holdAnswer(v, int64(proto.Size(response.Any().(proto.Message))))
		})
		return response, err
	}
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return i.call(visitOf(ctx), conn.Spec(), func() error { return next(ctx, conn) })
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i interceptor) call(v *visit, spec connect.Spec, handle func() error) (err error) {
	start := time.Now()
	defer func() {
		// The HTTP server would recover too, but would log it among its routine noise.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked: %v\n%s", spec.Procedure, cause, debug.Stack())
		}
		i.metrics.observe(spec.Procedure, err, time.Since(start))
		err = i.wireError(err)
	}()
	return v.explain(i.vet(handle()))
}

// holdAnswer bounds the memory of clients that ask for much and read nothing.
func (i interceptor) holdAnswer(v *visit, size int64) error {
	if size <= smallAnswer {
		return nil
	}
	_, err := v.take(i.limits.answers, size)
	return err
}

// binaryCodec is protobuf less unknown fields, which no signature covers and
// which would otherwise let anyone pad the log.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (binaryCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message.(proto.Message))
}
