package ledger_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

// replayed returns a network that has applied the first entries of a released log.
func replayed(t *testing.T, log releasedLog, entries int) *ledgertest.Net {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1, 1}})
	n.Genesis = log.genesis
	n.Join(log.network)
	for _, entry := range log.entries[:entries] {
		_, err := n.Apply(entry)
		must(t, err)
	}
	n.Now = max(n.Now, n.Open().Now())
	return n
}

// lastRulings returns an honest keeper's ruling on each claim that is left in a stopped epoch.
func lastRulings(t *testing.T, n *ledgertest.Net) (rulings []*pb.Ruling) {
	e, stop := n.Open().Summary(), n.Open().Stopped()
	for _, claim := range stop.Unchecked {
		work, err := load.Puzzle(t.Context(), e.GetParams(), load.From(stop.Module))
		must(t, err)
		check := vote.Check{Host: claim.Host, Score: claim.Score, Samples: claim.Listed, Into: new(vote.Outputs)}
		must(t, vote.CheckerOf(work, protocol.NetworkID(n.Network), e).Run(t.Context(), []vote.Check{check}))
		rulings = append(rulings, vote.Rule(&pb.Ruling{Epoch: e.GetNumber(), Claim: claim.Claim}, claim.Listed, check.Into, claim.Outputs))
	}
	return rulings
}

func logRuling(n *ledgertest.Net, keeper uint64, r *pb.Ruling) {
	r = proto.CloneOf(r)
	r.Keeper = keeper
	n.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: r}})
}

// opposite returns a ruling that contradicts another.
func opposite(r *pb.Ruling) *pb.Ruling {
	lie := &pb.Ruling{Epoch: r.GetEpoch(), Claim: r.GetClaim(), Clean: vote.All().Append(nil)}
	if !r.GetWrong() {
		lie.Clean, lie.Wrong = vote.Samples{}.Append(nil), true
		lie.Sample = uint32(slices.Collect(vote.ParseSamples(r.GetClean()).Each())[0])
	}
	return lie
}

// stoppedEpoch is an epoch as its release had it, and what is true of the claims that were left.
type stoppedEpoch struct {
	ledger.Record
	isWrong map[uint32]bool
}

func TestAnOldLogCanBeUpgradedAtAnyEntryThoughAKeeperLies(t *testing.T) {
	testmode.Full(t)
	var closedOut, restarted, checked, caught atomic.Int64
	t.Cleanup(func() {
		if counts := []int64{closedOut.Load(), restarted.Load(), checked.Load(), caught.Load()}; slices.Contains(counts, 0) {
			t.Errorf("some case never came up: %v", counts)
		}
	})
	eachReleasedLog(t, "rules4", func(t *testing.T, log releasedLog) {
		rng := rand.New(rand.NewPCG(uint64(len(log.items)), 0))
		var busy []int
		for i, entry := range log.entries {
			if len(entry.GetBatch().GetCommands()) > 0 || rng.IntN(20) == 0 {
				busy = append(busy, i+1)
			}
		}
		rng.Shuffle(len(busy), func(i, j int) { busy[i], busy[j] = busy[j], busy[i] })
		for _, entries := range append(busy[:min(len(busy), 3+len(busy)/20)], 0) {
			n := replayed(t, log, entries)
			was := stoppedEpoch{replayed(t, log, entries).OpenRecord(), map[uint32]bool{}}
			n.Now += []int64{0, 10, 100_000}[rng.IntN(3)]
			n.Log()
			books := n.Open().Stopped().Books
			for _, r := range closeWithALiar(t, n) {
				was.isWrong[r.GetClaim()] = r.GetWrong()
				map[bool]*atomic.Int64{false: &checked, true: &caught}[r.GetWrong()].Add(1)
			}
			if was.Phase() >= pb.Phase_PHASE_VALIDATION {
				closedOut.Add(1)
				was.checkClosedOut(t, n.Settled)
			} else {
				restarted.Add(1)
				was.checkRestarted(t, n.Open(), books)
			}
			if !protocol.KeptWaiting(n.Open().Summary()) && n.Open().Summary().GetDueAt() < n.Now+10*window {
				equal(t, "the next rules", protocol.RulesOf(n.Settle().Summary()), protocol.Version5)
			}
		}
	})
}

