package ledger_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/ledger/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

var logs = flag.String("logs", "testdata", "the `folder` of logs that the release of rules 2 recorded")

// releasedLog is a network, its genesis, and then each entry followed by what the release made of it. See testdata/README.md.
type releasedLog struct {
	network *pb.Network
	genesis *pb.Checkpoint
	items   []proto.Message
	entries []*pb.Entry
}

func eachReleasedLog(t *testing.T, test func(*testing.T, releasedLog)) {
	paths, err := filepath.Glob(filepath.Join(*logs, "*.gz"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no logs: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, readLog(t, path))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readLog(t *testing.T, path string) (log releasedLog) {
	packed, err := os.ReadFile(path)
	must(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	for reader := bufio.NewReader(unpacked); ; {
		item := new(anypb.Any)
		err := protodelim.UnmarshalFrom(reader, item)
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		m, err := item.UnmarshalNew()
		must(t, err)
		log.items = append(log.items, m)
		if entry, ok := m.(*pb.Entry); ok {
			log.entries = append(log.entries, entry)
		}
	}
	log.network, log.genesis, log.items = log.items[0].(*pb.Network), log.items[1].(*pb.Checkpoint), log.items[2:]
	return log
}

func TestOldLogsReplayAsTheReleaseDid(t *testing.T) {
	eachReleasedLog(t, func(t *testing.T, log releasedLog) {
		l, err := ledger.New(log.network, log.genesis, ledgertest.Combine)
		must(t, err)
		expect := func(got proto.Message) {
			t.Helper()
			if !proto.Equal(got, log.items[0]) {
				t.Fatalf("at entry %d got {%v}, but the release had {%v}", l.View().Index(), got, log.items[0])
			}
			log.items = log.items[1:]
		}
		for _, entry := range log.entries {
			expect(entry)
			applied, err := l.Apply(entry)
			must(t, err)
			for _, r := range applied.Results {
				expect(wrapperspb.String(fmt.Sprint(r.Changes, " ", pb.ReasonOf(r.Err))))
				if r.Receipt != nil {
					expect(r.Receipt)
				}
			}
			if e := applied.Settled; e != nil {
				expect(e.Summary())
				for _, f := range e.Facts() {
					expect(f)
				}
				for position := range e.Hosts() {
					expect(e.Host(position))
				}
				expect(e.After())
			}
		}
		equal(t, "items left", len(log.items), 0)
	})
}

// upgraded is a network that has stopped under older rules, and then logged its first entry of rules 3.
type upgraded struct {
	*ledgertest.Net
	t *testing.T
	// old is the state at which it stopped.
	old rules2.Handover
}

func upgradeAt(t *testing.T, log releasedLog, entries int, downMs int64) upgraded {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1}, len(log.genesis.GetAccounts()))})
	n.Genesis = log.genesis
	n.Join(log.network)
	old, err := rules2.New(log.network, log.genesis, ledgertest.Combine)
	must(t, err)
	for _, entry := range log.entries[:entries] {
		_, err := n.Apply(entry)
		must(t, err)
		_, err = old.Apply(entry)
		must(t, err)
	}
	equal(t, "upgrading", n.Open().Upgrading(), true)
	n.Now = n.Open().Now() + downMs
	n.Log()
	equal(t, "upgrading", n.Open().Upgrading(), false)
	return upgraded{n, t, old.HandOver(n.Now)}
}

func TestAnOldLogCanBeUpgradedAtAnyEntry(t *testing.T) {
	eachReleasedLog(t, func(t *testing.T, log releasedLog) {
		rng := rand.New(rand.NewPCG(uint64(len(log.items)), 0))
		for range 16 {
			u := upgradeAt(t, log, 1+rng.IntN(len(log.entries)-1), []int64{0, 10, 100_000}[rng.IntN(3)])
			number := u.old.Number()
			u.checkLateVotes()
			u.RunWhile(func() bool { return u.Open().Number() == number })
			u.checkEpoch(u.Settled)

			// The next epoch is an ordinary one.
			u.RunWhile(func() bool { return u.Open().Phase() < pb.Phase_PHASE_WORK })
			playHonestly(t, u.Net, u.Hosts[:3])
			u.Vote(u.Hosts, first, u.Honest)
			equal(t, "claims passed", u.Settle().Summary().GetCounts().GetPassed(), 3)
		}
	})
}

