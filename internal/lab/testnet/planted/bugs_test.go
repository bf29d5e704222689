//go:build external

package planted

import (
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
)

// What each bug needs in order to show.
const (
	// The vanished fake keeps the epoch open past its deadline.
	rogues = `group = [{ behaviour = "rogue", count = 8 }, { behaviour = "fake", count = 1, vanish = true }]
`
	// Slow hosts keep ballots and verdicts coming for about two seconds.
	steadyVotes = `group = [{ behaviour = "slow", count = 80, check_delay = "30ms" }]
`
	// The cut outlasts the deadline, by which every claim has a verdict however slowly votes come.
	cutOff = `fault = [{ epoch = 1, at = "seal+300ms", action = "partition", target = "follower", for = "8s" }]`
	// A keeper that has taken ballots alone then dies.
	cutOffAndKilled = `fault = [
		{ epoch = 1, at = "seal+500ms", action = "partition", target = "keeper:1", for = "2s" },
		{ epoch = 1, at = "seal+1500ms", action = "kill", target = "keeper:1", for = "1500ms" },
	]`
	allKilled = `fault = [{ epoch = 1, at = "seal+1s", action = "kill", target = "all", for = "200ms" }]`
	// On a busy machine the first ballots can take over a second.
	allKilledLate = `fault = [{ epoch = 1, at = "seal+2500ms", action = "kill", target = "all", for = "200ms" }]`
	absent        = `group = [{ behaviour = "cannot_open", count = 3 }, { behaviour = "leave", count = 2 }]`
	// Of 128 slots, 85 vote on the average claim.
	thinVotes = `group = [{ behaviour = "silent", count = 27 }]`
	lazy      = `group = [{ behaviour = "lazy", count = 8 }]`
	captured  = `group = [{ behaviour = "collude", count = 72 }, { behaviour = "fake", count = 5 }]`
)

// powerCut is no bug. It makes each restart lose what was not synced, which SIGKILL alone would keep.
var powerCut = patch{"internal/storage/wal/segment.go", "\tif s.size < s.synced {", `	if s.size > s.synced {
		if err := s.file.Truncate(s.synced); err != nil {
			return err
		}
		s.size = s.synced
	}
	if s.size < s.synced {`}

// lostProposal is no bug either. Each keeper gives up on its first ballot, as a
// cut-off keeper does, so no ballot has to arrive during the cut.
var lostProposal = []patch{
	{"internal/keeper/core/outbox.go", "func (o *outbox) add(command *pb.Command, done func(ledger.Result)) {", `var lostOne atomic.Bool

func (o *outbox) add(command *pb.Command, done func(ledger.Result)) {
	if command.GetBallot() != nil && !lostOne.Swap(true) {
		done(ledger.Result{Err: errGivenUp})
		return
	}`},
}

// fewBallots is no bug. Until its first restart a keeper takes five ballots and holds
// the rest, so a power cut finds a few votes and no verdict on a machine of any speed.
var fewBallots = []patch{
	{"internal/keeper/post.go", "// nodeService serves", "var tookClaims atomic.Bool\nvar tookBallots atomic.Int32\n\n// nodeService serves"},
	{"internal/keeper/post.go", postClaim, "tookClaims.Store(true)\n" + postClaim},
	{"internal/keeper/post.go", postBallot, "if tookClaims.Load() && tookBallots.Add(1) > 5 {\n<-ctx.Done()\nreturn nil, ctx.Err()\n}\n" + postBallot},
}

