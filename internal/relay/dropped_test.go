package relay_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/relay"
)

// forgettable is a connection that a firewall may forget.
type forgettable struct {
	net.Conn
	forgotten *atomic.Bool
	closed    chan<- struct{}
}

func (c forgettable) Write(p []byte) (int, error) {
	if c.forgotten.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c forgettable) Read(p []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(p); err != nil || !c.forgotten.Load() {
			return size, err
		}
	}
}

func (c forgettable) Close() error {
	select {
	case c.closed <- struct{}{}:
	default:
	}
	return c.Conn.Close()
}

func TestARelayClosesADeadConnectionBeforeAPingWould(t *testing.T) {
	t.Parallel()
	n, closed := newNetwork(t, keepertest.Options{}, 0), make(chan struct{})
	var forgotten atomic.Bool
	n.addRelayAt(listen(), relay.Config{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, address)
		if err != nil || forgotten.Load() {
			return conn, err
		}
		return forgettable{conn, &forgotten, closed}, nil
	}})
	n.connect(n.file(), n.address(1), false)
	time.Sleep(time.Second) // for a probe
	forgotten.Store(true)
	select {
	case <-closed:
	case <-time.After(18 * time.Second):
		t.Error("it keeps every connection")
	}
}
