package client

import (
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lane is the connections of one protocol to an endpoint. Packets may stop on those and still pass on
// the others, so a late call is judged by its own lane alone: by the bytes that arrive and the probes that are answered there.
type lane struct {
	endpoint *endpoint
	// overHTTP is set for the connections of HTTP. The other lane is the connection of frames, or a dial that may bring one.
	overHTTP bool
}

var callOverHTTP envelope.Caller = func(ctx context.Context, procedure string, request, response proto.Message) error {
	return callByConnect(ctx, procedure, request, response, maxAnswer)
}

// lane returns the one that the attempt's request has taken, or waits for.
func (a *attempt) lane() lane { return lane{a.endpoint, a.overHTTP.Load()} }

// connected reports whether a connection has finished its handshake, and is still open.
func (l lane) connected() bool {
	e := l.endpoint
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.connectedLocked() && (!l.overHTTP || len(e.connections) > 0)
}

// heardAt returns when a byte last arrived.
func (l lane) heardAt() time.Time {
	return l.endpoint.born.Add(time.Duration(l.endpoint.heardAt(l.overHTTP).Load()))
}

// heardSince reports whether the lane is connected, and has carried a byte since a time.
func (l lane) heardSince(start time.Time) bool { return l.heardAt().After(start) && l.connected() }

// socket returns the connection about which the kernel can be asked, or nil.
func (l lane) socket() net.Conn {
	conn := l.endpoint.socket.Load()
	if conn == nil || l.overHTTP {
		return nil
	}
	return *conn
}

// ping asks for a sign of life, and does not wait. In frames that costs the server next to nothing.
func (l lane) ping(ctx context.Context) {
	if framed := l.endpoint.frames(); framed != nil && !l.overHTTP {
		framed.Ping()
		return
	}
	go l.probe(ctx) //nolint:errcheck // any byte that it brings is the sign
}

// test times a probe. It replaces connections that have died in silence, as when a NAT forgets them: if nothing arrives
// within limit, the server is probed on a new one, and must answer there first. So a busy server or a full link loses none.
func (l lane) test(ctx context.Context, limit time.Duration) (roundTrip time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	start, replaced := time.Now(), make(chan bool, 1)
	silent := func() bool { return ctx.Err() == nil && !l.heardAt().After(start) && !tcp.HasUnread(l.socket()) }
	late := time.AfterFunc(limit, func() { replaced <- silent() && l.replaceIf(ctx, silent) })
	_ = l.probe(ctx) // any failure shows in the calls
	cancel()
	if !late.Stop() && <-replaced {
		return time.Duration(l.endpoint.handshakeTook.Load())
	}
	return time.Since(start)
}

// replaceIf gives the endpoint a new connection, if the server answers on it and the old ones are still silent.
func (l lane) replaceIf(ctx context.Context, silent func() bool) bool {
	scout := l.endpoint.cluster.newEndpoint(l.endpoint.target)
	defer scout.hangUp()
	err := lane{endpoint: scout}.probe(ctx)
	if err != nil && !errors.Is(err, errNotReady) || !silent() {
		return false
	}
	l.endpoint.takeOver(&scout.link)
	return true
}

// probe asks for the endpoint's status, which it gives without the log. It returns errNotReady if the status says so.
func (l lane) probe(ctx context.Context) error {
	e, caller := l.endpoint, callPlainly
	if l.overHTTP {
		caller = callOverHTTP
	}
	status, err := caller.GetStatus(e.bind(ctx), new(pb.GetStatusRequest))
	e.cluster.learn(status.GetRoster())
	switch {
	case err != nil && !isRefusal(err):
		return err
	case Serves(status) || pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED:
		return nil
	}
	return errNotReady
}
