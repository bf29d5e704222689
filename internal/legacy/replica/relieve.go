package replica

// Followers cannot tell a slow leader, or a bad link to it, from one that feigns that. Another leader helps in each case.
// So two followers whose proposals keep being late have the lead passed on, and nobody is blamed.
// See journal/bugs/96c-a-slow-leader-is-relieved.md.

// relief is the last time that the lead was passed on so.
type relief struct {
	leader uint64
	tick   int64
	// doublings counts the reliefs in a row. Each doubles the followers' patience, since all leaders may be as slow.
	doublings int
}

func (r relief) doublingsAt(now int64) int {
	if now-r.tick > forgiveTicks {
		return 0
	}
	return r.doublings
}

func (r *relief) note(leader uint64, now int64) {
	*r = relief{leader, now, min(r.doublingsAt(now)+1, maxDoublings)}
}

// rests reports whether a keeper is to lead only if no other can.
func (r relief) rests(id uint64, now int64) bool { return id == r.leader && now-r.tick < banTicks }

// isWeary reports whether this follower wants the lead passed on.
func (n *Node) isWeary() bool {
	all := &n.following.conduct.offers
	return all.lateTicks >= fruitlessTicks<<all.doublings
}
