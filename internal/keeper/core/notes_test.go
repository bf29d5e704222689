package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const postedScore = 256

// sealing is some keepers' cores on one log, in a work phase in which every host has a claim.
type sealing struct {
	net     *ledgertest.Net
	epoch   *pb.Epoch
	keepers []keeper
	// silent keepers propose nothing.
	silent map[int]bool
	// cutOff keepers have no quorum.
	cutOff bool
	now    int64
	// The log commits each entry after delayMs.
	delayMs     int64
	waiting     []consensus.Entry
	index       uint64
	loggedNotes int
}

func newSealing(t *testing.T, keepers, hosts int, rules uint32) *sealing {
	s := &sealing{silent: map[int]bool{}, delayMs: 100}
	s.net = ledgertest.New(t, ledgertest.Config{Keepers: keepers, Weights: append([]uint64{1}, make([]uint64, hosts-1)...), Rules: rules})
	var entries []*pb.Entry
	s.net.OnEntry = func(e *pb.Entry) { entries = append(entries, e) }
	start := s.net.Settle().After()
	s.epoch = s.net.Open().Summary()
	var claims []*pb.Command
	for i := range hosts {
		claims = append(claims, &pb.Command{Kind: &pb.Command_Claim{Claim: s.claim(i, postedScore)}})
	}
	s.net.Log(claims...)
	s.net.GoTo(s.epoch.GetSealAt() - 1000)
	s.net.Beat()
	s.now, s.index = s.net.Now-rigStep.Milliseconds(), s.net.Open().Index()
	for id := range uint64(keepers) {
		k := newKeeper(core.Config{
			ID: id + 1, Network: s.net.Network, Genesis: start, Combine: ledgertest.Combine, NotesWait: func() {},
			Sign: func(*pb.Roster, []byte) ([]byte, error) { return []byte("partial"), nil },
		}, memdisk.New())
		s.keepers = append(s.keepers, k)
	}
	for _, e := range entries {
		if e.GetIndex() > start.GetIndex() {
			s.apply(consensus.Entry{Index: e.GetIndex(), Stamp: e.GetStamp(), Data: get(proto.Marshal(e.GetBatch()))})
		}
	}
	return s
}

func (s *sealing) claim(host int, score uint64) *pb.Claim {
	root := fmt.Appendf(nil, "%32d", score)
	return s.net.Hosts[host].Signer.Claim(&pb.Claim{Epoch: s.epoch.GetNumber(), Challenge: s.epoch.GetChallenge(), Score: score, Root: root})
}

// apply has one keeper check an entry's signatures for all.
func (s *sealing) apply(e consensus.Entry) {
	for i, k := range s.keepers {
		if i > 0 {
			e.Read = k.View().ReadUnchecked(ledger.DecodeEntry(e.Index, e.Stamp, e.Data))
		}
		get(0, k.Apply(e))
	}
}

// hold gives notes to some keepers, or else to all.
func (s *sealing) hold(claims []*pb.Claim, keepers ...int) {
	for i, k := range s.keepers {
		if len(keepers) == 0 || slices.Contains(keepers, i) {
			k.HoldNotes(s.now, claims)
		}
	}
}

func (s *sealing) step() {
	s.now += rigStep.Milliseconds()
	for len(s.waiting) > 0 && s.waiting[0].Stamp+s.delayMs <= s.now {
		s.apply(s.waiting[0])
		s.waiting = s.waiting[1:]
	}
	now := core.Moment{Status: consensus.Status{Leader: 99}, Now: time.Duration(s.now) * time.Millisecond, Record: s.now, OutOfService: s.cutOff}
	now.Commit = s.index - uint64(len(s.waiting))
	now.Applied = now.Commit
	for i, k := range s.keepers {
		if !s.silent[i] {
			k.LogNotes()
			get(k.Step(now, s.propose))
		}
	}
}

func (s *sealing) propose(data []byte) error {
	s.index++
	s.waiting = append(s.waiting, consensus.Entry{Index: s.index, Stamp: s.now, Data: data})
	for _, command := range ledger.DecodeEntry(0, 0, data).GetBatch().GetCommands() {
		s.loggedNotes += len(command.GetNotes().GetClaims())
	}
	return nil
}

func (s *sealing) runTo(stamp int64) {
	for s.now < stamp && s.keepers[0].View().Phase() == pb.Phase_PHASE_WORK {
		s.step()
	}
}

