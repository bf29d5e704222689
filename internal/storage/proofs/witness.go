package proofs

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An opening counts only with the word of a second keeper that has checked it whole. One of those that
// store its proof is asked to do that, and its acknowledgement carries its signature.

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

// lacksWitness reports whether a batch has openings for which another keeper of the roster has yet to sign.
func (s *saver) lacksWitness(b *batch, roster []uint64) bool {
	return len(b.openings) > 0 && b.witness == nil && slices.ContainsFunc(roster, func(keeper uint64) bool { return keeper != s.self })
}

// seekWitness asks one keeper to sign for a batch's openings, unless one has done so or is about to.
func (s *saver) seekWitness(b *batch, now time.Duration, roster []uint64) {
	if !s.lacksWitness(b, roster) || slices.ContainsFunc(b.asked, func(keeper uint64) bool { return s.owes(keeper, b) }) {
		return
	}
	for _, keeper := range slices.SortedFunc(slices.Values(roster), s.prefer) {
		if keeper == s.self || !s.takes(keeper, b) {
			continue
		}
		sent := s.links.ask(keeper, b.nonce, b.witnessMessage, now)
		if sent {
			b.asked = append(b.asked, keeper)
			return
		}
	}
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
// otherwise take the place of a sound proof. Of the answer to a fetch it keeps only what was asked for.
func (s *Store) check(d *delivery) {
	openings, paired := pairOpenings(d.message)
	if !paired || !matchDigests(d.body) || len(openings) > 0 && s.config.VerifyOpenings(openings) != nil {
		d.body, d.rejected = nil, true
		return
	}
	if d.kind == kindFound {
		d.body = s.fetcher.takeAsked(d.epoch, d.body)
	} else if len(openings) > 0 {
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
// A message with openings has one for each proof.
func pairOpenings(m message) (openings []*pb.Opening, paired bool) {
	proofs := m.body
	for _, encoded := range records(m.openings) {
		size, proof, _ := splitRecord(proofs, true)
		if size == 0 {
			return nil, false
		}
		proofs = proofs[size:]
		o, digest := new(pb.Opening), record(proof).digest()
		if bounded.Small.Unmarshal(encoded.content(), o) != nil || o.GetEpoch() != m.epoch || !bytes.Equal(o.GetProofDigest(), digest[:]) {
			return nil, false
		}
		o.Proof = record(proof).content()
		openings = append(openings, o)
	}
	return openings, len(openings) == 0 || len(proofs) == 0
}

// signedFor reports whether a keeper's acknowledgement has the signature that a batch needs, and keeps the first.
func (b *batch) signedFor(network []byte, keeper *pb.Keeper, signature []byte) bool {
	if b.witness != nil {
		return len(signature) > 0
	}
	witness := protocol.NewWitness(network, keeper.GetId(), b.openings)
	witness.Signature = signature
	// Every keeper would skip a log entry with a false witness, and blame its proposer.
	if protocol.CheckKeeperSignature(keeper.GetKey(), protocol.WitnessHash(network, witness), signature) != nil {
		return false
	}
	b.witness = witness
	return true
}
