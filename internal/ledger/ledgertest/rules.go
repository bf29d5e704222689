package ledgertest

import (
	"flag"
	"fmt"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var newest = flag.Uint("newest-rules", protocol.Version, "found networks under this `version` of the rules, unless a test names another")

// Rules is the version that a network is founded under, if its Config names none.
func Rules() uint32 { return uint32(*newest) } //nolint:gosec // a flag of tests

// Since skips a test of something that came with a version of the rules, if -newest-rules is earlier.
func Since(tb testing.TB, version uint32) {
	tb.Helper()
	if Rules() < version {
		tb.Skipf("it needs rules %d", version)
	}
}

// EachRules runs a test under each version of the rules from first to the newest. It gives the version for Config.Rules.
func EachRules(t *testing.T, first uint32, test func(t *testing.T, rules uint32)) {
	for rules := first; rules <= protocol.Version; rules++ {
		t.Run(fmt.Sprint("rules-", rules), func(t *testing.T) { test(t, rules) })
	}
}

// Activate has the keepers and the operator agree on the next rules, and settles the open epoch. The next runs under them.
func (n *Net) Activate() {
	n.tb.Helper()
	next := n.Open().Rules() + 1
	for _, k := range n.Open().Roster().GetKeepers() {
		word := &pb.Readiness{Keeper: k.GetId(), Version: next, SeenIndex: n.Open().Index()}
		n.Log(&pb.Command{Kind: &pb.Command_Readiness{Readiness: word}})
	}
	n.must(n.Order(&pb.Order{Id: fmt.Sprint("rules-", next), Upgrade: &pb.Upgrade{Version: next, Epoch: 1}}).Err)
	n.Settle()
	if rules := n.Open().Rules(); rules != next {
		n.tb.Fatalf("rules %d are in force, and not %d", rules, next)
	}
}
