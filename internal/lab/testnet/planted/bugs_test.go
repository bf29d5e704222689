package planted

import (
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/testmode"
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
	trial     = `class = [{ name = "gpu", trial = true, count = 3, mean_score = 512 }]`
)

// These mutations are no bugs. They bring about what a bug needs in order to show.
var (
	// powerCut makes each restart lose what was not synced, which SIGKILL alone would keep.
	powerCut = bt.Rewrite("segment-size", "$size < $synced", `func() bool {
		if $size > $synced && $recv.${segment-file}.Truncate($synced) == nil {
			$size = $synced
		}
		return $0
	}()`)
	// Each keeper gives up on its first ballot, as a cut-off keeper does, so no ballot has to arrive during the cut.
	lostProposal = bt.Before("propose", "if inject.IsFirstBallot($1) { $2(ledger.Result{Err: ${given-up}}); return }")
	// A host that checks its receipts would cast a lost ballot again.
	trustingHosts = bt.Drop("host-session")
	// Until its first restart a keeper takes five ballots and holds the rest, so a
	// power cut finds a few votes and no verdict on a machine of any speed.
	noteClaim  = bt.Before("post-claim", "inject.TookClaim.Store(true)")
	fewBallots = bt.Before("post-ballot", "if err := inject.HoldBallot($1); err != nil { return nil, err }")
)

func ackBeforeCommit() []bt.Mutation {
	return []bt.Mutation{
		bt.Before("new-core", "inject.Network = $1.Network"),
		bt.Before("propose", `if b := $1.GetBallot(); b != nil {
			$2(ledger.Result{Changes: true, Receipt: inject.FalseReceipt(b)})
			$2 = func(ledger.Result) {}
		}`),
		lostProposal,
	}
}

func ackBeforeSync() []bt.Mutation {
	return []bt.Mutation{
		powerCut, noteClaim, fewBallots,
		bt.Before("post-ballot", "inject.TookBallot.Store(true)"),
		bt.Before("sync-segment", "if inject.TookBallot.Load() { return nil }"),
	}
}

// ackAndForget has keeper 1 acknowledge every post of a kind, and log none.
func ackAndForget(kind string) []bt.Mutation {
	return []bt.Mutation{bt.Before("queue-command", "if $1.Get"+kind+"() != nil && inject.IsFirstKeeper() { $3(ledger.Result{Changes: true}); return }")}
}

