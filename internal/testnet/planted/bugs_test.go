//go:build external

package planted

import (
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/testnet/report"
)

// What each bug needs in order to show.
const (
	// The vanished fake keeps the epoch open past its deadline.
	rogues = `group = [{ behaviour = "rogue", count = 8 }, { behaviour = "fake", count = 1, vanish = true }]
`
	// Slow hosts keep ballots and verdicts coming for about two seconds.
	steadyVotes = `group = [{ behaviour = "slow", count = 80, check_delay = "30ms" }]
`
	cutOff = `fault = [{ epoch = 1, at = "seal+300ms", action = "partition", target = "follower", for = "4s" }]`
	// A keeper that has taken ballots alone then dies.
	cutOffAndKilled = `fault = [
		{ epoch = 1, at = "seal+500ms", action = "partition", target = "keeper:1", for = "2s" },
		{ epoch = 1, at = "seal+1500ms", action = "kill", target = "keeper:1", for = "1500ms" },
	]`
	allKilled = `fault = [{ epoch = 1, at = "seal+1s", action = "kill", target = "all", for = "200ms" }]`
	captured  = `group = [{ behaviour = "lazy", count = 72 }, { behaviour = "fake", count = 5 }]`
)

// powerCut is no bug. It makes each restart lose what was not synced, which SIGKILL alone would keep.
var powerCut = patch{"internal/wal/segment.go", "\tif s.size < s.synced {", `	if s.size > s.synced {
		if err := s.file.Truncate(s.synced); err != nil {
			return err
		}
		s.size = s.synced
	}
	if s.size < s.synced {`}

func imports(file, path string) patch {
	return patch{file, "import (", "import (\n\t\"" + path + "\""}
}

var bugs = []struct {
	name, scenario string
	// The promise's checker must use these words.
	promise, words string
	patches        []patch
}{
	{"one keeper draws other committees", "", "P1", "keeper 2 served", []patch{
		{"internal/keeper/records.go", "return committeeOf(e, claim, round)", `if s.ID() == 2 {
			claim = &pb.ClaimRecord{Index: claim.GetIndex() / 2}
		}
		return committeeOf(e, claim, round)`},
	}},
	{"a late vote counts", rogues, "P2", "FLAW_LATE", []patch{
		{"internal/ledger/ballot.go", "case e.votingClosed(b.GetRound()):", "case false:"},
	}},
	{"a second vote counts", rogues, "P2", "two of its votes", []patch{
		{"internal/ledger/duty.go", "case d.vote != protocol.SlotSilent:", "case false && d.vote != protocol.SlotSilent:"},
	}},
	{"an outsider's vote counts", rogues, "P2", "it has no slot", []patch{
		{"internal/ledger/duty.go", "return nil, pb.Fate_FATE_NOT_IN_COMMITTEE", "return &duty{claim: uint32(claim), slots: 1}, pb.Fate_FATE_COUNTED"},
	}},
	{"signatures are not checked", rogues, "P2", "FLAW_FORGED", []patch{
		{"protocol/signed.go", "!ed25519.Verify(key, hash, signature)", "false"},
	}},
	{"85 slots pass a claim", steadyVotes, "P3", "85 slots valid", []patch{
		{"internal/ledger/panel.go", "return t.valid >= t.quorum", "return t.valid >= t.quorum-1"},
	}},
	{"no verdict is said without a quorum", steadyVotes + cutOff, "P4", "gave none", []patch{
		{"internal/keeper/records.go", "return Lookup(ctx, s.Keeper, r.GetEpoch(), read)", "return peek(ctx, s.Keeper, r.GetEpoch(), read)"},
	}},
	{"a ballot is acknowledged before it is committed", steadyVotes + cutOffAndKilled, "P5", "is not on the record", []patch{
		{"internal/keeper/post.go", "\tif _, err := k.await(ctx, applied, nil); err != nil {", `	if b := p.command.GetBallot(); b != nil {
		early := &pb.Receipt{Epoch: b.GetEpoch(), BallotHash: protocol.BallotHash(k.signer.Network, b)}
		for range b.GetClaims() {
			early.Fates = append(early.Fates, pb.Fate_FATE_COUNTED)
		}
		return ledger.Result{Receipt: early}, nil
	}
	if _, err := k.await(ctx, applied, nil); err != nil {`},
	}},
	{"a ballot is acknowledged before fsync", steadyVotes + allKilled, "P5", "is not on the record", []patch{
		powerCut,
		// The log is synced once a second, or when much is waiting, as after the openings.
		{"internal/wal/write.go", "return l.attempt(l.sync)", `if l.tail().size-l.tail().synced < 64<<10 && time.Since(lastSync) < time.Second {
		return nil
	}
	lastSync = time.Now()
	return l.attempt(l.sync)`},
		{"internal/wal/write.go", "// maxBuffer bounds", "var lastSync time.Time\n\n// maxBuffer bounds"},
		imports("internal/wal/write.go", "time"),
	}},
	{"a committee is served before the seal", "", "P6", "does not come from the seal", []patch{
		{"internal/keeper/records.go", "(*pb.GetCommitteeResponse, error) {\n\t\tclaim, err := claimOf(e, r.GetHost())", `(*pb.GetCommitteeResponse, error) {
		if e.Summary().GetPhase() == pb.Phase_PHASE_WORK {
			return &pb.GetCommitteeResponse{SealId: e.Summary().GetChallenge(), Slots: []*pb.Slot{{Name: "host-1"}}}, nil
		}
		claim, err := claimOf(e, r.GetHost())`},
	}},
	{"each keeper stamps openings by its own clock", "", "P7", "show different results", []patch{
		{"internal/ledger/claim.go", "c.openedAt, c.outputs = l.now,", "c.openedAt, c.outputs = time.Now().UnixMilli(),"},
		imports("internal/ledger/claim.go", "time"),
	}},
	{"keepers have no veto", captured, "P8", "the fake claim", []patch{
		{"internal/ledger/verdict.go", "case t.saysValid() && c.cleared():", "case t.saysValid():"},
		{"internal/ledger/verdict.go", "t.maySayValid() && !c.ruledFalse,", "t.maySayValid(),"},
	}},
	{"an epoch settles with a claim open", rogues, "P9", "still open", []patch{
		{"internal/ledger/settle.go", " && e.open == 0", ""},
	}},
}

func TestEachCheckerCatchesItsPlantedBugs(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			if !slices.ContainsFunc(play(t, bug.scenario, bug.patches...).Violations, func(v report.Violation) bool {
				return v.Promise == bug.promise && strings.Contains(v.Detail, bug.words)
			}) {
				t.Errorf("%s did not report %q", bug.promise, bug.words)
			}
		})
	}
}

// The faults and attacks that expose the bugs must not be what the checkers object to.
func TestTheSameRunsPassWithoutTheBugs(t *testing.T) {
	for name, scenario := range map[string]string{
		"cut off": steadyVotes + cutOff, "cut off and killed": steadyVotes + cutOffAndKilled,
		"power cut": steadyVotes + allKilled, "captured": captured,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := play(t, scenario, powerCut); len(r.Violations) > 0 {
				t.Errorf("violations: %v", r.Violations)
			}
		})
	}
}
