package epochs

import (
	"errors"
	"io/fs"
	"iter"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func openingsIn(entry *pb.Entry, keep func(*pb.Opening) bool) iter.Seq[*pb.Opening] {
	return func(yield func(*pb.Opening) bool) {
		for _, command := range entry.GetBatch().GetCommands() {
			if o := command.GetOpening(); o != nil && keep(o) && !yield(o) {
				return
			}
		}
	}
}

// wholeOpenings yields the openings that an entry was logged with, proofs and all.
func wholeOpenings(entry *pb.Entry) iter.Seq[*pb.Opening] {
	return openingsIn(entry, func(*pb.Opening) bool { return entry.GetBatch().GetVersion() < protocol.Version3 })
}

// digestOpenings yields the openings of an epoch's entry whose proofs are stored apart.
// One that landed after its own epoch counts for nothing, and its proof is not kept.
func digestOpenings(entry *pb.Entry, epoch uint64) iter.Seq[*pb.Opening] {
	return openingsIn(entry, func(o *pb.Opening) bool {
		return o.GetEpoch() == epoch && len(o.GetProofDigest()) == len(proofs.Digest{})
	})
}

// ProofsOf returns the digests of the proofs that an entry adds to the epoch that it is in.
func ProofsOf(entry *pb.Entry, epoch uint64) (digests []proofs.Digest) {
	for o := range digestOpenings(entry, epoch) {
		digests = append(digests, proofs.Digest(o.GetProofDigest()))
	}
	return digests
}

// LacksProofs reports whether a stored epoch still keeps its openings, but its proofs are not gathered yet.
func (s *Store) LacksProofs(number uint64) (bool, error) {
	if gathered, err := s.archive.Exists(archive.File{Epoch: number, Part: archive.Proofs}); gathered || err != nil {
		return false, err
	}
	if kept, err := s.archive.Exists(archive.File{Epoch: number, Part: archive.Openings}); !kept || err != nil {
		return false, err
	}
	epoch, err := s.summarized(number)
	return err == nil && protocol.RulesOf(epoch.Summary()) >= protocol.Version3, err
}

// Proofs returns the digests of all of a stored epoch's proofs.
func (s *Store) Proofs(number uint64) (digests []proofs.Digest, _ error) {
	for entry, err := range (stored{store: s, number: number}).skim() {
		if err != nil {
			return nil, err
		}
		digests = append(digests, ProofsOf(entry, number)...)
	}
	return digests, nil
}

// VerifyOpenings refuses a copy of a stored epoch's openings unless each leads to the root that its host signed.
func (s *Store) VerifyOpenings(network *pb.Network, number uint64, table *archive.Table) error {
	o := &openings{stored: stored{store: s, number: number, from: table}}
	o.next, o.stop = iter.Pull2(table.Scan(nil))
	defer o.stop()
	for entry, err := range o.entries() {
		if err != nil {
			return err
		}
		for opening := range wholeOpenings(entry) {
			if err := o.restoreMoved(opening); err != nil {
				return err
			}
			verifier := rules4.NewVerifier(network, entry.GetBatch().GetVersion())
			if err := verifier.VerifyStored(&pb.Command{Kind: &pb.Command_Opening{Opening: opening}}); err != nil {
				return o.damaged(archive.Openings, err)
			}
		}
	}
	return nil
}

// openings puts back what an epoch's stored entries lack. It takes them in order.
type openings struct {
	stored
	// moved is the openings stream, which next reads. An epoch of rules 1 or 2 has no proofs table.
	moved, proofs *archive.Table
	next          func() (archive.Row, error, bool)
	stop          func()
}

func (e stored) openOpenings() (_ *openings, err error) {
	o := &openings{stored: e}
	o.moved, err = e.store.archive.Table(archive.File{Epoch: e.number, Part: archive.Openings})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the openings of epoch %d are past their retention; it can be exported without them", e.number)
	} else if err != nil {
		return nil, err
	}
	o.next, o.stop = iter.Pull2(o.moved.Scan(nil))
	if protocol.RulesOf(e.summary) >= protocol.Version3 {
		o.proofs, err = e.store.archive.Table(archive.File{Epoch: e.number, Part: archive.Proofs})
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the proofs of epoch %d are not gathered here yet; it can be exported without its openings", e.number)
	}
	if err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

// close ignores errors, since the files were only read.
func (o *openings) close() {
	o.stop()
	_ = o.moved.Close()
	if o.proofs != nil {
		_ = o.proofs.Close()
	}
}

func (o *openings) restore(entry *pb.Entry) error {
	for opening := range wholeOpenings(entry) {
		if err := o.restoreMoved(opening); err != nil {
			return err
		}
	}
	if o.proofs == nil {
		return nil
	}
	for opening := range digestOpenings(entry, o.number) {
		proof, found, err := o.proofs.Get(opening.GetProofDigest())
		if err != nil {
			return err
		}
		if !found {
			return o.damaged(archive.Proofs, errors.New("it lacks a proof that the record names"))
		}
		opening.Proof = proof
	}
	return nil
}

func (o *openings) restoreMoved(opening *pb.Opening) error {
	r, err, ok := o.next()
	if !ok {
		return o.damaged(archive.Openings, errors.New("it holds fewer openings than the record"))
	}
	moved := new(pb.Opening)
	if err := o.decode(archive.Openings, r.Value, err, moved); err != nil {
		return err
	}
	opening.Proof = moved.GetProof()
	if len(moved.GetOutputs()) > 0 {
		opening.Outputs = moved.GetOutputs()
	}
	return nil
}
