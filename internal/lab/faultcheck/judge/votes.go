package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The numbers of docs/protocol.md.
const (
	firstSlots, firstQuorum, firstWindow, firstNeed = 128, 86, 9, 7
	secondSlots, secondWindow, secondNeed           = 512, 16, 41
	// keepersOwn is how many of the first samples no vote covers.
	keepersOwn                           = 2
	slotValid, slotInvalid, slotUnmarked = 255, 254, 253
	voteKeySize, placeSize, tagSize      = 15, 4, 8
	notedRefusals                        = 64
)

var slotsOf = map[uint32]int{1: firstSlots, 2: secondSlots}

// panel names one committee, and place one of its slots.
type (
	panel struct {
		round uint32
		claim uint64
	}
	place struct {
		panel
		slot int
	}
)

// vote is what a slot should show, and the stamp at which it came.
type vote struct {
	mark  byte
	stamp int64
}

// contentOf names a ballot within its epoch. It is the same ballot whichever of its validator's keys signs it.
func contentOf(ballot *pb.Ballot) string {
	unsigned := proto.CloneOf(ballot)
	unsigned.Signer, unsigned.Signature = nil, nil
	data, _ := proto.Marshal(unsigned) // it was read from such bytes
	return string(data)
}

// countsTags reports whether the epoch's voting ran under rules 3.
func (e *epoch) countsTags() bool { return e.GetRules() >= 3 && !e.GetInheritedVotes() }

// hasFirstCommittee reports whether a claim was opened in time.
func (e *epoch) hasFirstCommittee(c *claim) bool {
	return c.opening != nil && c.GetOpenedAt() <= e.GetMidpoint()
}

func (e *epoch) deadlineOf(round uint32) int64 {
	if round == 1 {
		return e.GetDeadline()
	}
	// The second deadline is set as the first one passes, so it is later than any vote before then.
	return e.GetSecondDeadline()
}

// shuffle returns each slot's position in a round.
func (e *epoch) shuffle(round uint32) []int {
	hashes := make([][]byte, slotsOf[round])
	for slot := range hashes {
		hashes[slot] = hash("position", uint64(round), uint64(slot), e.GetSeal().GetId())
	}
	sorted := slices.SortedFunc(slices.Values(hashes), bytes.Compare)
	positions := make([]int, len(hashes))
	for slot, h := range hashes {
		positions[slot], _ = slices.BinarySearchFunc(sorted, h, bytes.Compare)
	}
	return positions
}

// checks returns the samples that a slot checks, in rising order.
func (e *epoch) checks(p place) (checked []int) {
	first, length := e.positions[p.round][p.slot], firstWindow
	if p.round == 2 {
		first, length = first/(secondSlots/samples), secondWindow
	}
	for i := range length {
		if s := (first + i) % samples; p.round == 1 || has(e.claims[p.claim].GetListed(), s) {
			checked = append(checked, s)
		}
	}
	slices.Sort(checked)
	return checked
}

// tag returns the tag that a slot's holder makes from some outputs.
func (e *epoch) tag(p place, from *outputs) []byte {
	input := hash("vote-key", e.GetSeal().GetId(), uint64(p.round), []byte(e.committees[p.panel][p.slot]))[:voteKeySize]
	input = binary.BigEndian.AppendUint32(input, uint32(int(p.claim)*slotsOf[p.round]+p.slot))
	for _, s := range e.checks(p) {
		input = append(input, from[s][:]...)
	}
	sum := sha256.Sum256(input)
	sum[tagSize-1] |= 1
	return sum[:tagSize]
}

// judgeVotes draws the committees and counts the log anew. Each slot must show its holder's first timely vote.
func (j *judge) judgeVotes(e *epoch) {
	e.committees, e.positions = map[panel][]string{}, map[uint32][]int{}
	e.votes, e.receipts, e.delayed, e.backlogged = map[place]vote{}, map[string]*pb.Receipt{}, map[place]bool{}, false
	for round, size := range slotsOf {
		e.positions[round] = e.shuffle(round)
		for claim, keys := range e.draw(round, uint64(size)) {
			e.committees[panel{round, uint64(claim)}] = keys
		}
	}
	refused, seen := map[string]int{}, map[string]bool{}
	for _, entry := range e.entries {
		if slices.ContainsFunc(entry.GetBatch().GetCommands(), func(c *pb.Command) bool { return c.GetBacklog().GetEpoch() == e.GetNumber() }) {
			e.backlogged = true
		}
		for _, command := range entry.GetBatch().GetCommands() {
			ballot := command.GetBallot()
			switch {
			case ballot.GetEpoch() != e.GetNumber() || e.receipts[contentOf(ballot)] != nil:
			case entry.GetBatch().GetVersion() >= 3:
				j.count(e, entry, ballot, refused)
			case e.GetUpgradedAt() == 0 || entry.GetIndex() < e.upgradeIndex():
				e.countUnderRules2(entry, ballot, seen)
			}
		}
	}
	for p := range e.committees {
		marks := e.claims[p.claim].GetFirstVotes()
		if p.round == 2 {
			marks = e.claims[p.claim].GetSecondVotes()
		}
		for slot, mark := range marks {
			want := e.votes[place{p, slot}].mark
			j.expect("P2", mark == want, "epoch %d, %+v, slot %d shows %d, and the log gives %d",
				e.GetNumber(), p, slot, mark, want)
		}
	}
}

