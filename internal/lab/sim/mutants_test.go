//go:build mutants

package sim

import (
	"os/exec"
	"regexp"
	"testing"

	"kestrelgrid.example/assay/internal/lab/buildtest"
)

// mutants are bugs to plant in the real code, each by replacing one piece of
// text in one file under internal/.
var mutants = []struct{ name, file, right, wrong string }{
	{"trust a restarted disk", "consensus/replica/node.go", "n.self.standing = restarted", "n.self.standing = vouched"},
	{"count an empty disk in a cold quorum", "consensus/replica/node.go", `case "":`, `case "": n.self.standing = restarted`},
	{"cold quorum of a bare majority", "consensus/replica/recovery.go", "min(n.majority()+1,", "min(n.majority(),"},
	{"count untrusted acknowledgements", "consensus/replica/recovery.go", "index = min(index, n.safeIndex())", "_ = index"},
	{"count untrusted keepers in reads", "consensus/replica/recovery.go", "m.Context = nil", "_ = m"},
	{"keep a restarted follower's progress", "consensus/replica/link.go", "n.forgetProgress(from.id)", ""},
	{"take messages for an earlier run", "consensus/replica/node.go", "if m.receiver != n.self.incarnation {", "if false {"},
	{"vote again for the same candidate", "consensus/replica/election.go", "&& n.hard.GetVote() != raft.None", "&& false"},
	{"rejoin on any keeper's entry", "consensus/replica/node.go", "ok && incarnation == n.self.incarnation", "ok && incarnation != 0"},
	{"acknowledge without fsync", "consensus/replica/storage.go", "if err := log.Sync(); err != nil {", "if err := error(nil); err != nil {"},
	{"commit on the leader's word", "consensus/replica/recovery.go", "n.count(from, index)", "n.count(from, index); for _, l := range n.links { n.count(l, index) }"},
	{"end a read before it is applied", "consensus/replica/read.go", " && r.unapplied[0].index <= n.applied", ""},
	{"stamp by the leader's clock", "consensus/replica/clock.go", "return mono + n.time.offsetMs, agreed", "return wall, agreed"},
	{"take stale clock readings", "consensus/replica/clock.go", "trip := max(monoMs-b.echoMs, 0)", "trip := int64(0)"},
	{"let stamps go back", "consensus/replica/stamp.go", "setStamp(p, max(now, n.stamp))", "setStamp(p, now)"},
	{"stamp while nothing commits", "consensus/replica/stamp.go", "n.lagMs() <= maxLagMs && ", ""},
	{"fill an entry with a later copy", "consensus/replica/copies.go", "if !found || l.incarnation != name.incarnation {", "if _ = found; at == len(l.copies.kept) {"},
	{"leave a copy unstamped", "consensus/replica/copies.go", "setStamp(e, stamp)", "_ = stamp"},
	{"never ask for whole entries", "consensus/replica/link.go", "from.wantsWhole = b.wantsWhole", ""},
	{"never resend a snapshot", "consensus/replica/node.go", "n.retrySnapshots()", ""},
	{"replay entries kept before a snapshot", "consensus/replica/node.go", "Applied: n.members[0].index,", ""},
	{"count a late vote", "ledger/ballot.go", "case s.votingClosed(round):", "case false:"},
	{"count a slot's vote twice", "ledger/ballot.go", "case votes.voted(b.round.Position(p.Slot)):", "case votes == nil:"},
	{"count a vote on another's slot", "ledger/ballot.go", "case !b.holding.Has(p):", "case false:"},
	{"take any tag as valid", "ledger/count.go", "if given == right {", "if true {"},
	{"give out the seed before the seal", "ledger/beacon.go", "	case pb.Phase_PHASE_SEALED:", "	case pb.Phase_PHASE_WORK: share.Purpose = pb.Purpose_PURPOSE_SEED\n	case pb.Phase_PHASE_SEALED:"},
	{"ignore outages", "ledger/clock.go", "l.noteOutage(from, stamp)", "_ = from"},
	{"save a proof on one keeper", "storage/proofs/save.go", "protocol.Majority(len(roster))", "min(1, protocol.Majority(len(roster)))"},
	{"acknowledge a proof without fsync", "storage/proofs/files.go", "if err := w.Sync(); err != nil {", "if _, err := w.Size(); err != nil {"},
	{"leave a file of proofs unnamed", "storage/proofs/files.go", "return e, f.dir.Sync()", "return e, nil"},
	{"never refill a lost disk's proofs", "keeper/core/proofs.go", "c.refill.epoch == 0 &&", "false &&"},
	{"end a refill before the log is applied", "keeper/core/proofs.go", "now.Applied < c.refill.commit", "false"},
	{"drop keepers with no handover", "storage/proofs/handover.go", "if len(proofs) == 0 {", "if true {"},
}

// TestPlantedBugsAreCaught rebuilds the simulation with each bug, and expects
// some schedule to fail. It takes minutes:
//
//	go test ./internal/lab/sim -tags mutants -run Planted -v -timeout 0
func TestPlantedBugsAreCaught(t *testing.T) {
	violation := regexp.MustCompile(`-replay \d+: \w+ broken`)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			overlay, err := buildtest.Overlay(t.TempDir(), buildtest.Patch{File: "internal/" + m.file, Old: m.right, New: m.wrong})
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-timeout", "0",
				"-run", "TestSchedules", "-schedules", "5000", "-violations", "1").CombinedOutput()
			caught := violation.FindAll(out, -1)
			if len(caught) == 0 {
				t.Fatalf("not caught:\n%.2000s", out)
			}
			t.Logf("%s", caught)
		})
	}
}
