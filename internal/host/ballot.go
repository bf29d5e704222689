package host

import (
	"cmp"
	"errors"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// While checks go on, a vote waits for others for one part in holdParts of the round's time so far, so a host's
// ballots grow in number with the logarithm of the time that it takes. It waits at least shortestHold, and
// holdAClaim for each claim of the epoch, since every host's extra ballots take keepers about that long.
const (
	holdParts    = 10
	shortestHold = 200 * time.Millisecond
	holdAClaim   = 100 * time.Microsecond
)

// draft is the tasks whose votes make up a ballot.
type draft struct {
	tasks []*task
	votes int
}

// ballotBox gathers a round's votes into ballots.
type ballotBox struct {
	draft
	// timer sets ripe once the draft's oldest vote has waited long enough.
	timer *time.Timer
	ripe  bool
	// sending is the number of ballots that wait for a receipt.
	sending int
}

// addVotes puts a task's votes in the box. A ballot holds all of a task's votes or none, so
// a host that restarts finds each duty either done or untouched. The caller holds the lock.
func (r *round) addVotes(t *task) {
	box := &r.box
	if box.votes+len(t.tags) > protocol.MaxVotes {
		r.startBallot()
	}
	if box.tasks == nil {
		box.tasks = make([]*task, 0, min(r.unchecked, protocol.MaxVotes))
	}
	box.tasks = append(box.tasks, t)
	box.votes += len(t.tags)
}

// dispatchBallot sends the votes in the box if they are ripe or no more are coming.
// While a ballot is under way the next one grows, so a slow keeper gets fewer.
func (r *round) dispatchBallot() {
	box := &r.box
	switch {
	case len(box.tasks) == 0:
	case box.sending == 0 && (box.ripe || r.unchecked == 0):
		r.startBallot()
	case box.timer == nil:
		box.timer = time.AfterFunc(r.holdTime(), func() { r.change(func() { box.ripe = box.timer != nil }) })
	}
}

// holdTime returns how long a vote may wait for others. It leaves most of the time to the deadline for sending.
func (r *round) holdTime() time.Duration {
	const deadlineParts = 4
	now := r.host.view.Load()
	deadline := max(now.epoch.GetDeadline(), now.epoch.GetSecondDeadline())
	shortest := max(shortestHold, time.Duration(protocol.SealedClaims(r.sealed.GetSeal()))*holdAClaim)
	return min(max(time.Since(r.began)/holdParts, shortest), millis(deadline-now.clock.now())/deadlineParts)
}

// emptyBox takes the votes out of the box. The caller holds the lock.
func (r *round) emptyBox() draft {
	if r.box.timer != nil {
		r.box.timer.Stop()
	}
	d := r.box.draft
	r.box = ballotBox{sending: r.box.sending}
	return d
}

// startBallot empties the box into a ballot. The caller holds the lock.
func (r *round) startBallot() {
	d := r.emptyBox()
	r.box.sending++
	r.host.running.Go(func() {
		d, fates := r.sendSoundPart(d)
		r.change(func() {
			r.box.sending--
			r.takeFates(d, fates)
		})
	})
}

// sendSoundPart sends a draft, and returns the part of it whose fates are still to be taken.
//
// One damaged brief has a whole ballot refused. Asking another keeper mends that as a rule. If it has not,
// the ballot is sent in halves for as long as one of them is sound, so that the brief costs only its own slots.
func (r *round) sendSoundPart(d draft) (rest draft, fates []pb.Fate) {
	fates = r.send(d)
	if !allDamaged(fates) || r.mayBeMended(d) {
		return d, fates
	}
	for allDamaged(fates) && len(d.tasks) > 1 && !r.damageIsWide.Load() {
		sound, suspect := d.halves()
		soundFates, suspectFates := r.send(sound), r.send(suspect)
		if allDamaged(soundFates) {
			sound, soundFates, suspect, suspectFates = suspect, suspectFates, sound, soundFates
		}
		r.damageIsWide.Store(allDamaged(soundFates))
		r.change(func() { r.takeFates(sound, soundFates) })
		d, fates = suspect, suspectFates
	}
	return d, fates
}

func (r *round) mayBeMended(d draft) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(d.tasks, r.castsNewDoubt)
}

func allDamaged(fates []pb.Fate) bool {
	return len(fates) > 0 && !slices.ContainsFunc(fates, func(f pb.Fate) bool { return f != pb.Fate_FATE_DAMAGED_BRIEF })
}

func (d draft) halves() (first, second draft) {
	first.tasks, second.tasks = d.tasks[:len(d.tasks)/2], d.tasks[len(d.tasks)/2:]
	for _, t := range first.tasks {
		first.votes += len(t.tags)
	}
	second.votes = d.votes - first.votes
	return first, second
}

