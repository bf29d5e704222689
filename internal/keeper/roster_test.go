package keeper_test

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keys"
	"kestrelgrid.example/assay/internal/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// newKeeper gives a keeper that is not in the roster its keys and ports.
func newKeeper(c *keepertest.Cluster, id uint64) *pb.Keeper {
	at, folder := c.Reserve(id), c.Layout.Keys(id)
	signing, tlsKey, err := folder.Generate()
	authority := get(pki.LoadAuthority([]byte(c.Network.GetCaPem()), get(os.ReadFile(c.Layout.AuthorityKey()))))
	get(0, errors.Join(err, keys.WriteNew(folder.Path(keys.CertificateFile), get(authority.Sign(tlsKey, id, get(at.Hosts()))))))
	return &pb.Keeper{Id: id, Address: at.API, PeerAddress: at.Peer, Key: signing}
}

// reshare gives the keepers of the second roster their seed shares.
func reshare(c *keepertest.Cluster, keepers []*pb.Keeper) *pb.Roster {
	first := c.Genesis.GetRoster()
	ceremony := beacon.Ceremony{Context: []byte("test"), Keepers: map[uint64][]byte{}, Old: beacon.Group{Commits: first.GetCommits()}}
	for _, k := range keepers {
		ceremony.Keepers[k.GetId()] = beacon.Identity{byte(k.GetId())}.Public()
	}
	var deals [][]byte
	for _, k := range first.GetKeepers() {
		deals = append(deals, get(ceremony.Reshare(get(c.Layout.Keys(k.GetId()).Share(first)), rand.Reader)))
	}
	for _, k := range keepers {
		_, share, err := ceremony.Finish(k.GetId(), beacon.Identity{byte(k.GetId())}, deals)
		get(0, errors.Join(err, c.Layout.Keys(k.GetId()).SaveShare(2, share)))
	}
	return &pb.Roster{Generation: 2, Keepers: keepers, Commits: get(ceremony.Group(deals)).Commits}
}

func TestLogFollowsTheRosterToANewKeeper(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	roster := reshare(c, append(slices.Clone(c.Network.GetKeepers()[1:]), newKeeper(c, 4)))
	c.Network = proto.CloneOf(c.Network)
	c.Network.Keepers = roster.GetKeepers()
	c.Start(4)
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(&pb.Order{Id: "replace", Epoch: 2, Roster: roster})}))
	c.Until("keeper 4 has replaced keeper 1", func() bool {
		return slices.Equal(c.Status(2).GetMembers(), []uint64{2, 3, 4}) && slices.Equal(c.Status(3).GetMembers(), []uint64{2, 3, 4})
	})
	c.Stop(1)
	c.Leader()
	// The seed and every commit now need the new keeper.
	c.Stop(2)
	c.Play()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		if verdict := awaitVerdict(t, c, 4, epoch); verdict.GetOutcome() != pb.Outcome_OUTCOME_PASSED {
			t.Errorf("the new keeper gives %v", verdict)
		}
	}
}
