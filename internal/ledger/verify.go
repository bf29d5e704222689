package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// signaturesAWorker is how many signatures are checked together. Larger groups cost hardly less for each.
const signaturesAWorker = 128

// Verified is a command whose signature and proof have been checked.
type Verified struct {
	cmd   *pb.Command
	proof []byte
}

// Command returns the command in the form that the log holds.
func (v Verified) Command() *pb.Command { return v.cmd }

// Proof returns an opening's proof, which the log does not hold. It may be empty.
func (v Verified) Proof() []byte { return v.proof }

// Verifier does the costly checks on commands, which need no state. A keeper's
// own commands carry no signature but their batch's.
type Verifier struct {
	network *pb.Network
	id      []byte
	// checked has the signatures of posts, and notes those of the open epoch's notes.
	checked, notes *checkedSignatures
}

// NewVerifier returns the verifier of a network.
func NewVerifier(network *pb.Network) Verifier {
	return Verifier{network, protocol.NetworkID(network), &checkedSignatures{most: mostChecked}, &checkedSignatures{most: mostCheckedNotes}}
}

// Verifier returns the ledger's own verifier. What that has checked as a post is not checked again in the log.
func (v *View) Verifier() Verifier { return v.verifier }

// Verify checks a command that has been posted.
func (v Verifier) Verify(cmd *pb.Command) (Verified, error) {
	verified, errs := v.VerifyAll([]*pb.Command{cmd})
	return verified[0], errs[0]
}

// VerifyAll is Verify for each of several commands. Their signatures cost about half as much together.
func (v Verifier) VerifyAll(commands []*pb.Command) ([]Verified, []error) {
	verified := make([]Verified, len(commands))
	signatures, errs := v.verifySigned(commands)
	for i, cmd := range commands {
		if errs[i] == nil {
			errs[i] = v.verifyContent(cmd)
		}
		if errs[i] != nil {
			continue
		}
		verified[i] = forLog(cmd)
		if signatures[i].Hash != nil && cmd.GetOpening() == nil {
			v.checked.add(signatures[i])
		}
	}
	return verified, errs
}

// verifySigned checks each command's form and its signature. It also returns those signatures, where there are any.
func (v Verifier) verifySigned(commands []*pb.Command) ([]protocol.Signed, []error) {
	signatures, errs := make([]protocol.Signed, len(commands)), make([]error, len(commands))
	var unchecked []protocol.Signed
	var places []int
	for i, cmd := range commands {
		errs[i] = checkShape(cmd)
		if errs[i] != nil {
			continue
		}
		signed, has := v.signed(cmd)
		if cmd.GetOrder() != nil && protocol.IsJointSignature(signed.Signature) {
			errs[i] = protocol.CheckAnySignature(signed.Key, signed.Hash, signed.Signature)
			continue
		}
		signatures[i] = signed
		if has && !v.checked.take(signed) {
			unchecked, places = append(unchecked, signed), append(places, i)
		}
	}
	for n, err := range protocol.CheckSignatures(unchecked) {
		errs[places[n]] = err
	}
	return signatures, errs
}

// VerifyOpenings is a witness's check of openings with their proofs. It returns the first error.
func (v Verifier) VerifyOpenings(openings []*pb.Opening) error {
	commands := make([]*pb.Command, len(openings))
	for i, o := range openings {
		commands[i] = &pb.Command{Kind: &pb.Command_Opening{Opening: o}}
	}
	return v.verifyTogether(commands)
}

// verifyLogged is every keeper's check of a batch's commands. Of an opening it checks only the form, since two keepers have checked the rest.
func (v Verifier) verifyLogged(commands []*pb.Command) error {
	var others []*pb.Command
	for _, cmd := range commands {
		if cmd.GetOpening() == nil {
			others = append(others, cmd)
		} else if err := checkShape(cmd); err != nil {
			return err
		}
	}
	errs := make([]error, len(others)/signaturesAWorker+1)
	parallel.Runs(len(others), signaturesAWorker, func(from, to int) {
		errs[from/signaturesAWorker] = v.verifyTogether(others[from:to]) // guard: verify-logged
	})
	return cmp.Or(errs...)
}

func (v Verifier) verifyTogether(commands []*pb.Command) error {
	_, errs := v.verifySigned(commands)
	err := cmp.Or(errs...)
	for i := 0; i < len(commands) && err == nil; i++ {
		err = v.verifyContent(commands[i])
	}
	return err
}

// VerifyStored checks a command in an exported batch, where an opening has its proof.
func (v Verifier) VerifyStored(cmd *pb.Command) error {
	if err := v.VerifySigned(cmd); err != nil {
		return err
	}
	o := cmd.GetOpening()
	if digest := sha256.Sum256(o.GetProof()); o != nil && !bytes.Equal(digest[:], o.GetProofDigest()) {
		return pb.Refuse(pb.Reason_REASON_BAD_PROOF, "the proof is not the one whose digest is in the log")
	}
	return v.verifyContent(cmd)
}

// VerifySigned is the part of VerifyStored that needs no proof: the command's form and its signature.
func (v Verifier) VerifySigned(cmd *pb.Command) error {
	_, errs := v.verifySigned([]*pb.Command{cmd})
	return errs[0]
}

