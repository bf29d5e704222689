// Package dial opens TCP connections so that neither a slow name server nor an outage costs more time than it must.
package dial

import (
	"context"
	"net"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/socket"
)

// RedialEvery is how often a dial that gets no reply is tried afresh.
const RedialEvery = 3 * time.Second

// Limit leaves time for a second name server, and for a name's second address.
const Limit = 30 * time.Second

// Func opens one connection.
type Func = func(ctx context.Context, network, address string) (net.Conn, error)

// keepAlive finds a lost connection in 6 s, times the slowdown, while it has nothing to send, as during a long poll.
// The keeper's kernel answers, so a busy keeper passes.
func keepAlive(slowdown time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: slowdown * 3 * time.Second, Interval: slowdown * time.Second, Count: 3}
}

// Promptly gives one dial all the time that ctx has, as a slow name server may need.
// TCP repeats a lost greeting ever more rarely, so brief dials run beside it, and find the end of an outage sooner.
func Promptly(ctx context.Context, dial Func, slowdown time.Duration, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan net.Conn)
	offer := func(limited context.Context) error {
		conn, err := dial(limited, network, address)
		if err != nil {
			return err
		}
		select {
		case won <- conn:
		case <-ctx.Done():
			_ = conn.Close()
		}
		return nil
	}
	failed := make(chan error, 1)
	go func() {
		if err := offer(ctx); err != nil {
			failed <- err
		}
	}()
	redial := time.NewTimer(retry.Jitter(slowdown * RedialEvery))
	defer redial.Stop()
	for {
		select {
		case conn := <-won:
			if tcp, ok := conn.(*net.TCPConn); ok {
				_ = tcp.SetKeepAliveConfig(keepAlive(slowdown)) // without it, pings find the loss later
			}
			return conn, nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-redial.C:
			redial.Reset(slowdown * RedialEvery)
			go func() {
				brief, cancel := context.WithTimeout(ctx, RedialEvery)
				defer cancel()
				_ = offer(brief) // the first dial says why all have failed
			}()
		}
	}
}

// Patiently is Promptly for a server, which gives a dial Limit.
func Patiently(ctx context.Context, dial Func, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, Limit)
	defer cancel()
	conn, err := Promptly(ctx, dial, 1, "tcp", address)
	return socket.Quiet(conn), err
}
