package client

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueRemovedKeeperIsBelieved(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		removed := preferred[0]
		present := slices.DeleteFunc(slices.Clone(network.GetKeepers()), func(k *pb.Keeper) bool { return k.GetId() == removed.id })
		for _, m := range preferred[1:] {
			m.roster = signedRoster(network, 2, present...)
		}
		must[any](t)(nil, claim(t, c))
		taken := total(preferred[1:], claimsOf)
		knownbug.Want(t, taken > 0, "a removed keeper acknowledged a claim, which reached %d present keepers", taken)
	})
}
