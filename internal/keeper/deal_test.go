package keeper_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// stranger returns a keeper's entry whose ceremony identity the test holds.
func stranger(id uint64) (*pb.Keeper, beacon.Identity) {
	identity := beacon.Identity{byte(id)}
	return &pb.Keeper{Id: id, Address: "127.0.0.1:1", PeerAddress: "127.0.0.1:2", Key: make([]byte, 32), Identity: identity.Public()}, identity
}

// dealRequest asks for a deal to some keepers, with an order that proposes them.
func dealRequest(t *testing.T, c *keepertest.Cluster, id string, keepers ...*pb.Keeper) *pb.ReshareRequest {
	now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	next := &pb.Roster{Generation: 2, Keepers: keepers}
	return &pb.ReshareRequest{
		Roster: next, Signature: c.Operator.Sign(protocol.ProposalHash(c.Operator.Network, next)),
		Proposal: c.Operator.Order(&pb.Order{Id: id, Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Roster: next}),
	}
}

func TestNoShareIsDealtOffTheRecordOrToAMajorityOfStrangers(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	present := c.Network.GetKeepers()
	first, _ := stranger(8)
	second, _ := stranger(9)
	impostor, _ := stranger(2)
	unproposed := dealRequest(t, c, "none", present[0], present[1], first)
	unproposed.Proposal = nil
	otherProposal := dealRequest(t, c, "other", present[0], present[1], first)
	otherProposal.Proposal = dealRequest(t, c, "other", present[0], present[1], second).GetProposal()
	for name, request := range map[string]*pb.ReshareRequest{
		"no proposal": unproposed, "another's proposal": otherProposal,
		"a stranger alone":   dealRequest(t, c, "alone", first),
		"two strangers":      dealRequest(t, c, "two", present[0], first, second),
		"a changed identity": dealRequest(t, c, "impostor", present[0], impostor, first),
	} {
		t.Run(name, func(t *testing.T) {
			wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.PatientlyAt(1).Reshare(t.Context(), request)))
		})
	}
	// The ID of an order that is on the record does not cover other keepers.
	get(c.Client.PatientlyAt(1).Reshare(t.Context(), dealRequest(t, c, "used", present[0], present[1], first)))
	wantReason(t, pb.Reason_REASON_CONFLICT, failure(c.Client.PatientlyAt(1).Reshare(t.Context(), dealRequest(t, c, "used", present[0], present[1], second))))
}

func TestManyProposalsThatEachAddAKeeperAreRecordedAndMakeNoSignature(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	inForce, message, partials := c.Genesis.GetRoster(), []byte("forged"), map[uint64][]byte{}
	var groups []beacon.Group
	for id := uint64(11); id <= 16; id++ {
		entry, identity := stranger(id)
		request := dealRequest(t, c, fmt.Sprint("try-", id), append(slices.Clone(inForce.GetKeepers()[:2]), entry)...)
		var deals [][]byte
		for keeper := uint64(1); keeper <= 3; keeper++ {
			deals = append(deals, get(c.Client.PatientlyAt(keeper).Reshare(t.Context(), request)).GetDeal())
		}
		group, share, err := keys.Ceremony(request.GetRoster(), inForce.GetCommits()).Finish(id, identity, deals)
		groups, partials[id] = append(groups, group), get(share, err).Sign(message)
		if !get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: request.GetProposal()})).GetRepeated() {
			t.Errorf("keepers dealt to stranger %d with no order on the record", id)
		}
	}
	for _, group := range groups {
		if _, err := group.Combine(message, partials); err == nil {
			t.Error("the strangers' shares make a signature")
		}
	}
}
