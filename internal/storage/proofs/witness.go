package proofs

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An opening counts only with the word of a second keeper that has checked it whole. Those that
// store its proof have all that this takes, so their acknowledgements carry their signatures.

// SaveOpening is Save for the proof of an opening that is about to be logged. Done also
// gets another keeper's word for the opening, which is nil if the roster has no other keeper.
func (s *Store) SaveOpening(logged *pb.Opening, proof []byte, done func(*pb.Witness, error)) {
	encoded, err := proto.Marshal(logged)
	if err != nil {
		done(nil, err)
		return
	}
	s.save(unsaved{epoch: logged.GetEpoch(), digest: Digest(logged.GetProofDigest()), proof: proof, opening: logged, encodedOpening: encoded, done: done})
}

// checkDeliveries checks what other keepers have sent, each on a core of its own.
func (s *Store) checkDeliveries(deliveries []delivery) {
	var checking sync.WaitGroup
	for i, d := range deliveries {
		if d.from != s.config.ID && len(d.body) > 0 {
			checking.Go(func() { s.check(&deliveries[i]) })
		}
	}
	checking.Wait()
}

// check signs for a delivery's openings, if it has any. It empties one that is false, which could
// otherwise take the place of a sound proof.
func (s *Store) check(d *delivery) {
	openings, paired := pairOpenings(d.message)
	if !paired || !matchDigests(d.body) || len(openings) > 0 && s.config.VerifyOpenings(openings) != nil {
		d.body, d.rejected = nil, true
		return
	}
	if len(openings) > 0 {
		d.signature = s.config.Signer.Witness(s.config.ID, openings).GetSignature()
	}
}

func matchDigests(body []byte) bool {
	for _, r := range records(body) {
		if sha256.Sum256(r.content()) != r.digest() {
			return false
		}
	}
	return true
}

// pairOpenings returns a message's openings with their proofs, unless one is of another epoch or proof.
func pairOpenings(m message) (openings []*pb.Opening, paired bool) {
	proofs := m.body
	for _, encoded := range records(m.openings) {
		size, proof, _ := splitRecord(proofs, true)
		proofs = proofs[size:]
		o, digest := new(pb.Opening), record(proof).digest()
		if proto.Unmarshal(encoded.content(), o) != nil || o.GetEpoch() != m.epoch || !bytes.Equal(o.GetProofDigest(), digest[:]) {
			return nil, false
		}
		o.Proof = record(proof).content()
		openings = append(openings, o)
	}
	return openings, true
}

// signedFor reports whether a keeper's acknowledgement has the signature that a batch needs, and keeps the first.
func (b *batch) signedFor(network []byte, keeper *pb.Keeper, signature []byte) bool {
	if b.witness != nil {
		return len(signature) > 0
	}
	witness := protocol.NewWitness(network, keeper.GetId(), b.openings)
	witness.Signature = signature
	// Every keeper would skip a log entry with a false witness, and blame its proposer.
	if protocol.CheckSignature(keeper.GetKey(), protocol.WitnessHash(network, witness), signature) != nil {
		return false
	}
	b.witness = witness
	return true
}
