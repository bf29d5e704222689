// Package reads answers anyone's questions about the record: epochs, accounts, statements, verdicts, facts, exports and proofs.
package reads

import (
	"cmp"
	"context"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Service is the RecordService, but for GetStatus.
type Service struct {
	Core       *core.Core
	Latest     *latest.Record
	Health     *health.Monitor
	Statements *statements.Index
	// Readers bounds the look-ups that run at once, so that they leave cores for posts.
	Readers *admit.Gate
	// BucketReaders does the same for those that read the bucket.
	BucketReaders *admit.Gate
}

// lookUp calls read with an epoch that shows all that was committed before the
// call. Number 0 is the open epoch. A settled epoch needs no quorum.
func lookUp[T any](
	ctx context.Context, s *Service, number uint64, read func(epochs.Epoch) (T, error),
) (none T, err error) {
	if number == 0 || number >= s.Latest.OpenEpoch() {
		if _, err := s.Health.ConfirmedView(ctx); err != nil {
			return none, err
		}
	}
	return peek(ctx, s, number, read)
}

// peek is lookUp on this keeper's own copy, which may lag.
func peek[T any](ctx context.Context, s *Service, number uint64, read func(epochs.Epoch) (T, error)) (T, error) { // guard: read-own-copy
	return readInTurn(ctx, s, func(reach reach) (none T, _ error) {
		if err := reach(number); err != nil {
			return none, err
		}
		epoch, err := s.epoch(ctx, number)
		if err != nil {
			return none, err
		}
		if s.Core.InMemory(number) == nil {
			serve.Charge(ctx, serve.UnpackWork)
		}
		return read(epoch)
	})
}

func (s *Service) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return lookUp(ctx, s, r.GetEpoch(), func(e epochs.Epoch) (*pb.GetEpochResponse, error) {
		return &pb.GetEpochResponse{Epoch: e.Summary()}, nil
	})
}

func (s *Service) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	answer, err := s.GetAccounts(ctx, &pb.GetAccountsRequest{Hosts: []string{r.GetHost()}})
	if err != nil {
		return nil, err
	}
	return &pb.GetAccountResponse{Account: answer.GetAccounts()[0]}, nil
}

func (s *Service) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	hosts := slices.Clone(r.GetHosts())
	if len(hosts) == 0 || len(hosts) > protocol.MaxAccounts {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for 1 to %d accounts, not %d", protocol.MaxAccounts, len(hosts))
	}
	for i, text := range hosts {
		host, err := s.parseHost(text)
		if err != nil {
			return nil, err
		}
		hosts[i] = host
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	accounts := view.Accounts(hosts)
	if missing := slices.Index(accounts, nil); missing >= 0 {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "host %q has no account", hosts[missing])
	}
	return &pb.GetAccountsResponse{Accounts: accounts}, nil
}

// claimOf returns the claim that a host made in an epoch.
func claimOf(e epochs.Epoch, host string) (*pb.ClaimRecord, error) {
	record, err := e.Host(host)
	if err == nil && record.GetClaim() == nil {
		err = pb.Refuse(pb.Reason_REASON_NOT_FOUND, "host %q has no claim in epoch %d", host, record.GetEpoch())
	}
	return record.GetClaim(), err
}

// GetVerdict serves a final outcome from this keeper's copy, with or without
// a quorum. All else is an absence, which only a quorum read can confirm.
func (s *Service) GetVerdict(ctx context.Context, r *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	name, err := s.hostIn(ctx, r.GetEpoch(), r.GetHost())
	if err != nil {
		return nil, err
	}
	read := func(e epochs.Epoch) (*pb.GetVerdictResponse, error) {
		claim, err := claimOf(e, name)
		return &pb.GetVerdictResponse{Verdict: claim.GetVerdict(), Resolution: claim.GetResolution(), Acceptance: claim.GetAcceptance()}, err
	}
	if r.GetEpoch() != 0 {
		answer, err := peek(ctx, s, r.GetEpoch(), read)
		if err == nil && serve.CannotChange(answer) {
			return answer, nil
		}
	}
	return lookUp(ctx, s, r.GetEpoch(), read) // guard: confirm-no-verdict
}

func (s *Service) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	name, err := s.hostIn(ctx, r.GetEpoch(), r.GetHost())
	if err != nil {
		return nil, err
	}
	return lookUp(ctx, s, r.GetEpoch(), func(e epochs.Epoch) (*pb.GetHostResponse, error) {
		host, err := e.Host(name)
		return &pb.GetHostResponse{Host: host}, err
	})
}

func (s *Service) GetCommittee(ctx context.Context, r *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	round := cmp.Or(r.GetRound(), protocol.FirstRound)
	if round > protocol.SecondRound {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "round %d is neither the first nor the second", round)
	}
	name, err := s.hostIn(ctx, r.GetEpoch(), r.GetHost())
	if err != nil {
		return nil, err
	}
	return lookUp(ctx, s, r.GetEpoch(), func(e epochs.Epoch) (*pb.GetCommitteeResponse, error) {
		claim, err := claimOf(e, name) // guard: committee-needs-claim
		if err != nil {
			return nil, err
		}
		return committeeOf(e, claim, round) // guard: serve-committee
	})
}

func committeeOf(e epochs.Epoch, claim *pb.ClaimRecord, round uint32) (*pb.GetCommitteeResponse, error) {
	summary := e.Summary()
	draw := protocol.NewDraw(summary, round)
	if draw == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no second committees", summary.GetNumber())
	}
	seats, err := e.Seats()
	if err != nil {
		return nil, err
	}
	votes := claim.GetFirstVotes()
	if round == protocol.SecondRound {
		votes = claim.GetSecondVotes()
	}
	answer := &pb.GetCommitteeResponse{SealId: summary.GetSeal().GetId()}
	for i, row := range draw.Committee(seats.Table, int(claim.GetIndex())) {
		slot := &pb.Slot{Key: seats.Table.Row(int(row)).ID, Name: seats.Name(int(row))}
		if i < len(votes) {
			slot.Vote = uint32(votes[i])
		}
		answer.Slots = append(answer.Slots, slot)
	}
	return answer, nil
}
