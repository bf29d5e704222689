package envelope

import (
	"context"

	"connectrpc.com/connect"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// Caller makes any call that can be a question. Its methods are those of the API's services, for a client or a server.
type Caller func(ctx context.Context, procedure string, request, response proto.Message) error

func call[R any, P interface {
	*R
	proto.Message
}](ctx context.Context, c Caller, procedure string, request proto.Message) (P, error) {
	response := P(new(R))
	if err := c(ctx, procedure, request, response); err != nil {
		return nil, err
	}
	return response, nil
}

// Watch is part of NodeService.
func (c Caller) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	return call[pb.WatchResponse](ctx, c, api.NodeServiceWatchProcedure, r)
}

// PostClaim is part of NodeService.
func (c Caller) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return call[pb.PostClaimResponse](ctx, c, api.NodeServicePostClaimProcedure, r)
}

// PostOpening is part of NodeService.
func (c Caller) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return call[pb.PostOpeningResponse](ctx, c, api.NodeServicePostOpeningProcedure, r)
}

// PostBallot is part of NodeService.
func (c Caller) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return call[pb.PostBallotResponse](ctx, c, api.NodeServicePostBallotProcedure, r)
}

// PostGoodbye is part of NodeService.
func (c Caller) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	return call[pb.PostGoodbyeResponse](ctx, c, api.NodeServicePostGoodbyeProcedure, r)
}

// PostInstruction is part of NodeService.
func (c Caller) PostInstruction(ctx context.Context, r *pb.PostInstructionRequest) (*pb.PostInstructionResponse, error) {
	return call[pb.PostInstructionResponse](ctx, c, api.NodeServicePostInstructionProcedure, r)
}

// PostEnrolment is part of NodeService.
func (c Caller) PostEnrolment(ctx context.Context, r *pb.PostEnrolmentRequest) (*pb.PostEnrolmentResponse, error) {
	return call[pb.PostEnrolmentResponse](ctx, c, api.NodeServicePostEnrolmentProcedure, r)
}

// PostOrder is part of NodeService.
func (c Caller) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	return call[pb.PostOrderResponse](ctx, c, api.NodeServicePostOrderProcedure, r)
}

// GetBriefs is part of NodeService.
func (c Caller) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return call[pb.GetBriefsResponse](ctx, c, api.NodeServiceGetBriefsProcedure, r)
}

// GetProgress is part of NodeService.
func (c Caller) GetProgress(ctx context.Context, r *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	return call[pb.GetProgressResponse](ctx, c, api.NodeServiceGetProgressProcedure, r)
}

// GetStatus is part of RecordService.
func (c Caller) GetStatus(ctx context.Context, r *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return call[pb.GetStatusResponse](ctx, c, api.RecordServiceGetStatusProcedure, r)
}

// GetEpoch is part of RecordService.
func (c Caller) GetEpoch(ctx context.Context, r *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	return call[pb.GetEpochResponse](ctx, c, api.RecordServiceGetEpochProcedure, r)
}

// GetAccount is part of RecordService.
func (c Caller) GetAccount(ctx context.Context, r *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	return call[pb.GetAccountResponse](ctx, c, api.RecordServiceGetAccountProcedure, r)
}

// GetAccounts is part of RecordService.
func (c Caller) GetAccounts(ctx context.Context, r *pb.GetAccountsRequest) (*pb.GetAccountsResponse, error) {
	return call[pb.GetAccountsResponse](ctx, c, api.RecordServiceGetAccountsProcedure, r)
}

// GetVerdict is part of RecordService.
func (c Caller) GetVerdict(ctx context.Context, r *pb.GetVerdictRequest) (*pb.GetVerdictResponse, error) {
	return call[pb.GetVerdictResponse](ctx, c, api.RecordServiceGetVerdictProcedure, r)
}

// GetCommittee is part of RecordService.
func (c Caller) GetCommittee(ctx context.Context, r *pb.GetCommitteeRequest) (*pb.GetCommitteeResponse, error) {
	return call[pb.GetCommitteeResponse](ctx, c, api.RecordServiceGetCommitteeProcedure, r)
}

// GetHost is part of RecordService.
func (c Caller) GetHost(ctx context.Context, r *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return call[pb.GetHostResponse](ctx, c, api.RecordServiceGetHostProcedure, r)
}

