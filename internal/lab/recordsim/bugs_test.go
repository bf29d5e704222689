//go:build mutants

package recordsim

import (
	"fmt"

	"kestrelgrid.example/assay/internal/lab/buildtest"
)

// bug breaks the rule on the line that a guard marks. One build holds them all, and inject.BugVariable chooses.
type bug struct {
	guard, pattern, code string
}

func (b bug) mutation() buildtest.Mutation { return buildtest.Rewrite(b.guard, b.pattern, b.code) }

func never(guard string) bug {
	return bug{guard, "$a", fmt.Sprintf("!inject.Has(%q) && ($a)", guard)}
}

func always(guard string) bug {
	return bug{guard, "$a", fmt.Sprintf("inject.Has(%q) || ($a)", guard)}
}

func drop(guard string) bug { return instead(guard, "", "") }

// instead runs other code in place of a statement.
func instead(guard, pattern, code string) bug {
	return bug{guard, pattern, fmt.Sprintf("if inject.Has(%q) { %s } else { $0 }", guard, code)}
}

// swap gives an expression another value.
func swap(guard, pattern, value string) bug {
	return bug{guard, pattern, fmt.Sprintf("inject.Either(%q, %s, $0)", guard, value)}
}

var bugs = []bug{
	// Quorums.
	swap("rank-by-view", "$a", "$recv.Index < $1.Index"),
	swap("vote-majority", "$n/2 + 1", "($n + 1) / 2"),
	swap("vote-cold-quorum", "$a", "$recv.Majority()"),
	always("two-witnesses"),
	drop("list-names-runs"),
	swap("vote-names-generation", "$g.Hash()", "nil"),
	never("voter-in-roster"),
	never("statement-is-signed"),
	swap("one-vote-each", "$a == $b", "false"),
	never("one-list-of-runs"),
	swap("two-rounds", "$a == $b", "true"),
	always("one-statement"),

	// The two rounds.
	never("store-in-view"),
	always("one-chain-a-view"),
	never("lock-in-view"),
	never("lock-rises"),
	never("lock-what-is-held"),
	never("commit-is-a-lock"),
	swap("locked-in-own-view", "$a == $b", "true"),
	instead("store-lock", "", "$recv.owed = $recv.state.Owed()"),
	swap("apply-committed", "$a < $b", "$a < $recv.chain.last().point.Index"),

	// Views.
	swap("views-rise", "$a <= $b", "$a == $b"),
	swap("leave-shows-lock", "lock.View", "0"),
	swap("leaves-name-view", "$a.View != $b", "false"),
	always("base-is-highest-lock"),
	never("one-base-a-view"),
	drop("base-replaces-lock"),
	instead("store-leave", "", "$recv.owed = $recv.state.Owed()"),
	instead("store-base", "", "$recv.persist(Write{})"),
	swap("try-other-bases", "$a % $b", "0"),
	swap("lead-once-durable", "$a", "$recv.state.Begun && $recv.viewLeader() == $recv.cfg.ID"),

	// Blocks.
	never("offer-is-leaders"),
	swap("offer-names-links", "$a.Block != $b", "false"),
	never("block-shape"),
	never("block-stamp-falls"),
	never("block-stamp-is-old"),
	never("block-stamp-ahead"),
	never("stamp-by-agreed-time"),
	never("nothing-follows-closing"),
	always("closing-names-roster"),
	never("wanted-is-recent"),

	// Restarts.
	swap("run-is-new", "$a | 1", "$a&0 + cfg.ID"),
	instead("unsure-after-start", "$a = $b", "$a = Vouched"),
	always("unsure-says-so"),
	never("own-run-is-listed"),
	swap("list-is-steady", "$a >= $b", "true"),
	always("empty-until-whole"),
	swap("empty-signs-nothing", "$a > $b", "true"),
	never("lone-disk-may-be-old"),
	swap("unsure-stays-in-company", "$a == Restarted", "false"),
	swap("rejoin-is-own", "$a.Item == $b", "true"),
	instead("remember-votes", "$a = $b", "$a = voting.Start($b.Generation)"),
	{"sync-votes", "sync()", `func() error { if inject.Has("sync-votes") { return nil }; return $0 }()`},
	swap("lock-is-guarded", "!isGuarded", "false"),
	swap("sign-what-is-durable", "$a.Owed()", "$recv.state.Owed()"),
	never("beat-is-for-this-run"),

	// Catching up.
	never("snapshot-has-two-seals"),
	never("seal-is-a-members"),
	never("snapshot-keeps-votes"),
	always("snapshot-keeps-state"),
	swap("links-lead-to-certificate", "$a == $b", "p != nil && p.parent.Index == $b.Index"),
	drop("ask-another"),
	never("drip-counts-once"),
	always("slow-source-is-last"),
	never("earlier-copy-stays-known"),
	never("batches-between-closings"),
	drop("rejoin-waits-its-turn"),

	// Earlier rosters. The first is bug 130, and the last bug 131.
	never("floor-binds"),
	never("commit-leads-to-floor"),
	never("lone-word-is-seconded"),
	never("retired-keys-are-no-quorum"),
	always("named-keepers-second"),
	never("seal-is-not-retired"),
	never("one-seal-is-named"),
	always("seals-are-renewed"),
	swap("pass-on-floor", "$a.OpenedBy", "voting.Certificate(nil)"),
	never("halt-off-the-floor"),
	never("old-roster-halts-nobody"),
	never("stray-is-no-witness"),
	swap("old-pair-is-no-witness", "len(witnesses) < 2", "false"),
	never("disk-end-outlasts-restarts"),

	// Reads.
	swap("read-asks-afresh", "$a + 1", "max($a, 1)"),
	swap("extent-is-lock", "$a.LockHead()", "$a.CommitHead()"),
	never("extent-is-for-this-run"),
	never("extent-is-sure"),
	always("read-reaches-lock"),
	swap("read-needs-majority", "$a.Majority()", "max($a.Majority()-1, 1)"),
	swap("read-hears-one-more", "$a + 1", "$a"),
	swap("read-waits-for-apply", "$a <= $b", "true"),

	// Progress.
	drop("repeat-votes"),
	drop("resend-offers"),
	drop("pass-on-commit"),
	drop("pass-on-warrant"),
	drop("pass-on-lock"),
	drop("repeat-holdings"),
	always("offer-what-is-held"),
	drop("remind-all"),
	drop("remind-leader"),
	never("complain-of-silence"),
	never("complain-of-stall"),
	never("complain-of-link"),
	swap("complaint-is-no-outage", "slices.ContainsFunc($a, $b)", `$recv.view.grievance != ""`),
	swap("ahead-is-proven", "$a < $b", "true"),
	never("allowance-ends"),
	never("others-know-better"),
	never("complain-of-omission"),
	never("complain-of-no-change"),
	always("complain-with-quorum"),
	never("cut-off-skips-nobody"),
	never("pause-is-bounded"),
	drop("timeouts-double"),
	swap("liar-is-no-sole-heir", "$a", "heirs > 0"),
	never("only-timeouts-double"),
	always("closing-buys-no-time"),
	swap("closing-restores-no-leader", "$a != $b", "false"),
	always("proposers-ration"),
	never("leaders-ration"),
	never("block-has-a-payer"),
	never("replay-before-snapshot"),
	swap("no-repeat-behind-original", "$a.isBusy($b)", "false"),

	// Evidence.
	never("old-disk-is-no-liar"),
	never("two-votes-convict"),
	swap("name-only-the-guilty", "$a.isToBlame", "$a.replaced != nil"),
	never("path-meets-chain"),
	swap("halt-on-other-commit", "$a.Commits()", "false"),
	swap("halt-on-two-words", "$a.Witnesses()", "1"),
}

