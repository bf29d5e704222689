package relay

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/version"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// plainService is the keepers' own API at a relay, for tools such as curl. Its answers are unsigned.
type plainService struct {
	envelope.Caller
	relay *Relay
}

// callPlainly makes a call a question, and returns the answer without its signature.
func (r *Relay) callPlainly(ctx context.Context, procedure string, request, response proto.Message) error {
	question, err := envelope.NewQuestion(procedure, request)
	if err != nil {
		return err
	}
	// Only a keeper knows whether the host had the name in that epoch, or got it later and may lose it.
	if about, ok := request.(interface{ GetHost() string }); ok {
		if _, isKey := protocol.ParseKey(protocol.CanonicalHost(about.GetHost())); !isKey {
			serve.KeepOutOfCaches(ctx)
		}
	}
	reply, err := r.ask(ctx, question, everyList)
	if err != nil {
		return err
	}
	return envelope.Read(reply.GetAnswer(), reply.GetAttestation(), response)
}

// GetStatus is the relay's own, by which clients tell whether it serves. Its keeper is 0.
func (p plainService) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	now := p.relay.state.Load()
	return &pb.GetStatusResponse{
		Ready: now.trouble == "", Waiting: now.trouble, Epoch: now.epoch, NetworkId: p.relay.networkID(), Version: version.String(),
		NewestRules: protocol.Version,
	}, nil
}

// StreamFacts starts with an empty message, as a keeper does.
func (p plainService) StreamFacts(ctx context.Context, request *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	if err := stream.Send(new(pb.StreamFactsResponse)); err != nil {
		return err
	}
	for cursor := request.GetCursor(); ; {
		next, err := p.NextFacts(ctx, &pb.StreamFactsRequest{Cursor: cursor})
		if err != nil {
			return err
		}
		if len(next.GetFacts()) == 0 {
			continue
		}
		if err := stream.Send(next); err != nil || request.GetOnce() {
			return err
		}
		cursor += uint64(len(next.GetFacts()))
	}
}

func (p plainService) Export(ctx context.Context, request *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	send := serve.InPieces(request, stream.Send)
	for message, err := range p.relay.exporter.ExportMessages(ctx, request) {
		if err != nil {
			return err
		}
		if err := send(message); err != nil {
			return err
		}
	}
	return nil
}
