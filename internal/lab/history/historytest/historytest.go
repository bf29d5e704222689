// Package historytest writes the history of a small run in which every promise
// is kept, for tests to read or to doctor.
package historytest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// The run has Epochs like epochs on Keepers keepers. Hosts below Validators
// have weight and honest claims. Their claims have the same indexes.
const (
	Epochs     = 2
	Keepers    = 3
	Validators = 40
	// Colluder is a validator that votes honestly.
	Colluder = 0
	// Upheld is a validator whose claim gets no votes in the first round, and is covered by its second committee.
	Upheld = Validators - 1
	// Fake claims and fails, and Unfunded is refused.
	Fake     = Validators
	Unfunded = Validators + 1
	// Silent never votes.
	Silent = 1
	// Early is a validator whose claim a keeper covers before its verdict.
	Early = 3
)

// When things happen, in milliseconds after the seal. Each fact reaches the
// observer DelayMs after its stamp, and each receipt takes as long.
const (
	AcceptedMs = 50
	VotesMs    = 100
	VerdictMs  = 200
	DeadlineMs = 1000
	DelayMs    = 5
)

// KeeperCPUUs is what each keeper spends on a claim.
const KeeperCPUUs = 100

// A validator starts with firstFunds and keeps bond of them locked. Its weight and its score are both weight.
const firstFunds, bond, weight = 100_000, 2000, 1000

// Outputs returns what a host opens in an epoch.
func Outputs(epoch uint64, host int) *vote.Outputs {
	outputs := new(vote.Outputs)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, epoch, host))).Read(outputs[:]) // it never fails
	return outputs
}

// Key returns a host's key. Keys rise with the index, so a validator's index is its table row.
func Key(host int) []byte { return bytes.Repeat([]byte{byte(host + 1)}, 32) }

type writer struct {
	tb              testing.TB
	network         *pb.Network
	group           beacon.Group
	shares          []beacon.Share
	table           *committee.Table
	swarm, observer []*history.Event
	facts, ballots  uint64
	balances        [Validators]uint64

	// The epoch being written.
	summary *pb.Epoch
	hosts   []*pb.HostRecord
}

// Files returns a swarm's file and an observer's.
func Files(tb testing.TB) []history.File {
	w := &writer{tb: tb}
	var err error
	w.group, w.shares, err = beacon.Deal([]uint64{1, 2, 3}, rand.NewChaCha8([32]byte{}))
	w.must(err)
	w.network = &pb.Network{GroupKey: w.group.Key(), Keepers: []*pb.Keeper{{Id: 1}, {Id: 2}, {Id: 3}}}
	w.swarm, w.observer = w.start("swarm-0"), w.start("observer")
	var rows []committee.Row
	for i := range Unfunded + 1 {
		role := &history.Role{Key: Key(i), Name: fmt.Sprint("host-", i)}
		role.Behaviour = map[int]string{Colluder: "collude", Silent: "silent", Fake: "fake", Unfunded: "fake"}[i]
		w.swarm = append(w.swarm, &history.Event{Host: uint32(i), Kind: &history.Event_Role{Role: role}})
		if i < Validators {
			role.Funds, w.balances[i] = new(uint64(firstFunds)), firstFunds-bond
			rows = append(rows, committee.Row{ID: Key(i), Weight: weight})
		}
	}
	w.table, err = committee.NewTable(rows)
	w.must(err)
	for n := range uint64(Epochs) {
		w.seal(n + 1)
		w.claim()
		w.vote(protocol.FirstRound, VotesMs)
		w.vote(protocol.SecondRound, DeadlineMs+VotesMs)
		w.conclude()
		w.pay()
		w.readBack()
	}
	w.readAccounts()
	return []history.File{{Name: "swarm", Events: w.swarm}, {Name: "observer", Events: w.observer}}
}

// New returns the merged history.
func New(tb testing.TB) *history.History {
	h, err := history.Merge(Files(tb))
	if err != nil {
		tb.Fatal(err)
	}
	return h
}

// Save writes files into dir, as the processes would.
func Save(tb testing.TB, dir string, files []history.File) {
	for _, file := range files {
		if err := file.Save(dir); err != nil {
			tb.Fatal(err)
		}
	}
}

func (w *writer) must(err error) {
	if err != nil {
		w.tb.Fatal(err)
	}
}

func (w *writer) start(process string) []*history.Event {
	return []*history.Event{{Kind: &history.Event_Start{Start: &history.Start{Process: process, Network: w.network, Epochs: Epochs, Hosts: Unfunded + 1}}}}
}