// scripts name the test that catches a bug, where random schedules seldom or never do.
var scripts = map[string]string{
	"one-seal-is-named":          "TestARetiredKeySealsNoSnapshot",
	"floor-binds":                "TestSchedules$/^6-keepers-old-old-past",
	"commit-leads-to-floor":      "TestSchedules$/^6-keepers-liar-old-past",
	"disk-end-outlasts-restarts": "TestSchedules$/^6-keepers-old-old-past",
	"lone-word-is-seconded":      "TestALiarThatWasOnceAloneFillsNobodyWithItsOwnRecord",
	"retired-keys-are-no-quorum": "TestALiarAndARetiredKeyFillNoNewcomerAsAFormerPair",
	"named-keepers-second":       "TestALiarAndARetiredKeyFillNoNewcomerAsAFormerPair",
	"seal-is-not-retired":        "TestARetiredKeySealsNoSnapshot",
	"seals-are-renewed":          "TestAPairBearsAnOldDiskAfterAThirdKeeperHasLeft",
	"pass-on-floor":              "TestAFloorThatOnlyOneKeeperHasReachedStopsNothing",
	"halt-off-the-floor":         "TestADiskThatHasLeftItsFloorsChainHalts",
	"old-roster-halts-nobody":    "TestTwoOldMachinesOfAPairHaltNoOtherKeeper",
	"stray-is-no-witness":        "TestTwoOldMachinesOfAPairHaltNoOtherKeeper",
	"old-pair-is-no-witness":     "TestALiarThatWasOneOfAPairHaltsNobody",
	"liar-is-no-sole-heir":       "TestALiarThatClaimsTheOnlySoundLinksDoesNotKeepTheLead",
	"slow-source-is-last":        "TestALeaderKeepsNoSingleFollowerOutOfService",
	"complaint-is-no-outage":     "TestALeaderKeepsNoSingleFollowerOutOfService",
	"drip-counts-once":           "TestAKeeperThatDripsBytesHoldsUpOnlyOneRefill",
	"base-replaces-lock":         "TestABaseReplacesAHigherLock",
	"leaves-name-view":           "TestLeavesForAnEarlierViewBeginNoLaterOne",
	"only-timeouts-double":       "TestQuickFailuresBuyALiarNoTime",
	"batches-between-closings":   "TestAKeeperThatAsksToRejoinWithoutEndStopsNoBatch",
	"beat-is-for-this-run":       "TestBeatsForAnEarlierRunSetNoClock",
	"block-stamp-ahead":          "TestALeaderThatStampsAheadIsDeposedAndStaysOut",
	"block-stamp-falls":          "TestAFlawedBlockIsNotCommittedAndItsLeaderGoes",
	"block-stamp-is-old":         "TestAFlawedBlockIsNotCommittedAndItsLeaderGoes",
	"block-has-a-payer":          "TestTinyBatchesWaitForABlockAndDelayNoOther",
	"replay-before-snapshot":     "TestAKeeperAppliesItsOwnLogBeforeItJudgesASnapshot",
	"no-repeat-behind-original":  "TestALargeBatchIsNotSentAgainBehindItself",
	"leaders-ration":             "TestALeaderFillsNoDiskAndIsDeposed",
	"proposers-ration":           "TestAFollowerFillsNoDisk",
	"remind-all":                 "TestAProposalThatReachesNobodyIsSentAgain",
	"block-shape":                "TestAFlawedBlockIsNotCommittedAndItsLeaderGoes",
	"closing-buys-no-time":       "TestALeaderThatClosesWithoutEndGainsNoTime",
	"closing-names-roster":       "TestAFlawedBlockIsNotCommittedAndItsLeaderGoes",
	"closing-restores-no-leader": "TestAReplacedLeaderDoesNotComeBackByItsClosing",
	"complain-of-link":           "TestALeaderThatSaysItsLinksAreBadIsReplaced",
	"ahead-is-proven":            "TestAKeeperThatSaysItIsAheadMakesNoIdleKeeperLag",
	"allowance-ends":             "TestALiarCannotMeasureAnOutageLate",
	"others-know-better":         "TestARestartLetsNoLiarMoveRecordTime",
	"complain-of-no-change":      "TestALeaderCannotBlockItsOwnRemoval",
	"complain-of-omission":       "TestALeaderThatDropsProposalsIsDeposed",
	"complain-of-silence":        "TestKeepersLearnToWaitForASlowLeaderAndThenForget",
	"complain-of-stall":          "TestALeaderThatNeverBeginsIsReplacedThoughNothingIsProposed",
	"complain-with-quorum":       "TestAMinorityChangesNoView",
	"cut-off-skips-nobody":       "TestALiarAndAKeeperThatIsCutOffDoNotPassTheLeadBetweenThem",
	"earlier-copy-stays-known":   "TestACommittedItemIsServedAfterALaterCopyOfItIsDropped",
	"empty-until-whole":          "TestAHalfFilledDiskStillCountsAsEmptyAfterARestart",
	"extent-is-for-this-run":     "TestAnswersForAnEarlierRunEndNoRead",
	"halt-on-other-commit":       "TestALeaderThatCommitsTwoHistoriesAmongThreeOrFiveHaltsTheOthers",
	"list-is-steady":             "TestAKeeperThatClaimsRunAfterRunStopsNoColdStart",
	"lock-is-guarded":            "TestDamageToAConfirmedEntrysLockIsNoTornWrite",
	"lone-disk-may-be-old":       "TestADiskFromBeforeGrowthDoesNotRunAlone",
	"name-only-the-guilty":       "TestLateOffersOfALeaderThatHasGoneAccuseNobody",
	"offer-is-leaders":           "TestAFollowerCausesNoElectionAndHoldsNothingUp",
	"offer-what-is-held":         "TestLargeEntriesOnThinLinksCauseNoElections",
	"repeat-holdings":            "TestALeaderThatDropsProposalsIsDeposed",
	"offer-names-links":          "TestAnOfferThatNamesAnotherBlockIsNotStored",
	"pass-on-lock":               "TestALeaderTriesAnotherBaseIfItCannotFetchOne",
	"path-meets-chain":           "TestAKeeperHaltsOnACommitThatLeavesItsChain",
	"pause-is-bounded":           "TestALeaderThatKeepsTheLogFullIsSoonRelieved",
	"read-hears-one-more":        "TestALeaderMakesNoLookUpStale",
	"rejoin-waits-its-turn":      "TestAKeeperThatAsksToRejoinWithoutEndStopsNoBatch",
	"remind-leader":              "TestTwoBadLinksDeposeNoLeader",
	"resend-offers":              "TestALostOfferIsSentAgain",
	"snapshot-keeps-votes":       "TestASnapshotDiscardsNoEntryThatItsKeeperHasVotedFor",
	"stamp-by-agreed-time":       "TestTwoClocksThatNeverAgreedStampNothing",
	"timeouts-double":            "TestLeadersStayOnceEveryCommitHasLongBeenSlow",
	"try-other-bases":            "TestALeaderTriesAnotherBaseIfItCannotFetchOne",
	"unsure-stays-in-company":    "TestAnOldDiskServesNothingBesideARemovedKeeper",
	"voter-in-roster":            "TestAnOutsidersVoteIsRefused",
	"wanted-is-recent":           "TestALeaderCannotBringBackAnEarlierRoster",
}

