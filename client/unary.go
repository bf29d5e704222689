package client

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/wire/envelope"
)

// plainCaller returns a caller that sends to its context's endpoint, and reads answers of up to limit bytes.
// It uses frames, or else Connect. Its error is a *pb.Refusal only if the endpoint has refused the call.
func plainCaller(limit int) envelope.Caller {
	overHTTP := &connectCaller{limit: limit}
	return func(ctx context.Context, procedure string, request, response proto.Message) error {
		framed, err := endpointOf(ctx).open(ctx)
		switch {
		case err != nil:
			return err
		case framed == nil:
			return overHTTP.call(ctx, procedure, request, response)
		}
		return framed.Call(ctx, procedure, request, response, int64(limit))
	}
}

// connectCaller makes any unary call by Connect. An empty message stands for every type, with all fields unknown to it.
type connectCaller struct {
	limit int
	// clients has a *connectClient for each procedure that has been called.
	clients sync.Map
}

type connectClient = connect.Client[emptypb.Empty, emptypb.Empty]

func (c *connectCaller) call(ctx context.Context, procedure string, request, response proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	untyped := new(emptypb.Empty)
	untyped.ProtoReflect().SetUnknown(encoded)
	answer, err := c.clientOf(procedure).CallUnary(ctx, connect.NewRequest(untyped))
	if connect.IsWireError(err) {
		return refusalOf(err)
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(answer.Msg.ProtoReflect().GetUnknown(), response)
}

func (c *connectCaller) clientOf(procedure string) *connectClient {
	client, found := c.clients.Load(procedure)
	if !found {
		client = connect.NewClient[emptypb.Empty, emptypb.Empty](boundEndpoint{}, anyEndpoint+procedure, serviceOptions, connect.WithReadMaxBytes(c.limit))
		c.clients.Store(procedure, client)
	}
	return client.(*connectClient)
}