// sealedScore runs to the freeze, which must come at the usual seal_at.
func (s *sealing) sealedScore(t *testing.T, host int) uint64 {
	t.Helper()
	s.runTo(s.epoch.GetSealAt() + 60_000)
	view := s.keepers[0].View()
	if view.Phase() == pb.Phase_PHASE_WORK || view.Summary().GetSealAt() != s.epoch.GetSealAt() {
		t.Fatalf("the epoch is {%v}", view.Summary())
	}
	return view.Standing(s.net.Hosts[host].Public()).GetScore()
}

func TestANoteCountsThoughOneKeeperHidesItsOwnAndASiteIsLost(t *testing.T) {
	for _, keepers := range []int{4, 5, 6} {
		s := newSealing(t, keepers, 1, protocol.Version7)
		for lost := protocol.Majority(keepers); lost < keepers; lost++ {
			s.silent[lost] = true
		}
		s.hold([]*pb.Claim{s.claim(0, 300)}, 1, 2)
		s.hold([]*pb.Claim{s.claim(0, 310)}, 1) // it was too late for the others
		if score := s.sealedScore(t, 0); score != 300 {
			t.Errorf("among %d keepers, the score is %d", keepers, score)
		}
	}
}

func TestTheFreezeWaitsForNotesHoweverSlowTheLog(t *testing.T) {
	s := newSealing(t, 5, 1, protocol.Version7)
	s.runTo(s.epoch.GetSealAt() - 10)
	s.hold([]*pb.Claim{s.claim(0, 300)})
	s.delayMs = 8000
	if score := s.sealedScore(t, 0); score != 300 {
		t.Errorf("the score is %d", score)
	}
}

// Keepers notice only after a second that they are cut off, and the last notes may not have reached them.
func TestKeepersThatLoseTheirQuorumBeforeTheirNotesAreLoggedHaveNotServedToTheSeal(t *testing.T) {
	s := newSealing(t, 5, 1, protocol.Version7)
	s.runTo(s.epoch.GetSealAt() - 500)
	s.hold([]*pb.Claim{s.claim(0, 300)})
	s.delayMs = 8000
	s.runTo(s.epoch.GetSealAt() + 500)
	s.cutOff = true
	s.runTo(s.epoch.GetSealAt() + 8000)
	s.cutOff, s.delayMs = false, 100
	s.runTo(s.epoch.GetSealAt() + 60_000)
	if e := s.keepers[0].View().Summary(); e.GetPhase() != pb.Phase_PHASE_WORK && e.GetSealAt() == s.epoch.GetSealAt() {
		t.Errorf("the epoch is {%v}", e)
	}
}

func TestANoteAfterTheSealIsDueIsDropped(t *testing.T) {
	s := newSealing(t, 5, 1, protocol.Version7)
	s.runTo(s.epoch.GetSealAt() - 10)
	s.now = s.epoch.GetSealAt() + 1
	s.hold([]*pb.Claim{s.claim(0, 300)})
	if score := s.sealedScore(t, 0); score != postedScore {
		t.Errorf("the score is %d", score)
	}
}

func TestUnderRules6ANoteIsLoggedAsAClaim(t *testing.T) {
	s := newSealing(t, 5, 1, protocol.Version6)
	s.hold([]*pb.Claim{s.claim(0, 300)})
	if score := s.sealedScore(t, 0); score != 300 || s.loggedNotes > 0 {
		t.Errorf("the score is %d, and the log has %d notes", score, s.loggedNotes)
	}
}

func TestNoForgeryHidesANote(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newSealing(t, 3, 1, protocol.Version7), rand.New(rand.NewPCG(seed, 0))
		sound := s.claim(0, 300)
		notes := []*pb.Claim{s.claim(0, 290), sound, nil}
		for forgery := range 10 {
			forged := proto.CloneOf(sound)
			switch forgery % 3 {
			case 0:
				forged.Score += uint64(1 + forgery)
			case 1:
				forged.Signature[forgery]++
			case 2:
				forged.KnowsNextRules = true
			}
			notes = append(notes, forged)
		}
		random.Shuffle(len(notes), func(i, j int) { notes[i], notes[j] = notes[j], notes[i] })
		for _, note := range notes {
			s.hold([]*pb.Claim{note})
		}
		if score := s.sealedScore(t, 0); score != 300 || len(*s.keepers[0].skips) > 0 {
			t.Errorf("seed %d: the score is %d, and the rules skip %v", seed, score, *s.keepers[0].skips)
		}
	}
}

func TestAnHonestHostsNotesCostNoSignatureUntilTheSeal(t *testing.T) {
	s := newSealing(t, 1, 1, protocol.Version7)
	first, last := s.claim(0, 290), s.claim(0, 300)
	if checked := s.keepers[0].HoldNotes(s.now, []*pb.Claim{first, proto.CloneOf(first), last, proto.CloneOf(last)}); checked > 0 {
		t.Errorf("%d signatures were checked", checked)
	}
}

