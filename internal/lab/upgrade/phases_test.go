package upgrade_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var exportsDir = flag.String("exports", "", "keep each upgraded network's exports under this `folder`")

// phases gives the phase in which each fixture was stopped.
var phases = map[string]string{
	"waiting": "waiting", "challenge": "challenge", "work": "work", "sealed": "sealed",
	"validation": "validation", "voting": "validation", "escalation": "escalation", "undecided": "escalation",
}

// isRecorded says whether a format has one of phases. Format 1 has only those that are named after theirs,
// and nothing holds keepers of version 7 in the two brief phases.
func isRecorded(format uint32, fixture string) bool {
	if format == protocol.Version1 {
		return fixture == phases[fixture]
	}
	return format < protocol.Version7 || fixture != "challenge" && fixture != "sealed"
}

// room has a place for each network that runs beside the others. These mostly wait, so t.Parallel's limit of one a core
// would be too low. But their keepers beat in real time, and all of them at once would starve each other on a small or busy machine.
var room = make(chan struct{}, 6+runtime.GOMAXPROCS(0))

// runBeside starts a subtest as soon as there is room for it.
func runBeside(t *testing.T, running *sync.WaitGroup, name string, test func(*testing.T)) {
	running.Go(func() {
		room <- struct{}{}
		defer func() { <-room }()
		t.Run(name, test)
	})
}

func TestAnOpenEpochFinishesAfterAnUpgrade(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		var networks sync.WaitGroup
		defer networks.Wait()
		for fixture := range phases {
			if !isRecorded(format, fixture) {
				continue
			}
			// The short stop leaves an epoch in its phase, and the long one outlasts every window.
			for length, down := range map[string]time.Duration{"short": time.Second, "long": 5 * 365 * 24 * time.Hour} {
				runBeside(t, &networks, fixture+"-"+length, func(t *testing.T) { upgradeAndFinish(t, format, fixture, down) })
			}
		}
	})
}

func upgradeAndFinish(t *testing.T, format uint32, fixture string, down time.Duration) {
	s, phase := unpackPhase(t, format, fixture), phases[fixture]
	if pb.Word(s.epoch.GetPhase()) != phase || len(s.seen) != int(s.epoch.GetCounts().GetPassed()) {
		t.Fatalf("the fixture has %d verdicts, and was stopped in %v", len(s.seen), s.epoch)
	}
	n := startKeepers(t, s.layout, s.atMs+down.Milliseconds())
	n.startHosts(s.layout.Hosts())
	n.awaitUpgrade()
	const further = openEpoch + 1
	expectFeedUnchanged := n.followFeed(further)
	// The epoch may have settled by now.
	upgraded := get(n.client.GetEpoch(n.ctx, &pb.GetEpochRequest{Epoch: openEpoch})).GetEpoch()
	sealed := s.epoch.GetSeal() != nil
	closedOut := sealed && format < protocol.Version5
	if protocol.FormatOf(upgraded) != max(format, protocol.Version5) || (upgraded.GetClosedOutAt() != 0) != closedOut {
		t.Errorf("the open epoch kept its rules: %v", upgraded)
	}
	if sealed && !proto.Equal(upgraded.GetSeal(), s.epoch.GetSeal()) {
		t.Errorf("the seal is %v, and was %v", upgraded.GetSeal(), s.epoch.GetSeal())
	}
	if phase == "waiting" {
		// The operator's hold outlasts the upgrade.
		if upgraded.GetPhase() != pb.Phase_PHASE_WAITING || upgraded.GetHoldEpoch() != openEpoch {
			t.Fatalf("a held epoch became %v", upgraded)
		}
		n.release()
	}
	n.settle(further)
	expectFeedUnchanged()
	for _, seen := range s.seen {
		n.expectStillProven(seen)
	}
	switch {
	case closedOut:
		n.expectClosedOut(s.epoch)
	case fixture == "undecided":
		n.expectAllAccepted(openEpoch, "alice", "erin") // both were stopped until the deadline
	default:
		n.expectAllAccepted(openEpoch)
	}
	n.expectFundsKept(format)
	n.expectAllAccepted(further)
	kinds, provenLines := n.expectStatementsAddUp(further)
	if (kinds[pb.LineKind_LINE_KIND_BACK_PAY] > 0) != (format == protocol.Version2) {
		t.Errorf("the statements have %v", kinds)
	}

	n.expectCleanAudits(s, format, further, provenLines)

	// What the upgraded keepers stored opens again.
	n.stop()
	again := startKeepers(t, s.layout, n.wallMs.Load())
	again.expectAllAccepted(further)
}