// firstSeeds caught the bugs that take the longest search. The test logs each one's seed.
var firstSeeds = map[string]int{
	"commit-leads-to-floor": 35, "ask-another": 386, "pass-on-warrant": 305, "extent-is-lock": 261, "base-is-highest-lock": 253, "snapshot-keeps-state": 188, "links-lead-to-certificate": 182,
	"snapshot-has-two-seals": 159, "lock-what-is-held": 140, "empty-signs-nothing": 109, "views-rise": 69, "pass-on-commit": 65, "lead-once-durable": 54,
}

// unitTested are the bugs that the tests of the package named catch. Most are hidden here by a second check in the engine.
var unitTested = map[string]string{
	"store-in-view": "voting", "lock-in-view": "voting", "lock-rises": "voting",
	"one-base-a-view": "voting", "seal-is-a-members": "engine", "leaders-ration": "engine", "proposers-ration": "engine",
	"block-has-a-payer": "engine", "no-repeat-behind-original": "engine",
}

// harmless are the guards whose removal changes nothing, and why.
var harmless = map[string]string{
	"one-opening":             "it only spares the checking of a second base, which one-base-a-view refuses",
	"sure-in-next-generation": "a rejoin is committed only in a closing block, so the generation is always a later one",
}

// elsewhere are the guards of other rigs.
var elsewhere = []string{
	// The faulty build of package planted begins its lies at these.
	"node-output", "hand-out", "node-step", "runner-run", "runner-deliver", "runner-now",
	// Package sim plays the handover from Raft, and plants bugs in these.
	"inherit-time", "inherit-disk", "inherit-rejoin", "origin-is-seconded", "origin-has-two-seals",
}
