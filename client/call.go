package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The pause after every keeper has failed.
const (
	firstPause = 40 * time.Millisecond
	// longestPause is short because an election ends within a second and hosts' deadlines do not move.
	longestPause = 400 * time.Millisecond
	// longestRedialPause takes its place while no keeper is connected, since each try is then a dial.
	longestRedialPause = 3 * time.Second
)

// Retryable reports whether the same request may succeed later.
func Retryable(err error) bool {
	reason := pb.ReasonOf(err)
	return reason == pb.Reason_REASON_UNAVAILABLE || reason == pb.Reason_REASON_OVERLOADED
}

// Pause waits for half to all of d, so that clients which failed together do
// not return together, and on top of that for as long as refusal asks.
func Pause(ctx context.Context, d time.Duration, refusal error) error {
	asked := retryAfter(refusal)
	timer := time.NewTimer(jitter(d) + asked + rand.N(asked/2+1))
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-timer.C:
		return nil
	}
}

// jitter returns half to all of d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }

func retryAfter(err error) time.Duration {
	refusal, _ := errors.AsType[*pb.Refusal](err)
	return time.Duration(min(max(refusal.GetRetryAfterMs(), 0), attemptLimit.Milliseconds())) * time.Millisecond
}

// nextPause doubles a pause. While overload lasts it grows to several times
// what the keeper asks, or refused requests would use up what capacity there is.
func nextPause(pause time.Duration, err error, connected bool) time.Duration {
	if !connected {
		return min(2*pause, longestRedialPause)
	}
	if pb.ReasonOf(err) != pb.Reason_REASON_OVERLOADED {
		return min(2*pause, longestPause)
	}
	asked := retryAfter(err)
	return min(2*max(pause, asked), max(4*asked, longestPause))
}

// failover runs try on one keeper after another until it gives a final answer
// or patience runs out. Progress, as in a stream, renews the patience.
func (c *Client) failover(ctx context.Context, try func(*endpoint) (progress bool, err error)) error {
	var giveUp time.Time
	pause := firstPause
	timed := func(e *endpoint) error {
		progress, err := try(e)
		if progress || giveUp.IsZero() {
			giveUp, pause = time.Now().Add(c.options.Patience), firstPause
		}
		return err
	}
	for afresh := false; ; {
		err := c.round(timed, afresh)
		if !Retryable(err) || c.only != 0 && !c.patient || time.Now().After(giveUp) {
			return err
		}
		if err := Pause(ctx, pause, err); err != nil {
			return err
		}
		pause = nextPause(pause, err, c.connected())
		afresh = pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE
	}
}

// round tries keepers, each at most once, until one gives a final answer or it is time to pause.
func (c *Client) round(try func(*endpoint) error, afresh bool) (err error) {
	if c.only != 0 {
		e := c.cluster.members.Load().find(c.only)
		if e == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the network has no keeper %d", c.only)
		}
		return try(e)
	}
	var tried []*endpoint
	for e := c.choose(nil, afresh); e != nil; e = c.choose(tried, afresh) {
		established := e.state().established()
		err = try(e)
		if !Retryable(err) {
			break
		}
		// A broken connection says little of its keeper, and a dial will show at once if that is down.
		if established && !e.state().established() {
			continue
		}
		tried = append(tried, e)
		// All keepers feed one log, so if two are overloaded the rest probably are. Each
		// further try then waits its full time, and keepers see no more calls than if it had stayed.
		if pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED && !c.grades.avoid(e.id) {
			break
		}
	}
	return err
}

// call sends a request that a keeper may hold for waitMs before it is late.
func call[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	wait := time.Duration(max(waitMs, 0)) * time.Millisecond
	var answer R
	err := c.failover(ctx, func(e *endpoint) (bool, error) {
		g := c.guard(ctx, e, wait, false)
		defer g.release()
		limited, cancel := context.WithTimeout(g.ctx, wait+attemptLimit)
		defer cancel()
		response, err := send(limited, e)
		err = g.judge(ctx, err)
		if err == nil {
			answer = response
		}
		if err == nil || errors.Is(context.Cause(g.ctx), errLate) {
			c.grades.note(e.id, g.lateness())
		}
		c.observe(Attempt{Keeper: e.id, Request: request, Response: response, Err: err, Start: g.start})
		return false, err
	})
	return answer, err
}

func (c *Client) observe(a Attempt) {
	if c.options.Observe == nil {
		return
	}
	if a.End = time.Now(); a.Err != nil {
		a.Response = nil
	}
	c.options.Observe(a)
}

// judge turns an attempt's error into a refusal and notes the keeper's health.
func (g *guard) judge(caller context.Context, err error) error {
	e := g.keeper
	switch {
	case err == nil:
		e.mark(well)
		return nil
	case caller.Err() != nil:
		return caller.Err()
	case g.ctx.Err() != nil:
		return e.unavailable(context.Cause(g.ctx)) // the guard has noted its health
	}
	refusal := refusalOf(err)
	if refusal.GetReason() != pb.Reason_REASON_UNAVAILABLE {
		e.mark(well)
		return refusal
	}
	if !g.wasEstablished || e.state().established() {
		e.mark(failing)
	}
	return e.unavailable(refusal)
}

func (e *endpoint) unavailable(cause error) error {
	refusal, _ := errors.AsType[*pb.Refusal](cause)
	return &pb.Refusal{
		Reason: pb.Reason_REASON_UNAVAILABLE, RetryAfterMs: refusal.GetRetryAfterMs(),
		Message: fmt.Sprintf("keeper %d at %s is unavailable: %v", e.id, e.address, cause),
	}
}

// refusalOf returns the refusal that a keeper sent, or the nearest one to an
// error from the layers below it.
func refusalOf(err error) *pb.Refusal {
	if wire, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range wire.Details() {
			value, _ := detail.Value() // a detail of an unknown type is no refusal
			if refusal, ok := value.(*pb.Refusal); ok {
				return refusal
			}
		}
	}
	reason := pb.Reason_REASON_UNAVAILABLE
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		if connect.IsWireError(err) { // otherwise the answer was cut short
			reason = pb.Reason_REASON_MALFORMED
		}
	case connect.CodeResourceExhausted:
		reason = pb.Reason_REASON_LIMIT
	case connect.CodeUnimplemented:
		return &pb.Refusal{
			Reason:  pb.Reason_REASON_MALFORMED,
			Message: fmt.Sprintf("the keeper does not know this call, so it runs another version of Assay: %v", err),
		}
	}
	return &pb.Refusal{Reason: reason, Message: strings.TrimPrefix(err.Error(), "unavailable: ")}
}
