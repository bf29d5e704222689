package relay_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// slowUplink needs 33 s for a mebibyte, which is longer than any other request may take.
type slowUplink struct{ net.Conn }

func (c slowUplink) Write(bytes []byte) (int, error) {
	time.Sleep(time.Duration(len(bytes)) * 33 * time.Second >> 20)
	return c.Conn.Write(bytes)
}

func TestALargeOrderArrivesOverASlowLink(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, address)
		return slowUplink{conn}, err
	}
	var orders sync.WaitGroup
	defer orders.Wait()
	for _, direct := range []bool{false, true} {
		n, module := newNetwork(t, keepertest.Options{}, 2), wasmtest.Largest()
		operator := n.AsOperator()
		operator.Client = get(client.New(n.file(), client.Options{Dial: dial, Direct: direct}))
		t.Cleanup(operator.Client.Close)
		orders.Go(func() {
			_, err := operator.ChangeParams(t.Context(), func(p *pb.Params) ([]byte, error) {
				p.Puzzle = puzzle.ModuleKind(module)
				return module, nil
			})
			if err != nil {
				t.Errorf("with direct %t: %v", direct, err)
			}
		})
	}
}
