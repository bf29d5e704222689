package ledger_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// twin is the protocol page's rules for votes, rulings, calls and verdicts, with no shortcut. It takes one vote
// at a time on one core, and reviews every claim after every entry. It takes times and openings from the ledger.
type twin struct {
	t            *testing.T
	seal         *pb.Seal
	rounds       [2]*vote.Round
	table        *committee.Table
	roster, next *pb.Roster
	claims       []*twinClaim
	logged       map[string]bool
	facts        []twinFact
	heartbeats   map[uint64][]*pb.Heartbeat
	deadlineDue  int64
	idleSlots    uint32
	// called and wanted count claims, by keeper.
	called, wanted map[uint64]int

	now          int64
	pastMidpoint bool
	closed       [2]bool
}

type twinFact struct {
	outcome        pb.Outcome
	basis          pb.Basis
	claim          uint32
	valid, invalid uint32
	stamp          int64
}

type twinClaim struct {
	index              uint32
	outputs            []byte
	openedAt, calledAt int64
	hasCommittee       bool
	panels             [2]twinPanel

	byKeepers, disputed, everDisputed [puzzle.Samples]bool
	cleanBy                           [puzzle.Samples][]uint64
	// words holds, by sample and keeper, whether that keeper says that it is wrong.
	words       [puzzle.Samples]map[uint64]bool
	isFalse     bool
	wrongSample int

	accepted            bool
	acceptedAt          int64
	verdict, resolution pb.Outcome
}

type twinPanel struct {
	// holders, tags and marks are by slot. support counts each sample's valid slots that are not idle.
	holders        []uint32
	tags           []vote.Tag
	marks          []byte
	listed         vote.Samples
	support        [puzzle.Samples]int
	valid, invalid uint32
	// late lists the slots that have cast a late and valid vote, and held those whose keeper had not served at the deadline.
	late, held []int
}

func newTwin(t *testing.T, e *ledger.View) *twin {
	s := e.Summary()
	w := &twin{t: t, seal: s.GetSeal(), table: e.Table(), roster: e.Roster(), logged: map[string]bool{}}
	w.heartbeats, w.deadlineDue = map[uint64][]*pb.Heartbeat{}, s.GetDeadline()
	w.idleSlots = s.GetIdleSlots()
	w.rounds = [2]*vote.Round{vote.NewRound(s, first), vote.NewRound(s, second)}
	for index := range s.GetSeal().GetClaims() {
		c := &twinClaim{index: index}
		for i, round := range w.rounds {
			if round != nil {
				c.panels[i] = twinPanel{holders: round.Committee(e.Table(), int(index)), tags: make([]vote.Tag, round.Size()), marks: make([]byte, round.Size())}
			}
		}
		c.panels[0].listed = vote.All()
		w.claims = append(w.claims, c)
	}
	return w
}

