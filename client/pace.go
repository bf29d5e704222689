package client

import (
	"slices"
	"time"
)

// A handshake costs a keeper as much as several calls, so a client that is in
// trouble opens few connections, and fewer the more it sees of the trouble.
const (
	// dialHold is how long a dial that is under way keeps the client from dialling another keeper.
	// It grows dialHoldGrowth times with each further one that is unanswered.
	dialHold       = 2500 * time.Millisecond
	dialHoldGrowth = 3
	// A finished handshake does so for holdFactor times as long as it took. A keeper that
	// was lost adds shortHold: if it was not alone, all will refuse alike until they have a leader.
	holdFactor = 16
	// shortHold is also the most for a client's only connection, whose keeper alone may be slow.
	shortHold   = 3 * time.Second
	longestHold = 20 * time.Second
	// stayFor is how long a client uses a new connection before it opens another only to go back to
	// the keeper that it prefers. By then the trouble that moved it, and perhaps all others, is over.
	stayFor = 2 * time.Minute
)

// mayDial reports whether the client's last dials lie far enough back for one to a further keeper.
func mayDial(candidates []candidate) bool {
	var open int
	var newestDial time.Time
	var hold time.Duration
	for _, k := range candidates {
		if !k.open() {
			continue
		}
		open++
		if !k.established() {
			hold = min(max(dialHold, dialHoldGrowth*hold), longestHold)
			if k.dialledAt.After(newestDial) {
				newestDial = k.dialledAt
			}
		}
	}
	most := longestHold
	if open == 1 {
		most = shortHold
	}
	holding := func(k candidate) bool { return k.holding(most) }
	return time.Since(newestDial) >= hold && !slices.ContainsFunc(candidates, holding)
}

// holding reports whether a finished handshake still holds further dials back.
func (s linkState) holding(most time.Duration) bool {
	hold := holdFactor * s.handshake
	if s.regained {
		hold += shortHold
	}
	return s.established() && !s.olderThan(min(hold, most))
}

// settled reports whether the client has used a connection for long enough to leave it by choice.
func (s linkState) settled() bool { return s.established() && s.olderThan(stayFor) }

func (s linkState) olderThan(d time.Duration) bool {
	return time.Since(s.establishedAt) >= time.Duration(s.spread*float64(d))
}
