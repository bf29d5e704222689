package reads

import (
	"cmp"
	"context"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/proof"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A client is charged for each proof of a weight, and for each row of a page. docs/limits.md states these.
const (
	weightProofWork = time.Millisecond
	weightRowWork   = 2 * time.Microsecond
)

func (s Proofs) ProveWeight(ctx context.Context, r *pb.ProveWeightRequest) (*pb.ProveWeightResponse, error) {
	host, err := s.parseHost(r.GetHost())
	if err != nil {
		return nil, err
	}
	number, err := s.settledEpoch(ctx, r.GetEpoch())
	if err != nil {
		return nil, err
	}
	key, isKey := protocol.ParseKey(host)
	if !isKey {
		if key, err = s.keyIn(ctx, number, host); err != nil {
			return nil, err
		}
	}
	made, err := readWeights(ctx, s.Service, number, func(t *weights.Table) (*pb.WeightProof, error) { return t.Prove(key) })
	serve.Charge(ctx, weightProofWork)
	if err != nil {
		return nil, err
	}
	// No proof shows whose a name is that no row has.
	if !isKey && weights.OwnRow(made).GetName() != host {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no row of the weights of epoch %d has the name %q; ask by its key, %x", number, host, key[:])
	}
	if err := s.Prover.SignWeights(ctx, made.GetTable()); err != nil {
		return nil, err
	}
	return &pb.ProveWeightResponse{Proof: &pb.Proof{Version: proof.Version, Weight: made}}, nil
}

func (s Proofs) ListWeights(ctx context.Context, r *pb.ListWeightsRequest) (*pb.ListWeightsResponse, error) {
	number, err := s.settledEpoch(ctx, r.GetEpoch())
	if err != nil {
		return nil, err
	}
	page, err := readWeights(ctx, s.Service, number, func(t *weights.Table) (*pb.WeightPage, error) { return t.Page(r.GetIndex()) })
	serve.Charge(ctx, weightProofWork+time.Duration(len(page.GetRows()))*weightRowWork)
	if err != nil {
		return nil, err
	}
	if err := s.Prover.SignWeights(ctx, page.GetTable()); err != nil {
		return nil, err
	}
	return &pb.ListWeightsResponse{Page: page}, nil
}

// settledEpoch returns a number once this keeper has settled that epoch, or the last settled one for 0. A quorum confirms that it is open.
func (s *Service) settledEpoch(ctx context.Context, number uint64) (uint64, error) {
	if number > 0 && number < s.Latest.OpenEpoch() {
		return number, nil
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return 0, err
	}
	number = cmp.Or(number, view.Number()-1, 1)
	if number >= view.Number() {
		return 0, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d is not settled, so it has left no weights yet; the open epoch is %d", number, view.Number())
	}
	return number, nil
}

// keyIn returns the key that a name had in a settled epoch, or else the one that it stands for now.
func (s *Service) keyIn(ctx context.Context, number uint64, name string) (protocol.Key, error) {
	host, err := peek(ctx, s, number, func(e epochs.Epoch) (*pb.HostRecord, error) { return e.Host(name) })
	switch {
	case err == nil:
		return protocol.Key(host.GetKey()), nil
	case isAbsence(err):
		return s.keyOf(ctx, name)
	}
	return protocol.Key{}, err
}

func readWeights[T any](ctx context.Context, s *Service, number uint64, read func(*weights.Table) (T, error)) (T, error) {
	return peek(ctx, s, number, func(e epochs.Epoch) (made T, err error) {
		err = e.Weights(func(t *weights.Table) (err error) {
			made, err = read(t)
			return err
		})
		return made, err
	})
}

// Weights is the heads of weights as the prover reads them.
type Weights struct{ *Service }

// Head is part of prover.Weights. It halts the keeper if the epoch is damaged.
func (w Weights) Head(ctx context.Context, number uint64) (*pb.WeightsHead, error) {
	if _, err := w.settledEpoch(ctx, number); err != nil {
		return nil, err
	}
	epoch, err := w.Core.Epoch(number)
	if err != nil {
		return nil, w.Health.HaltIfCorrupt(err)
	}
	return epochs.WeightsHead(epoch.Summary())
}

// SettledAfter is part of prover.Weights.
func (w Weights) SettledAfter(ctx context.Context, number uint64) uint64 {
	for ctx.Err() == nil {
		revised := w.Latest.OnRevision.Wait()
		if last := w.Latest.OpenEpoch() - 1; last > number {
			return last
		}
		select {
		case <-revised:
		case <-ctx.Done():
		}
	}
	return 0
}