// follow takes one entry, given the epoch after it, and fails the test if the ledger did anything else.
func (w *twin) follow(entry *pb.Entry, results []ledger.Result, after ledger.Record) {
	w.advance(entry.GetStamp(), after.Summary())
	commands, keeper := entry.GetBatch().GetCommands(), entry.GetBatch().GetKeeper()
	for i, cmd := range commands {
		switch changes := results[i].Changes; {
		case results[i].Err != nil:
		case cmd.GetOpening() != nil && changes:
			position, _ := after.Find(hex.EncodeToString(cmd.GetOpening().GetHost()))
			w.open(w.claims[after.Host(position).GetClaim().GetIndex()], cmd.GetOpening().GetOutputs())
		case changes && len(protocol.KeepersNotIn(cmd.GetOrder().GetRoster().GetKeepers(), w.roster.GetKeepers())) > 0:
			w.next = cmd.GetOrder().GetRoster()
		case changes && (cmd.GetJoin() != nil || cmd.GetOrder().GetRoster().GetGeneration() > w.roster.GetGeneration()):
			w.roster = cmp.Or(cmd.GetOrder().GetRoster(), w.next)
			for _, c := range w.claims {
				clear(c.words[:])
			}
		case cmd.GetRuling() != nil:
			equal(w.t, "the ruling counts", changes, w.rule(cmd.GetRuling()))
		case cmd.GetCall() != nil:
			equal(w.t, "the call counts", changes, w.call(cmd.GetCall()))
		}
	}
	for i, cmd := range commands {
		// A ballot is the same whichever key signs it. Any network's ID serves to tell ballots apart.
		if name := string(protocol.BallotHash(nil, cmd.GetBallot())); results[i].Receipt != nil && !w.logged[name] {
			w.logged[name] = results[i].Changes
			wantFates(w.t, results[i], w.cast(cmd.GetBallot(), keeper)...)
		} else if results[i].Receipt != nil && protocol.RulesOf(after.Summary()) >= protocol.Version6 && !w.servedAtDeadline(keeper) {
			w.holdCopy(cmd.GetBallot(), results[i].Receipt.GetFates())
		}
	}
	for _, cmd := range commands {
		if h := cmd.GetHeartbeat(); h != nil {
			w.heartbeats[keeper] = append(w.heartbeats[keeper], h)
		}
	}
	if view, open := after.(*ledger.View); open && view.Phase() == pb.Phase_PHASE_VALIDATION {
		w.deadlineDue = view.NextDue(math.MaxInt64)
	}
	w.reviewAll()
	var facts []twinFact
	for _, f := range after.Facts() {
		if f.GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
			facts = append(facts, twinFact{f.GetOutcome(), f.GetBasis(), f.GetClaim(), f.GetValidSlots(), f.GetInvalidSlots(), f.GetStamp()})
		}
	}
	if !slices.Equal(facts, w.facts) {
		w.t.Fatalf("after entry %d the facts are\n%v, want\n%v", entry.GetIndex(), facts, w.facts)
	}
}

func (w *twin) advance(stamp int64, e *pb.Epoch) {
	w.now, w.pastMidpoint = stamp, stamp > e.GetMidpoint()
	w.closed = [2]bool{stamp > e.GetDeadline(), e.GetSecondDeadline() != 0 && stamp > e.GetSecondDeadline()}
	w.reviewAll()
}

func (w *twin) open(c *twinClaim, outputs []byte) {
	c.outputs, c.openedAt, c.hasCommittee = outputs, w.now, !w.pastMidpoint
	for slot, mark := range c.panels[0].marks {
		if mark == protocol.SlotEarly && c.hasCommittee {
			w.mark(c, first, slot)
		}
	}
}

func (w *twin) checks(c *twinClaim, round uint32, slot int) vote.Samples {
	return w.rounds[round-1].Checks(uint16(slot), c.panels[round-1].listed)
}

func (w *twin) rightTag(c *twinClaim, round uint32, slot int) vote.Tag {
	p := &c.panels[round-1]
	key := w.rounds[round-1].Key(w.table.Row(int(p.holders[slot])).ID)
	message := binary.BigEndian.AppendUint32(key[:], c.index*uint32(len(p.marks))+uint32(slot))
	for sample := range w.checks(c, round, slot).Each() {
		message = append(message, c.outputs[4*sample:4*sample+4]...)
	}
	sum := sha256.Sum256(message)
	sum[7] |= 1
	return vote.Tag(sum[:])
}

func (w *twin) mark(c *twinClaim, round uint32, slot int) {
	p := &c.panels[round-1]
	if p.tags[slot] != w.rightTag(c, round, slot) {
		p.marks[slot] = protocol.SlotInvalid
		p.invalid++
		return
	}
	p.marks[slot] = protocol.SlotValid
	p.valid++
	if position := uint32(w.rounds[round-1].Position(uint16(slot))); (position+1)*w.idleSlots/128 > position*w.idleSlots/128 {
		return
	}
	for sample := range w.checks(c, round, slot).Each() {
		p.support[sample]++
	}
}

