package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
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

func (l lane) other() lane { return lane{l.endpoint, !l.overHTTP} }

// connected reports whether a connection has finished its handshake, and is still open.
func (l lane) connected() bool {
	e := l.endpoint
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.connectedLocked() && (!l.overHTTP || len(e.connections) > 0)
}

// quietFor returns how long nothing has arrived.
func (l lane) quietFor() time.Duration {
	return time.Since(l.endpoint.born) - time.Duration(l.endpoint.heardAt(l.overHTTP).Load())
}

// heardSince reports whether the lane is connected, and has carried a byte since a time.
func (l lane) heardSince(start time.Time) bool {
	return l.quietFor() < time.Since(start) && l.connected()
}

// examine returns once the endpoint has answered on this lane or failed, with errNotReady if it says so.
// Of a lane that is being dialled it asks no more than the handshake.
func (l lane) examine(ctx context.Context) error {
	e, caller := l.endpoint, callPlainly
	if l.overHTTP {
		caller = callOverHTTP
	}
	// A failed dial fails the call by itself.
	switch {
	case l.connected():
		if ready, err := e.probeBy(ctx, caller); err == nil && !ready {
			return errNotReady
		}
	case l.overHTTP:
		_ = e.await(ctx, onlyHTTP, func() bool { return e.connectedLocked() && len(e.connections) > 0 })
	default:
		_, _ = e.open(ctx)
	}
	return nil
}

// hangUp ends the lane's calls. It ends the other lane's too, unless that has been heard since a time.
func (l lane) hangUp(silentSince time.Time) {
	e, spare := l.endpoint, l.other().heardSince(silentSince)
	e.mu.Lock()
	defer e.mu.Unlock()
	if l.overHTTP || !spare {
		e.closeHTTPLocked()
	}
	if !l.overHTTP || !spare {
		e.closeFramesLocked()
	}
}