var bugs = []struct {
	name, scenario string
	// The promise's checker must use these words.
	promise, words string
	mutations      []bt.Mutation
}{
	{"one keeper draws other committees", "", "P1", "keeper 2 served", []bt.Mutation{
		bt.Before("new-core", "inject.Keeper = $1.ID"),
		bt.Rewrite("serve-committee", "return $draw($epoch, $claim, $round)", "if inject.Keeper == 2 { $claim = &pb.ClaimRecord{Index: $claim.GetIndex() / 2} }; $0"),
	}},
	{"a late vote counts", rogues, "P2", "FLAW_LATE", []bt.Mutation{bt.Never("late-vote")}},
	{"a second vote counts", rogues, "P2", "two of its votes", []bt.Mutation{bt.Never("second-vote")}},
	{"an outsider's vote counts", rogues, "P2", "it has no slot", []bt.Mutation{
		bt.Never("outsider-vote"),
		// The slot's holder may have voted first.
		bt.Never("second-vote"),
	}},
	{"signatures are not checked", rogues, "P2", "FLAW_FORGED", []bt.Mutation{bt.Always("verify-signature")}},
	{"any tag is valid", lazy, "P2", "an unchecked vote counts as valid", []bt.Mutation{
		bt.Rewrite("right-tag", "$given == $right", "$given != (vote.Tag{})"),
	}},
	{"85 slots pass a claim", thinVotes, "P3", "85 slots valid", []bt.Mutation{
		bt.Rewrite("quorum", "$of($slots)", "$0 - 1"),
	}},
	{"any ruling covers every sample", thinVotes, "P3", "every sample covered", []bt.Mutation{
		bt.Rewrite("ruling-covers", "$a.Union($b)", "vote.All().Union($b)"),
	}},
	{"no verdict is said without a quorum", steadyVotes + cutOff, "P4", "gave none", []bt.Mutation{
		bt.Rewrite("confirm-no-verdict", "$f($a, $b, $c, $d)", "${read-own-copy}($a, $b, $c, $d)"),
	}},
	{"a ballot is acknowledged before it is committed", steadyVotes + cutOffAndKilled, "P5", "is not on the record", append(ackBeforeCommit(), trustingHosts)},
	{"a ballot is acknowledged before fsync", steadyVotes + allKilledLate, "P5", "is not on the record", append(ackBeforeSync(), trustingHosts)},
	// Real hosts cast some or all of the lost ballots again, so P5 may report lost votes or false receipts.
	{"hosts mend a ballot that was not committed", steadyVotes + cutOffAndKilled, "P5", "", ackBeforeCommit()},
	{"hosts mend a ballot that was not synced", steadyVotes + allKilledLate, "P5", "", ackBeforeSync()},
	{"hosts mend a claim that was lost", "", "P5", "the lost claim", ackAndForget("Claim")},
	{"hosts mend an opening that was lost", "", "P5", "the lost opening", ackAndForget("Opening")},
	{"a committee is served before the seal", "", "P6", "does not come from the seal", []bt.Mutation{
		bt.Rewrite("committee-needs-claim", "$claim, $err := $find($epoch, $host)", `if $epoch.Summary().GetPhase() == pb.Phase_PHASE_WORK {
			return &pb.GetCommitteeResponse{SealId: $epoch.Summary().GetChallenge(), Slots: []*pb.Slot{{Name: "host-1"}}}, nil
		}; $0`),
	}},
	{"each keeper stamps openings by its own clock", "", "P7", "show different results", []bt.Mutation{
		bt.Rewrite("opening-time", "$store($stamp)", "$store(inject.WallClock())"),
	}},
	{"keepers have no veto", captured, "P8", "the fake claim", []bt.Mutation{
		bt.Rewrite("pass-needs-acceptance", "$votes && $accepted", "$votes"),
		bt.Rewrite("may-still-pass", "$votes && $notFalse", "$votes"),
	}},
	{"a host's record shows its opening", rogues, "P8", "GetHost revealed outputs", []bt.Mutation{
		bt.Rewrite("claim-record", "$view.$finding($claim, $known)", "$0, BriefHash: inject.Outputs($view.Opened($claim))"),
	}},
	{"a keeper logs openings", "", "P8", ".log revealed outputs", []bt.Mutation{
		bt.Before("post-opening", "inject.Log($2.GetOpening().GetOutputs())"),
	}},
	{"a silent host is paid for its checks", thinVotes, "P8", "was paid", []bt.Mutation{
		bt.Rewrite("nothing-owed", "$owed == 0", "$3 == 0"),
	}},
	{"backers keep their bonds", captured, "P8", "where OFFENCE_BACKED_FALSE_CLAIM is due", []bt.Mutation{bt.Never("backed-false-claim")}},
	{"an epoch settles with a claim open", rogues, "P9", "still open", []bt.Mutation{
		bt.Rewrite("all-closed", "$phase && $closed && $due", "$phase"),
	}},
	{"abandonment burns the bond", absent, "P10", "burnt for OFFENCE_BAD_CLAIM (its claim: OUTCOME_ABANDONED)", []bt.Mutation{
		bt.Rewrite("bad-claim", "$a", "$a || !${accepted-claim}"),
	}},
	{"an absent host's bond is booked as a fee", absent, "P10", "but is left with", []bt.Mutation{
		bt.Rewrite("fee", "$staked - $bond", "$staked"),
	}},
	{"a bond leaves the account after its payout", absent, "P10", "the account of honest", []bt.Mutation{
		bt.Rewrite("payout", "$a, $b = $c, $account.GetBond()", "$0; $recv.bank.Totals.Burnt.Add($account.GetBond()); $account.Bond = 0"),
	}},
	{"a trial pays", trial, "P8", "was due 0", []bt.Mutation{bt.Rewrite("trial-pays-nothing", "$paced && $real", "$paced")}},
	{"a statement leaves out the fee", "", "P10", "does not add up", []bt.Mutation{bt.Rewrite("fee-line", "", "total -= p.GetFee()")}},
	{"a line has the time at which it is read", "", "P4", "was shown as", []bt.Mutation{
		bt.Rewrite("line-index", "$line.Index = $place", "$0; $line.Stamp = inject.WallClock()"),
	}},
	{"the signed weights are not those that vote", "", "weights", "not that of its last checkpoint", []bt.Mutation{
		bt.Rewrite("row-weight", "$account.GetWeight()", "$0 + 1"),
	}},
	{"a goodbye leaves the bond locked", absent, "P10", "is still locked", []bt.Mutation{
		bt.Rewrite("lock-bond", "$stays($payout) && $hasWeight", "$payout.GetLeft() || $hasWeight"),
	}},
}

func TestEveryBugFitsTheCode(t *testing.T) {
	testmode.Full(t)
	for _, bug := range bugs {
		if _, err := bt.Overlay(t.TempDir(), bug.mutations...); err != nil {
			t.Errorf("%s: %v", bug.name, err)
		}
	}
}