func (w *twin) cast(b *pb.Ballot, keeper uint64) (fates []pb.Fate) {
	round := b.GetRound()
	size := uint32(w.rounds[round-1].Size())
	for encoded := range slices.Chunk(b.GetVotes(), vote.Size) {
		place, tag := binary.BigEndian.Uint32(encoded), vote.Tag(encoded[4:])
		if place/size >= w.seal.GetClaims() {
			fates = append(fates, pb.Fate_FATE_NO_SUCH_CLAIM)
			continue
		}
		c, slot, fate := w.claims[place/size], int(place%size), counted
		switch p := &c.panels[round-1]; {
		case !bytes.Equal(w.table.Row(int(p.holders[slot])).ID, b.GetValidator()):
			fate = pb.Fate_FATE_NOT_IN_COMMITTEE
		case round == first && w.pastMidpoint && !c.hasCommittee, w.checks(c, round, slot).Empty():
			fate = pb.Fate_FATE_NOT_CALLED
		case p.marks[slot] != protocol.SlotSilent:
			fate = pb.Fate_FATE_DUPLICATE
		case tag == vote.Tag{} && !c.isFalse:
			fate = pb.Fate_FATE_DAMAGED_BRIEF
		case w.closed[round-1]:
			fate = pb.Fate_FATE_LATE
			if tag == w.rightTag(c, round, slot) && !slices.Contains(p.late, slot) {
				p.late = append(p.late, slot)
				if !w.servedAtDeadline(keeper) {
					p.held = append(p.held, slot)
				}
			}
		case c.outputs == nil:
			p.tags[slot], p.marks[slot] = tag, protocol.SlotEarly
		default:
			p.tags[slot] = tag
			w.mark(c, round, slot)
		}
		fates = append(fates, fate)
	}
	return fates
}

func (w *twin) holdCopy(b *pb.Ballot, fates []pb.Fate) {
	for i, fate := range fates {
		if fate != pb.Fate_FATE_LATE || b.GetRound() != first {
			continue
		}
		v := w.rounds[0].At(b.GetVotes(), i)
		if p := &w.claims[v.Claim].panels[0]; slices.Contains(p.late, int(v.Slot)) {
			p.held = append(p.held, int(v.Slot))
		}
	}
}

func (w *twin) servedAtDeadline(keeper uint64) bool {
	return slices.ContainsFunc(w.heartbeats[keeper], func(h *pb.Heartbeat) bool { return h.GetSince() < w.deadlineDue && w.deadlineDue <= h.GetUntil() })
}

// awaitsCover returns the claim, if a keeper's ruling or call can count on it.
func (w *twin) awaitsCover(claim uint32, keeper uint64) *twinClaim {
	if claim >= w.seal.GetClaims() || protocol.FindKeeper(w.roster.GetKeepers(), keeper) == nil {
		return nil
	}
	if c := w.claims[claim]; c.outputs != nil && !c.accepted && !c.isFalse {
		return c
	}
	return nil
}

func (w *twin) rule(r *pb.Ruling) (counts bool) {
	c := w.awaitsCover(r.GetClaim(), r.GetKeeper())
	if c == nil {
		return false
	}
	for sample := range vote.ParseSamples(r.GetClean()).Each() {
		if c.disputed[sample] {
			counts = w.giveWord(c, sample, r.GetKeeper(), false) || counts
		} else if !c.byKeepers[sample] {
			keepers, repeats := w.roster.GetKeepers(), slices.Contains(c.cleanBy[sample], r.GetKeeper())
			if !repeats {
				c.cleanBy[sample] = append(c.cleanBy[sample], r.GetKeeper())
			}
			c.byKeepers[sample] = len(c.cleanBy[sample]) == 2 || keepers[(int(c.index)+sample)%len(keepers)].GetId() == r.GetKeeper()
			counts = counts || !repeats || c.byKeepers[sample]
		}
	}
	sample := int(r.GetSample())
	if r.GetWrong() && !c.everDisputed[sample] {
		c.everDisputed[sample], c.disputed[sample], c.byKeepers[sample] = true, true, false
	}
	return r.GetWrong() && c.disputed[sample] && w.giveWord(c, sample, r.GetKeeper(), true) || counts
}

