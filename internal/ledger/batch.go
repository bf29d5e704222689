package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Any keeper can put any bytes in the log, so every keeper checks every batch. One that
// is unsound is skipped whole: it changes nothing, and is no part of the record.

// maxBatchBytes is well over the largest order with a full batch of other commands.
const maxBatchBytes = 8 << 20

// CheckProposal refuses data that DecodeEntry would need too much memory for. Keepers let none into their logs.
// It is no rule: an entry that is in a log counts all the same.
func CheckProposal(data []byte) error { return bounded.Entry.Check(data, (*pb.Batch)(nil)) }

// DecodeEntry returns the entry that some data of the log stands for. If the data is unreadable, the entry has no batch.
func DecodeEntry(index uint64, stamp int64, data []byte) *pb.Entry {
	entry, batch := &pb.Entry{Index: index, Stamp: stamp}, new(pb.Batch)
	if len(data) > maxBatchBytes || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, batch) != nil {
		return entry
	}
	// One release would drop such a field and the next would read it, and they would then keep two records.
	if version := batch.GetVersion(); !isEarlier(version) && protocol.HasLaterField(data, batch.ProtoReflect().Descriptor(), version) {
		return entry
	}
	for _, cmd := range batch.GetCommands() {
		// The signature does not cover a proof, so another keeper may have added it.
		if o := cmd.GetOpening(); o != nil && !isEarlier(batch.GetVersion()) {
			o.Proof = nil
		}
	}
	entry.Batch = batch
	return entry
}

// Skip says why an entry was skipped.
type Skip struct {
	// Err is, or wraps, a *pb.Refusal.
	Err error
	// Faulty is the keeper that signed the batch, if no sound keeper would have. Otherwise it is 0.
	Faulty uint64
}

// signers is all of the state that a batch's soundness depends on. It is replaced, never changed.
type signers struct {
	epoch        uint64
	roster, next *pb.Roster
	// keepers has those of all the epoch's rosters, latest first. One that joins or has left may hold hosts' posts.
	keepers []*pb.Keeper
}

// after returns the signers of a state that follows the one which had these, if any did.
func (g *signers) after(s *state) *signers {
	var earlier []*pb.Keeper
	if g != nil && g.epoch == s.number() {
		if g.roster == s.roster && g.next == s.nextRoster {
			return g
		}
		earlier = g.keepers
	}
	return &signers{s.number(), s.roster, s.nextRoster, slices.Concat(s.nextRoster.GetKeepers(), s.roster.GetKeepers(), earlier)}
}

// checkSignature refuses a signature that is not that of the signer with an ID.
func (g *signers) checkSignature(keeper uint64, hash, signature []byte) error {
	listed := protocol.FindKeeper(g.keepers, keeper)
	if listed == nil {
		return wrongKey("epoch %d has no keeper %d", g.epoch, keeper)
	}
	if err := protocol.CheckKeeperSignature(listed.GetKey(), hash, signature); err != nil {
		return fmt.Errorf("keeper %d did not sign it: %w", keeper, err)
	}
	return nil
}

// checkBatch returns nil if a batch is sound.
func (v *View) checkBatch(batch *pb.Batch) *Skip {
	switch version := batch.GetVersion(); {
	case batch == nil:
		return &Skip{Err: malformed("it is not a batch")}
	case v.upgrading && v.stopped == nil && isEarlier(version) && len(batch.GetSignature())+len(batch.GetWitnesses()) == 0:
		return nil // earlier rules signed no batch
	case version < protocol.Version5 || version > v.rules():
		return &Skip{Err: malformed("its batch has version %d, not %d", version, v.rules())}
	}
	hash, err := protocol.BatchHash(v.network, batch)
	if err != nil {
		return &Skip{Err: malformed("%v", err)}
	}
	if err := v.signers.checkSignature(batch.GetKeeper(), hash, batch.GetSignature()); err != nil { // guard: signed-batch
		return &Skip{Err: err}
	}
	if err := cmp.Or(checkNames(batch), checkRightsUnder(batch.GetVersion(), batch.GetCommands()...), checkOpeningCount(batch), v.verifier.verifyLogged(batch.GetCommands())); err != nil {
		return &Skip{Err: err, Faulty: batch.GetKeeper()}
	}
	return v.checkWitnesses(batch) // guard: witnessed-opening
}

// Speaker returns the keeper that a keeper's command names as its source. Other commands name none.
func Speaker(cmd *pb.Command) (keeper uint64, names bool) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Ruling:
		return kind.Ruling.GetKeeper(), true
	case *pb.Command_Call:
		return kind.Call.GetKeeper(), true
	case *pb.Command_Share:
		return kind.Share.GetKeeper(), true
	case *pb.Command_Join:
		return kind.Join.GetKeeper(), true
	case *pb.Command_Confirmation:
		return kind.Confirmation.GetKeeper(), true
	case *pb.Command_Closing:
		return kind.Closing.GetKeeper(), true
	case *pb.Command_Backup:
		return kind.Backup.GetKeeper(), true
	case *pb.Command_Notes:
		return kind.Notes.GetKeeper(), true
	case *pb.Command_Readiness:
		return kind.Readiness.GetKeeper(), true
	}
	return 0, false
}

func checkNames(batch *pb.Batch) error {
	for _, cmd := range batch.GetCommands() {
		if keeper, names := Speaker(cmd); names && keeper != batch.GetKeeper() { // guard: own-name
			return wrongKey("keeper %d speaks in the name of keeper %d", batch.GetKeeper(), keeper)
		}
	}
	return nil
}

func checkOpeningCount(batch *pb.Batch) error {
	openings := 0
	for _, cmd := range batch.GetCommands() {
		if cmd.GetOpening() != nil {
			openings++
		}
	}
	if openings > protocol.MaxBatchOpenings {
		return malformed("a batch has at most %d openings, not %d", protocol.MaxBatchOpenings, openings)
	}
	return nil
}

// checkWitnesses returns nil if a second keeper has signed for each of a signed batch's openings.
func (v *View) checkWitnesses(batch *pb.Batch) *Skip {
	witnessed := map[string]bool{}
	for _, w := range batch.GetWitnesses() {
		if w.GetKeeper() == batch.GetKeeper() {
			return &Skip{Err: wrongKey("keeper %d is its own witness", w.GetKeeper()), Faulty: batch.GetKeeper()}
		}
		switch err := v.signers.checkSignature(w.GetKeeper(), protocol.WitnessHash(v.network, w), w.GetSignature()); {
		case pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY:
			// The witness may have left while the batch was on its way.
			return &Skip{Err: fmt.Errorf("its witness: %w", err)}
		case err != nil:
			return &Skip{Err: fmt.Errorf("its witness: %w", err), Faulty: batch.GetKeeper()}
		}
		for _, hash := range w.GetOpenings() {
			witnessed[string(hash)] = true
		}
	}
	unwitnessed := func(cmd *pb.Command) bool {
		return cmd.GetOpening() != nil && !witnessed[string(protocol.WholeOpeningHash(v.network, cmd.GetOpening()))]
	}
	if len(v.roster.GetKeepers()) == 1 || !slices.ContainsFunc(batch.GetCommands(), unwitnessed) {
		return nil
	}
	skip := &Skip{Err: pb.Refuse(pb.Reason_REASON_BAD_PROOF, "no second keeper has signed for one of keeper %d's openings", batch.GetKeeper())}
	// A batch with no witness may be from a time when its keeper was alone.
	if len(witnessed) > 0 {
		skip.Faulty = batch.GetKeeper()
	}
	return skip
}
