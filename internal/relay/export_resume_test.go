package relay_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// shortConn ends once it has read so many bytes.
type shortConn struct {
	net.Conn
	left int
	cuts *atomic.Int64
}

func (c *shortConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		c.cuts.Add(1)
		_ = c.Close()
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

func exportOverShortConnections(t *testing.T, file *pb.Network, direct bool, connectionBytes int) ([]*pb.ExportResponse, int64, error) {
	var cuts atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &shortConn{conn, connectionBytes, &cuts}, nil
	}
	c := get(client.New(file, client.Options{Direct: direct, Dial: dial, Patience: 5 * time.Second}))
	got, err := exportThrough(t.Context(), c, 1)
	c.Close()
	return got, cuts.Load(), err
}

func TestAnExportOutlastsItsConnections(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const connectionBytes = 96 << 10
	n := newNetwork(t, keepertest.Options{Hosts: 150}, 1)
	e := n.Seal(n.Hosts...)
	// One post at a time keeps every entry smaller than a connection.
	for _, h := range n.Hosts {
		n.Open(e, h)
	}
	for _, h := range n.Hosts {
		n.Vote(e, h)
	}
	n.RunTo(2, pb.Phase_PHASE_WORK)
	wantWholeExports(t, n, connectionBytes)
}

func TestAnExportGoesOnInsideAMessageThatOutlastsEveryConnection(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, order := newNetwork(t, keepertest.Options{}, 1), &pb.Order{Id: "long", Epoch: 1}
	for i := range 3000 {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: n.NewHost(fmt.Sprint("payee-", i)).Public(), Credit: 1})
	}
	get(n.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: n.Operator.Order(order)}))
	n.Play()
	wantWholeExports(t, n, proto.Size(order)/2)
}

func wantWholeExports(t *testing.T, n *network, connectionBytes int) {
	whole := get(exportThrough(t.Context(), n.Client, 1))
	for _, direct := range []bool{true, false} {
		got, cuts, err := exportOverShortConnections(t, n.file(), direct, connectionBytes)
		if cuts < 2 || !slices.EqualFunc(got, whole, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) {
			t.Errorf("direct %v: after %d cuts the export has %d of %d items, and the error %v", direct, cuts, len(got), len(whole), err)
		}
	}
}
