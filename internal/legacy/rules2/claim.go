package rules2

import (
	"bytes"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// claim is one host's claim, from its posting to its final outcome.
type claim struct {
	// What every vote touches comes first, to share a cache line.
	panels              [2]panel
	briefHash           BriefHash
	verdict, resolution *pb.Fact

	host  protocol.Key
	score uint64
	root  [32]byte
	// posts counts how often it was posted in postsPart of the work phase.
	posts     int
	postsPart int64
	// index is its place in the sealed list.
	index uint32

	openedAt int64
	outputs  []byte

	calledAt int64
	// rerunAt is when keepers stop leaving it to the committees; 0 until it is escalated.
	rerunAt int64

	evidence
}

func (c *claim) opened() bool { return c.outputs != nil }

// outcome returns the claim's final outcome, or OUTCOME_UNSPECIFIED while it is open.
func (c *claim) outcome() pb.Outcome {
	if c.verdict.GetOutcome() == pb.Outcome_OUTCOME_UNDECIDED {
		return c.resolution.GetOutcome()
	}
	return c.verdict.GetOutcome()
}

func (c *claim) closed() bool { return c.outcome() != pb.Outcome_OUTCOME_UNSPECIFIED }

func (l *Ledger) beginWork(challenge []byte) {
	e := l.epoch
	e.clock = clock{sealAt: max(l.now+e.params().GetWorkMs(), e.graceUntil)}
	e.summary.Challenge, e.summary.WorkAt, e.summary.SealAt = challenge, l.now, e.clock.sealAt
	if l.rules >= protocol.Version2 {
		e.placeInPeriod()
	}
	l.enter(pb.Phase_PHASE_WORK)
}

// restartWork gives up a work phase that an outage or an order has spoiled, and refunds its claims.
func (l *Ledger) restartWork() {
	e := l.epoch
	for key := range e.claims {
		l.bank.byKey[key].stake(0)
	}
	clear(e.claims)
	e.counts().Claims = 0
	e.summary.Attempt++
	e.summary.Challenge, e.summary.WorkAt, e.summary.SealAt = nil, 0, 0
	l.enter(pb.Phase_PHASE_CHALLENGE)
}

func (l *Ledger) runClaim(posted *pb.Claim) Result {
	e, key := l.epoch, protocol.Key(posted.GetHost())
	if err := l.needWork(posted); err != nil {
		return Result{Err: err}
	}
	c, part := e.claims[key], l.partOfWork()
	switch {
	case c == nil:
		c = &claim{host: key}
	case c.is(posted.GetScore(), posted.GetRoot()):
		return Result{}
	case posted.GetScore() <= c.score:
		return Result{Err: pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has already claimed a score of %d, and a claim can only be raised", c.score)}
	case c.posts >= protocol.MaxRaises && c.postsPart == part:
		return Result{Err: pb.Refuse(pb.Reason_REASON_LIMIT, "a claim can be posted %d times in each quarter of the work phase; the score of %d stands", protocol.MaxRaises, c.score)}
	}
	a, stake := l.bank.byKey[key], e.params().GetFee()+protocol.Bond(e.params(), posted.GetScore())
	var funds uint64
	if a != nil {
		funds = a.balance + a.staked
	}
	if funds < stake {
		return Result{Err: pb.Refuse(pb.Reason_REASON_UNFUNDED, "a score of %d needs %d for fee and bond, and this key has %d; ask the operator for credit", posted.GetScore(), stake, funds)}
	}
	a.stake(stake)
	c.score, c.root = posted.GetScore(), [32]byte(posted.GetRoot())
	if c.postsPart != part {
		c.posts, c.postsPart = 0, part
	}
	c.posts++
	e.claims[key] = c
	e.counts().Claims = uint32(len(e.claims))
	return Result{Changes: true}
}

// partOfWork returns the quarter of the work phase that it is now. Each has its own
// limit on posts, so earlier ones cannot use up the last. Rules 1 had one for the whole phase.
func (l *Ledger) partOfWork() int64 {
	if l.rules < protocol.Version2 {
		return 0
	}
	return 4 * (l.now - l.epoch.summary.GetWorkAt()) / l.epoch.params().GetWorkMs()
}

func (c *claim) is(score uint64, root []byte) bool {
	return c.score == score && bytes.Equal(c.root[:], root)
}

// needWork refuses a claim that is not for the work phase now running.
func (l *Ledger) needWork(posted *pb.Claim) error {
	if err := l.needEpoch(posted.GetEpoch()); err != nil {
		return err
	}
	switch e := l.epoch; {
	case e.Phase() < pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has no challenge yet", e.Number())
	case e.Phase() > pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is sealed, so its claims cannot change", e.Number())
	case !bytes.Equal(posted.GetChallenge(), e.summary.GetChallenge()):
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the claim is not for the current challenge; fetch that and work on it")
	case posted.GetScore() < e.params().GetMinScore():
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the minimum score is %d, and the claim is for %d", e.params().GetMinScore(), posted.GetScore())
	}
	return nil
}

func (l *Ledger) runOpening(o *pb.Opening) Result {
	if err := l.needSeal(o.GetEpoch(), o.GetSealId()); err != nil {
		return Result{Err: err}
	}
	c := l.epoch.claims[protocol.Key(o.GetHost())]
	switch {
	case c == nil:
		return Result{Err: pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no claim in the snapshot of epoch %d", o.GetEpoch())}
	case !c.is(o.GetScore(), o.GetRoot()):
		return Result{Err: pb.Refuse(pb.Reason_REASON_CONFLICT, "the sealed claim has score %d and root %x; open that one", c.score, c.root)}
	case c.opened():
		return Result{}
	case c.closed():
		return Result{Err: pb.Refuse(pb.Reason_REASON_TOO_LATE, "the claim stayed unopened for too long, and is abandoned")}
	}
	e := l.epoch
	c.openedAt, c.outputs = l.now, bytes.Clone(o.GetOutputs())
	c.briefHash = hashBrief(c.index, c.host, c.score, o.GetOutputs())
	if l.prunedBriefs != nil {
		c.briefHash = l.prunedBriefs[c.index]
	}
	e.counts().Opened++
	if !e.clock.pastMidpoint {
		c.panels[0].slots = committee.Slots
		e.counts().Slots += committee.Slots
	}
	l.review(c)
	return Result{Changes: true}
}
