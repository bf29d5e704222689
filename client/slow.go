package client

import (
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A keeper that is starved of processor time runs in bursts. It answers something in each, so it is never
// silent for long, and yet it may hold a challenge or a post past the seal while the other keepers are idle.

const (
	// slowAfter is how long a keeper may owe its status or the answer to a Watch, which wait for no disk.
	slowAfter = 500 * time.Millisecond
	// slowRivals is how many keepers are raced against a slow one. If a second of five is in trouble, one of two is sound.
	slowRivals = 2
)

// leaveIfStarved follows a probe or a Watch whose answer was owed since a time. If that was slow, it moves to a rival that
// connects and answers several times as fast, even if the call has ended. It reports whether the call is to follow.
//
// If all keepers are overloaded, or the fault lies with this process or its link, no rival is that fast.
// The race is then not repeated while the trouble lasts, as its handshakes would add to it.
func (a *attempt) leaveIfStarved(owedSince time.Time) bool {
	e, route, took := a.endpoint, a.client.route, time.Since(owedSince)
	if took < slowAfter || e.relay || a.client.only != 0 || a.client.named != 0 {
		return false
	}
	if !route.isHome(e) {
		return true // another call has led the client away
	}
	if route.raced.Swap(true) {
		return false
	}
	rivals := route.others(e)
	for _, rival := range rivals[:min(len(rivals), slowRivals)] {
		if e.cluster.closed.Load() {
			break
		}
		if route.moveIfServing(e, rival, min(took/fasterFactor, silenceLimit)) {
			a.lane().desert(owedSince)
			return true
		}
	}
	return false
}

// moveIfServing is moveIfPrompt for a keeper that must answer a Watch too, since one that has no room still gives its status.
func (r *route) moveIfServing(from, to *endpoint, limit time.Duration) bool {
	to.use()
	defer to.release()
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := callPlainly.Watch(to.bind(ctx), new(pb.WatchRequest))
	moved := err == nil && r.moveIfPrompt(ctx, from, to, limit) == nil
	if r.cluster.closed.Load() {
		to.closeIfIdle() // Close took the race for a call
	}
	return moved
}

// noteAnswerTime judges a keeper by how soon it has answered. A long poll that news has ended early says nothing of that.
func (a *attempt) noteAnswerTime() {
	due := a.start.Add(a.wait)
	_, isWatch := a.request.(*pb.WatchRequest)
	switch slow := time.Since(due) >= slowAfter; {
	case slow && isWatch && a.wasConnected && !a.endpoint.relay:
		go a.leaveIfStarved(due)
	case !slow && a.wait == 0 && a.client.only == 0:
		a.client.route.raced.Store(false)
	}
}
