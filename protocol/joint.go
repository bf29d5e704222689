package protocol

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A joint key is the hash of some keys and of how many of them must sign. Its signature spells those out, so anybody can
// check it with no state, and the joint key can stand wherever a key signs in the operator's name. journal/joint-keys.md says why.

const (
	// MaxMembers is the most keys in a joint key.
	MaxMembers = 7

	// A joint signature has the threshold and the number of members, the members, and a part for each that signed.
	jointHeaderSize = 2
	jointPartSize   = 1 + ed25519.SignatureSize
)

// JointKeyOf returns the 32 bytes by which the record knows a joint key.
func JointKeyOf(j *pb.JointKey) []byte {
	f := canon.New("joint-key").Uint(uint64(j.GetThreshold())).Uint(uint64(len(j.GetMembers())))
	for _, member := range j.GetMembers() {
		f = f.Bytes(member)
	}
	return f.Sum()
}

// CheckJointKey refuses a joint key for which no signature is valid.
func CheckJointKey(j *pb.JointKey) error {
	members := j.GetMembers()
	if len(members) < 2 || len(members) > MaxMembers {
		return malformed("a joint key has 2 to %d members, not %d", MaxMembers, len(members))
	}
	if j.GetThreshold() == 0 || int(j.GetThreshold()) > len(members) {
		return malformed("a joint key of %[1]d members requires 1 to %[1]d of them, not %d", len(members), j.GetThreshold())
	}
	for i, member := range members {
		if err := CheckKey(member); err != nil {
			return err
		}
		if i > 0 && bytes.Compare(members[i-1], member) >= 0 {
			return malformed("member %x is repeated or out of order", member)
		}
	}
	return nil
}

// MemberHash returns what a member signs for a joint key to sign a hash. It is of no use to the member's key alone.
func MemberHash(jointKey, hash []byte) []byte {
	return canon.New("joint-signature").Bytes(jointKey).Bytes(hash).Sum()
}

// JoinSignatures returns a joint key's signature, or nil if too few have signed. signatureOf returns nil for a member that has not.
func JoinSignatures(j *pb.JointKey, signatureOf func(member []byte) []byte) []byte {
	joint := append([]byte{byte(j.GetThreshold()), byte(len(j.GetMembers()))}, slices.Concat(j.GetMembers()...)...)
	missing := j.GetThreshold()
	for i, member := range j.GetMembers() {
		if signature := signatureOf(member); signature != nil && missing > 0 {
			joint = append(append(joint, byte(i)), signature...)
			missing--
		}
	}
	if missing > 0 {
		return nil
	}
	return joint
}

// IsJointSignature reports whether a signature can only be a joint key's.
func IsJointSignature(signature []byte) bool { return len(signature) > ed25519.SignatureSize }

// CheckAnySignature is CheckSignature for a key that may be a joint one.
func CheckAnySignature(key, hash, signature []byte) error {
	if !IsJointSignature(signature) {
		return CheckSignature(key, hash, signature)
	}
	if !signsJointly(key, hash, signature) {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the signature is not by enough members of key %.32x for this message and network", key)
	}
	return nil
}

func signsJointly(key, hash, signature []byte) bool {
	threshold, count := int(signature[0]), int(signature[1])
	partsAt := jointHeaderSize + count*ed25519.PublicKeySize
	if len(signature) != partsAt+threshold*jointPartSize {
		return false
	}
	members := slices.Collect(slices.Chunk(signature[jointHeaderSize:partsAt], ed25519.PublicKeySize))
	joint := &pb.JointKey{Threshold: uint32(threshold), Members: members}
	if CheckJointKey(joint) != nil || !bytes.Equal(JointKeyOf(joint), key) {
		return false
	}
	last := -1
	for part := range slices.Chunk(signature[partsAt:], jointPartSize) {
		member := int(part[0])
		if member <= last || member >= count || CheckSignature(members[member], MemberHash(key, hash), part[1:]) != nil {
			return false
		}
		last = member
	}
	return true
}
