package client

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/wire/envelope"
)

// plainCaller returns a caller that sends to its context's endpoint, and reads answers of up to limit bytes.
// It uses frames, or else Connect. Its error is a *pb.Refusal only if the endpoint has refused the call.
func plainCaller(limit int) envelope.Caller {
	return func(ctx context.Context, procedure string, request, response proto.Message) error {
		framed, err := endpointOf(ctx).open(ctx)
		switch {
		case err != nil:
			return err
		case framed == nil:
			return callByConnect(ctx, procedure, request, response, limit)
		}
		return framed.Call(ctx, procedure, request, response, int64(limit))
	}
}

// callByConnect makes any unary call over HTTP. An empty message stands for every type, with all fields unknown to it.
func callByConnect(ctx context.Context, procedure string, request, response proto.Message, limit int) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	untyped := new(emptypb.Empty)
	untyped.ProtoReflect().SetUnknown(encoded)
	client := connect.NewClient[emptypb.Empty, emptypb.Empty](boundEndpoint{}, anyEndpoint+procedure, serviceOptions, connect.WithReadMaxBytes(limit))
	answer, err := client.CallUnary(ctx, connect.NewRequest(untyped))
	if connect.IsWireError(err) {
		return refusalOf(err)
	}
	if err != nil {
		return err
	}
	return bounded.Answer.Unmarshal(answer.Msg.ProtoReflect().GetUnknown(), response)
}