const (
	postClaim   = "result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Claim{"
	postBallot  = "result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Ballot{"
	postOpening = "result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Opening{"
)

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
		{"internal/ledger/ballot.go", "case s.votingClosed(round):", "case false:"},
	}},
	{"a second vote counts", rogues, "P2", "two of its votes", []patch{
		{"internal/ledger/ballot.go", "case votes.voted(b.round.Position(p.Slot)):", "case votes == nil:"},
	}},
	{"an outsider's vote counts", rogues, "P2", "it has no slot", []patch{
		{"internal/ledger/ballot.go", "case !b.holding.Has(p):", "case false:"},
		// The slot's holder may have voted first.
		{"internal/ledger/ballot.go", "case votes.voted(b.round.Position(p.Slot)):", "case votes == nil:"},
	}},
	{"signatures are not checked", rogues, "P2", "FLAW_FORGED", []patch{
		{"protocol/signature.go", "return cofactored.VerifyWithOptions(key, hash, signature, signatureRule)", "return true"},
	}},
	{"any tag is valid", lazy, "P2", "an unchecked vote counts as valid", []patch{
		{"internal/ledger/count.go", "if given == right {", "if given != (vote.Tag{}) {"},
	}},
	{"85 slots pass a claim", thinVotes, "P3", "85 slots valid", []patch{
		{"internal/ledger/verdict.go", "committee.Quorum(committee.Slots)", "committee.Quorum(committee.Slots) - 1"},
	}},
	{"any ruling covers every sample", thinVotes, "P3", "every sample covered", []patch{
		{"internal/ledger/ruling.go", "to.byKeepers.Union(covers)", "vote.All().Union(covers)"},
	}},
	{"no verdict is said without a quorum", steadyVotes + cutOff, "P4", "gave none", []patch{
		{"internal/keeper/records.go", "return lookUp(ctx, s.Keeper, r.GetEpoch(), read)", "return peek(ctx, s.Keeper, r.GetEpoch(), read)"},
	}},
	{"a ballot is acknowledged before it is committed", steadyVotes + cutOffAndKilled, "P5", "is not on the record", append([]patch{
		{"internal/keeper/intake.go", "\tk.core.Submit(verified,", `	if b := p.command.GetBallot(); b != nil {
		p.result.Receipt = &pb.Receipt{Epoch: b.GetEpoch(), BallotHash: protocol.BallotHash(k.signer.Network, b), Index: 1}
		for range len(b.GetVotes()) / 12 {
			p.result.Receipt.Fates = append(p.result.Receipt.Fates, pb.Fate_FATE_COUNTED)
		}
		k.core.Submit(verified, func(ledger.Result) { k.intake.underWay.Return(who) })
		finish()
		return
	}
	k.core.Submit(verified,`},
	}, lostProposal...)},
	{"a ballot is acknowledged before fsync", steadyVotes + allKilledLate, "P5", "is not on the record", append([]patch{
		powerCut,
		// From a keeper's first ballot on, its log is not synced.
		{"internal/storage/wal/write.go", "return l.attempt(l.sync)", `if SkipSync.Load() {
		return nil
	}
	return l.attempt(l.sync)`},
		{"internal/storage/wal/write.go", "// maxBuffer bounds", "var SkipSync atomic.Bool\n\n// maxBuffer bounds"},
		imports("internal/storage/wal/write.go", "sync/atomic"),
		{"internal/keeper/post.go", postBallot, "wal.SkipSync.Store(true)\n" + postBallot},
		imports("internal/keeper/post.go", "kestrelgrid.example/assay/internal/storage/wal"),
	}, fewBallots...)},
	{"a committee is served before the seal", "", "P6", "does not come from the seal", []patch{
		{"internal/keeper/records.go", "(*pb.GetCommitteeResponse, error) {\n\t\tclaim, err := claimOf(e, name)", `(*pb.GetCommitteeResponse, error) {
		if e.Summary().GetPhase() == pb.Phase_PHASE_WORK {
			return &pb.GetCommitteeResponse{SealId: e.Summary().GetChallenge(), Slots: []*pb.Slot{{Name: "host-1"}}}, nil
		}
		claim, err := claimOf(e, name)`},
	}},
	{"each keeper stamps openings by its own clock", "", "P7", "show different results", []patch{
		{"internal/ledger/voting.go", "openedAt.Store(stamp)", "openedAt.Store(time.Now().UnixMilli())"},
		imports("internal/ledger/voting.go", "time"),
	}},
	{"keepers have no veto", captured, "P8", "the fake claim", []patch{
		{"internal/ledger/verdict.go", "case t.valid >= quorum && known.accepted:", "case t.valid >= quorum:"},
		{"internal/ledger/verdict.go", ">= quorum && !known.ruledFalse,", ">= quorum,"},
	}},
	{"a host's record shows its opening", rogues, "P8", "GetHost revealed outputs", []patch{
		{"internal/ledger/record.go", "Finding: v.finding(index, known),", "Finding: v.finding(index, known), BriefHash: v.voting.outputs[index][:],"},
	}},
	{"a keeper logs openings", "", "P8", ".log revealed outputs", []patch{
		{"internal/keeper/post.go", postOpening, `s.log.Warn("opening", "outputs", r.GetOpening().GetOutputs())` + "\n" + postOpening},
	}},
	{"a silent host is paid for its checks", thinVotes, "P8", "was paid", []patch{
		{"protocol/money.go", "if slotsOwed == 0 {", "if slotsDone == 0 {"},
	}},
	{"backers keep their bonds", captured, "P8", "where OFFENCE_BACKED_FALSE_CLAIM is due", []patch{
		{"internal/ledger/settle.go", "case isValid && checks.Has(", "case false && checks.Has("},
	}},
	{"an epoch settles with a claim open", rogues, "P9", "still open", []patch{
		{"internal/ledger/settle.go", " && s.allClosed()", ""},
	}},
	{"abandonment burns the bond", absent, "P10", "burnt for OFFENCE_BAD_CLAIM (its claim: OUTCOME_ABANDONED)", []patch{
		{"internal/ledger/settle.go", "case known.ruledFalse:", "case !known.accepted:"},
	}},
	{"an absent host's bond is booked as a fee", absent, "P10", "but is left with", []patch{
		{"internal/ledger/pay.go", "next.GetStaked()-claimBond)", "next.GetStaked())"},
	}},
	{"a bond leaves the account after its payout", absent, "P10", "the account of honest", []patch{
		{"internal/ledger/pay.go", "= next.GetBalance(), next.GetBond()", `= next.GetBalance(), next.GetBond()
	l.totals.burnt, next.Bond = l.totals.burnt+next.GetBond(), 0`},
	}},
	{"a goodbye leaves the bond locked", absent, "P10", "is still locked", []patch{
		{"internal/ledger/pay.go", "if stays(p) && p.GetNextWeight() > 0 {", "if p.GetLeft() || p.GetNextWeight() > 0 {"},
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
	for name, same := range map[string]struct {
		scenario string
		patches  []patch
	}{
		"cut off":            {steadyVotes + cutOff, nil},
		"cut off and killed": {steadyVotes + cutOffAndKilled, lostProposal},
		"power cut":          {steadyVotes + allKilled, nil},
		"late power cut":     {steadyVotes + allKilledLate, fewBallots},
		"thin votes":         {thinVotes, nil},
		"absent":             {absent, nil},
		"captured":           {captured, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := play(t, same.scenario, append([]patch{powerCut}, same.patches...)...); len(r.Violations) > 0 {
				t.Errorf("violations: %v", r.Violations)
			}
		})
	}
}