func TestInterimNotesLeaveTheClosingOnesUncheckedAndCountIfNothingFollows(t *testing.T) {
	for interim := range uint64(3) {
		for _, stalls := range []bool{false, true} {
			s, want := newSealing(t, 1, 1, protocol.Version7), 270+interim
			for i := range interim + 1 {
				s.hold([]*pb.Claim{s.claim(0, 270+i)})
			}
			if !stalls {
				safe := &pb.Command{Kind: &pb.Command_Claim{Claim: s.claim(0, 280)}}
				s.keepers[0].Submit(get(s.keepers[0].View().Verifier().Verify(safe)), func(ledger.Result) {})
				s.runTo(s.now + 500)
				want = 300
				if checked := s.keepers[0].HoldNotes(s.now, []*pb.Claim{s.claim(0, 290), s.claim(0, want)}); checked > 0 {
					t.Errorf("after %d interim notes, the closing ones had %d signatures checked", interim+1, checked)
				}
			}
			if score := s.sealedScore(t, 0); score != want {
				t.Errorf("after %d interim notes, the score is %d, not %d", interim+1, score, want)
			}
		}
	}
}

func TestAHostCannotHaveNotesCheckedWithoutEnd(t *testing.T) {
	s, checked := newSealing(t, 1, 1, protocol.Version7), 0
	for raise := range uint64(100) {
		checked += s.keepers[0].HoldNotes(s.now, []*pb.Claim{s.claim(0, 300+raise)})
	}
	if checked > 20 {
		t.Errorf("%d signatures were checked", checked)
	}
}

func TestReplaysOfAHostsEarlierNotesLeaveRoomForItsLast(t *testing.T) {
	s := newSealing(t, 1, 1, protocol.Version7)
	for range 100 {
		s.hold([]*pb.Claim{s.claim(0, 260), s.claim(0, 270), s.claim(0, 280), s.claim(0, 290), s.claim(0, 295)})
	}
	s.hold([]*pb.Claim{s.claim(0, 300)})
	if score := s.sealedScore(t, 0); score != 300 {
		t.Errorf("the score is %d", score)
	}
}

func TestKeepersShareTheLoggingOfACrowdsNotes(t *testing.T) {
	testmode.Full(t)
	const keepers, hosts = 6, 25_000
	s := newSealing(t, keepers, hosts, protocol.Version7)
	for host := range hosts {
		s.hold([]*pb.Claim{s.claim(host, 290), s.claim(host, 300)})
		if host%100 == 0 { // a note that came in time at only one keeper
			s.hold([]*pb.Claim{s.claim(host, 310)}, host/100%keepers)
		}
	}
	for host := range hosts {
		if score := s.sealedScore(t, host); score != 300 {
			t.Fatalf("host %d has a score of %d", host, score)
		}
	}
	// One round is full, one takes all that is left, and then come the heartbeats.
	if commits := (s.now - s.epoch.GetSealAt()) / s.delayMs; commits > 3 {
		t.Errorf("the freeze took as long as %d commits", commits)
	}
	t.Logf("each note is logged %.2f times", float64(s.loggedNotes)/hosts)
	if s.loggedNotes > 3*hosts {
		t.Errorf("%d hosts have %d notes in the log", hosts, s.loggedNotes)
	}
}

func TestANoteIsPacedByTheUsualSealOnlyIfItCameByThen(t *testing.T) {
	const early, late, score = 0, 1, 30_000
	s := newSealing(t, 3, 2, protocol.Version7)
	usual := s.epoch.GetSealAt()
	s.hold([]*pb.Claim{s.claim(early, score)})
	s.now += 400 // no keeper serves
	s.runTo(usual - 500)
	for _, k := range s.keepers {
		k.ReportService()
	}
	s.runTo(usual + 1)
	s.hold([]*pb.Claim{s.claim(late, score)})
	s.runTo(usual + 60_000)
	view := s.keepers[0].View()
	first, second := view.Standing(s.net.Hosts[early].Public()), view.Standing(s.net.Hosts[late].Public())
	// A stake follows the pace.
	if first.GetScore() != score || second.GetScore() != score || first.GetAccount().GetStaked() <= second.GetAccount().GetStaked() {
		t.Errorf("the seal moved by %d ms, and the hosts have {%v} and {%v}", view.Summary().GetSealAt()-usual, first, second)
	}
}
