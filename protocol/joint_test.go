package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// jointFixture returns a joint key, and a function with which its members sign.
func jointFixture(threshold uint32, members int) (*pb.JointKey, func(hash []byte) func(member []byte) []byte) {
	joint, private := &pb.JointKey{Threshold: threshold}, map[string]ed25519.PrivateKey{}
	for i := range members {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		joint.Members, private[string(key[ed25519.SeedSize:])] = append(joint.Members, key[ed25519.SeedSize:]), key
	}
	slices.SortFunc(joint.Members, bytes.Compare)
	return joint, func(hash []byte) func([]byte) []byte {
		return func(member []byte) []byte { return ed25519.Sign(private[string(member)], hash) }
	}
}

func TestOnlyEnoughDifferentMembersSignForAJointKey(t *testing.T) {
	const partsAt, partSize = 2 + 3*ed25519.PublicKeySize, 1 + ed25519.SignatureSize
	joint, sign := jointFixture(2, 3)
	key, hash := protocol.JointKeyOf(joint), []byte("order")
	members := sign(protocol.MemberHash(key, hash))
	good := protocol.JoinSignatures(joint, members)
	if err := protocol.CheckAnySignature(key, hash, good); err != nil {
		t.Fatal(err)
	}
	head, first := good[:partsAt], good[partsAt:partsAt+partSize]
	for name, forged := range map[string][]byte{
		"one member twice":                 slices.Concat(head, first, first),
		"one member":                       slices.Concat(head, first),
		"one member's bare signature":      first[1:],
		"a lower threshold":                protocol.JoinSignatures(&pb.JointKey{Threshold: 1, Members: joint.GetMembers()}, members),
		"a threshold of 0":                 append([]byte{0}, head[1:]...),
		"what members signed as their own": protocol.JoinSignatures(joint, sign(hash)),
		"a byte more":                      append(slices.Clone(good), 0),
	} {
		if protocol.CheckAnySignature(key, hash, forged) == nil {
			t.Errorf("%s passes", name)
		}
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 4
		if protocol.CheckAnySignature(key, hash, flipped) == nil || protocol.CheckAnySignature(key, hash, good[:i]) == nil {
			t.Errorf("it passes with byte %d changed, or cut off there", i)
		}
	}
	if protocol.CheckSignature(key, hash, good) == nil {
		t.Error("a joint signature passes where only a plain one may")
	}
}

func BenchmarkJointSignature(b *testing.B) {
	joint, sign := jointFixture(2, 3)
	key, hash := protocol.JointKeyOf(joint), []byte("order")
	signature := protocol.JoinSignatures(joint, sign(protocol.MemberHash(key, hash)))
	for b.Loop() {
		if err := protocol.CheckAnySignature(key, hash, signature); err != nil {
			b.Fatal(err)
		}
	}
}
