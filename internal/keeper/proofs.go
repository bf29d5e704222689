package keeper

import (
	"context"
	"net/http"

	"kestrelgrid.example/assay/internal/keeper/prover"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// openProver makes the keeper's prover, and serves its cosignatures to the other keepers.
func (k *Keeper) openProver(peerMux *http.ServeMux) error {
	dir, err := k.config.Data.Sub("proofs")
	if err != nil {
		return err
	}
	k.prover, err = prover.New(prover.Config{
		Network: k.config.Network, ID: k.ID(), Key: k.identity.Signing, SignShare: k.signShare,
		Record: factRecord{k}, Dir: dir, Peers: k.peers.Client(), Logger: k.log,
		Source: serve.SourceOf,
	})
	peerMux.HandleFunc("GET "+prover.PeerPath, k.prover.PeerHandler)
	return err
}

// factRecord is the keeper as its prover sees it.
type factRecord struct{ *Keeper }

func (r factRecord) Count() uint64 { return r.announced.Load().facts }

func (r factRecord) Roster() *pb.Roster { return r.announced.Load().roster }

func (r factRecord) CatchUp(ctx context.Context) error { return r.barrier(ctx) }

func (r factRecord) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	facts, err := r.core.Facts(from, limit)
	return facts, r.haltIfCorrupt(err)
}

// proofService is the prover as clients see it. Each of its calls reads the disk.
type proofService struct{ *Keeper }

func (s proofService) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	return unlessLagging(s.Keeper, func() (*pb.GetProofResponse, error) { return s.prover.GetProof(ctx, r) })
}

func (s proofService) GetHead(ctx context.Context, r *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return unlessLagging(s.Keeper, func() (*pb.GetHeadResponse, error) { return s.prover.GetHead(ctx, r) })
}

func (s proofService) GetPrefix(ctx context.Context, r *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	return unlessLagging(s.Keeper, func() (*pb.GetPrefixResponse, error) { return s.prover.GetPrefix(ctx, r) })
}