// closeWithALiar returns the true rulings. If there are three keepers or more, the first says the opposite of each, twice, and invents earnings.
func closeWithALiar(t *testing.T, n *ledgertest.Net) []*pb.Ruling {
	rulings, keepers := lastRulings(t, n), n.Open().Roster().GetKeepers()
	majority := protocol.Majority(len(keepers))
	if len(keepers) >= 3 {
		for _, r := range slices.Repeat(rulings, 2) {
			logRuling(n, keepers[0].GetId(), opposite(r))
		}
		n.Close(keepers[0].GetId(), &pb.Recall{Orders: []*pb.PastOrder{{Id: "invented", ContentHash: make([]byte, 32)}}})
		keepers = keepers[1:]
	}
	for _, k := range keepers[:majority] {
		equal(t, "upgrading before a majority agree", n.Open().Upgrading(), true)
		for _, r := range rulings {
			logRuling(n, k.GetId(), r)
		}
		n.Close(k.GetId(), nil)
	}
	equal(t, "upgrading", n.Open().Upgrading(), false)
	equal(t, "the liar's order", n.Open().PastOrder("invented"), nil)
	return rulings
}

func sameMessage[M proto.Message](a, b M) bool { return proto.Equal(a, b) }

func (was stoppedEpoch) checkClosedOut(t *testing.T, e ledger.Record) {
	if !slices.EqualFunc(e.Facts()[:len(was.Facts())], was.Facts(), sameMessage) || !proto.Equal(e.Summary().GetSeal(), was.Summary().GetSeal()) ||
		e.After().GetVersion() != protocol.Version5 {
		t.Fatalf("the epoch was {%v}, and ends as {%v}", was.Summary(), e.Summary())
	}
	for position := range e.Hosts() {
		was.checkHost(t, e.Summary(), was.Host(position).GetClaim(), e.Host(position))
	}
}

func (was stoppedEpoch) checkHost(t *testing.T, e *pb.Epoch, old *pb.ClaimRecord, record *pb.HostRecord) {
	claim, p := record.GetClaim(), record.GetPayout()
	isWrong, wasLeft := was.isWrong[claim.GetIndex()]
	wasLeft = wasLeft && claim != nil
	isAccepted, isFalse := protocol.ClaimAccepted(claim), claim.GetRuledFalse()
	stays := p.GetOffence() == noOffence && !p.GetLeft()
	keepsWeight := stays && !isAccepted && !protocol.Spoilt(claim) && e.GetCarriedEpochs() == 0
	lacksCheck := old.GetOpenedAt() != 0 && protocol.FinalFact(old) == nil && !old.GetRuledFalse() && !puzzle.IsModule(e.GetParams().GetPuzzle())
	for broken, is := range map[string]bool{
		"a claim has no final outcome":              claim != nil && protocol.FinalFact(claim) == nil,
		"an opened claim is not checked":            lacksCheck && !wasLeft,
		"a claim that was left is misjudged":        wasLeft && (isAccepted == isWrong || isFalse != isWrong),
		"another claim has become false, or true":   !wasLeft && isFalse != old.GetRuledFalse(),
		"a false claim is not punished":             isFalse && (p.GetBurnt() == 0 || p.GetReward() > 0),
		"a claim that is not false is punished":     !isFalse && p.GetOffence() == pb.Offence_OFFENCE_BAD_CLAIM,
		"a claim that is not decided pays a fee":    !isAccepted && !isFalse && p.GetFee() > 0,
		"duties are not excused":                    p.GetSlotsOwed() != p.GetSlotsDone(),
		"an accepted claim is not paid":             isAccepted && stays && p.GetPace() == 0,
		"a host that had no chance has lost weight": keepsWeight && p.GetNextWeight() != p.GetWeight(),
		"its second committee's votes have changed": !bytes.Equal(claim.GetSecondVotes(), old.GetSecondVotes()),
		"its first committee's votes have changed":  !bytes.Equal(claim.GetFirstVotes(), old.GetFirstVotes()),
	} {
		if is {
			t.Fatalf("%s: {%v}, which was {%v}", broken, record, old)
		}
	}
}

func (was stoppedEpoch) checkRestarted(t *testing.T, e *ledger.View, books *pb.Checkpoint) {
	s, old := e.Summary(), was.Summary()
	if s.GetNumber() != old.GetNumber() || s.GetPhase() > pb.Phase_PHASE_CHALLENGE || !proto.Equal(e.Before(), was.Before()) ||
		!proto.Equal(s.GetParams(), old.GetParams()) || s.GetHoldEpoch() != old.GetHoldEpoch() ||
		(s.GetAttempt() > old.GetAttempt()) != (old.GetPhase() > pb.Phase_PHASE_WAITING) {
		t.Fatalf("the epoch was {%v}, and begins again as {%v}", old, s)
	}
	for _, a := range books.GetAccounts() {
		if now := e.Account(hex.EncodeToString(a.GetKey())); !proto.Equal(now, a) || now.GetStaked() > 0 {
			t.Fatalf("{%v} becomes {%v}", a, now)
		}
	}
	checkRestartedBooks(t, e, books)
}

