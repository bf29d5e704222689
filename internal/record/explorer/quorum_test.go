package explorer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAShownVerdictOutlastsTheQuorum(t *testing.T) {
	t.Parallel()
	const page = "/epochs/1/hosts/host-0"
	s := newSite(t, keepertest.Options{Keepers: 3})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the verdict is shown", func() bool { return strings.Contains(textOf(s.fetch(page)), "128 valid") })
	survivor := s.Leader().GetKeeper()
	s.Stop(survivor%3 + 1)
	s.Stop((survivor+1)%3 + 1)
	s.Until("the quorum is missed", func() bool { return strings.Contains(textOf(s.fetch("/")), "No quorum") })
	s.expect(page, http.StatusOK, "No quorum", "✓ passed")
	s.expect("/", http.StatusServiceUnavailable, "Decided in epoch 1", "3 passed")
	s.Stop(survivor)
	s.expect("/epochs/1", http.StatusServiceUnavailable, "Decided in epoch 1", "3 passed")
}

// freezer lets connections to some addresses hang, as those of a paused process do.
type freezer struct{ frozen sync.Map }

type frozenConn struct {
	net.Conn
	hangs  func() bool
	closed chan struct{}
	close  func()
}

func (c frozenConn) Write(data []byte) (int, error) {
	if c.hangs() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c frozenConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.hangs() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return n, err
}

func (c frozenConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func (f *freezer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	hangs := func() bool {
		_, frozen := f.frozen.Load(address)
		return frozen
	}
	if hangs() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return frozenConn{conn, hangs, closed, sync.OnceFunc(func() { close(closed) })}, nil
}

func TestSettledPagesOpenWhileMostKeepersHang(t *testing.T) {
	t.Parallel()
	s, f := newSite(t, keepertest.Options{Keepers: 5}), new(freezer)
	s.Play()
	s.Until("all keepers have the epoch", func() bool {
		return !slices.ContainsFunc(s.Client.Keepers(), func(k *pb.Keeper) bool { return s.Status(k.GetId()).GetEpoch().GetNumber() < 2 })
	})
	c, err := client.New(s.Network, client.Options{Dial: f.dial})
	s.must(c, err)
	defer c.Close()
	s.x = New(t.Context(), c)
	s.expect("/epochs", http.StatusOK, "Epoch 1")
	// The keeper that the explorer reads from is among those that hang.
	home := s.x.record.head().status.GetKeeper()
	for _, k := range c.Keepers() {
		if (k.GetId()+5-home)%5 < 3 {
			f.frozen.Store(k.GetAddress(), true)
			s.Stop(k.GetId())
		}
	}
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "128 valid")
	s.expect("/epochs", http.StatusOK, "No quorum", "Epoch 1 4 4")
	s.expect("/epochs/1", http.StatusOK, "4 passed")
	s.expect(fmt.Sprintf("/hosts/%x", s.Hosts[0].Public()), http.StatusOK, "Epoch 1 ✓ passed")
	s.expect("/search?q=host-0", http.StatusOK, "1 to 1 of 1")
}