// count gives each of a ballot's votes its fate. refused has the number of each validator's refused votes.
func (j *judge) count(e *epoch, entry *pb.Entry, ballot *pb.Ballot, refused map[string]int) {
	key, size := string(ballot.GetValidator()), slotsOf[ballot.GetRound()]
	receipt := &pb.Receipt{Index: entry.GetIndex(), Stamp: entry.GetStamp()}
	noted, late := refused[key] < notedRefusals, map[place]bool{}
	for v := range slices.Chunk(ballot.GetVotes(), placeSize+tagSize) {
		number, tag := int(binary.BigEndian.Uint32(v)), v[placeSize:]
		p := place{panel{ballot.GetRound(), uint64(number / size)}, number % size}
		fate := e.fate(entry, key, p, tag)
		receipt.Fates = append(receipt.Fates, fate)
		if _, again := e.delayed[p]; fate == pb.Fate_FATE_LATE && entry.GetBatch().GetVersion() >= 4 && !again {
			late[p], noted = bytes.Equal(tag, e.tag(p, &e.claims[p.claim].opened)), true
		}
		if fate != pb.Fate_FATE_COUNTED {
			refused[key]++
			continue
		}
		noted = true
		c, mark := e.claims[p.claim], byte(slotInvalid)
		if p.round == 1 && !e.hasFirstCommittee(c) {
			mark = slotUnmarked
		} else if bytes.Equal(tag, e.tag(p, &c.opened)) {
			mark = slotValid
		}
		e.votes[p] = vote{mark, entry.GetStamp()}
		if name := e.hosts[key].GetName(); record.RoleOf(name).VotesTruly() {
			j.expect("steady", isZero(tag) || bytes.Equal(tag, e.tag(p, &c.right)),
				"epoch %d: %s signed a wrong tag for %+v", e.GetNumber(), name, p)
		}
	}
	if noted {
		e.receipts[contentOf(ballot)] = receipt
		maps.Copy(e.delayed, late)
	}
}

func isZero(tag []byte) bool { return binary.BigEndian.Uint64(tag) == 0 }

func (e *epoch) fate(entry *pb.Entry, key string, p place, tag []byte) pb.Fate {
	if p.claim >= uint64(len(e.claims)) {
		return pb.Fate_FATE_NO_SUCH_CLAIM
	}
	c := e.claims[p.claim]
	happened := func(index uint64) bool { return index != 0 && index <= entry.GetIndex() }
	switch {
	case e.committees[p.panel][p.slot] != key:
		return pb.Fate_FATE_NOT_IN_COMMITTEE
	case p.round == 1 && entry.GetStamp() > e.GetMidpoint() && !e.hasFirstCommittee(c),
		p.round == 2 && (!happened(c.calledIn) || len(e.checks(p)) == 0):
		return pb.Fate_FATE_NOT_CALLED
	case e.votes[p].mark != 0:
		return pb.Fate_FATE_DUPLICATE
	case isZero(tag) && !happened(c.falseIn):
		return pb.Fate_FATE_DAMAGED_BRIEF
	case entry.GetStamp() > e.deadlineOf(p.round) || e.GetInheritedVotes():
		return pb.Fate_FATE_LATE
	}
	return pb.Fate_FATE_COUNTED
}

// tally counts the marked slots that had voted by a stamp.
func (e *epoch) tally(p panel, stamp int64) (valid, invalid int) {
	for slot := range e.committees[p] {
		switch v := e.votes[place{p, slot}]; {
		case v.mark == 0 || v.mark == slotUnmarked || v.stamp > stamp:
		case v.mark == slotValid:
			valid++
		default:
			invalid++
		}
	}
	return valid, invalid
}
