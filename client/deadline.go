package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/hedge"
)

// deadline is what all races and pauses of one post share, so that their waits add up to a part of its time.
// The zero value is for a call that has none. docs/limits.md states the longest wait.
type deadline struct {
	// The post had left to go at beganAt.
	left    time.Duration
	beganAt time.Time
	// turn is the time that each server gets.
	turn  time.Duration
	tried []*endpoint
}

func (c *Client) deadlineOf(request proto.Message) *deadline {
	terms := c.signed.terms(request, c.route.history(nil))
	if terms.Left <= 0 || c.only != 0 {
		return new(deadline)
	}
	return &deadline{left: terms.Left, beganAt: time.Now(), turn: terms.Greeting()}
}

func (d *deadline) noteTry(e *endpoint) {
	if d.awaits(e) {
		d.tried = append(d.tried, e)
	}
}

// awaits reports whether a server has yet to get its turn.
func (d *deadline) awaits(e *endpoint) bool { return d.left > 0 && !slices.Contains(d.tried, e) }

// searches reports whether any has. So long, no failure ends the post.
func (d *deadline) searches(r *route) bool {
	return d.left > 0 && slices.ContainsFunc(r.others(nil), d.awaits)
}

// leave moves the client on, to a server that awaits its turn if there is one.
func (d *deadline) leave(r *route, e *endpoint) {
	others := r.others(e)
	if at := slices.IndexFunc(others, d.awaits); at >= 0 {
		r.move(e, others[at])
		return
	}
	r.leave(e)
}

// longestPause bounds a pause, and a stay at a server that has no room.
func (d *deadline) longestPause() time.Duration {
	if part, bounded := (hedge.Terms{Left: time.Until(d.beganAt.Add(d.left))}).Search(); bounded {
		return max(part, d.turn)
	}
	return 2 * hedge.Limit
}
