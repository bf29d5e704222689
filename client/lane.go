package client

import (
	"context"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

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