func (w *writer) stamp(ms int64) int64 { return w.summary.GetSealedAt() + ms }

// add completes an event that takes place so long after the seal.
func (w *writer) add(file *[]*history.Event, ms int64, e *history.Event) {
	e.Epoch, e.AtUs = w.summary.GetNumber(), w.stamp(ms)*1000
	*file = append(*file, e)
}

func (w *writer) seal(epoch uint64) {
	sealedAt, network := int64(epoch)*10_000, protocol.NetworkID(w.network)
	params := protocol.DefaultParams()
	params.ValidationMs, params.MinScore = 4*VotesMs, weight
	w.summary = &pb.Epoch{
		Number: epoch, Phase: pb.Phase_PHASE_SETTLED, Params: params, Challenge: []byte{byte(epoch)},
		WorkAt: sealedAt - 1000, SealAt: sealedAt, SealedAt: sealedAt, SeedAt: sealedAt + 10, Deadline: sealedAt + DeadlineMs,
		Midpoint: sealedAt + DeadlineMs/2, TotalPace: Validators * weight,
		SecondDeadline: sealedAt + 2*DeadlineMs, SettledAt: sealedAt + 2*DeadlineMs, FirstFact: w.facts,
		Counts:  &pb.Counts{Opened: Fake + 1, SlotsVoted: 1, KeeperSamples: 2 * (Fake + 1)},
		Version: protocol.Version, Rules: protocol.HostRules, TableRule: pb.TableRule_TABLE_RULE_BLEND,
	}
	w.hosts = nil
	var claims []*pb.Claim
	for i := range Fake + 1 {
		h := &pb.HostRecord{Key: Key(i), Claim: &pb.ClaimRecord{Index: uint32(i), Score: weight, OpenedAt: sealedAt + 20}}
		if i != Fake {
			h.Seat = &pb.Seat{Offset: w.table.Seat(i).Offset, Weight: weight}
		}
		w.hosts, claims = append(w.hosts, h), append(claims, &pb.Claim{Host: Key(i), Score: weight})
	}
	seal := &pb.Seal{
		Epoch: epoch, ParamsHash: protocol.ParamsHash(w.summary.GetParams()), TableHash: w.table.Hash(), TotalWeight: w.table.Total(),
		ClaimsHash: protocol.ClaimsHash(claims), Claims: uint32(len(claims)),
	}
	message := protocol.BeaconMessage(network, &pb.Share{Epoch: epoch, Purpose: pb.Purpose_PURPOSE_SEED, StateHash: protocol.SnapshotHash(network, seal)})
	var err error
	seal.Seed, err = w.group.Combine(message, map[uint64][]byte{1: w.shares[0].Sign(message), 2: w.shares[1].Sign(message)})
	w.must(err)
	seal.Id, w.summary.Seal = protocol.SealID(network, seal), seal
}

func (w *writer) claim() {
	claimed := &history.Event_Claimed{Claimed: &history.Claimed{Score: weight, Challenge: w.summary.GetChallenge()}}
	w.add(&w.swarm, -500, &history.Event{Host: Unfunded, Kind: claimed, Refusal: pb.Reason_REASON_UNFUNDED})
	for i, h := range w.hosts {
		seated := &history.Seated{SealId: w.summary.GetSeal().GetId(), Seat: h.GetSeat()}
		w.add(&w.swarm, -500, &history.Event{Host: uint32(i), Kind: claimed})
		w.add(&w.swarm, 15, &history.Event{Host: uint32(i), Kind: &history.Event_Seated{Seated: seated}})
		outputs := &history.Outputs{Outputs: Outputs(w.summary.GetNumber(), i)[:]}
		w.add(&w.swarm, 20, &history.Event{Host: uint32(i), Kind: &history.Event_Outputs{Outputs: outputs}})
		w.add(&w.swarm, 20, &history.Event{Host: uint32(i), Kind: &history.Event_Opened{Opened: new(history.Opened)}})
	}
}

