package schedule

import "time"

// docs/limits.md states these times.
const (
	// LeastDelay is the least time that a server has for an answer.
	LeastDelay = 250 * time.Millisecond
	// An answer is late after SlowFactor times as long as answers, or a greeting, have just taken.
	SlowFactor = 3
	// All hosts post at the same moments. So a server may be silent for quietAHost, for each host that it serves, up to LongestQuiet.
	quietAHost   = 50 * time.Microsecond
	LongestQuiet = 2 * time.Second
	// An opening takes 8-core keepers a fifth of QueueAnOpening. A server that answers pings may keep a call for
	// queueAHost, for each host of the network, since all feed one log.
	QueueAnOpening, queueAHost = 200 * time.Microsecond, 2 * time.Millisecond
	// Segment is the bytes that TCP carries in one round trip at the least.
	Segment = 1 << 10
	// Limit is how long a server may be silent before its try has failed. It outlasts a keeper's queue of handshakes.
	Limit = 30 * time.Second
	// SoleLimit takes its place if the caller has named the one server.
	SoleLimit = 6 * time.Second
	// RedialEvery spaces the new connections that run beside silent ones.
	RedialEvery = 3 * time.Second

	// FirstPause is how long a server that has failed is left alone. A third of the trouble so far is added, up to LongestPause.
	FirstPause   = 50 * time.Millisecond
	LongestPause = 3 * time.Second
	// A move costs a handshake, so a client that has moved puts up with refusals for a stay. The least outlasts
	// most elections. It hardly grows, or hosts would be slow to find the majority that serves after an outage.
	leastStay, longestStay = 1200 * time.Millisecond, 2 * time.Second
	// OverloadStay is the first stay at a server with no room. All keepers feed one log, so the others are as a rule as busy, and each stay is twice the last.
	OverloadStay        = 4 * time.Second
	longestOverloadStay = time.Minute

	// A post has a part in leftParts of its time for the turns of all servers, another for a dead connection, and another for each stay.
	leftParts = 4
	// sites is among how many sites servers are taken to stand. That share of them can fall silent together.
	sites = 3
	// MostDenials is how many relays are asked for a keeper that they say is gone. As a rule it is, and each costs a handshake.
	MostDenials = 5
)

// Terms are what is known of a call as it begins.
type Terms struct {
	// Hosts is how many may call at one moment, and Servers over how many servers they spread. That is at least 1.
	Hosts, Servers int
	// Bytes is the size of the request, and Wait how long a server may hold it for want of news.
	Bytes int
	Wait  time.Duration
	// FixedWait is set if each server does so for all of Wait. Otherwise the waits of all end together.
	FixedWait bool
	// Urgent is set if the answer matters too much to sit out Wait at a frozen server. A server is then pinged while it holds the request.
	Urgent bool
	// Left is the time to a post's deadline. It is 0 for other calls.
	Left time.Duration
	// Patience is how long the call goes on after its first failure.
	Patience time.Duration
	// Queue is the longest that signs of life put a copy off, apart from the upload. A relay can fake them.
	Queue time.Duration
	// Slowdown is the factor by which a client of many relays spaces its dials. It is at least 1.
	Slowdown time.Duration
	// New is set if the client has heard of no epoch. Streamed is set if it has streams, which tell when a server freezes.
	New, Streamed bool
	// Sole is set if only one server may answer, and Once if that is not asked again.
	Sole, Once bool
	// Single is set if the request may be at only one server at a time. Endless is set for a stream, which is never overdue.
	Single, Endless bool
	// FollowsHome is set if the request leaves a server when its client does, as a poll should.
	FollowsHome bool
}

// AllDials returns the time over which hosts spread the handshakes that can wait.
func AllDials(hosts int) time.Duration { return time.Duration(hosts) * queueAHost }

// crowdQuiet returns how much longer than usual its crowd may keep a server silent.
func (t *Terms) crowdQuiet() time.Duration {
	return min(time.Duration(t.Hosts/t.Servers)*quietAHost, LongestQuiet)
}

// crowdPause returns the time over which hosts spread their dials of a server that was down.
func (t *Terms) crowdPause() time.Duration {
	return min(time.Duration(t.Hosts)*QueueAnOpening, LongestPause)
}

// crowdQueue returns how long the request may wait in line behind a crowd's.
func (t *Terms) crowdQueue() time.Duration {
	return min(time.Duration(t.Hosts)*queueAHost, t.Queue)
}

// PathsAlone returns for how long a late call keeps to the connections that its client has, or is making. Their streams
// would tell if all had failed, so as a rule they are busy with a crowd, whose handshakes would make that worse.
func (t *Terms) PathsAlone() time.Duration {
	if t.New { // it may be one of any number that start together
		return t.longestAlone()
	}
	return min(AllDials(t.Hosts), t.longestAlone())
}

// longestAlone bounds that. A path that has shown life since it was asked gets as long after each sign.
func (t *Terms) longestAlone() time.Duration {
	if t.Left > 0 {
		return min(Limit, t.Left/leftParts)
	}
	return Limit / 2
}

// wave returns how many silent servers may have one cause.
func (t *Terms) wave() int { return max(t.Servers/sites, 1) }

// share bounds a time for silence, so that some of them fit into a part of a post's time.
func (t *Terms) share(d time.Duration, sharedBy int) time.Duration {
	if t.Left > 0 {
		d = min(d, t.Left/leftParts/time.Duration(sharedBy))
	}
	return max(d, 2*(LeastDelay+t.crowdQuiet()))
}

// turn returns the longest that a silent server holds the next one up.
func (t *Terms) turn() time.Duration { return t.share(2*LongestQuiet, t.Servers) }

// longest returns the most time that a try may take, however lively its server is: Limit for each segment of the request, and for the answer.
func (t *Terms) longest() time.Duration { return 2*t.Queue + time.Duration(1+t.Bytes/Segment)*Limit }

func earliest(a, b time.Time) time.Time { return a.Add(min(b.Sub(a), 0)) }

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Paths returns to how many servers each host keeps a connection. A third outlasts two faults, if each server has room for it.
func Paths(hosts, servers int) int {
	const mostHosts, connectionsAServer = 10_000, 8000
	if hosts <= mostHosts && 3*hosts <= servers*connectionsAServer {
		return min(3, servers)
	}
	return min(2, servers)
}
