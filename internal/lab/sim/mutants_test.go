//go:build mutants

package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
)

// breaks has the promise that the judge must name, for the bugs that only it can catch, or that another failure once masked.
var breaks = map[string]string{
	"count a late vote": "P2", "count a slot's vote twice": "P2", "count a vote on another's slot": "P2", "take any tag as valid": "P2",
	"settle with claims open": "P9", "settle when only votes are in": "P9",
	"drop keepers with no handover": "P5",
}

// TestPlantedBugsAreCaught rebuilds the simulation with each bug, and expects
// some schedule to fail. It takes minutes:
//
//	go test ./internal/lab/sim -tags mutants -run Planted -v -timeout 0 -parallel 3
func TestPlantedBugsAreCaught(t *testing.T) {
	violation := regexp.MustCompile(`(-replay|seed) \d+: \w+ broken`)
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := buildtest.Overlay(t.TempDir(), bug...)
			if err != nil {
				t.Fatal(err)
			}
			schedules := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-timeout", "0",
				"-run", cmp.Or(playedBy[name], "TestSchedules$"), "-schedules", "5000", "-violations", "1")
			schedules.Env = append(schedules.Environ(), "ASSAY_TESTS=full", "TMPDIR="+t.TempDir()) // the folder is for the histories that it keeps
			out, _ := schedules.CombinedOutput()
			caught := violation.FindAll(out, -1)
			if len(caught) == 0 || !bytes.Contains(out, []byte(breaks[name]+" broken")) {
				t.Fatalf("not caught:\n%.2000s", out)
			}
			t.Logf("%s", caught)
		})
	}
}

// TestAPlantedReleaseIsRolledOut plays twice the usual schedules in a build with later rules, where most are also upgrades.
func TestAPlantedReleaseIsRolledOut(t *testing.T) {
	overlay, err := buildtest.Overlay(t.TempDir(), buildtest.NextRelease...)
	if err != nil {
		t.Fatal(err)
	}
	out, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-timeout", "0", "-v", "-run", "TestSchedules",
		"-schedules", fmt.Sprint(*schedules*2), "-first", fmt.Sprint(*firstSeed), "-replay", fmt.Sprint(*replay)).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	}
}

const ofHandover, ofRaft = "TestFaultsAtEachStepOfTheHandover", "TestStormsOnANetworkThatStaysOnRaft"

// playedBy names the test for each bug that plain schedules cannot meet.
var playedBy = map[string]string{
	"give out a draw ahead of time": "TestMarkets",
	"give grace without end":        "TestAnEpochSettlesThroughLongStalls", "settle when only votes are in": "TestAnEpochWaitsForKeepersThatRuleLate",
	"drop keepers with no handover":        "TestAKeeperLeavesWithProofsThatOthersMissed",
	"take messages for an earlier run":     "TestALeaderRestartsWithOldMessagesOnTheirWay",
	"keep a restarted follower's progress": "TestAFollowerLosesItsDiskUnderOneLeader",
	"apply Raft's entries past its end":    ofHandover, "count a rejoin past Raft's end": ofHandover, "leave Raft with no second seal": ofHandover,
	"never resend a snapshot": ofRaft, "replay entries kept before a snapshot": ofRaft, "count untrusted keepers in reads": ofRaft,
	"count untrusted acknowledgements": ofRaft, "count an empty disk in a cold quorum": ofRaft,
	"vote again for the same candidate": ofRaft, "rejoin on any keeper's entry": ofRaft,
	"be sure on leaving Raft": ofHandover, "take Raft's disk for an empty one": ofHandover, "forget the time on leaving Raft": ofHandover,
}
