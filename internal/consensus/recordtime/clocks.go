// Package recordtime works out record time from the keepers' clocks, a minority of which may be wrong.
// It has no goroutine, and reads no clock but the one that it is given.
package recordtime

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
)

// Clock reads a keeper's wall clock, in Unix milliseconds, and a monotonic
// clock, in milliseconds since any fixed moment before the start. That must count the time for which the machine is suspended.
type Clock func() (wallMs, monoMs int64)

// MaxClockErrorMs bounds how far a stamp is from the right clocks. A reading
// is off by at most half its round trip, and slower ones are ignored.
const MaxClockErrorMs = 500

const (
	longestTripMs = 2 * MaxClockErrorMs
	// freshMs is the greatest age at which a reading of a clock is used.
	freshMs = 3000
	// A reading gives way to one whose trip was slower by this part of its
	// age, and to any at all after keepMs.
	ageDivisor = 16
	keepMs     = 2000
	// A follower that is over nearMs from its leader's record time moves driftMs a second towards it.
	nearMs, driftMs = MaxClockErrorMs / 2, 1
)

// Record is what time depends on in the replicated log.
type Record struct {
	// Voters is empty while they are not known.
	Voters []uint64
	// Stamp is no earlier than any in the log.
	Stamp int64
	// Term rises from leader to leader, and Leader is zero if none is known.
	Term, Leader uint64
	// HeardTerm is one that a sound keeper has reached. It may be later, while this one catches up.
	HeardTerm uint64
}

func (r Record) majority() int { return len(r.Voters)/2 + 1 }

// Time is one keeper's knowledge of record time. It is not safe for concurrent use.
type Time struct {
	id     uint64
	clock  Clock
	record func() Record
	logger *slog.Logger

	peers   map[uint64]*peer
	agreed  agreedTime
	ceiling ceiling
	lead    lead
	start   start
}

// New starts on a log whose last stamp record gives.
func New(id uint64, clock Clock, record func() Record, logger *slog.Logger) *Time {
	_, mono := clock()
	stamp := record().Stamp
	t := &Time{id: id, clock: clock, record: record, logger: logger, peers: map[uint64]*peer{}, ceiling: ceiling{stamp, mono}}
	t.start = start{allowance: ceiling{stamp + StartAllowanceMs, mono}, endsMs: math.MaxInt64}
	return t
}

// Beat is what a keeper regularly tells another of its clocks.
type Beat struct {
	WallMs   int64 // the sender's wall clock
	RecordMs int64 // the time on which its clocks agree, unless it is Clockless
	SentMs   int64 // the sender's monotonic clock
	// EchoMs is the SentMs of the receiver's latest beat plus the time for
	// which the sender has held it, or negative if there was none.
	EchoMs int64
	// Clockless is set while the sender could not stamp, for lack of an agreed time.
	Clockless bool
	Count     Count
	CeilingMs int64
}

// Age bounds how long ago the beat was made. It is prompt if that is close enough to tell the time by.
func (b Beat) Age(monoMs int64) (ms int64, prompt bool) {
	ms = max(monoMs-b.EchoMs, 0) // guard: reading-age
	return ms, b.EchoMs >= 0 && ms <= longestTripMs
}

// BeatFor returns what to tell a keeper now.
func (t *Time) BeatFor(to uint64) Beat {
	wall, mono := t.clock()
	return Beat{
		WallMs: wall, RecordMs: mono + t.agreed.offsetMs, SentMs: mono, EchoMs: t.peer(to).echo(mono),
		Clockless: !t.agreed.atLastTick, Count: t.countAt(mono), CeilingMs: t.ceiling.at(mono),
	}
}