// expectCleanAudits wants the epochs up to last to bear out all that clients were told before the upgrade and after it.
func (n *network) expectCleanAudits(s stopped, format uint32, last uint64, provenLines []*pb.Proof) {
	t := n.t
	for _, withOpenings := range []bool{true, false} {
		options := audit.Options{Network: n.Network, Receipts: s.receipts, Proofs: slices.Concat(s.seen, provenLines)}
		options.WithoutOpenings = !withOpenings
		var receipts, proven int
		for _, e := range cleanAudit(t, n.saveExports(last, withOpenings), options).Epochs {
			rules := format
			if e.Number >= openEpoch {
				rules = max(format, protocol.Version5)
			}
			if e.Rules != rules || e.Upgraded != (e.Number == openEpoch && format < protocol.Version5) {
				t.Errorf("the audit reports %+v", e)
			}
			if e.ProvenLines == 0 {
				t.Errorf("the audit bears out no line of epoch %d", e.Number)
			}
			receipts += e.Receipts
			proven += e.Proven
		}
		if receipts != len(s.receipts) || proven != len(s.seen) {
			t.Errorf("the audit bears out %d receipts and %d verdicts", receipts, proven)
		}
	}
}

// settleAlone upgrades a fixture's keepers and no host, and returns once they have finished the open epoch from what the log holds.
func settleAlone(t *testing.T, format uint32, fixture string) (n *network, number uint64) {
	s := unpackPhase(t, format, fixture)
	n = startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	number = s.epoch.GetNumber()
	n.settleWithoutHosts(number)
	cleanAudit(t, n.saveExports(number, true), audit.Options{Network: n.Network})
	return n, number
}

func (n *network) settleWithoutHosts(number uint64) {
	n.await("the epoch settles", func(s *pb.GetStatusResponse) bool {
		n.step(s)
		return s.GetEpoch().GetNumber() > number
	})
}

// expectClosedOut wants each claim that was opened before the upgrade to be paid in full, and every other host to be left as it was.
func (n *network) expectClosedOut(was *pb.Epoch) {
	n.t.Helper()
	var accepted uint32
	for h, err := range n.client.Hosts(n.ctx, was.GetNumber()) {
		check(n.t, err)
		claim, p := h.GetClaim(), h.GetPayout()
		fee, reward, next := uint64(0), uint64(0), p.GetWeight()
		opened := claim.GetOpenedAt() != 0
		if opened {
			accepted++
			fee, next = was.GetParams().GetFee(), (4*p.GetWeight()+p.GetPace())/5
			reward = was.GetParams().GetRewardPerUnit() * (4*p.GetPace() + min(p.GetWeight(), p.GetPace())) / 5
		}
		if claim != nil && protocol.FinalFact(claim) == nil || isAccepted(claim) != opened || (p.GetPace() > 0) != opened ||
			p.GetFee() != fee || p.GetReward() != reward || p.GetNextWeight() != next || p.GetBurnt() > 0 {
			n.t.Errorf("the epoch is closed out with %v", h)
		}
	}
	if accepted < was.GetCounts().GetOpened() || accepted == was.GetCounts().GetClaims() {
		n.t.Errorf("%d claims are accepted of %v", accepted, was.GetCounts())
	}
}

