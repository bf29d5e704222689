package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/legacy/rules2"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var emptyDigest = sha256.Sum256(nil)

// verify checks the signatures and opening proofs of a run of items, and sets the error of
// each entry that has a false one. Many run at once. Signatures of today's rules are checked together.
func (r *replay) verify(run []item) {
	fail := func(at *item, command *pb.Command, err error) {
		if err != nil && !errors.Is(err, ErrPruned) {
			err = discrepancy("entry %d: %s: %v", at.GetEntry().GetIndex(), describe(command), err)
		}
		at.err = cmp.Or(at.err, err)
	}
	var together []*pb.Command
	var places []*item
	for i := range run {
		batch := run[i].GetEntry().GetBatch()
		if hasLaterField(batch, batch.GetVersion()) {
			run[i].err = cmp.Or(run[i].err, discrepancy("entry %d is one that keepers skip: it has a field of later rules than %d", run[i].GetEntry().GetIndex(), batch.GetVersion()))
		}
		for _, command := range batch.GetCommands() {
			if batch.GetVersion() >= protocol.Version5 && !lacksProof(command.GetOpening()) {
				together, places = append(together, command), append(places, &run[i])
			} else {
				fail(&run[i], command, r.verifyAlone(batch.GetVersion(), command))
			}
		}
	}
	verified, errs := r.verifier.VerifyAll(together)
	for i, command := range together {
		o, err := command.GetOpening(), errs[i]
		if err == nil && o != nil {
			r.proofs.Add(1)
			if !bytes.Equal(o.GetProofDigest(), verified[i].Command().GetOpening().GetProofDigest()) {
				err = errors.New("the proof is not the one whose digest is in the log")
			}
		}
		fail(places[i], command, err)
	}
}

// hasLaterField reports whether a message has a field that this program knows, and the rules of its version do not.
// Keepers find that as they decode the log, which an export's reader does not do.
func hasLaterField(m proto.Message, version uint32) bool {
	if version < protocol.Version5 || version >= protocol.Version {
		return false
	}
	encoded, err := proto.Marshal(m)
	return err != nil || protocol.HasLaterField(encoded, m.ProtoReflect().Descriptor(), version)
}

// lacksProof reports whether an opening of today's rules has a proof that the export leaves out.
// A claim whose every unit is sampled has an empty one.
func lacksProof(o *pb.Opening) bool {
	return o != nil && len(o.GetProof()) == 0 && !bytes.Equal(o.GetProofDigest(), emptyDigest[:])
}

// storedVerifier checks the commands of one version's batches.
type storedVerifier interface {
	VerifyStored(*pb.Command) error
	VerifySigned(*pb.Command) error
}

// verifyAlone checks a command of older rules, or an opening that may lack its proof.
func (r *replay) verifyAlone(version uint32, command *pb.Command) error {
	var verifier storedVerifier = r.verifier
	if version < protocol.Version5 {
		verifier = rules4.NewVerifier(r.Network, version)
	}
	o, err := command.GetOpening(), verifier.VerifyStored(command)
	if o != nil && err == nil {
		r.proofs.Add(1)
	}
	hasProof := len(o.GetProof()) > 0 || version >= protocol.Version3 && !lacksProof(o)
	if o == nil || err == nil || hasProof {
		return err
	}
	// An opening that came after its epoch had settled counts for nothing, and keepers export no proof of it.
	if version < protocol.Version3 || o.GetEpoch() == r.export.epoch {
		if !r.WithoutOpenings {
			return ErrPruned
		}
		r.pruned.Store(true)
	}
	if r.standIns != nil && rules2.LacksOutputs(command) {
		return protocol.CheckStoredSignature(version, o.GetHost(), protocol.OpeningHash(r.id, o), o.GetSignature())
	}
	return verifier.VerifySigned(command)
}