// Take takes a beat that was made for this run of the keeper. It reports whether it is the first from the sender's run.
// A sender that is sole, as the only voter, needs no second keeper to bear it out.
func (t *Time) Take(from uint64, b Beat, sole bool) (first bool) {
	_, mono := t.clock()
	p := t.peer(from)
	first = !p.heard
	p.take(b, mono)
	t.takeCeiling(from, ceiling{b.CeilingMs, mono}, sole)
	p.beat, p.beatMs = b, mono
	t.learnOutage(mono)
	t.followCount(from, b, mono)
	return first
}

// DropIfJumped comes before Take. It drops the reading of a keeper's clock if a beat proves that wrong, so that the beat is read
// even if its trip was slower. Otherwise keepers differ for up to keepMs on a time that has jumped.
func (t *Time) DropIfJumped(from uint64, b Beat) {
	_, mono := t.clock()
	p := t.peer(from)
	trip, prompt := b.Age(mono)
	if apart := b.WallMs + trip/2 - mono - p.offsetMs; prompt && max(apart, -apart) > (trip+p.tripMs)/2+nearMs {
		p.read = false
	}
}

// Forget drops what is known of a keeper that has restarted.
func (t *Time) Forget(id uint64) { delete(t.peers, id) }

// TripMs returns the round trip to a keeper, if its clock has been read.
func (t *Time) TripMs(id uint64) (ms int64, read bool) {
	p := t.peer(id)
	return p.tripMs, p.read
}

// Heard reports whether a beat has come from a keeper's run.
func (t *Time) Heard(id uint64) bool { return t.peer(id).heard }

func (t *Time) peer(id uint64) *peer {
	if t.peers[id] == nil {
		t.peers[id] = new(peer)
	}
	return t.peers[id]
}

// peer follows another keeper's wall clock by the local monotonic one,
// so that stamping an entry asks nobody.
type peer struct {
	heard  bool
	echoMs int64 // the peer's monotonic clock less ours, short by one trip

	read     bool
	offsetMs int64 // the peer's wall clock less our monotonic one
	tripMs   int64 // the round trip, twice the most that offsetMs is off
	readMs   int64 // the earliest that the reading can have been taken
	// recordOffsetMs is the peer's record time less our monotonic clock, if knowsRecord.
	knowsRecord    bool
	recordOffsetMs int64

	ceiling ceiling
	// beat is its last, which came at beatMs.
	beat   Beat
	beatMs int64
}

// beatAt returns the last beat with the count and the age that it would have if it had just come.
func (p *peer) beatAt(monoMs int64) Beat {
	b := p.beat
	b.Count.Ms = ceiling{b.Count.Ms, p.beatMs}.at(monoMs)
	if b.EchoMs >= 0 {
		b.EchoMs += monoMs - p.beatMs
	}
	return b
}

func (p *peer) echo(monoMs int64) int64 {
	if !p.heard {
		return -1
	}
	return p.echoMs + monoMs
}

// take uses the echo to bound a beat's age. Without it, a keeper that wakes
// from a pause would take the beats in its buffers for the present, and stamp
// late votes as timely.
func (p *peer) take(b Beat, monoMs int64) {
	p.heard, p.echoMs = true, b.SentMs-monoMs
	trip, prompt := b.Age(monoMs)
	if !prompt {
		return
	}
	if age := b.EchoMs - p.readMs; !p.read || trip <= p.tripMs+age/ageDivisor || age > keepMs {
		p.read, p.tripMs, p.readMs = true, trip, monoMs-trip
		p.offsetMs = b.WallMs + trip/2 - monoMs
		p.knowsRecord, p.recordOffsetMs = !b.Clockless, b.RecordMs+trip/2-monoMs
	}
}

func (p *peer) fresh(monoMs int64) bool { return p.read && monoMs-p.readMs <= freshMs }

// agreedTime is the last agreed time, as an offset from the monotonic clock.
type agreedTime struct {
	known    bool
	offsetMs int64
	// atLastTick is set if fresh readings stood behind it then.
	atLastTick bool
}