func TestHostsThatStayAwayFromAnUpgradeLoseNoFunds(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		var networks sync.WaitGroup
		defer networks.Wait()
		fixtures := []string{"sealed", "validation", "escalation"}
		if format >= protocol.Version5 {
			fixtures = append(fixtures, "challenge", "voting", "undecided") // no other test opens these yet
		}
		for _, fixture := range fixtures {
			if !isRecorded(format, fixture) {
				continue
			}
			runBeside(t, &networks, fixture, func(t *testing.T) {
				n, number := settleAlone(t, format, fixture)
				n.expectFundsKept(format)
				for h, err := range n.client.Hosts(n.ctx, number) {
					check(t, err)
					opened, p := h.GetClaim().GetOpenedAt() != 0, h.GetPayout()
					// From version 5 on, an open epoch just goes on, so an unopened claim pays its fee.
					paysFee := opened || format >= protocol.Version5 && h.GetClaim() != nil
					if isAccepted(h.GetClaim()) != opened || (p.GetFee() > 0) != paysFee || (p.GetReward() > 0) != opened || p.GetBurnt() > 0 || opened && h.GetName() == "erin" {
						t.Errorf("the epoch ends with %v", h)
					}
				}
			})
		}
	})
}

func TestAnEpochOfAModuleIsClosedOutAndExplained(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, number := settleAlone(t, protocol.Version4, "market")
	n.expectClosedOut(unpackPhase(t, protocol.Version4, "market").epoch)
	n.expectStatementsAddUp(number)
	e := get(n.client.GetEpoch(n.ctx, &pb.GetEpochRequest{Epoch: number})).GetEpoch()
	unopened := get(n.client.GetHost(n.ctx, &pb.GetHostRequest{Epoch: number, Host: "erin"})).GetHost()
	said := strings.Join(explain.Settlement(e, unopened), " ")
	if want := fmt.Sprintf("/ 5 = %d,", unopened.GetPayout().GetNextWeight()); !strings.Contains(said, want) {
		t.Errorf("%q lacks %q", said, want)
	}
}

func TestAnOpenEpochWithCheatsFinishesAfterAnUpgrade(t *testing.T) {
	testmode.Full(t)
	eachFormat(t, func(t *testing.T, format uint32) {
		if format > protocol.Version1 {
			finishWithCheats(t, format)
		}
	})
}

func finishWithCheats(t *testing.T, format uint32) {
	n, number := settleAlone(t, format, "cheating")
	if kinds, _ := n.expectStatementsAddUp(number); kinds[pb.LineKind_LINE_KIND_BURN] == 0 {
		t.Errorf("the statements have %v", kinds)
	}
	for h, err := range n.client.Hosts(n.ctx, number) {
		check(t, err)
		// Of the four false claims, host-15's is inflated and fake-3's is never opened. In formats 5 and 7, host-1 has backed one.
		name := h.GetName()
		honest := !strings.HasPrefix(name, "fake-") && name != "host-15"
		punished := !honest && name != "fake-3" || (format == protocol.Version5 || format == protocol.Version7) && name == "host-1"
		if isAccepted(h.GetClaim()) != honest || (h.GetPayout().GetBurnt() > 0) != punished {
			t.Errorf("the epoch ends with %v", h)
		}
	}
}

func isAccepted(claim *pb.ClaimRecord) bool {
	return protocol.Accepted(claim.GetVerdict().GetOutcome()) || protocol.Accepted(claim.GetResolution().GetOutcome())
}

// workedMs returns how long each claim of a settled epoch had to work, by the log.
func (n *network) workedMs(e *pb.Epoch) func(*pb.ClaimRecord) uint64 {
	loggedAt := map[string]int64{}
	for item, err := range n.client.ExportWithoutOpenings(n.ctx, e.GetNumber()) {
		check(n.t, err)
		entry := item.GetEntry()
		for _, command := range entry.GetBatch().GetCommands() {
			if root := string(command.GetClaim().GetRoot()); root != "" {
				loggedAt[root] = cmp.Or(loggedAt[root], entry.GetStamp())
			}
		}
	}
	return func(claim *pb.ClaimRecord) uint64 {
		return uint64(max(cmp.Or(loggedAt[string(claim.GetRoot())], e.GetSealAt())-e.GetWorkAt(), e.GetParams().GetWorkMs()))
	}
}

