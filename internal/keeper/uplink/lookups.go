package uplink

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// lookUpFunc answers an encoded request.
type lookUpFunc func(ctx context.Context, request []byte) (proto.Message, error)

func decoding[Q any, P interface {
	*Q
	proto.Message
}, R proto.Message](handle func(context.Context, P) (R, error)) lookUpFunc {
	return func(ctx context.Context, data []byte) (proto.Message, error) {
		request := P(new(Q))
		if err := decodeRequest(data, request); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
}

// lookUpsByProcedure returns the handler of each question that is answered by itself.
func (s *Service) lookUpsByProcedure() map[string]lookUpFunc {
	node, record, proofs, operator := s.Polls, s.Record, s.Proofs, s.Operator
	briefsAtOnce := func(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
		r.WaitMs = 0
		return node.GetBriefs(ctx, r)
	}
	watchAtOnce := func(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
		r.AfterRevision = 0
		return node.Watch(ctx, r)
	}
	return map[string]lookUpFunc{
		api.NodeServiceWatchProcedure:            decoding(watchAtOnce),
		api.NodeServiceGetBriefsProcedure:        decoding(briefsAtOnce),
		api.NodeServiceGetProgressProcedure:      decoding(node.GetProgress),
		api.NodeServicePostOrderProcedure:        decoding(s.Posts.PostOrder),
		api.RecordServiceGetStatusProcedure:      decoding(record.GetStatus),
		api.RecordServiceGetEpochProcedure:       decoding(record.GetEpoch),
		api.RecordServiceGetAccountProcedure:     decoding(record.GetAccount),
		api.RecordServiceGetAccountsProcedure:    decoding(record.GetAccounts),
		api.RecordServiceGetVerdictProcedure:     decoding(record.GetVerdict),
		api.RecordServiceGetCommitteeProcedure:   decoding(record.GetCommittee),
		api.RecordServiceGetHostProcedure:        decoding(record.GetHost),
		api.RecordServiceListHostsProcedure:      decoding(record.ListHosts),
		api.RecordServiceListStatementProcedure:  decoding(record.ListStatement),
		api.RecordServiceListHistoryProcedure:    decoding(record.ListHistory),
		api.RecordServiceListFiguresProcedure:    decoding(record.ListFigures),
		api.RecordServiceSumLinesProcedure:       decoding(record.SumLines),
		api.RecordServiceListOrdersProcedure:     decoding(record.ListOrders),
		api.RecordServiceStreamFactsProcedure:    decoding(s.NextFacts),
		api.ProofServiceGetProofProcedure:        decoding(proofs.GetProof),
		api.ProofServiceGetHeadProcedure:         decoding(proofs.GetHead),
		api.ProofServiceProveLinesProcedure:      decoding(proofs.ProveLines),
		api.ProofServiceGetFeedProcedure:         decoding(proofs.GetFeed),
		api.ProofServiceProveWeightProcedure:     decoding(proofs.ProveWeight),
		api.ProofServiceListWeightsProcedure:     decoding(proofs.ListWeights),
		api.ProofServiceGetPrefixProcedure:       decoding(proofs.GetPrefix),
		api.OperatorServiceGetSettingsProcedure:  decoding(operator.GetSettings),
		api.OperatorServiceListAccountsProcedure: decoding(operator.ListAccounts),
	}
}