// vote has each validator cast one ballot. The second round is on Upheld's claim, and the first on the rest.
func (w *writer) vote(number uint32, ms int64) {
	ballots, round := make([]history.Sent, Validators), vote.NewRound(w.summary, number)
	for claim, h := range w.hosts {
		if (claim == Upheld) != (number == protocol.SecondRound) {
			continue
		}
		marks, listed := make([]byte, round.Size()), vote.All()
		if number == protocol.FirstRound {
			h.Claim.FirstVotes = marks
		} else {
			listed = listed.Without(vote.Spot())
			h.Claim.SecondVotes, h.Claim.Listed, h.Claim.CalledAt = marks, listed.Append(nil), h.GetClaim().GetOpenedAt()
		}
		outputs := Outputs(w.summary.GetNumber(), claim)
		for slot, row := range round.Committee(w.table, claim) {
			if row == Silent {
				continue
			}
			v := vote.Vote{Place: committee.Place{Claim: uint32(claim), Slot: uint16(slot)}}
			marks[slot] = protocol.SlotInvalid
			if claim != Fake {
				var tagger vote.Tagger
				tagger.Add(round, new(round.Key(Key(int(row)))), v.Place, listed, outputs)
				v.Tag, marks[slot] = tagger.Tags()[0], protocol.SlotValid
			}
			ballots[row].Votes = round.Append(ballots[row].GetVotes(), v)
		}
	}
	for i := range ballots {
		if ballots[i].Len() > 0 {
			w.cast(uint32(i), number, &ballots[i], ms+int64(i))
		}
	}
}

func (w *writer) cast(host, round uint32, b *history.Sent, ms int64) {
	w.ballots++
	b.Id, b.Hash, b.Round = w.ballots, w.ballots, round
	answer := &history.Answer{Id: b.GetId(), Index: w.ballots, Stamp: w.stamp(ms)}
	answer.Fates = bytes.Repeat([]byte{byte(pb.Fate_FATE_COUNTED)}, b.Len())
	w.add(&w.swarm, ms, &history.Event{Host: host, Kind: &history.Event_Sent{Sent: b}})
	w.add(&w.swarm, ms, &history.Event{Kind: &history.Event_Effort{Effort: &history.Effort{Checks: 1, Samples: 128}}})
	w.add(&w.swarm, ms, &history.Event{Host: host, TookUs: DelayMs * 1000, Kind: &history.Event_Answer{Answer: answer}})
}

// publish puts a fact on the stream, with the tally of some votes.
func (w *writer) publish(ms int64, outcome pb.Outcome, basis pb.Basis, host, marks []byte) *pb.Fact {
	valid, invalid := protocol.CountSlots(marks)
	f := &pb.Fact{
		Seq: w.facts, Epoch: w.summary.GetNumber(), Outcome: outcome, Basis: basis, Stamp: w.stamp(ms), Host: host,
		ValidSlots: uint32(valid), InvalidSlots: uint32(invalid),
	}
	w.facts++
	w.add(&w.observer, ms+DelayMs, &history.Event{Kind: &history.Event_Streamed{Streamed: &history.Streamed{Facts: []*pb.Fact{f}}}})
	return f
}

// rule has two keepers run the samples of a claim that votes have not covered.
func (w *writer) rule(claim int) {
	c := w.hosts[claim].GetClaim()
	covered := vote.NewRound(w.summary, protocol.FirstRound).CoveredBy(c.GetFirstVotes(), vote.All(), vote.SpotOf(w.summary))
	switch claim {
	case Fake:
		c.RuledFalse, c.Rulings = true, []*pb.Ruling{{Keeper: 1, Wrong: true}, {Keeper: 2, Wrong: true}}
		return
	case Early:
		covered = vote.Samples{}
	case Upheld:
		covered = vote.ParseSamples(c.GetListed())
	}
	clean := covered.Complement().Append(nil)
	c.Rulings = []*pb.Ruling{{Keeper: 1, Clean: clean}, {Keeper: 3, Clean: clean}}
}

func (w *writer) conclude() {
	w.hosts[Early].Claim.Acceptance = w.publish(AcceptedMs, pb.Outcome_OUTCOME_ACCEPTED, pb.Basis_BASIS_COVERED, Key(Early), nil)
	for i, h := range w.hosts {
		w.rule(i)
		outcome := pb.Outcome_OUTCOME_PASSED
		if i == Fake {
			outcome = pb.Outcome_OUTCOME_FAILED
		}
		if i != Upheld {
			h.Claim.Verdict = w.publish(VerdictMs, outcome, pb.Basis_BASIS_COMMITTEE, h.GetKey(), h.GetClaim().GetFirstVotes())
		}
	}
	c := w.hosts[Upheld].GetClaim()
	c.Verdict = w.publish(DeadlineMs+1, pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE, Key(Upheld), nil)
	c.Resolution = w.publish(DeadlineMs+VerdictMs, pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_SECOND_COMMITTEE, Key(Upheld), c.GetSecondVotes())
	w.publish(2*DeadlineMs, pb.Outcome_OUTCOME_SETTLED, pb.Basis_BASIS_UNSPECIFIED, nil, nil)
}

