package keeper

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/reads"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// These look-ups can be made as of one entry, so that a client can compare keepers' answers while the record changes.

func (s recordService) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetEpoch)
}

func (s recordService) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetAccount)
}

func (s recordService) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetAccounts)
}

func (s recordService) GetVerdict(ctx context.Context, r *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetVerdict)
}

func (s recordService) GetCommittee(ctx context.Context, r *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetCommittee)
}

func (s recordService) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetHost)
}

func (s recordService) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	return reads.Dated(ctx, r, s.Service.ListHosts)
}

func (s recordService) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return reads.Dated(ctx, r, s.Service.ListHistory)
}

func (s recordService) ListStatement(ctx context.Context, r *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	return reads.Dated(ctx, r, s.Service.ListStatement)
}

func (s recordService) ListFigures(ctx context.Context, r *pb.ListFiguresRequest) (*pb.ListFiguresResponse, error) {
	return reads.Dated(ctx, r, s.Service.ListFigures)
}

func (s recordService) ListOrders(ctx context.Context, r *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	return reads.Dated(ctx, r, s.Service.ListOrders)
}

func (s operatorService) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return reads.Dated(ctx, r, s.Service.GetSettings)
}

func (s operatorService) ListAccounts(ctx context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	return reads.Dated(ctx, r, s.reads.ListAccounts)
}
