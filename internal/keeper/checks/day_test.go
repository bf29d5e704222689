package checks

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// spread says by when each share of the hosts has done something.
type spread []struct{ share, seconds float64 }

func (s spread) draw(random *rand.Rand) time.Duration {
	share, i := random.Float64(), 1
	for s[i].share < share {
		i++
	}
	seconds := s[i-1].seconds + (s[i].seconds-s[i-1].seconds)*(share-s[i-1].share)/(s[i].share-s[i-1].share)
	return time.Duration(seconds * float64(time.Second))
}

// These follow a run of 100,000 hosts. The first two count from the seed. The last counts from a call, and is a third quicker than in that run.
var (
	openingsLand    = spread{{0, 1}, {0.5, 7.7}, {0.9, 12}, {0.99, 15.8}, {0.997, 18.1}, {1, 36}}
	firstVotesLand  = spread{{0, 3}, {0.165, 10.7}, {0.44, 12.3}, {0.73, 13.4}, {0.94, 14.4}, {0.975, 15.5}, {0.988, 17.1}, {0.993, 19}, {1, 35}}
	secondVotesLand = spread{{0, 1}, {0.5, 4}, {0.9, 6}, {0.99, 9}, {1, 15}}
	// With these, a twentieth of the claims are opened after most votes.
	lateOpeningsLand = spread{{0, 1}, {0.5, 7.7}, {0.9, 12}, {0.95, 17}, {0.995, 21}, {1, 36}}
)

// day is an epoch on a module with six keepers. Each has one worker, which takes as long for all claims as 8 would for 100,000.
type day struct {
	// unit is a keeper's time for a sample, and hostUnit a validator's.
	unit, hostUnit time.Duration
	silent         float64
	lost           int
	openings       spread
	// shirked is set if no second committee votes.
	shirked bool
	// fault, if set, is done to the world at the seed.
	fault func(*world)
}

// outcome is what a day came to.
type outcome struct {
	firstCall, p99 time.Duration
	calls          int
	// samples and ballots are for one claim.
	samples, ballots float64
}

func (d day) play(t testing.TB, hosts int) (o outcome) {
	w, random := newModuleWorld(t, 6, hosts), rand.New(rand.NewPCG(1, 1))
	scale := 100_000 / time.Duration(hosts)
	w.sampleTime, w.logDelay = d.unit*scale/8, 200*ms
	w.OnEntry = func(entry *pb.Entry) {
		for _, k := range w.keepers {
			k.freeAt = max(k.freeAt, w.now) + timeToTakeIn(entry)*scale/8
		}
	}
	for _, k := range w.keepers[:d.lost] {
		k.dead = true
	}
	if d.fault != nil {
		d.fault(w)
	}
	openings := d.openings
	if openings == nil {
		openings = openingsLand
	}
	for i := range w.Hosts {
		w.at(openings.draw(random), func() { w.open(w.Hosts[i : i+1]) })
	}
	var validators []*secondVoter
	for _, h := range w.Hosts[int(d.silent*float64(hosts)):] {
		at := firstVotesLand.draw(random)
		w.vote([]*ledgertest.Host{h}, protocol.FirstRound, at, at)
		validators = append(validators, &secondVoter{host: h, unit: d.hostUnit, lag: secondVotesLand.draw(random), ballots: &o.ballots})
	}
	for 100*int(w.counts().GetAccepted()) < 99*hosts {
		if w.callsUntil(w.now+ms) == 0 {
			continue
		}
		o.firstCall, o.calls = cmp.Or(o.firstCall, w.now), o.calls+1
		for _, v := range validators {
			if !d.shirked {
				v.wake(w)
			}
		}
	}
	o.p99, o.samples, o.ballots = w.now, float64(w.samplesRun())/float64(hosts), o.ballots/float64(hosts)
	return o
}

// timeToTakeIn returns about how long an entry's posts take one of a keeper's cores.
func timeToTakeIn(entry *pb.Entry) (took time.Duration) {
	for _, command := range entry.GetBatch().GetCommands() {
		if command.GetOpening() != nil {
			took += 400 * time.Microsecond
		}
		if ballot := command.GetBallot(); ballot != nil {
			took += 100*time.Microsecond + time.Duration(len(ballot.GetVotes())/vote.Size)*time.Microsecond/2
		}
	}
	return took
}

// secondVoter does a host's duties on second committees: in order of claim, and with a ballot every few seconds.
type secondVoter struct {
	host      *ledgertest.Host
	unit, lag time.Duration
	// busy is set from a call until its votes have landed, and again if another call has come meanwhile.
	busy, again bool
	ballots     *float64
}

func (v *secondVoter) wake(w *world) {
	const samplesAVote, hold = 7, 3 * time.Second
	if v.busy {
		v.again = true
		return
	}
	v.busy = true
	w.at(w.now+v.lag/2, func() {
		v.again = false
		at, each := w.now+v.lag/2, max(samplesAVote*v.unit, 1)
		for votes := range slices.Chunk(v.host.Votes(protocol.SecondRound, w.Honest), int(min(max(hold/each, 1), protocol.MaxVotes))) {
			at += time.Duration(len(votes)) * each
			w.at(at, func() { v.cast(w, votes) })
		}
		w.at(at+ms, func() {
			v.busy = false
			if v.again {
				v.wake(w)
			}
		})
	})
}

func (v *secondVoter) cast(w *world, votes []vote.Vote) {
	*v.ballots++
	w.batch = append(w.batch, v.host.BallotCommand(v.host.BallotOf(protocol.SecondRound, votes...)))
}

// BenchmarkDays counts in virtual time, so one run of each is enough.
func BenchmarkDays(b *testing.B) {
	const us = time.Microsecond
	for _, c := range []struct {
		name string
		day
	}{
		{"bad-1500us", day{unit: 1500 * us, silent: 0.25, lost: 2}},
		{"bad-750us", day{unit: 750 * us, silent: 0.25, lost: 2}},
		{"bad-400us", day{unit: 400 * us, silent: 0.25, lost: 2}},
		{"bad-150us", day{unit: 150 * us, silent: 0.25, lost: 2}},
		{"late-openings", day{unit: 750 * us, silent: 0.25, lost: 2, openings: lateOpeningsLand}},
		{"slow-validators", day{unit: 400 * us, hostUnit: 15 * ms, silent: 0.25, lost: 2}},
		{"shirked", day{unit: 400 * us, silent: 0.25, lost: 2, shirked: true}},
		{"half-silent", day{unit: 150 * us, silent: 0.5, lost: 2}},
		{"tenth-silent", day{unit: 750 * us, silent: 0.1}},
		{"costly", day{unit: 10 * ms, hostUnit: 10 * ms, silent: 0.25, lost: 2}},
		{"slow-keeper", day{unit: 750 * us, silent: 0.25, fault: func(w *world) { w.keepers[0].slowdown = 4 }}},
		{"uneven-keepers", day{unit: 1200 * us, silent: 0.25, lost: 2, fault: func(w *world) { w.keepers[2].slowdown = 2 }}},
		{"liar", day{unit: 750 * us, silent: 0.25, fault: func(w *world) { w.accuseAll(1) }}},
		{"calm", day{unit: 750 * us}},
	} {
		b.Run(c.name, func(b *testing.B) {
			o := c.play(b, 1000)
			b.ReportMetric(o.firstCall.Seconds(), "call-s")
			b.ReportMetric(o.p99.Seconds(), "p99-s")
			b.ReportMetric(float64(o.calls), "calls")
			b.ReportMetric(o.samples, "samples")
			b.ReportMetric(o.ballots, "ballots")
		})
	}
}
