package keeper_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOnlyAKeeperOfALaterSignedRosterStopsALoneKeeper(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	lone := c.Network.GetKeepers()[0]
	authority, err := pki.NewAuthority("another")
	if err != nil {
		t.Fatal(err)
	}
	second := peer.New(peer.Config{
		Identity: pkitest.Identity(authority, 2, pkitest.SigningKey(2)), KeyOf: func(uint64) ed25519.PublicKey { return lone.GetKey() },
	})
	defer second.Close()
	second.SetMembers(map[uint64]string{1: lone.GetPeerAddress()})
	show := func(generation uint64, key []byte, signer ed25519.PrivateKey) error {
		r := &pb.Roster{Generation: generation, Keepers: []*pb.Keeper{lone, {Id: 2, Address: "a:1", PeerAddress: "a:2", Key: key}}}
		r.Signature = ed25519.Sign(signer, protocol.OrderedRosterHash(protocol.NetworkID(c.Network), r))
		message, err := proto.Marshal(r)
		return errors.Join(err, second.Introduce(t.Context(), 1, message))
	}
	c.Until("its log is applied", func() bool { s := c.Status(1); return s.GetReady() && s.GetApplied() == s.GetCommit() })
	if err := errors.Join(
		show(2, pkitest.KeyOf(2), pkitest.SigningKey(2)), // the operator has not signed it
		show(2, pkitest.KeyOf(3), c.Operator.Key),        // it does not list the sender
		show(1, pkitest.KeyOf(2), c.Operator.Key),        // it is no later
		second.Introduce(t.Context(), 1, []byte("no roster")),
	); err != nil {
		t.Fatal(err)
	}
	c.Stop(1)
	c.Start(1)
	c.Until("it stops for a true one", func() bool {
		_ = show(2, pkitest.KeyOf(2), c.Operator.Key) // a keeper that stops may not answer
		return c.Ended(1)
	})
	if err := c.Halt(1); !errors.Is(err, setup.ErrOutgrown) {
		t.Errorf("it ended with: %v", err)
	}
}
