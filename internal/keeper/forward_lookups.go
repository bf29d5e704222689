package keeper

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// factsPerAnswer is more than a stream's message holds, since each answer costs a round trip.
const factsPerAnswer = 8 * factsPerMessage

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
func (k *Keeper) lookUpsByProcedure() map[string]lookUpFunc {
	node, record, operator := nodeService{k}, recordService{k}, operatorService{k}
	briefsAtOnce := func(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
		r.WaitMs = 0
		return node.GetBriefs(ctx, r)
	}
	return map[string]lookUpFunc{
		api.NodeServiceGetBriefsProcedure:        decoding(briefsAtOnce),
		api.NodeServiceGetProgressProcedure:      decoding(node.GetProgress),
		api.RecordServiceGetStatusProcedure:      decoding(record.GetStatus),
		api.RecordServiceGetEpochProcedure:       decoding(record.GetEpoch),
		api.RecordServiceGetAccountProcedure:     decoding(record.GetAccount),
		api.RecordServiceGetAccountsProcedure:    decoding(record.GetAccounts),
		api.RecordServiceGetVerdictProcedure:     decoding(record.GetVerdict),
		api.RecordServiceGetCommitteeProcedure:   decoding(record.GetCommittee),
		api.RecordServiceGetHostProcedure:        decoding(record.GetHost),
		api.RecordServiceListHostsProcedure:      decoding(record.ListHosts),
		api.RecordServiceListHistoryProcedure:    decoding(record.ListHistory),
		api.RecordServiceStreamFactsProcedure:    decoding(k.nextFacts),
		api.ProofServiceGetProofProcedure:        decoding(proofService{k}.GetProof),
		api.ProofServiceGetHeadProcedure:         decoding(proofService{k}.GetHead),
		api.ProofServiceGetPrefixProcedure:       decoding(proofService{k}.GetPrefix),
		api.OperatorServiceGetSettingsProcedure:  decoding(operator.GetSettings),
		api.OperatorServiceListAccountsProcedure: decoding(operator.ListAccounts),
	}
}

// nextFacts is one message of StreamFacts. It is empty if there is no fact at the cursor yet.
func (k *Keeper) nextFacts(ctx context.Context, r *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	answer := new(pb.StreamFactsResponse)
	if err := k.checkCursor(ctx, r.GetCursor()); err != nil {
		return nil, err
	}
	for cursor := r.GetCursor(); cursor < k.announced.Load().facts && len(answer.GetFacts()) < factsPerAnswer; {
		facts, err := k.factsFrom(ctx, cursor)
		if err != nil {
			return nil, err
		}
		answer.Facts = append(answer.Facts, facts...)
		cursor += uint64(len(facts))
	}
	return answer, nil
}
