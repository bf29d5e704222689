package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/support/canon"
)

// A snapshot replaces a keeper's whole state, so it takes the signature of a keeper other than its sender.
// All make the same snapshots, and sign their latest in their beats. Each compacts its log only once it
// has a second signature, and stores that, since the signer may be down when the snapshot is needed.

// snapshotBody is a snapshot's data.
type snapshotBody struct {
	// stamp and hash are the chain's at the snapshot's index. With no hash, the stamp may be a later one.
	stamp      int64
	hash       digest
	signatures []signed
	state      []byte
}

func (b snapshotBody) encode() []byte {
	head := appendSignedList(frame(formatSnapshot, uint64(b.stamp), b.hash[:]), b.signatures)
	return append(head, b.state...)
}

func decodeSnapshot(data []byte) (snapshotBody, error) {
	if stamp, state, ok := unframe(formatUnsignedSnapshot, data); ok {
		return snapshotBody{stamp: int64(stamp), state: state}, nil
	}
	stamp, rest, ok := unframe(formatSnapshot, data)
	if !ok || len(rest) < sha256.Size {
		return snapshotBody{}, errors.New("the snapshot has an unknown format")
	}
	signatures, state, err := cutSignedList(rest[sha256.Size:])
	return snapshotBody{stamp: int64(stamp), hash: digest(rest), signatures: signatures, state: state}, err
}

// bodyOf takes a snapshot whose format has been checked, or that of an empty log.
func bodyOf(s *pb.Snapshot) snapshotBody {
	body, _ := decodeSnapshot(s.GetData())
	return body
}

// snapshotHash covers what all keepers' snapshots at one index have in common. Their learners can differ: see takeSnapshot.
func snapshotHash(meta *pb.SnapshotMetadata, body snapshotBody) digest {
	first := newChain(meta, body).marks[0]
	voters := appendWords(nil, slices.Sorted(slices.Values(meta.GetConfState().GetVoters()))...)
	place := canon.New("log-state").Uint(meta.GetIndex()).Uint(first.term).Uint(uint64(first.stamp)).Bytes(first.hash[:])
	return place.Bytes(voters).SumAfter(body.state)
}

// signSnapshot makes a snapshot the one that this node's beats sign.
func (n *Node) signSnapshot(meta *pb.SnapshotMetadata, body snapshotBody) {
	n.snapshots.signed = n.sign(topicSnapshot, leadership{}, meta.GetIndex(), snapshotHash(meta, body))
}

// findCosigner looks, among those given and in the others' beats, for a signature of a snapshot that is not by its holder.
func (n *Node) findCosigner(holder uint64, hash digest, stored []signed) (signed, bool) {
	all := slices.Clone(stored)
	for _, l := range n.links {
		all = append(all, l.report.snapshot)
	}
	for _, s := range all {
		if s.keeper != holder && s.hash == hash && n.verify(topicSnapshot, leadership{}, s) {
			return s, true
		}
	}
	return signed{}, false
}
