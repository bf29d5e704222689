package schedule

import (
	"slices"
	"testing"
	"time"
)

// queue is the keepers' one log, or a relay's cores. A copy costs as much as a first post, unless its client has left before its turn.
type queue struct {
	*world
	each time.Duration
	// longest, if set, is the expected wait above which a post is refused.
	longest time.Duration
	waiting []func() bool
	busy    bool
}

func (q *queue) serve(reply func(Kind, time.Duration), awaited func() bool) {
	if q.longest > 0 && time.Duration(len(q.waiting))*q.each > q.longest {
		reply(Overloaded, LongestPause)
		return
	}
	q.waiting = append(q.waiting, func() bool {
		if awaited() {
			q.after(q.each, func() {
				reply(Answered, 0)
				q.busy = false
				q.next()
			})
		}
		return awaited()
	})
	q.next()
}

func (q *queue) next() {
	for !q.busy && len(q.waiting) > 0 {
		first := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.busy = first()
	}
}

// playOverload has hosts offer a multiple of the capacity for 15 s. A sample stands for them all.
// It returns how often a post is sent, and the share of the capacity that is used until the last has its answer.
func playOverload(t *testing.T, hosts int, times time.Duration, atRelays bool) (sent, used float64) {
	const sample, spell, relays = 400, 15 * time.Second, 6
	w := newWorld()
	log := &queue{world: w, each: times * spell / sample, longest: 20 * time.Second}
	var servers []*server
	for range relays {
		s := &server{trip: 20 * time.Millisecond, serve: log.serve}
		if atRelays {
			s.serve = (&queue{world: w, each: relays * log.each}).serve
		}
		servers = append(servers, s)
	}
	var all []*caller
	for i := range sample {
		w.after(spell*time.Duration(i)/sample, func() {
			terms := Terms{Hosts: hosts, Left: 5 * time.Minute, Patience: 10 * time.Second, Queue: Limit, Streamed: true, Bytes: 5000}
			c := newCaller(w, terms, new(Memory), slices.Concat(servers[i%relays:], servers[:i%relays])...)
			all = append(all, c)
			c.tell(Event[int]{})
		})
	}
	w.play(time.Hour)
	sends, last := 0, dawn
	for _, c := range all {
		if c.end != Finish {
			t.Fatal("a post had no answer:", c.log)
		}
		sends, last = sends+c.steps(Send), latest(last, c.endedAt)
	}
	return float64(sends) / sample, float64(times*spell) / float64(last.Sub(dawn))
}

func TestOverloadDoesNotFeedItself(t *testing.T) {
	for _, hosts := range []int{24_000, 100_000} {
		for _, times := range []time.Duration{2, 4} {
			for limit, atRelays := range map[string]bool{"keepers": false, "relays": true} {
				sent, used := playOverload(t, hosts, times, atRelays)
				t.Logf("with %d hosts, and %s at %d times, a post is sent %.2f times, and %.2f of the capacity is used", hosts, limit, times, sent, used)
				if sent >= 1.5 || used < 0.9 {
					t.Fail()
				}
			}
		}
	}
}