func (w *twin) giveWord(c *twinClaim, sample int, keeper uint64, wrong bool) (counts bool) {
	if _, given := c.words[sample][keeper]; given {
		return false
	}
	switch agreed := len(w.roster.GetKeepers()) == 1 || slices.Contains(slices.Collect(maps.Values(c.words[sample])), wrong); {
	case agreed && wrong:
		c.isFalse, c.wrongSample = true, sample
	case agreed:
		c.disputed[sample], c.byKeepers[sample] = false, true
	case len(c.words[sample]) == 0 || len(w.roster.GetKeepers()) == 2:
		c.words[sample] = map[uint64]bool{keeper: wrong}
	default:
		c.words[sample][keeper] = wrong
	}
	return true
}

func (w *twin) call(call *pb.Call) (counts bool) {
	if w.called == nil {
		w.called, w.wanted = map[uint64]int{}, map[uint64]int{}
	}
	keeper := call.GetKeeper()
	nth := w.called[keeper]
	for i, claim := range call.GetClaims() {
		c := w.awaitsCover(claim, keeper)
		if c == nil || w.rounds[1] == nil || w.closed[1] || c.calledAt != 0 || c.openedAt == w.now || slices.Index(call.GetClaims(), claim) < i {
			continue
		}
		var listed vote.Samples
		for sample := 2; sample < puzzle.Samples; sample++ {
			if !c.covered(sample) && !c.disputed[sample] {
				listed = listed.Union(vote.Only(sample))
			}
		}
		if listed.Empty() {
			continue
		}
		nth++
		matched := len(w.roster.GetKeepers()) == 1
		for other, wanted := range w.wanted {
			matched = matched || other != keeper && wanted >= nth
		}
		if matched {
			c.panels[1].listed, c.calledAt, w.called[keeper] = listed, w.now, nth
		}
		counts = counts || matched || nth > w.wanted[keeper]
		w.wanted[keeper] = max(w.wanted[keeper], nth)
	}
	return counts
}

func (c *twinClaim) covered(sample int) bool {
	byVotes := sample >= 2 && (c.panels[0].support[sample] >= 7 || c.panels[1].support[sample] >= 41)
	return !c.disputed[sample] && (byVotes || c.byKeepers[sample])
}

func (c *twinClaim) closed() bool {
	return c.resolution != none || c.verdict != none && c.verdict != undecided
}

func (w *twin) reviewAll() {
	for _, c := range w.claims {
		if c.closed() {
			continue
		}
		wasAccepted, covered := c.accepted, 0
		for covered < puzzle.Samples && c.covered(covered) {
			covered++
		}
		c.accepted = wasAccepted || covered == puzzle.Samples && !c.isFalse
		if !wasAccepted {
			c.acceptedAt = w.now
		}
		if c.verdict == none {
			c.verdict = w.publish(c, first, w.judge(c))
		}
		if c.verdict == undecided {
			c.resolution = w.publish(c, second, w.resolve(c))
		}
		if c.accepted && !wasAccepted && !c.closed() {
			w.publish(c, first, twinFact{outcome: accepted, basis: pb.Basis_BASIS_COVERED})
		}
	}
}

func (w *twin) publish(c *twinClaim, round uint32, f twinFact) pb.Outcome {
	if f.outcome != none {
		f.claim, f.valid, f.invalid, f.stamp = c.index, c.panels[round-1].valid, c.panels[round-1].invalid, w.now
		w.facts = append(w.facts, f)
	}
	return f.outcome
}

