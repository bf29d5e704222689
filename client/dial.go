package client

import (
	"context"
	"net"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
)

// redialEvery is how often a dial that gets no reply is tried afresh.
const redialEvery = 3 * time.Second

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// keepAlive finds a lost connection in 6 s, times the slowdown, while it has nothing to send, as during a long poll.
// The keeper's kernel answers, so a busy keeper passes.
func keepAlive(slowdown time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: slowdown * 3 * time.Second, Interval: slowdown * time.Second, Count: 3}
}

// dialPromptly gives one dial all the time that ctx has, as a slow name server may need.
// TCP repeats a lost greeting ever more rarely, so brief dials run beside it, and find the end of an outage sooner.
func dialPromptly(ctx context.Context, dial dialFunc, slowdown time.Duration, network, address string) (net.Conn, error) {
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
	redial := time.NewTimer(retry.Jitter(slowdown * redialEvery))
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
			redial.Reset(slowdown * redialEvery)
			go func() {
				brief, cancel := context.WithTimeout(ctx, redialEvery)
				defer cancel()
				_ = offer(brief) // the first dial says why all have failed
			}()
		}
	}
}
