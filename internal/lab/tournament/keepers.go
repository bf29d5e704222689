package tournament

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	// DefaultSampleTime is one sample at production cost on one core. It lies
	// between the times with AVX-512 and with only the SHA extensions.
	DefaultSampleTime = 1440 * time.Microsecond
	// usualKeeperCores is what each of five keepers has. It leaves one for other work.
	usualKeeperCores = 8
	// Keepers wait for votes at most this part of the validation window after an opening, as real ones do.
	longestWaitDivisor = 8
	// After this part of the window they compute the samples of unopened claims, as far as those would take over the other part of escalation.
	aheadDivisor, lastMomentDivisor = 16, 4
)

// keepers run uncovered samples at a finite speed.
type keepers struct {
	sampleTime time.Duration
	cores      int
	// ahead holds the claims whose samples they computed before the opening. They have not looked at those from nextAhead on.
	ahead     map[uint32]bool
	nextAhead uint32
	// pending lists the opened claims that are not final.
	pending []uint32
	// spare is the cores' time that has passed and is not yet used. A long task can overdraw it.
	spare time.Duration
	// secrets and random choose the samples that they run in two engines. foundBug is set once one of those has shown an EveryonesBug.
	secrets  checks.Secrets
	random   *rand.Rand
	foundBug bool
}

// task is some samples of a claim. Each keeper runs its stripe of them, unless they are disputed.
type task struct {
	claim uint32
	// keeper is the one whose word a dispute waits for, or 0.
	keeper  uint64
	samples vote.Samples
}

// rule has the keepers do what they can in some time. It reports whether validators have new
// duties: a newcomer's claim is briefed once its first samples are run, and a call makes more.
func (m *match) rule(elapsed time.Duration) (newDuties bool) {
	k := &m.keepers
	k.spare = min(k.spare, 0) + elapsed*time.Duration(k.cores)
	urgent, rest := m.tasks()
	if len(urgent) > 0 {
		for len(urgent) > 0 && k.spare > 0 {
			m.run(urgent)
			urgent, _ = m.tasks()
		}
		return len(urgent) == 0
	}
	if m.strategy.Events.SecondCommittees && m.call(rest) {
		return true
	}
	m.run(rest)
	m.workAhead()
	return false
}

// workAhead spends the keepers' spare time on unopened claims, as real ones do.
func (m *match) workAhead() {
	k, e := &m.keepers, m.Open()
	params := e.Summary().GetParams()
	if e.Phase() < pb.Phase_PHASE_VALIDATION || m.Now-e.Summary().GetSeedAt() < params.GetValidationMs()/aheadDivisor {
		return
	}
	var unopened []uint32
	for claim := k.nextAhead; claim < protocol.SealedClaims(e.Summary().GetSeal()); claim++ {
		if cover := e.Cover(claim, 1); !cover.Final && cover.OpenedAt == 0 {
			unopened = append(unopened, claim)
		}
	}
	claimTime, lastMoment := puzzle.Samples*k.sampleTime, time.Duration(params.GetEscalationMs()/lastMomentDivisor)*time.Millisecond
	left := int(lastMoment * time.Duration(k.cores) / claimTime)
	for ; len(unopened) > left && k.spare > 0; unopened = unopened[1:] {
		k.spare -= claimTime
		k.ahead[unopened[0]], k.nextAhead = true, unopened[0]+1
	}
}

// tasks returns the disputed samples and those that only keepers cover, and apart from them the rest, cheapest first.
func (m *match) tasks() (urgent, rest []task) {
	e := m.Open()
	if e.Phase() < pb.Phase_PHASE_VALIDATION {
		return nil, nil
	}
	longestWait := e.Summary().GetParams().GetValidationMs() / longestWaitDivisor
	m.keepers.pending = slices.DeleteFunc(m.keepers.pending, func(claim uint32) bool {
		keeper, cover := nextKeeper(e, claim)
		spot := cover.Uncovered.Within(vote.SpotOf(e.Summary()))
		switch {
		case !cover.Disputed.Empty():
			urgent = append(urgent, task{claim, keeper, cover.Awaited})
		case !spot.Empty():
			urgent = append(urgent, task{claim, 0, spot})
		case !cover.Uncovered.Empty() && (len(m.ballots) == 0 || m.Now-cover.OpenedAt >= longestWait):
			rest = append(rest, task{claim, 0, cover.Uncovered})
		}
		return cover.Uncovered.Empty()
	})
	slices.SortStableFunc(rest, func(a, b task) int { return cmp.Compare(a.samples.Len(), b.samples.Len()) })
	return urgent, rest
}

