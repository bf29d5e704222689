package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// modelKeeper serves a real ledger to the operator's tools, in virtual time.
type modelKeeper struct {
	api.UnimplementedNodeServiceHandler
	api.UnimplementedRecordServiceHandler
	api.UnimplementedOperatorServiceHandler

	n *ledgertest.Net
	// beforeRead, if set, is told of each account that is asked for.
	beforeRead func(host string)
	// accountCalls counts the calls of GetAccounts.
	accountCalls atomic.Int64
	// aroundOrder, if set, decides whether and when each order is posted. Its error is the answer.
	aroundOrder func(post func()) error
	// dealer, if set, takes part in a change of keepers.
	dealer *dealer
	// roster and nextRoster are those of the settings.
	roster, nextRoster *pb.Roster
}

func answerOf(err error) error {
	refusal, refused := errors.AsType[*pb.Refusal](err)
	if !refused {
		return err
	}
	wire := connect.NewError(connect.CodeFailedPrecondition, refusal)
	detail, _ := connect.NewErrorDetail(refusal)
	wire.AddDetail(detail)
	return wire
}

func (k *modelKeeper) GetSettings(_ context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	v := k.n.Open()
	first, others := v.PastOrders(r.GetOrderId())
	return &pb.GetSettingsResponse{Epoch: v.Summary(), Index: v.Index(), Order: first, OtherOrders: others, Roster: k.roster, NextRoster: k.nextRoster}, nil
}

func (k *modelKeeper) GetAccount(_ context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	if k.beforeRead != nil {
		k.beforeRead(r.GetHost())
	}
	if a := k.n.Open().Account(r.GetHost()); a != nil {
		return &pb.GetAccountResponse{Account: a}, nil
	}
	return nil, answerOf(pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no account"))
}

func (k *modelKeeper) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	k.accountCalls.Add(1)
	all := new(pb.GetAccountsResponse)
	for _, host := range r.GetHosts() {
		one, err := k.GetAccount(ctx, &pb.GetAccountRequest{Host: host})
		if err != nil {
			return nil, err
		}
		all.Accounts = append(all.Accounts, one.GetAccount())
	}
	return all, nil
}

func (k *modelKeeper) ListAccounts(_ context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	var owner *pb.Account
	accounts := k.n.Open().Earners(bank.Range{})
	if r.GetOwner() != "" {
		owner, accounts = k.n.Open().Owner(r.GetOwner()), k.n.Open().Machines(r.GetOwner(), protocol.Key{})
	}
	return &pb.ListAccountsResponse{Owner: owner, Accounts: slices.Collect(accounts)}, nil
}

func (k *modelKeeper) PostOrder(_ context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	var result ledger.Result
	post := func() { result = k.n.Post(&pb.Command{Kind: &pb.Command_Order{Order: r.GetOrder()}}) }
	if k.aroundOrder == nil {
		post()
	} else if err := k.aroundOrder(post); err != nil {
		return nil, answerOf(err)
	}
	return &pb.PostOrderResponse{Repeated: !result.Changes, Short: result.Short}, answerOf(result.Err)
}

// pipes is a listener in memory.
type pipes struct {
	net.Listener
	far     chan net.Conn
	closing sync.Once
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p.far <- far
	return near, nil
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.far; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error {
	p.closing.Do(func() { close(p.far) })
	return nil
}

// connect must be called in a bubble of synctest.
func (k *modelKeeper) connect(t *testing.T) *client.Client {
	authority, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	mux, listener := http.NewServeMux(), &pipes{far: make(chan net.Conn)}
	mux.Handle(api.NewNodeServiceHandler(k))
	mux.Handle(api.NewRecordServiceHandler(k))
	mux.Handle(api.NewOperatorServiceHandler(k))
	server := &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0), TLSConfig: &tls.Config{
		Certificates: pkitest.Identity(authority, 1, pkitest.SigningKey(1)).APIConfig().Certificates,
	}}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	const at = "keeper.invalid:7400"
	c, err := client.New(&pb.Network{Keepers: []*pb.Keeper{{Id: 1, Address: at, PeerAddress: at, Key: pkitest.KeyOf(1)}}}, client.Options{Dial: listener.dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		_ = server.Close()
		time.Sleep(time.Hour)
	})
	return c
}
