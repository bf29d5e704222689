package prover

import (
	"context"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// GetProof proves facts under a head that a majority of keepers have signed.
func (p *Prover) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	if n := len(r.GetFacts()); n == 0 || n > proof.MaxFacts {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for 1 to %d facts, not %d", proof.MaxFacts, n)
	}
	last := slices.Max(r.GetFacts())
	if err := p.needFact(ctx, last); err != nil {
		return nil, err
	}
	head, err := p.agreedHead(ctx, int64(last)+1)
	if err != nil {
		return nil, err
	}
	made := &pb.Proof{Version: proof.Version, Head: head.Note}
	err = p.inTurn(ctx, head.N, func(hashes tlog.HashReader) error {
		for _, seq := range r.GetFacts() {
			path, err := tlog.ProveRecord(head.N, int64(seq), hashes)
			if err != nil {
				return err
			}
			facts, err := p.Record.Facts(seq, 1)
			if err != nil {
				return err
			}
			made.Inclusions = append(made.Inclusions, &pb.Inclusion{Fact: facts[0], Path: toBytes(path)})
		}
		return nil
	})
	return &pb.GetProofResponse{Proof: made}, err
}

// GetHead returns this keeper's head under its own signature.
func (p *Prover) GetHead(ctx context.Context, _ *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	answer, size := new(pb.GetHeadResponse), int64(p.Record.Count())
	return answer, p.inTurn(ctx, size, func(hashes tlog.HashReader) error {
		head, err := p.sign(size, hashes)
		if err == nil {
			answer.Head = head.Note
		}
		return err
	})
}

// GetPrefix shows what a larger tree holds as its first facts.
func (p *Prover) GetPrefix(ctx context.Context, r *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	if r.GetSize() == 0 || r.GetSize() > r.GetTreeSize() {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "size must be from 1 to tree_size")
	}
	if err := p.needFact(ctx, r.GetTreeSize()-1); err != nil {
		return nil, err
	}
	answer, size, treeSize := new(pb.GetPrefixResponse), int64(r.GetSize()), int64(r.GetTreeSize())
	return answer, p.inTurn(ctx, treeSize, func(hashes tlog.HashReader) error {
		hash, err := tlog.TreeHash(size, hashes)
		if err != nil {
			return err
		}
		path, err := tlog.ProveTree(treeSize, size, hashes)
		answer.Prefix = &pb.Prefix{Hash: hash[:], Path: toBytes(path)}
		return err
	})
}

// needFact refuses a fact that has not been made. A quorum confirms that.
func (p *Prover) needFact(ctx context.Context, seq uint64) error {
	if seq >= p.Record.Count() {
		if err := p.Record.CatchUp(ctx); err != nil {
			return err
		}
	}
	if count := p.Record.Count(); seq >= count {
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the record has %d facts, so none has seq %d", count, seq)
	}
	return nil
}

func toBytes(path []tlog.Hash) [][]byte {
	encoded := make([][]byte, len(path))
	for i := range path {
		encoded[i] = path[i][:]
	}
	return encoded
}