func (w *writer) pay() {
	params := w.summary.GetParams()
	for _, h := range w.hosts[:Validators] {
		h.Payout = &pb.Payout{Fee: params.GetFee(), Bond: bond, Pace: weight, Weight: weight, NextWeight: weight}
	}
	w.hosts[Fake].Payout = &pb.Payout{Fee: params.GetFee(), Burnt: 1, Offence: pb.Offence_OFFENCE_BAD_CLAIM}
	w.owe(protocol.FirstRound, 0, Validators)
	w.owe(protocol.SecondRound, Upheld, Upheld+1)
	for i, h := range w.hosts[:Validators] {
		p := h.GetPayout()
		p.Reward = protocol.Reward(params.GetRewardPerUnit(), weight, weight, p.GetSlotsDone(), p.GetSlotsOwed())
		w.balances[i] += p.GetReward() - p.GetFee()
		p.Balance = w.balances[i]
	}
}

// owe counts the slots of a round on a range of claims.
func (w *writer) owe(round uint32, from, to int) {
	draw := protocol.NewDraw(w.summary, round)
	for claim := from; claim < to; claim++ {
		voted := (claim == Upheld) == (round == protocol.SecondRound)
		for _, row := range draw.Committee(w.table, claim) {
			if row == Silent && round == protocol.SecondRound {
				continue // the claim is accepted without it
			}
			w.hosts[row].Payout.SlotsOwed++
			if voted && row != Silent {
				w.hosts[row].Payout.SlotsDone++
			}
		}
	}
}

// readBack has each keeper asked about claim 0 before the seal and after its verdict, and then for the results.
func (w *writer) readBack() {
	var members [][]byte
	for _, row := range protocol.NewDraw(w.summary, protocol.FirstRound).Committee(w.table, 0) {
		members = append(members, Key(int(row)))
	}
	digest := w.summary.GetSeal().GetId()
	w.add(&w.observer, 3000, &history.Event{Kind: &history.Event_Results{Results: &history.Results{Digest: digest, Hosts: w.hosts}}})
	for keeper := uint64(1); keeper <= Keepers; keeper++ {
		read := func(ms int64, e *history.Event) {
			e.Keeper, e.TookUs = keeper, 500
			w.add(&w.observer, ms+int64(keeper), e)
		}
		early := pb.Reason_REASON_NOT_SEALED
		read(-100, &history.Event{Refusal: early, Kind: &history.Event_CommitteeRead{CommitteeRead: &history.CommitteeRead{Claimant: Key(0), Round: 1}}})
		read(-100, &history.Event{Refusal: early, Kind: &history.Event_VerdictRead{VerdictRead: &history.VerdictRead{Claimant: Key(0)}}})
		read(300, &history.Event{Kind: &history.Event_CommitteeRead{CommitteeRead: &history.CommitteeRead{
			Claimant: Key(0), Round: 1, SealId: w.summary.GetSeal().GetId(), Members: history.MembersHash(members),
		}}})
		read(300, &history.Event{Kind: &history.Event_VerdictRead{VerdictRead: &history.VerdictRead{Claimant: Key(0), Verdict: w.hosts[0].GetClaim().GetVerdict()}}})
		read(300, &history.Event{Kind: &history.Event_Received{Received: &history.Received{Source: "a page", Claimant: Key(0), Content: Key(0)}}})
		read(0, &history.Event{Kind: &history.Event_KeeperUsage{KeeperUsage: &history.KeeperUsage{CpuUs: 1e6}}})
		read(300, &history.Event{Kind: &history.Event_KeeperUsage{KeeperUsage: &history.KeeperUsage{Final: true, CpuUs: 1e6 + (Fake+1)*KeeperCPUUs}}})
		read(3000, &history.Event{Kind: &history.Event_EpochRead{EpochRead: &history.EpochRead{Summary: w.summary}}})
		read(3000, &history.Event{Kind: &history.Event_Readback{Readback: &history.Readback{Summary: w.summary, Digests: [][]byte{digest}}}})
	}
}

func (w *writer) readAccounts() {
	read := new(history.Accounts)
	for _, h := range w.hosts[:Validators] {
		p := h.GetPayout()
		account := &pb.Account{Key: h.GetKey(), Balance: p.GetBalance(), Bond: p.GetBond(), Weight: p.GetNextWeight()}
		read.Accounts = append(read.Accounts, account)
	}
	w.add(&w.observer, 4000, &history.Event{Kind: &history.Event_Accounts{Accounts: read}})
}