// signed returns the signature that a command must carry, if any.
func (v Verifier) signed(cmd *pb.Command) (protocol.Signed, bool) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return v.signedClaim(kind.Claim), true
	case *pb.Command_Opening:
		return signedFor(kind.Opening.GetHost(), protocol.OpeningHash(v.id, kind.Opening), kind.Opening), true
	case *pb.Command_Ballot:
		return signedFor(kind.Ballot.GetValidator(), protocol.BallotHash(v.id, kind.Ballot), kind.Ballot), true
	case *pb.Command_Goodbye:
		return signedFor(kind.Goodbye.GetHost(), protocol.GoodbyeHash(v.id, kind.Goodbye), kind.Goodbye), true
	case *pb.Command_Order:
		return signedFor(v.network.GetOperatorKey(), protocol.OrderHash(v.id, kind.Order), kind.Order), true
	case *pb.Command_Instruction:
		i := kind.Instruction
		return protocol.Signed{Key: i.GetHost(), Hash: protocol.InstructionHash(v.id, i), Signature: i.GetSignature()}, true
	case *pb.Command_Enrolment:
		e := kind.Enrolment
		return protocol.Signed{Key: e.GetHost(), Hash: protocol.EnrolmentHash(v.id, e), Signature: e.GetSignature()}, true
	case *pb.Command_OwnerOrder:
		return signedFor(kind.OwnerOrder.GetOwner(), protocol.OwnerOrderHash(v.id, kind.OwnerOrder), kind.OwnerOrder), true
	}
	return protocol.Signed{}, false
}

func (v Verifier) signedClaim(c *pb.Claim) protocol.Signed {
	return signedFor(c.GetHost(), protocol.ClaimHash(v.id, c), c)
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
	if notes := cmd.GetNotes(); notes != nil {
		return v.verifyLoggedNotes(notes)
	}
	if e := cmd.GetEnrolment(); e != nil {
		return cmp.Or(protocol.CheckKey(e.GetHost()), protocol.CheckSignature(e.GetToken(), protocol.EnrolmentHash(v.id, e), e.GetTokenSignature()))
	}
	if o := cmd.GetOwnerOrder(); o != nil {
		return bank.VerifyOwnerOrder(v.id, o)
	}
	if o := cmd.GetOrder(); o != nil {
		return v.verifyOrder(o)
	}
	return nil
}

// verifyOrder refuses a credit that no signature could ever use, and a roster that clients would not follow.
func (v Verifier) verifyOrder(o *pb.Order) error {
	if err := cmp.Or(checkCredited(o.GetTransfers()), bank.VerifyOperatorsStep(v.id, v.network.GetOperatorKey(), o), v.verifyPrepared(o)); err != nil {
		return err
	}
	if key := o.GetPaymentsKey(); len(key) > 0 {
		if err := protocol.CheckKey(key); err != nil {
			return err
		}
	}
	if o.GetRoster() == nil {
		return nil
	}
	if o.GetRoster().GetInForce() != nil {
		return malformed("an order's roster has no certificate")
	}
	if protocol.IsProposal(o.GetRoster()) {
		return protocol.CheckSuccessions(v.network, o.GetRoster().GetSuccessions())
	}
	return protocol.CheckOrderedRoster(v.network, o.GetRoster())
}

// checkCredited refuses the first unusable key that gets a credit. Every keeper waits for this before it applies the order.
func checkCredited(transfers []*pb.Transfer) error {
	keys := make([][]byte, 0, len(transfers))
	for _, t := range transfers {
		if t.GetCredit() > 0 {
			keys = append(keys, t.GetHost())
		}
	}
	_, err := protocol.CheckKeys(keys)
	return err
}

func (v Verifier) verifyProof(o *pb.Opening) error {
	salt, picks := puzzle.NewSalt(v.id, o.GetEpoch(), o.GetHost()), puzzle.Pick(o.GetSealId(), o.GetHost(), o.GetScore())
	if err := puzzle.Compact.Verify(salt, o.GetRoot(), o.GetScore(), picks, o.GetOutputs(), o.GetProof()); err != nil {
		return pb.Refuse(pb.Reason_REASON_BAD_PROOF, "the outputs are not the ones that the claim committed to: %v", err)
	}
	return nil
}

// forLog puts the digest of an opening's proof in its place.
func forLog(cmd *pb.Command) Verified {
	o := cmd.GetOpening()
	if o == nil {
		return Verified{cmd: cmd}
	}
	digest := sha256.Sum256(o.GetProof())
	logged := protocol.WithoutProof(o)
	logged.ProofDigest = digest[:]
	return Verified{&pb.Command{Kind: &pb.Command_Opening{Opening: logged}}, o.GetProof()}
}

func (v Verifier) verifyPrepared(o *pb.Order) error {
	if len(o.GetPrepared()) == 0 {
		return nil
	}
	return protocol.CheckGroupSignature(v.network, protocol.PreparedHash(v.id, o.GetRoster(), o.GetDealing()), o.GetPrepared())
}
