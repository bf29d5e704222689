package engine

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	beatTicks = 2
	// Over thin links, only one beat in thinBeats repeats votes and certificates, which are most of its bytes.
	thinBeats = 4
	// A beat is late if its round trip, or the gap before it, is over hitchMs.
	hitchMs = 300
	// A beat that is up to overtakenMs older than the last is dropped. With no bound, one false clock reading would shut out all later beats.
	overtakenMs = 10_000
	// maxBeatVotes is one for each kind of statement.
	maxBeatVotes = int(voting.Complaint)
)

func (n *Node) sendBeats() {
	n.beatsDue = false
	for _, l := range n.peers() {
		n.sendBeat(l)
	}
}

func (n *Node) sendBeat(to *link) {
	s := &n.state
	b := &Beat{
		For: to.run, Time: n.time.BeatFor(to.id), Pace: n.pace.ReportFor(to.id), Runs: n.ballots.runs,
		Generation: s.Generation.Number, View: s.View, Begun: s.Begun, Resigns: n.view.resigns, HearsQuorum: n.isFilled() && n.hearsQuorumOf(n.isRecent),
		Lock: s.LockHead(), Commit: s.CommitHead(), Offered: n.offeredThrough(),
		Base: n.chain.base(), Committed: n.committed, Seal: n.snapshots.seal,
	}
	if shared := n.chain.at(min(n.committed, to.beat.Committed)); shared != nil {
		b.Shared = shared.point
	}
	if n.isFilled() && !n.sparesRepeats(to) {
		b.Votes = n.repeatedVotes()
		n.addProofs(b, to)
	}
	n.send(to, b)
}

// sparesRepeats holds only while both keepers work in one view, where each gets the votes themselves.
func (n *Node) sparesRepeats(to *link) bool {
	s, theirs := &n.state, &to.beat
	worksAlong := s.Begun && theirs.Begun && theirs.Generation == s.Generation.Number && theirs.View == s.View
	return n.isThin && worksAlong && n.self.complaint == nil && !n.disputes(to) && n.ticks/beatTicks%thinBeats != 0
}

// addProofs gives a keeper the certificates that its last beat lacked.
func (n *Node) addProofs(b *Beat, to *link) {
	s, theirs := &n.state, &to.beat
	switch {
	case n.disputes(to):
		b.CommitProof = n.commitOf(n.eras[int(n.ticks/beatTicks)%len(n.eras)].Number)
	case n.isBelowFloor() && theirs.Generation+1 == n.floor.Number:
		b.CommitProof = n.floor.OpenedBy // guard: pass-on-floor
	case theirs.Generation < s.Generation.Number || theirs.Commit.Below(b.Commit):
		b.CommitProof = n.commitOf(theirs.Generation) // guard: pass-on-commit
	}
	inView := theirs.Generation == s.Generation.Number && theirs.View == s.View
	if !inView {
		b.Warrant = s.Warrant // guard: pass-on-warrant
	}
	showsLeave := !s.Begun && to.id == n.viewLeader()
	if showsLeave || b.Commit.Below(b.Lock) && theirs.Lock.Below(b.Lock) {
		b.LockProof = s.Lock // guard: pass-on-lock
	}
	if opening := n.view.opening; opening != nil && n.leads() && (!inView || !theirs.Begun) {
		b.Leaves, b.BaseProof = opening.Leaves(), opening.Base().Certificate()
	}
}

func (n *Node) takeBeat(from *link, b *Beat) {
	if b.For != n.self.run { // guard: beat-is-for-this-run
		return
	}
	if older := from.beat.Time.SentMs - b.Time.SentMs; 0 < older && older < overtakenMs {
		return
	}
	earlier := from.beat
	from.beat = *b
	_, mono := n.cfg.Clock()
	from.tripMs = 0
	if b.Time.EchoMs >= 0 {
		from.tripMs, _ = b.Time.Age(mono)
	}
	if age, _ := b.Time.Age(mono); b.Time.Clockless || max(age, b.Time.SentMs-earlier.Time.SentMs) > hitchMs {
		from.hitchTick = n.ticks
	}
	n.pace.Take(from.id, b.Pace, b.Time, mono)
	n.hearTerm(from)
	n.time.DropIfJumped(from.id, b.Time)
	if first := n.time.Take(from.id, b.Time, n.isSoleSource(from)); first {
		n.sendBeat(from) // so that clocks can be read before the first view begins
	}
	if !slices.Equal(earlier.Runs, b.Runs) {
		from.runs = n.hashIfListed(b.Runs)
	}
	n.succeedIfSealed()
	if !n.isFilled() {
		return
	}
	n.compactIfSealed()
	n.renewSeals(from)
	n.compareHistories(from)
	n.takeCommit(from, b.CommitProof)
	n.catchUp() // it may start the beat's generation
	// A keeper that has missed generations gets each commit, and asks for its chain, without waiting for a tick.
	if own := n.state.Generation.Number; b.Generation != own {
		n.fetching.eager = n.fetching.eager || b.Generation > own && n.fetching.failures.count == 0
		if earlier.Generation < b.Generation && b.Generation < own {
			n.sendBeat(from)
		}
		return
	}
	n.takeWarrant(b.Warrant)
	n.takeComplaint(from, b.Votes)
	n.takeLeave(from, b)
	n.takeOpening(from, b)
	n.takeLockProof(b.LockProof)
	n.takeVotes(from, &Votes{b.Generation, b.Votes})
	n.compareOffers(b.Votes)
	n.resendOffers(from, earlier)
	if b.Resigns && from.id == n.viewLeader() {
		n.judgeLeader()
	}
}

// hearTerm lets a keeper that is generations behind follow the others' count of record time, so that it has that when it begins to serve.
func (n *Node) hearTerm(from *link) {
	term := func(l *link) uint64 { return l.beat.Generation*viewsAGeneration + l.beat.View }
	for _, l := range n.links {
		if l != from {
			n.heardTerm = max(n.heardTerm, min(term(from), term(l)))
		}
	}
}

// voteOf finds a beat's vote of one kind.
func voteOf(votes []voting.Vote, kind voting.Kind) (voting.Vote, bool) {
	i := slices.IndexFunc(votes, func(v voting.Vote) bool { return v.Kind == kind })
	if i < 0 {
		return voting.Vote{}, false
	}
	return votes[i], true
}
