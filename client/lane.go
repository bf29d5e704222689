package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lane is the connections of one protocol to an endpoint. Packets may stop on those and
// still pass on the others, so a late call is judged by the bytes that arrive on its own.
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

var never time.Time

// facts returns what the schedule goes by.
func (l lane) facts() schedule.Server[*endpoint] {
	e := l.endpoint
	e.mu.Lock()
	defer e.mu.Unlock()
	return schedule.Server[*endpoint]{
		ID: e, Accepted: e.dialling != nil && e.dialling.acceptedAt.Load() != nil,
		Connected:   e.connectedLocked() && (!l.overHTTP || len(e.connections) > 0),
		ConnectedAt: e.connectedAt, Handshake: e.handshakeTook, FaultAt: *cmp.Or(e.faultAt.Load(), &never),
		HeardAt: e.heard.timeOf(e.heard.on(l.overHTTP)), BulkAt: e.heard.timeOf(&e.heard.segment),
	}
}

// redial gives the endpoint a new connection, if the server answers on it while the lane stays silent. So a busy server or a full link loses none.
func (l lane) redial() {
	e, start := l.endpoint, time.Now()
	last := e.redialledAt.Load()
	if last != nil && start.Sub(*last) < schedule.RedialEvery || !e.redialledAt.CompareAndSwap(last, &start) {
		return // another call has just done so
	}
	fresh := e.cluster.newEndpoint(e.target)
	fresh.use()
	defer fresh.release()
	err := fresh.probe(schedule.RedialEvery)
	if (err == nil || errors.Is(err, errNotReady)) && l.facts().HeardAt.Before(start) {
		e.takeOver(&fresh.link)
	}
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
