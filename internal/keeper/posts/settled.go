package posts

import (
	"bytes"
	"context"
	"encoding/hex"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	ballotReaders = 2
	// ballotBlocks are unpacked to find a ballot in the archive: the summary, the salt and its row.
	ballotBlocks = 3
)

// answer returns a post's result, unless that calls a copy of one too late which has counted.
func (s *Intake) answer(ctx context.Context, p *post) ledger.Result {
	isLate := pb.ReasonOf(p.result.Err) == pb.Reason_REASON_TOO_LATE
	// From version 6 on, the rules themselves pass the copy of a sealed claim. They do not ask who has signed it,
	// and a replaced key that works on has the same root as its successor.
	isCopy := p.result.Err == nil && !p.result.Changes
	if claim := p.command.GetClaim(); claim != nil && (isLate || isCopy) {
		if view := s.Core.View(); view.RepeatsSealedClaim(claim) {
			return ledger.Result{Err: view.CheckClaimant(claim)}
		}
	}
	if !isLate {
		return p.result
	}
	return s.answerIfSettled(ctx, p)
}

// answerIfSettled returns a late post's result, unless it is a ballot which its settled epoch has. That gets its first receipt.
func (s *Intake) answerIfSettled(ctx context.Context, p *post) ledger.Result {
	b := p.command.GetBallot()
	if b.GetEpoch() == 0 {
		return p.result
	}
	if !bytes.Equal(b.GetSigner(), s.Core.View().Account(hex.EncodeToString(b.GetValidator())).GetSigner()) {
		return p.result
	}
	hash := protocol.BallotHash(protocol.NetworkID(s.Network), b)
	logged, err := s.loggedBallot(ctx, b.GetEpoch(), [32]byte(hash))
	if err != nil {
		return ledger.Result{Err: err}
	}
	if logged == nil {
		return p.result
	}
	if _, err := s.Core.View().Verifier().Verify(p.command); err != nil {
		return ledger.Result{Err: err}
	}
	return ledger.Result{Receipt: court.ReceiptOf(b, hash, logged)}
}

// loggedBallot returns what a settled epoch knows of the ballot with a hash, or nil if it has none.
func (s *Intake) loggedBallot(ctx context.Context, epoch uint64, hash [32]byte) (court.LoggedBallot, error) {
	read := func() (court.LoggedBallot, error) {
		logged, err := s.Core.LoggedBallot(epoch, hash)
		if err != nil {
			return nil, s.Health.HaltIfCorrupt(err)
		}
		return logged, nil
	}
	if s.Core.InBucket(epoch) {
		source := serve.SourceOf(ctx)
		return s.distant.take(hash, func() (court.LoggedBallot, error) {
			if err := s.BucketReaders.Enter(context.WithoutCancel(ctx), source); err != nil {
				return nil, err
			}
			defer s.BucketReaders.Leave()
			return read()
		})
	}
	if err := serve.EnterWithinShare(ctx, s.readers); err != nil {
		return nil, err
	}
	defer s.readers.Leave()
	serve.Charge(ctx, ballotBlocks*serve.UnpackWork)
	return read()
}
