package planted

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var removeGuards = flag.Bool("guards", false, "build without each check of another keeper in turn, which takes minutes")

// guards takes out each check of a keeper. Some TestOneFaulty of the package must then fail.
// Package recordsim does the same for the rules of the log.
var guards = map[string]map[string]bt.Mutation{
	"internal/ledger": {
		"a batch's signature":  bt.Rewrite("signed-batch", "$err != nil", "false && $0"),
		"an opening's witness": bt.Rewrite("witnessed-opening", "$check($batch)", "nil"),
		"a word's name":        bt.Rewrite("own-name", "$a != $b", "false && $0"),
	},
	"internal/keeper/core": {"a heartbeat's wait for a plea": bt.Rewrite("wait-for-plea", "$pleaded && $earlier", "false")},
	"client": {
		"four keepers for a debit": bt.Drop("debit-keepers"),
		"two for an owner's order": bt.Rewrite("one-keepers-word", "$a", "$2.GetOwnerOrder() != nil || $a"),
		"two for earnings":         bt.Never("agreed-earnings"),
	},
	"internal/host": {
		"a second refusal":  bt.Rewrite("second-refusal", "!$o.counts()", "$o.err != nil"),
		"a second standing": bt.Rewrite("second-look", "confirm($ctx, $c, $ask, $n)", "confirm($ctx, $c.At($c.route.current().keeper()), $ask, $n)"),
		"a post's repeat":   bt.Always("repeat-post"),
		"the challenge":     bt.Rewrite("verify-challenge", "$err != nil", "false"),
	},
	"internal/operator/backup": {
		"a keeper's copy of a backup's file": bt.Never("same-as-keepers"),
		"its copy of each entry":             bt.Never("same-entries"),
		"its copy of an epoch's ending":      bt.Rewrite("same-ending", "!$same", "false && $same"),
	},
	"deploy": {
		"a second feeder's word":                           bt.Rewrite("two-feeders", "$words >= $needed", "$words > 0"),
		"a keeper's own look at its backup, under rules 6": bt.Rewrite("own-backup", "$unlisted || $own", "false && ($0)"),
	},
}

// TestEveryGuardIsNeeded only checks that each guard is in the code, unless it is run so:
//
//	go test ./internal/lab/testnet/planted -run EveryGuard -guards -v -timeout 0
func TestEveryGuardIsNeeded(t *testing.T) {
	testmode.Full(t)
	for folder, ofFolder := range guards {
		for name, guard := range ofFolder {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				wantNeeded(t, "kestrelgrid.example/assay/"+folder, guard)
			})
		}
	}
}

func wantNeeded(t *testing.T, pkg string, guard bt.Mutation) {
	overlay, err := bt.Overlay(t.TempDir(), guard)
	check(t, err)
	if !*removeGuards {
		return
	}
	out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-failfast", "-run", "TestOneFaulty", pkg).CombinedOutput()
	failed := regexp.MustCompile(`(?m)^--- FAIL: TestOneFaulty\w+`).Find(out)
	if failed == nil {
		t.Fatalf("no test needs it:\n%.2000s", out)
	}
	t.Logf("%s", failed)
}