// expectAllAccepted wants every running host to keep its bond, to get its full pay and weight
// in a settled epoch, and to pay no more than the usual fee.
func (n *network) expectAllAccepted(number uint64, lateVoters ...string) {
	n.t.Helper()
	accepted := 0
	e := get(n.client.GetEpoch(n.ctx, &pb.GetEpochRequest{Epoch: number})).GetEpoch()
	// The time for hosts to come back can lengthen the work phase, and a pace is for its usual length.
	usualMs, workedMs := uint64(e.GetParams().GetWorkMs()), n.workedMs(e)
	for h, err := range n.client.Hosts(n.ctx, number) {
		check(n.t, err)
		claim, p := h.GetClaim(), h.GetPayout()
		var fee uint64
		if isAccepted(claim) {
			accepted, fee = accepted+1, e.GetParams().GetFee()
		}
		pace, weight := claim.GetScore()*usualMs/workedMs(claim), h.GetSeat().GetWeight()
		if e.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND_SHARES {
			weight = p.GetWeight()
		}
		reward, slots := e.GetParams().GetRewardPerUnit()*(4*pace+min(weight, pace))/5, p.GetSlotsOwed()
		if claim == nil && !e.GetDutiesExcused() {
			slots = 0 // this host never runs
		}
		if slices.Contains(lateVoters, h.GetName()) {
			reward, slots = e.GetParams().GetRewardPerUnit()*4*pace/5, 0 // their lateness kept the claims from a quorum
		}
		if p.GetBurnt() > 0 || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || p.GetFee() != fee ||
			p.GetNextWeight() != (4*weight+pace)/5 || p.GetReward() != reward || p.GetSlotsDone() != slots {
			n.t.Errorf("in epoch %d, %s claimed %d and got %v", number, h.GetName(), claim.GetScore(), p)
		}
	}
	if accepted != len(scores) {
		n.t.Errorf("epoch %d accepted %d claims", number, accepted)
	}
}

// expectFundsKept wants each account to end the upgraded epoch with all that the release held or owed for it.
func (n *network) expectFundsKept(format uint32) {
	n.t.Helper()
	var backPay uint64
	for h, err := range n.client.Hosts(n.ctx, openEpoch) {
		check(n.t, err)
		p, old := h.GetPayout(), releasedAccount(n.t, format, h.GetName())
		had := old.GetBalance() + old.GetBond() + old.GetUnpaid()
		if p.GetBalance()+p.GetBond() != had+p.GetReward()-p.GetFee() {
			n.t.Errorf("%v ends the upgraded epoch with %v", old, p)
		}
		backPay += old.GetUnpaid()
	}
	if (backPay > 0) != (format == protocol.Version2) {
		n.t.Errorf("the upgrade from format %d pays %d", format, backPay)
	}
}

// saveExports writes epochs 1 to last into a folder, and returns that.
func (n *network) saveExports(last uint64, withOpenings bool) string {
	root, name, export := n.t.TempDir(), "pruned", n.client.ExportWithoutOpenings
	if withOpenings {
		name, export = "exports", n.client.Export
	}
	if *exportsDir != "" {
		root = filepath.Join(*exportsDir, strings.TrimPrefix(n.t.Name(), "TestAnOpenEpochFinishesAfterAnUpgrade/"))
	}
	dir := filepath.Join(root, name)
	check(n.t, os.MkdirAll(dir, 0o755))
	check(n.t, setup.WriteNetwork(setup.Layout(root).Network(), n.Network, n.GetKeepers()))
	for number := uint64(1); number <= last; number++ {
		check(n.t, os.WriteFile(filepath.Join(dir, epochName(number)), exportBytes(n.t, export(n.ctx, number)), 0o644))
	}
	return dir
}