func (w *twin) judge(c *twinClaim) twinFact {
	valid, invalid := c.panels[0].valid, c.panels[0].invalid
	rest, basis := 128-valid-invalid, pb.Basis_BASIS_DEADLOCK
	if w.closed[0] {
		rest, basis = 0, pb.Basis_BASIS_DEADLINE
	}
	switch {
	case !c.hasCommittee && w.pastMidpoint:
		return twinFact{outcome: undecided, basis: pb.Basis_BASIS_UNOPENED}
	case valid >= 86 && c.accepted:
		return twinFact{outcome: passed, basis: pb.Basis_BASIS_COMMITTEE}
	case invalid >= 86 && c.isFalse:
		return twinFact{outcome: failed, basis: pb.Basis_BASIS_COMMITTEE}
	case valid+rest >= 86 && !c.isFalse, invalid+rest >= 86 && !c.accepted:
		return twinFact{}
	}
	return twinFact{outcome: undecided, basis: basis}
}

func (w *twin) resolve(c *twinClaim) twinFact {
	switch {
	case c.isFalse:
		return twinFact{outcome: rejected, basis: pb.Basis_BASIS_RULING}
	case c.outputs == nil && w.closed[1]:
		return twinFact{outcome: abandoned, basis: pb.Basis_BASIS_UNOPENED}
	case c.accepted && slices.Max(c.panels[1].support[:]) >= 41:
		return twinFact{outcome: upheld, basis: pb.Basis_BASIS_SECOND_COMMITTEE}
	case c.accepted:
		return twinFact{outcome: upheld, basis: pb.Basis_BASIS_RERUN}
	}
	return twinFact{}
}

// checkSettlement compares every recorded vote, and each validator's duties and offence.
func (w *twin) checkSettlement(e ledger.Record) {
	s, want := e.Summary(), make([]pb.Payout, w.table.Len())
	lastCall := s.GetDeadline() - s.GetParams().GetValidationMs()/4
	for _, c := range w.claims {
		position, _ := e.Claimant(c.index)
		record := e.Host(position).GetClaim()
		for i, recorded := range [][]byte{record.GetFirstVotes(), record.GetSecondVotes()} {
			p, owed := &c.panels[i], i == 0 && c.hasCommittee || i == 1 && c.calledAt <= lastCall && c.acceptedAt > s.GetSecondDeadline()
			costQuorum := i == 0 && p.valid < 86 && int(p.valid)+len(p.late) >= 86
			if !bytes.Equal(bytes.TrimRight(recorded, "\x00"), bytes.TrimRight(p.marks, "\x00")) {
				w.t.Fatalf("claim %d has votes %v, want %v", c.index, recorded, p.marks)
			}
			for slot, mark := range p.marks {
				payout, checks, valid := &want[p.holders[slot]], w.checks(c, uint32(i+1), slot), mark == protocol.SlotValid
				switch {
				case c.isFalse && valid && checks.Has(c.wrongSample) && payout.GetOffence() == noOffence:
					payout.Offence, payout.OffenceClaim = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, c.index
				case c.isFalse || checks.Empty():
				case valid, slices.Contains(p.held, slot), slices.Contains(p.late, slot) && !costQuorum:
					payout.SlotsOwed, payout.SlotsDone = payout.GetSlotsOwed()+1, payout.GetSlotsDone()+1
				case owed && !s.GetDutiesExcused():
					payout.SlotsOwed++
				}
			}
		}
	}
	for row := range want {
		record := e.Host(e.Seek(w.table.Row(row).ID))
		got, want := record.GetPayout(), &want[row]
		if record.GetClaim().GetRuledFalse() && want.GetOffence() == noOffence {
			want.Offence = pb.Offence_OFFENCE_BAD_CLAIM
		}
		if got.GetOffence() != want.GetOffence() || got.GetOffenceClaim() != want.GetOffenceClaim() ||
			got.GetSlotsOwed() != want.GetSlotsOwed() || got.GetSlotsDone() != want.GetSlotsDone() {
			w.t.Fatalf("%s has payout {%v}, want {%v}", record.GetName(), got, want)
		}
	}
}
