package operator

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// upgradedKeeper stands for a network that ran under rules 3 for long enough to forget the order "gift" of epoch 1.
type upgradedKeeper struct {
	api.UnimplementedNodeServiceHandler
	api.UnimplementedRecordServiceHandler
	api.UnimplementedOperatorServiceHandler
	orders atomic.Int32
}

const lastOldEpoch = protocol.OrderEpochs + 5

func (*upgradedKeeper) GetSettings(context.Context, *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return &pb.GetSettingsResponse{Epoch: &pb.Epoch{Number: lastOldEpoch + 1, Version: protocol.Version}}, nil
}

func (*upgradedKeeper) GetEpoch(_ context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return &pb.GetEpochResponse{Epoch: &pb.Epoch{Number: r.GetEpoch(), Rules: protocol.Version3}}, nil
}

func (*upgradedKeeper) Export(_ context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	after := &pb.Checkpoint{Epoch: r.GetEpoch() + 1}
	if r.GetEpoch() <= protocol.OrderEpochs {
		after.Orders = []*pb.PastOrder{{Id: "gift", Epoch: 1}}
	}
	return stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_After{After: after}})
}

func (*upgradedKeeper) GetAccount(context.Context, *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return &pb.GetAccountResponse{Account: new(pb.Account)}, nil
}

func (k *upgradedKeeper) PostOrder(context.Context, *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	k.orders.Add(1)
	return new(pb.PostOrderResponse), nil
}

func TestAnIDThatRules3ForgotIsRefusedBeforeTheRecall(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	k, mux, signer := new(upgradedKeeper), http.NewServeMux(), protocol.Signer{Key: ledgertest.Key("keeper")}
	mux.Handle(api.NewNodeServiceHandler(k))
	mux.Handle(api.NewRecordServiceHandler(k))
	mux.Handle(api.NewOperatorServiceHandler(k))
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: pkitest.Identity(authority, 1, signer.Key).APIConfig().Certificates}
	server.StartTLS()
	defer server.Close()
	at := server.Listener.Addr().String()
	c, err := client.New(&pb.Network{Keepers: []*pb.Keeper{{Id: 1, Address: at, PeerAddress: at, Key: signer.Public()}}}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	o, rows := Operator{Client: c, Signer: signer}, []weights.Amount{{Key: signer.Public(), Amount: 7}}
	_, err = o.Transfer(t.Context(), "gift", rows, Credit)
	if pb.ReasonOf(err) != pb.Reason_REASON_TOO_LATE || !strings.Contains(err.Error(), "assay recall") || k.orders.Load() != 0 {
		t.Errorf("the forgotten ID gives %v, and %d orders", err, k.orders.Load())
	}
	if _, err := o.Transfer(t.Context(), "new", rows, Credit); err != nil || k.orders.Load() != 1 {
		t.Errorf("a new ID gives %v, and %d orders", err, k.orders.Load())
	}
}
