package checks

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// Nearly all samples of a module run in one engine, which keepers and validators may share. A claimant that knows of a bug in it
// opens only the claims whose public checks miss that. So keepers run secret samples in two engines. journal/bonded-by-votes.md has the reasons.

const (
	// A claim of average score has one secret sample with each spot sample, or in a large class one with every thinnestSecrets.
	// The share falls from thinAbove claims on, so no class has fewer secret samples than one of that size.
	thinAbove, thinnestSecrets = 128, 16
	// secretsAfterABug is the fewest with each spot sample, once an engine has been outvoted. That costs about as much as all 128 in one engine.
	secretsAfterABug = 8
	mostSecrets      = puzzle.Samples / 2
	// A sample in two engines takes at most about confirmingFactor times as long as in one.
	confirmingFactor = 10
)

// Secrets chooses the samples of one class's claims that keepers run in two engines, unknown to their hosts.
type Secrets struct {
	// scoreASample is how much score has one for each spot sample.
	scoreASample float64
	among        vote.Samples
}

// SecretsOf returns those of a class in a sealed epoch. A built-in puzzle has none.
func SecretsOf(view *ledger.View, part protocol.Part) Secrets {
	class := protocol.InClass(view.Summary(), part.Class)
	s := Secrets{among: vote.Bonded(class).Union(vote.SpotOf(class)).Complement()}
	if s.among.Empty() {
		return s
	}
	var total float64
	for i := range part.Claims {
		total += float64(view.Brief(part.FirstClaim+i, protocol.FirstRound).Score)
	}
	claims := float64(part.Claims)
	s.scoreASample = total / claims * min(max(claims/thinAbove, 1), thinnestSecrets)
	return s
}

// Draw returns those that go with one spot sample of a claim. They are in proportion
// to its score, so however a cheat divides its claims, it gains as little before one shows the bug.
func (s Secrets) Draw(score uint64, bugSeen bool, random *rand.Rand) (drawn vote.Samples) {
	if s.among.Empty() {
		return drawn
	}
	count := int(min(float64(score)/s.scoreASample+random.Float64(), mostSecrets))
	if bugSeen {
		count = max(count, secretsAfterABug)
	}
	for drawn.Len() < count {
		drawn = drawn.Union(vote.Only(random.IntN(puzzle.Samples)).Within(s.among))
	}
	return drawn
}

// timeForSecrets returns how long a keeper may need for the spot samples among some, with the most secret ones that it can have drawn.
// Were others to stand in sooner, whoever had drawn none would rule first, and the claim be final before any secret sample was run.
func (e *epoch) timeForSecrets(view *ledger.View, claim uint32, samples vote.Samples) time.Duration {
	spots := samples.Within(e.spot).Len()
	if spots == 0 || e.secrets.among.Empty() {
		return 0
	}
	most := int(min(float64(view.Brief(claim, protocol.FirstRound).Score)/e.secrets.scoreASample+1, mostSecrets))
	if e.checker.HasSeenBug() {
		most = max(most, secretsAfterABug)
	}
	return min(time.Duration(spots*(1+most*confirmingFactor))*e.sampleTime, e.longestTurn())
}

// hasSecrets reports whether a task has secret samples. Those test the engines even if its claim is final by then.
func (j *Job) hasSecrets(t task) bool {
	return j.purpose == toRule && !j.secretsFor(t, j.view.Brief(t.claim, protocol.FirstRound).Score).Empty()
}

// secretsFor returns the secret samples that go with a task. A restart draws the same again.
// A disputed spot sample has them too, or a faulty keeper could spare any claim its secret samples by accusing those two.
func (j *Job) secretsFor(t task, score uint64) (secrets vote.Samples) {
	e := j.epoch
	if e.secrets.among.Empty() {
		return secrets
	}
	for spot := range t.samples.Within(e.spot).Each() {
		part := score
		if !j.stripe(t.claim).Has(spot) {
			part = (score + 1) / 2 // two keepers stand in for its own
		}
		secrets = secrets.Union(j.drawSecrets(t.claim, spot, part))
	}
	return secrets.Without(t.samples).Without(t.disputed)
}

