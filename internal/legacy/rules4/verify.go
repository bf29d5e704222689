package rules4

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Verifier does the costly checks on commands, which need no state. Rulings, calls
// and shares come only from keepers, so they carry no signature of their own.
type Verifier struct {
	network *pb.Network
	id      []byte
	version uint32
}

// NewVerifier returns the verifier of a network's batches of one version.
func NewVerifier(network *pb.Network, version uint32) Verifier {
	return Verifier{network, protocol.NetworkID(network), version}
}

// verifyAgain is rules 4's check of the commands that move funds at once or change who may, so that no one keeper can make them up.
func (s *Epoch) verifyAgain(cmd *pb.Command) error {
	if s.rules() < protocol.Version4 || cmd.GetOrder() == nil && cmd.GetOwnerOrder() == nil && cmd.GetGoodbye() == nil {
		return nil
	}
	return s.verifier.VerifyStored(cmd)
}

// VerifyStored checks a command in an exported batch, where an opening has its proof.
func (v Verifier) VerifyStored(cmd *pb.Command) error {
	if err := v.VerifySigned(cmd); err != nil {
		return err
	}
	o := cmd.GetOpening()
	if digest := sha256.Sum256(o.GetProof()); o != nil && v.version >= protocol.Version3 && !bytes.Equal(digest[:], o.GetProofDigest()) {
		return pb.Refuse(pb.Reason_REASON_BAD_PROOF, "the proof is not the one whose digest is in the log")
	}
	if o == nil && v.version < protocol.Version2 {
		return nil
	}
	return v.verifyContent(cmd)
}

// VerifySigned is the part of VerifyStored that needs no proof: the command's form and its signature.
func (v Verifier) VerifySigned(cmd *pb.Command) (err error) {
	if v.version < protocol.Version3 {
		err = cmp.Or(checkPredatesOwners(cmd), rules2.CheckShape(v.version, cmd))
	} else {
		err = checkShape(cmd)
	}
	if v.version < protocol.Version4 && cmd.GetBacklog() != nil {
		return malformed("rules %d have no backlog", v.version)
	}
	if v.version < protocol.Version4 {
		err = cmp.Or(err, checkPredatesCutoffs(cmd))
	}
	if err := cmp.Or(err, checkPredatesJoins(v.version, cmd)); err != nil {
		return err
	}
	if message, ok := v.signed(cmd); ok {
		return protocol.CheckStoredSignature(v.version, message.Key, message.Hash, message.Signature)
	}
	return nil
}

// signed returns the signature that a command must carry, if any.
func (v Verifier) signed(cmd *pb.Command) (protocol.Signed, bool) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return signedFor(kind.Claim.GetHost(), protocol.ClaimHash(v.id, kind.Claim), kind.Claim), true
	case *pb.Command_Opening:
		return signedFor(kind.Opening.GetHost(), protocol.OpeningHash(v.id, kind.Opening), kind.Opening), true
	case *pb.Command_Ballot:
		return signedFor(kind.Ballot.GetValidator(), protocol.BallotHash(v.id, kind.Ballot), kind.Ballot), true
	case *pb.Command_Goodbye:
		return signedFor(kind.Goodbye.GetHost(), protocol.GoodbyeHash(v.id, kind.Goodbye), kind.Goodbye), true
	case *pb.Command_Order:
		return signedFor(v.network.GetOperatorKey(), protocol.OrderHash(v.id, kind.Order), kind.Order), true
	case *pb.Command_OwnerOrder:
		o := kind.OwnerOrder
		return protocol.Signed{Key: o.GetOwner(), Hash: protocol.OwnerOrderHash(v.id, o), Signature: o.GetSignature()}, true
	}
	return protocol.Signed{}, false
}

// signedMessage may name the key that signed it. Whether that key may sign is for the rules to say.
type signedMessage interface {
	GetSigner() []byte
	GetSignature() []byte
}

func signedFor(first, hash []byte, m signedMessage) protocol.Signed {
	return protocol.Signed{Key: protocol.SigningKey(first, m.GetSigner()), Hash: hash, Signature: m.GetSignature()}
}

func (v Verifier) verifyContent(cmd *pb.Command) error {
	if o := cmd.GetOpening(); o != nil {
		return v.verifyProof(o)
	}
	if o := cmd.GetOwnerOrder(); o != nil {
		return v.verifyOwnerOrder(o)
	}
	return v.verifyOrder(cmd.GetOrder())
}

// verifyOrder refuses a credit that no signature could ever use, and a roster that clients would not follow.
func (v Verifier) verifyOrder(o *pb.Order) error {
	for _, t := range o.GetTransfers() {
		if t.GetCredit() == 0 {
			continue
		}
		if err := protocol.CheckKey(t.GetHost()); err != nil {
			return err
		}
	}
	if key := o.GetPaymentsKey(); len(key) > 0 {
		if err := protocol.CheckKey(key); err != nil {
			return err
		}
	}
	if o.GetRoster() == nil {
		return nil
	}
	if protocol.IsProposal(o.GetRoster()) {
		return protocol.CheckSuccessions(v.network, o.GetRoster().GetSuccessions())
	}
	return protocol.CheckOrderedRoster(v.network, o.GetRoster())
}

func (v Verifier) verifyProof(o *pb.Opening) error {
	salt, picks := puzzle.NewSalt(v.id, o.GetEpoch(), o.GetHost()), puzzle.Pick(o.GetSealId(), o.GetHost(), o.GetScore())
	if err := layoutOf(o).Verify(salt, o.GetRoot(), o.GetScore(), picks, o.GetOutputs(), o.GetProof()); err != nil {
		return pb.Refuse(pb.Reason_REASON_BAD_PROOF, "the outputs are not the ones that the claim committed to: %v", err)
	}
	return nil
}