// sign sorts a draft's tasks by claim, as a ballot must have them, and returns that ballot.
func (r *round) sign(d draft) *pb.Ballot {
	slices.SortFunc(d.tasks, func(a, b *task) int { return cmp.Compare(a.Claim, b.Claim) })
	votes := make([]byte, 0, d.votes*vote.Size)
	for _, t := range d.tasks {
		for i, place := range t.slots {
			votes = r.rules.Append(votes, vote.Vote{Place: place, Tag: t.tags[i]})
		}
	}
	tasks := d.tasks
	nextBrief := func(uint32) vote.Brief {
		t := tasks[0]
		tasks = tasks[1:]
		return t.Brief
	}
	return r.host.signer.Ballot(&pb.Ballot{
		Epoch: r.sealed.GetNumber(), Round: r.number, SealId: r.sealed.GetSeal().GetId(), Seat: r.seat,
		Votes: votes, BriefsHash: r.rules.BriefsHash(votes, nextBrief),
	})
}

// send posts a ballot and returns each vote's fate, or nil if the ballot was refused.
// It goes on past the deadline, since the ballot may have counted, and its receipt is evidence.
func (r *round) send(d draft) (fates []pb.Fate) {
	ctx := r.ctx
	if r.requests.Acquire(ctx, 1) != nil {
		return nil
	}
	defer r.requests.Release(1)
	request := &pb.PostBallotRequest{Ballot: r.sign(d)}
	_ = r.retryAndReport(ctx, "post a ballot", func() error { // it reports a refusal
		response, err := r.host.config.API.PostBallot(ctx, request)
		receipt := response.GetReceipt()
		switch {
		case pb.ReasonOf(err) == pb.Reason_REASON_DRIFTED:
			// If it is the seal or the seat that differs, a new view replaces the validator. Otherwise it is a brief.
			fates = slices.Repeat([]pb.Fate{pb.Fate_FATE_DAMAGED_BRIEF}, d.votes)
			return r.host.look(ctx)
		case pb.ReasonOf(err) == pb.Reason_REASON_LIMIT:
			// Some of the votes are not needed, and the keepers take no more such. They can say which are.
			r.change(func() { r.askAgain(d) })
			return nil
		case err != nil:
			return err
		case len(receipt.GetFates()) != d.votes:
			return errors.New("the receipt does not give every vote's fate")
		}
		fates = receipt.GetFates()
		r.counters.Ballots.Add(1)
		if r.host.config.Dir != nil {
			r.host.receipts.keep(r.host.life, receipt)
		}
		return nil
	})
	return fates
}

// askAgain has a draft's duties fetched anew, less those that the record needs no more. The caller holds the lock.
func (r *round) askAgain(d draft) {
	r.limited.Store(true)
	for _, t := range d.tasks {
		r.pending = append(r.pending, openDuty{duty: t.duty, earlier: t})
	}
}

// takeFates counts what became of a ballot's votes, and has the duties with damaged briefs done again.
func (r *round) takeFates(d draft, fates []pb.Fate) {
	if fates == nil {
		return
	}
	counted, others := 0, map[pb.Fate]int{}
	for _, t := range d.tasks {
		own := fates[:len(t.slots)]
		fates = fates[len(own):]
		for _, fate := range own {
			if fate == pb.Fate_FATE_COUNTED {
				counted++
			} else {
				others[fate]++
			}
		}
		switch own[0] {
		case pb.Fate_FATE_DAMAGED_BRIEF:
			// Briefs that have come damaged for a whole window will not mend.
			if !r.pastDeadline || !r.damageIsWide.Load() || r.castsNewDoubt(t) {
				r.setBack(t)
			}
		case pb.Fate_FATE_COUNTED, pb.Fate_FATE_LATE, pb.Fate_FATE_DUPLICATE, pb.Fate_FATE_NOT_CALLED:
			r.finished++
		}
	}
	r.counters.Votes.Add(uint64(counted))
	for fate, count := range others {
		r.reportFate(fate, count)
	}
}

func (r *round) reportFate(fate pb.Fate, votes int) {
	switch fate {
	case pb.Fate_FATE_NOT_CALLED: // the claim did not need them, and they were not owed
	case pb.Fate_FATE_DUPLICATE:
		if r.fresh {
			r.host.noticeTwin(r.sealed.GetNumber(), "the record already had votes that this process sent once")
		}
	default:
		r.counters.Refusals.Add(uint64(votes))
		r.log.Warn("votes did not count", "votes", votes, "reason", fate, "advice", cmp.Or(fateAdvice[fate], adviceVersion))
	}
}