// checkLateVotes wants no vote to count once voting has begun under older rules, and only a slot that did vote to be told so.
func (u upgraded) checkLateVotes() {
	e := u.Open()
	if !e.Summary().GetInheritedVotes() {
		return
	}
	for _, h := range u.Hosts {
		var votes []vote.Vote
		var want []pb.Fate
		for _, p := range h.Places(first) {
			position, _ := e.Claimant(p.Claim)
			recorded, fate := e.Host(position).GetClaim().GetFirstVotes(), pb.Fate_FATE_LATE
			switch {
			case len(recorded) == 0 && u.Now > e.Summary().GetMidpoint():
				fate = pb.Fate_FATE_NOT_CALLED
			case len(recorded) > 0 && recorded[p.Slot] != protocol.SlotSilent:
				fate = pb.Fate_FATE_DUPLICATE
			}
			votes, want = append(votes, h.VoteOn(first, p, guessed)), append(want, fate)
		}
		if len(votes) > 0 {
			wantFates(u.t, u.Log(h.BallotCommand(h.BallotOf(first, votes...)))[0], want...)
		}
	}
}

func (u upgraded) checkEpoch(e ledger.Record) {
	s, was := e.Summary(), u.old.Summary()
	if !slices.EqualFunc(e.Facts()[:len(u.old.Facts())], u.old.Facts(), func(a, b *pb.Fact) bool { return proto.Equal(a, b) }) ||
		was.GetSeal() != nil && !proto.Equal(s.GetSeal(), was.GetSeal()) || protocol.RulesOf(s) != protocol.Version || s.GetSettledAt() < u.old.GraceUntil {
		u.t.Fatalf("the epoch was {%v}, and ends as {%v}", was, s)
	}
	for _, a := range u.old.Accounts {
		i := slices.IndexFunc(e.After().GetAccounts(), func(next *pb.Account) bool { return bytes.Equal(next.GetKey(), a.GetKey()) })
		next, record := e.After().GetAccounts()[i], u.hostOf(a).In(e)
		p, had := record.GetPayout(), a.GetBalance()+a.GetBond()+a.GetStaked()+a.GetUnpaid()
		if next.GetUnpaid() != 0 || next.GetBalance()+next.GetBond() != had+p.GetReward()-p.GetFee()-p.GetBurnt() {
			u.t.Fatalf("{%v} becomes {%v} by {%v}", a, next, p)
		}
		if record != nil {
			u.checkHost(s, a, record)
		}
	}
}

func (u upgraded) hostOf(a *pb.Account) *ledgertest.Host {
	return u.Hosts[slices.IndexFunc(u.Hosts, func(h *ledgertest.Host) bool { return h.Name == a.GetName() })]
}

func (u upgraded) checkHost(s *pb.Epoch, a *pb.Account, record *pb.HostRecord) {
	claim, p := record.GetClaim(), record.GetPayout()
	var old *pb.ClaimRecord
	if position, ok := u.old.Find(a.GetName()); ok {
		old = u.old.Host(position).GetClaim()
	}
	isHonest, opened := honest(slices.Index(u.Hosts, u.hostOf(a))), claim.GetOpenedAt() != 0
	isAccepted := protocol.Accepted(protocol.FinalFact(claim).GetOutcome())
	valid, invalid := protocol.CountSlots(old.GetFirstVotes())
	lacksQuorum := len(old.GetFirstVotes()) > 0 && max(valid, invalid) < 86
	var runSince vote.Samples
	for _, r := range claim.GetRulings() {
		runSince = runSince.Union(vote.ParseSamples(r.GetClean())) // rulings of rules 2 have no such set
	}
	for broken, is := range map[string]bool{
		"an honest host is punished":                     isHonest && (p.GetBurnt() > 0 || p.GetOffence() != noOffence),
		"an honest, opened claim is not accepted":        isHonest && opened && !isAccepted,
		"an unopened claim pays a fee":                   !opened && p.GetFee() > 0,
		"duties are not excused":                         p.GetSlotsOwed() != p.GetSlotsDone(),
		"an accepted claim is not paid in full":          isHonest && isAccepted && p.GetReward() != 10*(4*p.GetPace()+min(p.GetWeight(), p.GetPace()))/5,
		"a false claim is not punished":                  claim.GetRuledFalse() && (p.GetBurnt() == 0 || p.GetReward() > 0),
		"a claim is no longer false":                     old.GetRuledFalse() && !claim.GetRuledFalse(),
		"its recorded votes have changed":                !bytes.Equal(claim.GetFirstVotes(), old.GetFirstVotes()) || !bytes.Equal(claim.GetSecondVotes(), old.GetSecondVotes()),
		"its verdict has changed":                        old.GetVerdict() != nil && !proto.Equal(claim.GetVerdict(), old.GetVerdict()),
		"its back pay is not what was unpaid":            p.GetBackPay() != a.GetUnpaid(),
		"its goodbye is forgotten":                       p.GetLeft() != u.old.Leaving[protocol.Key(a.GetKey())],
		"it has lost its name":                           record.GetName() != a.GetName(),
		"old votes have covered it":                      s.GetInheritedVotes() && isAccepted && protocol.FinalFact(old) == nil && runSince != vote.All(),
		"its verdict waits for votes that cannot come":   lacksQuorum && claim.GetVerdict().GetStamp() > s.GetUpgradedAt(),
		"it is abandoned sooner than it would have been": claim != nil && !opened && old.GetResolution() == nil && claim.GetResolution().GetStamp() < u.old.AbandonAt,
	} {
		if is {
			u.t.Fatalf("%s: {%v}, which was {%v}", broken, record, old)
		}
	}
}

