package explain_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/record/explain"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestKnownIssueVoidVotesSaidToCount(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	validator := n.Hosts[0]
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	n.Seal()
	// The other claim is never opened, so its committee never sits.
	validator.Open()
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	e := n.Settle()
	said, err := explain.Duties(e.Summary(), validator.In(e), hostsOf(e))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Want(t, !strings.Contains(said[0], "counted on 2"), "one committee sat, and it says %q", said[0])
}
