package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// The record cannot tell a host that is funded and has never worked from an owner that has no machine yet.
func TestKnownIssueUnusedHostKeyBecomesOwner(t *testing.T) {
	m := newMarket(t, 1, score)
	result := adoptWithHostsKey(m.Net, m.newcomer())
	knownbug.Want(t, result.Err != nil, "a funded host's key gave half its funds to a new key")
}