// nextKeeper returns the first keeper that has not ruled in a claim's dispute, and the cover as that one sees it.
func nextKeeper(e *ledger.View, claim uint32) (keeper uint64, cover court.Cover) {
	for _, k := range e.Roster().GetKeepers() {
		keeper = k.GetId()
		cover = e.Cover(claim, keeper)
		if cover.Disputed.Empty() || !cover.Awaited.Empty() {
			break
		}
	}
	return keeper, cover
}

// run logs the rulings on as many tasks as there is time for.
func (m *match) run(tasks []task) {
	var rulings []*pb.Command
	for ; len(tasks) > 0 && m.keepers.spare > 0; tasks = tasks[1:] {
		t := tasks[0]
		rulings = append(rulings, m.rulingsOn(t)...)
	}
	m.post(rulings...)
}

func (m *match) rulingsOn(t task) (rulings []*pb.Command) {
	if t.keeper != 0 {
		return []*pb.Command{m.ruling(t, t.keeper, t.samples)}
	}
	roster := m.Open().Roster().GetKeepers()
	for place, k := range roster {
		if own := t.samples.Within(vote.Stripe(t.claim, place, len(roster))); !own.Empty() {
			rulings = append(rulings, m.ruling(t, k.GetId(), own))
		}
	}
	return rulings
}

// ruling has a keeper run its samples of a task, and as a real one does, the secret and bonded ones that go with them.
func (m *match) ruling(t task, keeper uint64, own vote.Samples) *pb.Command {
	k, e := &m.keepers, m.Open()
	isComputed := t.keeper == 0 && k.ahead[t.claim]
	if !m.strategy.Events.OnModule {
		if !isComputed {
			m.spend(own.Len())
		}
		return m.Ruling(t.claim, keeper, own)
	}
	brief, opened := e.Opened(t.claim)
	bonded, seen := vote.Bonded(e.Summary()), m.Right(t.claim)
	confirmed := own.Within(bonded)
	if t.keeper != 0 || k.foundBug {
		confirmed = own
	}
	for range own.Within(vote.SpotOf(e.Summary())).Without(e.Cover(t.claim, keeper).Disputed).Each() {
		confirmed = confirmed.Union(k.secrets.Draw(brief.Score, k.foundBug, k.random))
	}
	if m.strategy.Bug == EveryonesBug {
		seen = m.misled(t.claim, confirmed.Union(bonded))
	}
	if wrong := vote.Differ(seen, opened, own.Union(confirmed)); !wrong.Empty() {
		confirmed = confirmed.Union(wrong).Union(bonded)
		k.foundBug = m.strategy.Bug == EveryonesBug
	}
	if !isComputed {
		m.spend(own.Without(confirmed).Len())
	}
	m.spend(twoEngines * confirmed.Len())
	ruling := vote.Rule(&pb.Ruling{Epoch: e.Number(), Claim: t.claim, Keeper: keeper}, own.Union(confirmed), seen, opened)
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}
}

// spend takes the time of so many samples in one engine from the keepers.
func (m *match) spend(samples int) {
	m.keepers.spare -= time.Duration(samples) * m.keepers.sampleTime
	m.KeeperWork += uint64(samples)
}

// call puts the tasks' claims before second committees, and reports whether any could be.
func (m *match) call(tasks []task) bool {
	var claims []uint32
	for _, t := range tasks {
		if m.Open().Cover(t.claim, t.keeper).Callable {
			claims = append(claims, t.claim)
		}
	}
	return len(claims) > 0 && m.Call(claims...).Changes
}