// drawSecrets makes this keeper's draw of some number for a claim.
func (j *Job) drawSecrets(claim uint32, draw int, score uint64) vote.Samples {
	seed := canon.New("secret-samples").Bytes(j.planner.config.Secret).Bytes(j.view.Summary().GetSeal().GetId()).Uint(uint64(claim)).Uint(uint64(draw)).Sum()
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed), binary.BigEndian.Uint64(seed[8:])))
	return j.epoch.secrets.Draw(score, j.hasSeenBug(), random)
}

func (j *Job) stripe(claim uint32) vote.Samples {
	keepers := j.view.Roster().GetKeepers()
	return vote.Stripe(claim, slices.Index(keepers, protocol.FindKeeper(keepers, j.planner.config.Keeper)), len(keepers))
}

// recheck runs in two engines what must go into the same ruling as a task whose check is done, and returns those samples.
// They are its secret ones, and if the claim is false the bonded ones: a ruling names the lowest wrong sample, and any other spares a fake its bond.
func (j *Job) recheck(ctx context.Context, t task, done vote.Check) (added vote.Samples) {
	if j.epoch.bonded == vote.All() {
		return added
	}
	wrong := vote.Differ(done.Into, done.Opened, t.samples)
	run := func(sample int) {
		one := []vote.Check{done}
		one[0].Samples, one[0].Doubted = vote.Only(sample), vote.Only(sample)
		if _, err := j.run(ctx, one); err == nil { // a sample with no result here is left to the votes
			added = added.Union(one[0].Samples)
			wrong = wrong.Union(vote.Differ(done.Into, done.Opened, one[0].Samples))
		}
	}
	for sample := range j.secretsFor(t, done.Score).Each() {
		if wrong.Empty() {
			run(sample)
		}
	}
	if wrong.Empty() {
		return added
	}
	for sample := range j.epoch.bonded.Without(t.samples).Without(t.spoken).Without(j.noteBondedRight(t.claim, vote.Samples{})).Each() {
		if wrong.Within(j.epoch.bonded).Empty() {
			run(sample)
		}
	}
	j.noteBondedRight(t.claim, added.Without(wrong))
	return added
}

// noteBondedRight adds to the bonded samples of a false claim that this keeper has found right, and returns them all.
// They cost twice as much as the confirming of one wrong sample, so they run once for all of its disputes.
func (j *Job) noteBondedRight(claim uint32, right vote.Samples) vote.Samples {
	j.planner.mu.Lock()
	defer j.planner.mu.Unlock()
	c := &j.epoch.claims[claim]
	c.bondedRight = c.bondedRight.Union(right.Within(j.epoch.bonded))
	return c.bondedRight
}

// noteFinding queues a claim that has just become final, if it is false in a sample that one engine may have passed.
func (e *epoch) noteFinding(view *ledger.View, claim uint32) {
	if e.secrets.among.Empty() {
		return
	}
	if finding := view.Finding(claim); finding != nil && !e.bonded.Has(int(finding.GetSample())) {
		e.findings = append(e.findings, task{claim: claim, samples: vote.Only(int(finding.GetSample()))})
	}
}

// takeFinding returns a job that runs such a sample in two engines. So a bug that two keepers have met is outvoted at all of them.
func (p *classPlanner) takeFinding(view *ledger.View) *Job {
	e := p.epoch
	if len(e.findings) == 0 {
		return nil
	}
	job := &Job{planner: p, epoch: e, view: view, tasks: e.findings[:1:1], purpose: toTestEngines}
	e.findings = e.findings[1:]
	return job
}

func (j *Job) testEngines(ctx context.Context) error {
	t := j.tasks[0]
	brief := j.view.Brief(t.claim, protocol.FirstRound)
	check := vote.Check{Host: brief.Host, Score: brief.Score, Samples: t.samples, Doubted: t.samples, Into: new(vote.Outputs)}
	_, _ = j.run(ctx, []vote.Check{check}) // a sample with no result outvotes nothing
	if ctx.Err() != nil {
		j.planner.reports.add(func() { j.epoch.findings = append(j.epoch.findings, t) })
	}
	return ctx.Err()
}