// agree moves record time forward if a majority of all voters' clocks are ahead
// of it, and back if a majority are behind. With every clock read, that gives the
// median. With fewer it moves as little as it can, so a minority of wrong clocks
// moves nothing even if they are most of those read. With no earlier time to go
// by, the two bounds must be close.
func (a *agreedTime) agree(offsets []int64, majority int) bool {
	if len(offsets) < majority {
		return false
	}
	slices.Sort(offsets)
	low, high := offsets[len(offsets)-majority], offsets[majority-1]
	if !a.known {
		a.known, a.offsetMs = high-low <= MaxClockErrorMs, low
	}
	a.offsetMs = min(max(a.offsetMs, low), high)
	return a.known
}

// Read estimates record time, and reports whether a majority of fresh
// readings stands behind the estimate.
func (t *Time) Read() (nowMs int64, agreed bool) {
	wall, mono := t.clock() // guard: own-clock
	r := t.record()
	offsets := make([]int64, 0, 9)
	for _, id := range r.Voters {
		if p := t.peer(id); id == t.id {
			offsets = append(offsets, wall-mono)
		} else if p.fresh(mono) {
			offsets = append(offsets, p.offsetMs)
		}
	}
	if !t.agreed.known && len(offsets) >= r.majority() {
		t.learn(r.Voters, offsets, mono)
	}
	agreed = t.agreed.agree(offsets, r.majority())
	if !t.agreed.known {
		return wall, false
	}
	clocksMs := mono + t.agreed.offsetMs // guard: agreed-time
	t.ceiling.raise(clocksMs, mono)
	return t.runOn(clocksMs, mono, agreed), agreed
}

// Tick reads the clocks. The keeper's beats tell the result until the next.
func (t *Time) Tick() { _, t.agreed.atLastTick = t.Read() }

// Agreed reports whether a majority of fresh readings stood behind record time at the last Tick.
func (t *Time) Agreed() bool { return t.agreed.atLastTick }

// Known reports whether the keeper has more than its own clock to go by.
func (t *Time) Known() bool {
	t.Read() // it may learn the time
	return t.agreed.known
}

// FollowLeader is called once a second, and keeps a follower's record time near its leader's. Where the clocks leave a range,
// each keeper's runs at the rate of its own clock, so they would part without bound. The step is slight, as the leader may be faulty.
func (t *Time) FollowLeader() {
	r := t.record()
	if !slices.Contains(r.Voters, r.Leader) {
		return
	}
	p := t.peer(r.Leader)
	_, mono := t.clock()
	if apart := p.recordOffsetMs - t.agreed.offsetMs; p.fresh(mono) && p.knowsRecord && max(apart, -apart) > nearMs {
		t.agreed.offsetMs += min(max(apart, -driftMs), driftMs)
	}
}

// learn lets a keeper that has started tell the right clocks from the wrong by the record time of one that
// knows it. It takes the nearest clock and not that time itself, so that errors do not add up from start to start.
// That must be another keeper's clock, or one faulty keeper could set the time.
func (t *Time) learn(voters []uint64, offsets []int64, monoMs int64) {
	for _, id := range voters {
		p := t.peer(id)
		if !p.fresh(monoMs) || !p.knowsRecord {
			continue
		}
		distance := func(offset int64) int64 { return max(offset-p.recordOffsetMs, p.recordOffsetMs-offset) }
		own := slices.Index(offsets, p.offsetMs)
		others := slices.Delete(slices.Clone(offsets), own, own+1) // guard: second-clock
		if len(others) == 0 {
			continue
		}
		nearest := slices.MinFunc(others, func(a, b int64) int { return cmp.Compare(distance(a), distance(b)) })
		if distance(nearest) <= MaxClockErrorMs {
			t.agreed.known, t.agreed.offsetMs = true, nearest
			return
		}
	}
}

// Now is the best estimate of record time, in Unix milliseconds.
func (t *Time) Now() int64 {
	now, _ := t.Read()
	return max(now, t.record().Stamp)
}