// ListHosts is part of RecordService.
func (c Caller) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	return call[pb.ListHostsResponse](ctx, c, api.RecordServiceListHostsProcedure, r)
}

// ListHistory is part of RecordService.
func (c Caller) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return call[pb.ListHistoryResponse](ctx, c, api.RecordServiceListHistoryProcedure, r)
}

// GetModule is part of RecordService. It is too large to be a question, so a relay answers it from its own copy.
func (c Caller) GetModule(ctx context.Context, r *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	return call[pb.GetModuleResponse](ctx, c, api.RecordServiceGetModuleProcedure, r)
}

// ListStatement is part of RecordService.
func (c Caller) ListStatement(ctx context.Context, r *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	return call[pb.ListStatementResponse](ctx, c, api.RecordServiceListStatementProcedure, r)
}

// ListFigures is part of RecordService.
func (c Caller) ListFigures(ctx context.Context, r *pb.ListFiguresRequest) (*pb.ListFiguresResponse, error) {
	return call[pb.ListFiguresResponse](ctx, c, api.RecordServiceListFiguresProcedure, r)
}

// SumLines is part of RecordService.
func (c Caller) SumLines(ctx context.Context, r *pb.SumLinesRequest) (*pb.SumLinesResponse, error) {
	return call[pb.SumLinesResponse](ctx, c, api.RecordServiceSumLinesProcedure, r)
}

// ListOrders is part of RecordService.
func (c Caller) ListOrders(ctx context.Context, r *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	return call[pb.ListOrdersResponse](ctx, c, api.RecordServiceListOrdersProcedure, r)
}

// GetFeed is part of ProofService.
func (c Caller) GetFeed(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	return call[pb.GetFeedResponse](ctx, c, api.ProofServiceGetFeedProcedure, r)
}

// ProveLines is part of ProofService.
func (c Caller) ProveLines(ctx context.Context, r *pb.ProveLinesRequest) (*pb.ProveLinesResponse, error) {
	return call[pb.ProveLinesResponse](ctx, c, api.ProofServiceProveLinesProcedure, r)
}

// ProveWeight is part of ProofService.
func (c Caller) ProveWeight(ctx context.Context, r *pb.ProveWeightRequest) (*pb.ProveWeightResponse, error) {
	return call[pb.ProveWeightResponse](ctx, c, api.ProofServiceProveWeightProcedure, r)
}

// ListWeights is part of ProofService.
func (c Caller) ListWeights(ctx context.Context, r *pb.ListWeightsRequest) (*pb.ListWeightsResponse, error) {
	return call[pb.ListWeightsResponse](ctx, c, api.ProofServiceListWeightsProcedure, r)
}

// GetProof is part of ProofService.
func (c Caller) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	return call[pb.GetProofResponse](ctx, c, api.ProofServiceGetProofProcedure, r)
}

// GetHead is part of ProofService.
func (c Caller) GetHead(ctx context.Context, r *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return call[pb.GetHeadResponse](ctx, c, api.ProofServiceGetHeadProcedure, r)
}

// GetPrefix is part of ProofService.
func (c Caller) GetPrefix(ctx context.Context, r *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	return call[pb.GetPrefixResponse](ctx, c, api.ProofServiceGetPrefixProcedure, r)
}

// GetSettings is part of OperatorService.
func (c Caller) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return call[pb.GetSettingsResponse](ctx, c, api.OperatorServiceGetSettingsProcedure, r)
}

// ListAccounts is part of OperatorService.
func (c Caller) ListAccounts(ctx context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	return call[pb.ListAccountsResponse](ctx, c, api.OperatorServiceListAccountsProcedure, r)
}

// NextFacts returns the next message of StreamFacts. It is empty if no fact is made within FactsWait.
func (c Caller) NextFacts(ctx context.Context, r *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	return call[pb.StreamFactsResponse](ctx, c, api.RecordServiceStreamFactsProcedure, r)
}

// ClientOptions bound what a server can make a Connect client read, unpack and decode.
func ClientOptions(maxBytes int) connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxBytes), connect.WithCodec(bounded.Codec{Room: bounded.Answer}),
	)
}
