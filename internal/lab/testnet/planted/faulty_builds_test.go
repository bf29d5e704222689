package planted

import (
	"cmp"
	_ "embed"
	"flag"
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

//go:embed testdata/liar.go
var liar string

// faultyBuild is a program in which keeper 1 has the fault that its environment names. Package inject says how.
var faultyBuild = []bt.Mutation{
	bt.Before("new-core", "inject.Network = $1.Network"),
	bt.Before("propose", `switch {
		case inject.Is("forger"):
			$1 = inject.Inverted($1)
			if forgery := inject.Forgery($1); forgery != nil {
				$recv.addWitnessed(forgery, nil, func(ledger.Result) {})
			}
		case inject.Is("censor") && inject.IsPost($1) && $1.GetOrder() == nil:
			inject.Log([]byte("held a post"))
			return
		case inject.Is("false acknowledger") && inject.IsPost($1):
			inject.Log([]byte("gave a false acknowledgement"))
			$2(ledger.Result{Changes: true, Receipt: inject.FalseReceipt($1.GetBallot())})
			return
		}`),
	bt.Before("post-opening", `if inject.Is("false acknowledger") { return new(pb.PostOpeningResponse), nil }`),
	bt.Before("list-accounts", `if inject.Is("false acknowledger") && $2.GetWithEarnings() { return inject.InventedEarnings(), nil }`),
	bt.Rewrite("serve-archive", "$archive.Handler()", `inject.Flipping(inject.Is("false snapshot"), $0)`),
	bt.Before("serve-fingerprint", `if inject.Is("false snapshot") { answer.Value = inject.Flipped(answer.GetValue()) }`),
	bt.Add("node-step", "liar.go", liar),
	bt.Before("node-step", "if $recv.intercept($1) { return }"),
	bt.Before("node-output", "$recv.scheme()"),
	bt.Before("hand-out", "out.Messages = $recv.falsify(out.Messages)"),
	bt.Before("runner-run", "$recv.conspire($1)"),
	bt.Before("runner-deliver", "$recv.tellTwin($1, $2)"),
	bt.Rewrite("runner-now", "$a + $b", `$0 - inject.ClockLagMs()`),
	bt.Before("stamp-by-agreed-time", `if inject.Is("false clock") && $recv.committed > firstFalseEntry { now += 3_600_000 }`),
}

var overlayFolder = flag.String("overlay-into", "", "keep the faulty build's overlay in this `folder`, as bench/scale needs it")

func TestTheFaultyBuildFitsTheCode(t *testing.T) {
	if _, err := bt.Overlay(cmp.Or(*overlayFolder, t.TempDir()), faultyBuild...); err != nil {
		t.Error(err)
	}
}