// checkRestartedBooks wants the open epoch's feed, its statements and its orders to tell of the same funds.
func checkRestartedBooks(t *testing.T, e *ledger.View, books *pb.Checkpoint) {
	inFeed := map[protocol.Key][]*pb.Line{}
	var transferred int64
	for _, line := range e.BookedSoFar() {
		key := protocol.Key(line.GetHost())
		inFeed[key] = append(inFeed[key], line)
		if kind := line.GetKind(); kind == pb.LineKind_LINE_KIND_CREDIT || kind == pb.LineKind_LINE_KIND_DEBIT {
			transferred += line.GetAmount()
		}
	}
	for _, a := range books.GetAccounts() {
		key := protocol.Key(a.GetKey())
		if lines := ledger.JoinLines(inFeed[key], nil, nil); !slices.EqualFunc(lines, e.Lines(key), sameMessage) {
			t.Fatalf("the feed has %v, and the statement %v", lines, e.Lines(key))
		}
	}
	for _, o := range e.Orders() {
		transferred -= int64(o.GetCredited() - o.GetDebited())
	}
	equal(t, "what the lines move and no order does", transferred, 0)
}

func TestAGoodbyeOutlastsAnUpgradeAndNothingCountsWhileItLasts(t *testing.T) {
	n, version := underRules1(t)
	goodbye := func(host int) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: n.Hosts[host].Goodbye(&pb.Goodbye{Epoch: 1})}}
	}
	*version = protocol.Version2
	accept(t, n.Log(goodbye(0))[0])
	for _, *version = range []uint32{protocol.Version5, protocol.Version4, protocol.Version5} {
		n.Log(goodbye(1))
	}
	n.Upgrade(nil)
	e := n.Settle()
	equal(t, "the first has left", n.Hosts[0].In(e).GetPayout().GetLeft(), true)
	equal(t, "the second has left", n.Hosts[1].In(e).GetPayout().GetLeft(), false)
}

func TestAClosingCountsOnlyWithAllItsParts(t *testing.T) {
	n, version := underRules1(t)
	*version = protocol.Version5
	host := n.Hosts[0].Public()
	logPart := func(keeper uint64, part uint32) {
		recall := &pb.Recall{Earnings: []*pb.RecalledEarnings{{Host: host, Amount: 100 << part}}}
		n.Log(&pb.Command{Kind: &pb.Command_Closing{Closing: &pb.Closing{Epoch: 1, Keeper: keeper, Part: part, Parts: 2, Recall: recall}}})
	}
	for _, keeper := range []uint64{1, 2, 3, 4, 5} {
		logPart(keeper, 1)
		logPart(keeper, 2)
	}
	for _, keeper := range []uint64{1, 1, 2, 3} {
		equal(t, "upgrading", n.Open().Upgrading(), true)
		logPart(keeper, 0)
	}
	logPart(4, 0)
	listed := slices.Collect(n.Open().Earners(bank.Range{}))
	if len(listed) != 1 || listed[0].GetEarnings() != 300 {
		t.Errorf("the earners are %v", listed)
	}
}

func TestAnUpgradeFromRules1RaisesALowFeeFromTheNextEpochOn(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) { p.Fee = 1 }})
	n.Genesis.Version = protocol.Version1
	n.Join(n.Network)
	n.Upgrade(nil)
	equal(t, "the open epoch's fee", n.Settle().Summary().GetParams().GetFee(), 1)
	equal(t, "the next fee", n.Open().Summary().GetParams().GetFee(), protocol.DefaultFee(ledgertest.Params()))
}

func TestAnUpgradeVoidsTheOrdersThatEarlierRulesRefused(t *testing.T) {
	n, version := underRules1(t)
	key := n.NewHost("payee").Public()
	refused := orderCommand(n.Operator.Order(&pb.Order{Id: "refund", Epoch: 1, Transfers: []*pb.Transfer{{Host: key, Debit: 5}}}))
	*version = protocol.Version3
	wantRefusal(t, n.Log(refused)[0], unfunded)
	*version = protocol.Version5
	n.Upgrade(nil)
	credit(t, n, key, 5)
	wantVoid(t, n, refused)
}

func TestAnUnsignedBatchAfterTheStopIsSkippedHoweverEarlyItIsRead(t *testing.T) {
	n, version := underRules1(t)
	early := n.Open()
	*version = protocol.Version5
	for _, step := range []func(){func() { n.Log() }, func() { n.Upgrade(nil) }} {
		step()
		entry := &pb.Entry{Index: n.Open().Index() + 1, Stamp: n.Now, Batch: &pb.Batch{Version: protocol.Version4, Keeper: 1}}
		applied, err := n.ApplyRead(early.Read(entry))
		must(t, err)
		equal(t, "it is skipped", applied.Skipped != nil, true)
	}
}
