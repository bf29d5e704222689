package protocol

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vectors"
)

func TestSignaturesFollowTheVectorsUnderBothRules(t *testing.T) {
	var v struct {
		Note  string
		Cases []struct {
			Name                    string
			Key, Message, Signature vectors.Hex
			Usable, Valid           bool
			ValidUnderRules1        bool `json:"valid_under_rules_1"`
		}
	}
	if err := vectors.Load("signature.json", &v); err != nil || len(v.Cases) == 0 {
		t.Fatalf("%d vectors: %v", len(v.Cases), err)
	}
	for _, c := range v.Cases {
		got := [3]bool{
			CheckKey(c.Key) == nil,
			CheckSignature(c.Key, c.Message, c.Signature) == nil,
			CheckStoredSignature(Version1, c.Key, c.Message, c.Signature) == nil,
		}
		if valid := CheckKeeperSignature(c.Key, c.Message, c.Signature) == nil; valid != c.Valid {
			t.Errorf("%s: valid as a keeper's is %v", c.Name, valid)
		}
		if want := [3]bool{c.Usable, c.Valid, c.ValidUnderRules1}; got != want {
			t.Errorf("%s: usable, valid and valid under rules 1 are %v, want %v", c.Name, got, want)
		}
	}
}

func TestOnlyASealThatTheKeepersSignedIsAccepted(t *testing.T) {
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	network := &pb.Network{Name: "n", GroupKey: group.Key()}
	id := NetworkID(network)
	seal := &pb.Seal{Epoch: 3, Attempt: 1, Claims: 9, TotalWeight: 100}
	seal.Seed = shares[0].Sign(BeaconMessage(id, &pb.Share{
		Purpose: pb.Purpose_PURPOSE_SEED, Epoch: 3, Attempt: 1, StateHash: SnapshotHash(id, seal),
	}))
	seal.Id = SealID(id, seal)
	if err := CheckSeal(network, seal); err != nil {
		t.Fatal(err)
	}
	forged := proto.CloneOf(seal)
	forged.TotalWeight++
	if CheckSeal(network, forged) == nil {
		t.Error("a seal that does not match its ID is accepted")
	}
	forged.Id = SealID(id, forged)
	if CheckSeal(network, forged) == nil {
		t.Error("a seal with another snapshot's seed is accepted")
	}
}
