package client

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

const promptReturn = tcp.RedialEvery + time.Second

// returnAfterOutage returns how long a client takes to be served after an outage, in which every dial goes as given.
func returnAfterOutage(t *testing.T, inOutage func(context.Context) (net.Conn, error)) time.Duration {
	network, mocks := startMocks(t, 3)
	endsAt := time.Now().Add(20 * time.Second)
	c, _ := newClient(t, network, mocks, Options{Patience: time.Minute, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		if time.Now().Before(endsAt) {
			return inOutage(ctx)
		}
		return dialMocks(mocks)(ctx, kind, address)
	}})
	if err := claim(t, c); err != nil {
		t.Fatal(err)
	}
	return time.Since(endsAt)
}

func TestAClientIsBackSoonAfterAnOutageThatDroppedItsDials(t *testing.T) {
	virtual(t, func(t *testing.T) {
		took := returnAfterOutage(t, func(ctx context.Context) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if took > promptReturn {
			t.Errorf("it was served %v after the outage", took)
		}
	})
}

func TestKnownIssueDialsThatAForwarderAcceptedOutlastAnOutage(t *testing.T) {
	virtual(t, func(t *testing.T) {
		took := returnAfterOutage(t, func(context.Context) (net.Conn, error) {
			near, forwarder := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, forwarder) }()
			return near, nil
		})
		knownbug.Want(t, took <= promptReturn, "it was served %v after the outage", took)
	})
}
