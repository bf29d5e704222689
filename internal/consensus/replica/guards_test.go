package replica

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

var removeGuards = flag.Bool("guards", false, "build the package without each check of another keeper in turn, which takes minutes")

// guards takes out each check of another keeper. Some TestOneFaulty must then fail.
var guards = map[string]bt.Mutation{
	"a copy's hash":              bt.Rewrite("same-copy", "$missing || $other", "$missing"),
	"a leader's votes":           bt.Never("leader-was-elected"),
	"a vote's signature":         bt.Never("vote-is-signed"),
	"the log that a vote names":  bt.Never("vote-names-log"),
	"a commit's proof":           bt.Rewrite("commit-is-proven", "min($claimed, $proven)", "$claimed"),
	"an acknowledgement's hash":  bt.Never("ack-matches"),
	"its signature":              bt.Never("ack-is-signed"),
	"an append's hash":           bt.Never("append-matches-head"),
	"the order of entries":       bt.Never("entries-in-order"),
	"their format":               bt.Never("entry-format"),
	"a message's term":           bt.Never("has-term"),
	"a heartbeat's context":      bt.Never("heartbeat-context"),
	"stamps that fall":           bt.Never("stamp-falls"),
	"stamps before the election": bt.Never("stamp-predates"),
	"stamps that are ahead":      bt.Never("stamp-ahead"),
	"stamps that lag":            bt.Never("stamp-lags"),
	"a count of time":            bt.Never("count-is-possible"),
	"a second clock":             bt.Rewrite("second-clock", "$own + 1", "$own"),
	"the roster":                 bt.Never("roster-names-members"),
	"a snapshot's cosigner":      bt.Never("snapshot-is-cosigned"),
	"who asks for a handover":    bt.Rewrite("only-from-leader", "$term && $leader", "$term"),
	"a handover's signature":     bt.Rewrite("handover-is-signed", "$verify($topic, $heir, $signed)", "true"),
	"the ration of elections":    bt.Never("ration-unseating"),
	"the size of a term":         bt.Never("term-is-possible"),
	"a second complaint":         bt.Rewrite("two-complaints", "$count < 2", "$count < 1"),
	"the end of excuses":         bt.Never("starved-follower"),
	"a dropped leader's time":    bt.Rewrite("dropped-leader", "$ticks > $limit", "false"),
	"the halt on a fork":         bt.Always("halt-on-fork"),
}

// TestEveryGuardIsNeeded only checks that each guard is in the code, unless it is run so:
//
//	go test ./internal/consensus/replica -run EveryGuard -guards -v -timeout 0
func TestEveryGuardIsNeeded(t *testing.T) {
	failed := regexp.MustCompile(`(?m)^--- FAIL: TestOneFaulty\w+`)
	for name, guard := range guards {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bt.Overlay(t.TempDir(), guard)
			if err != nil {
				t.Fatal(err)
			}
			if !*removeGuards {
				return
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-failfast", "-run", "TestOneFaulty").CombinedOutput()
			if !failed.Match(out) {
				t.Fatalf("no test needs it:\n%.2000s", out)
			}
			t.Logf("%s", failed.Find(out))
		})
	}
}