func TestAClaimOpenedJustAfterTheUpgradeHasASilentCommittee(t *testing.T) {
	log := readLog(t, filepath.Join("testdata", "log-2.gz"))
	at := slices.IndexFunc(log.entries, func(e *pb.Entry) bool {
		return slices.ContainsFunc(e.GetBatch().GetCommands(), func(cmd *pb.Command) bool { return cmd.GetOpening() != nil })
	})
	u := upgradeAt(t, log, at, 0)
	u.Log(log.entries[at].GetBatch().GetCommands()...)
	e, silent := u.Open(), 0
	for position := range e.Hosts() {
		silent += bytes.Count(e.Host(position).GetClaim().GetFirstVotes(), []byte{protocol.SlotSilent})
	}
	if slots := e.Summary().GetCounts().GetSlots(); slots == 0 || uint64(silent) != slots {
		t.Errorf("the record has %d silent slots of %d", silent, slots)
	}
}

func TestACheckpointOfVersion1CannotHoldUnpaidReward(t *testing.T) {
	n := smallNet(t)
	n.Genesis.Version, n.Genesis.Accounts[0].Unpaid = protocol.Version1, 1
	if _, err := ledger.New(n.Network, n.Genesis, ledgertest.Combine); err == nil {
		t.Error("it is accepted, although its hash does not cover that")
	}
}

func TestAnUpgradeFromRules1RaisesALowFeeFromTheNextEpochOn(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) { p.Fee = 1 }})
	n.Genesis.Version = protocol.Version1
	n.Join(n.Network)
	n.Log()
	equal(t, "the open epoch's fee", n.Settle().Summary().GetParams().GetFee(), 1)
	equal(t, "the next fee", n.Open().Summary().GetParams().GetFee(), protocol.DefaultFee(ledgertest.Params()))
}

// underRules1 returns a network in its first work phase, whose entries have the version that the caller then sets.
func underRules1(t *testing.T) (n *ledgertest.Net, version *uint32) {
	n, version = smallNet(t), new(uint32(protocol.Version1))
	n.Genesis.Version = protocol.Version1
	n.Join(n.Network)
	n.OnEntry = func(e *pb.Entry) { e.Batch.Version = *version }
	n.Log()
	for _, k := range n.Network.GetKeepers() {
		n.Log(&pb.Command{Kind: &pb.Command_Share{Share: &pb.Share{
			Epoch: 1, Keeper: k.GetId(), Generation: 1, Purpose: pb.Purpose_PURPOSE_CHALLENGE, StateHash: protocol.CheckpointHash(n.Genesis),
		}}})
	}
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WORK)
	return n, version
}

func TestAnUpgradePublishesASealTimeThatRules1Hid(t *testing.T) {
	for _, to := range []uint32{protocol.Version2, protocol.Version3} {
		n, version := underRules1(t)
		published := n.Open().Summary().GetSealAt()
		for n.Now < published-1000 {
			n.Now += 1000
			n.Log()
		}
		n.Now += 6000
		n.Log()
		equal(t, "seal time under rules 1", n.Open().Summary().GetSealAt(), published)
		*version = to
		n.Log()
		equal(t, fmt.Sprint("seal time under rules ", to), n.Open().Summary().GetSealAt(), n.Now+window/4)
	}
}

func TestABatchOfVersion1CannotHoldAGoodbye(t *testing.T) {
	n, version := underRules1(t)
	goodbye := &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: n.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1})}}
	wantRefusal(t, n.Log(goodbye)[0], pb.Reason_REASON_MALFORMED)
	*version = protocol.Version2
	accept(t, n.Log(goodbye)[0])
}
