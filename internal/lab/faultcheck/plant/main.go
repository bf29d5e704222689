// Command plant builds the assay program with one of the bugs that the judge must catch.
// Without a bug it builds the fault check's own programs.
//
//	go run ./internal/lab/faultcheck/plant FOLDER [BUG]
package main

import (
	"errors"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

// slowSamples is no bug. Keepers take so long over a sample that they call second committees, which the cheap puzzle never needs.
var slowSamples = bt.Rewrite("time-samples", "$note($took, $samples)", "$note($took+inject.Dawdle($samples), $samples)")

var bugs = map[string][]bt.Mutation{
	"slow-samples":    {slowSamples},
	"burns-abandoned": {bt.Rewrite("bad-claim", "$a", "$a || !${accepted-claim}")},
	"forgets-orders":  {bt.Rewrite("remember-order", "$index($past)", "if $1.GetSkipShort() { $0 }")},
	"ignores-outages": {bt.Drop("make-up-outage")},
	"small-quorum":    {bt.Rewrite("quorum", "$quorum($slots)", "$0 - 20")},
	// An epoch settles at its deadline, though the claim of a host that has vanished is still open.
	"settles-open-claims": {bt.Rewrite("all-closed", "$phase && $closed && $due", "$phase")},
	// An answer to GetBriefs carries its first claim's outputs in field 15, which no client knows.
	"leaks-outputs": {bt.Rewrite("serve-briefs", "return $view.$briefs($request)", `answer, err := $view.$briefs($request)
		if err == nil && len(answer.GetBriefs()) > 0 && $view.Cover($request.GetClaims()[0], 0).OpenedAt != 0 {
			if outputs := inject.Outputs($view.Opened($request.GetClaims()[0])); outputs != nil {
				answer.ProtoReflect().SetUnknown(append([]byte{15<<3 | 2, 16}, outputs[:16]...))
			}
		}
		return answer, err`)},
	// A module's order is acknowledged and forgotten, if it is a large one.
	"drops-modules":            {bt.Rewrite("order-params", "$params != nil", "$0 && len($1.GetModule()) < 1<<20")},
	"first-operator-key-stays": {bt.Rewrite("operator-key", "$equal($signer, $inForce)", "$0 || $equal($signer, $recv.FirstOperator)")},
	"old-machine-keys-stay":    {bt.Rewrite("machine-key", "$equal($signer, $inForce)", "$0 || len($inForce) > 0")},
	"old-payments-keys-stay":   {bt.Never("payments-key")},
	"opens-failed-units":       {bt.Never("failed-sample")},
	"pays-twice":               {bt.Rewrite("remember-order", "$index($past)", "if !$1.GetSkipShort() { $0 }")},
	// Keepers halt by themselves if a sweep changes the sum of all accounts.
	"sweeps-to-stranger": {bt.Rewrite("sweep-in", "$move($owner, $line)", "$move($1[0], $line)")},
	"unsteady-lines":     {bt.Rewrite("line-index", "$line.Index = $place", "$0; $line.Stamp = inject.WallClock()")},
	"no-fee-line":        {bt.Rewrite("fee-line", "", "total -= p.GetFee()")},
	"no-fsync":           {bt.Rewrite("sync-segment", "$attempt($sync)", "$attempt(func() error { return nil })")},
	"stale-reads":        {bt.Before("quorum-read", "if $1.Err() == nil { return nil }")},
	"trusts-old-disk":    {bt.Rewrite("unsure-after-start", "$standing = $restarted", "$0 + 1")},
	"unsynced-proofs":    {bt.Drop("sync-proofs")},
	// Keepers find sample 0 wrong if its right output starts with a byte under 8.
	"wrong-ruling": {bt.Rewrite("find-wrong-samples", "$wrong := $differ($right, $opened, $samples)",
		"$0; if $samples.Has(0) && $right[0] < 8 { $wrong = $wrong.Union(Only(0)) }")},
	// Undone duties are paid, weights move a quarter of the way, and 5 slots cover a sample.
	"wrong-sums": {
		bt.Rewrite("nothing-owed", "$a", "$a || $3 == 0"),
		bt.Rewrite("next-weight", "return $a", "return (3*$1 + $2) / 4"),
		bt.Rewrite("slots-to-cover", "7", "5"),
	},
}

// callOldKeepers lets `watch` play through an upgrade. Assay's own client refuses the keepers of earlier releases.
var callOldKeepers = bt.Rewrite("unendorsed-keeper", "$a == 1", "$0: return nil; case false")

func buildCheck(dir string) error {
	overlay, err := bt.Overlay(dir, callOldKeepers)
	if err != nil {
		return err
	}
	const check = "kestrelgrid.example/assay/internal/lab/faultcheck/"
	// The judge is `assay check`, from this tree and with no bug, whatever program is under test.
	return errors.Join(
		goBuild("-overlay", overlay, "-o", dir, check+"crowd", check+"watch"),
		goBuild("-o", filepath.Join(dir, "judge"), "kestrelgrid.example/assay/cmd/assay"),
	)
}

func goBuild(arguments ...string) error {
	build := exec.Command("go", append([]string{"build", "-trimpath"}, arguments...)...)
	build.Stderr = os.Stderr
	return build.Run()
}

func main() {
	if len(os.Args) == 2 {
		if err := buildCheck(os.Args[1]); err != nil {
			log.Fatal(err)
		}
		return
	}
	if len(os.Args) != 3 || bugs[os.Args[2]] == nil {
		log.Fatalf("usage: plant FOLDER [BUG], with one of %v", slices.Sorted(maps.Keys(bugs)))
	}
	if _, err := bt.Program(os.Args[1], bugs[os.Args[2]]...); err != nil {
		log.Fatal(err)
	}
}
