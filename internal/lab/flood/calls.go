package flood

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const unaryType = "application/proto"

// Call is one request.
type Call struct {
	Method, Path, ContentType string
	Body                      []byte
}

// Calls returns every procedure of the schema and every other route, each about as costly as a stranger
// can make it. The open epoch must follow a settled one, and the account is that of one of its hosts.
func Calls(open *pb.Epoch, account *pb.Account) (calls []Call) {
	requests := map[protoreflect.FullName]proto.Message{}
	for _, request := range costlyRequests(open, account) {
		requests[proto.MessageName(request)] = request
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("assay.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				body, _ := proto.Marshal(requests[method.Input().FullName()]) // a procedure that is not listed gets an empty request
				calls = append(calls, post(fmt.Sprintf("/%s/%s", service.FullName(), method.Name()), body, method.IsStreamingServer()))
			}
		}
		return true
	})
	const fileContainingSymbol = 4
	question := protowire.AppendString(protowire.AppendTag(nil, fileContainingSymbol, protowire.BytesType), "assay.v1.NodeService")
	calls = append(calls, post("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", question, true))
	results := fmt.Sprintf("/v1/epochs/%d/results.", open.GetNumber()-1)
	for _, path := range []string{"/livez", "/readyz", "/metrics", "/openapi.json", "/nowhere", results + "csv", results + "jsonl"} {
		calls = append(calls, Call{Method: http.MethodGet, Path: path})
	}
	return calls
}

func post(path string, body []byte, stream bool) Call {
	if !stream {
		return Call{http.MethodPost, path, unaryType, body}
	}
	envelope := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body)))
	return Call{http.MethodPost, path, "application/connect+proto", append(envelope, body...)}
}

func costlyRequests(open *pb.Epoch, account *pb.Account) []proto.Message {
	const longestWaitMs, largestPage, proofBytes = 30_000, 1000, 20_000
	number, settled, key, name := open.GetNumber(), open.GetNumber()-1, account.GetKey(), account.GetName()
	hash, signature := make([]byte, 32), make([]byte, 64)
	score := open.GetParams().GetMinScore() + 2*account.GetWeight()
	return []proto.Message{
		&pb.WatchRequest{AfterRevision: 1 << 60, WaitMs: longestWaitMs, Host: key, Rules: protocol.HostRules},
		&pb.GetBriefsRequest{
			Round: protocol.SecondRound, Validator: key, Claims: make([]uint32, protocol.MaxVotes), WaitMs: longestWaitMs,
		},
		&pb.PostClaimRequest{Claim: &pb.Claim{
			Epoch: number, Challenge: open.GetChallenge(), Host: key, Score: score, Root: hash, Signature: signature,
		}},
		&pb.PostOpeningRequest{Opening: &pb.Opening{
			Epoch: number, SealId: hash, Host: key, Score: score, Root: hash, Signature: signature,
			Outputs: make([]byte, puzzle.Samples*puzzle.ShortSize), Proof: make([]byte, proofBytes),
		}},
		&pb.PostBallotRequest{Ballot: &pb.Ballot{
			Epoch: number, Round: protocol.FirstRound, SealId: hash, Validator: key, BriefsHash: hash, Signature: signature,
			Votes: make([]byte, protocol.MaxVotes*vote.Size),
		}},
		&pb.PostGoodbyeRequest{Goodbye: &pb.Goodbye{Epoch: number, Host: key, Signature: signature}},
		&pb.PostOrderRequest{Order: &pb.Order{
			Id: "flood", Epoch: number, Signature: signature,
			Transfers: slices.Repeat([]*pb.Transfer{{Host: key, Credit: 1}}, largestPage),
		}},
		&pb.GetAccountRequest{Host: name},
		&pb.GetAccountsRequest{Hosts: slices.Repeat([]string{name}, protocol.MaxAccounts)},
		&pb.GetVerdictRequest{Host: name},
		&pb.GetCommitteeRequest{Epoch: settled, Host: name, Round: protocol.SecondRound},
		&pb.GetHostRequest{Epoch: settled, Host: name},
		&pb.ListHostsRequest{Epoch: settled, PageSize: largestPage},
		&pb.ListHistoryRequest{Host: name, PageSize: largestPage},
		&pb.ListStatementRequest{Host: name, PageSize: largestPage},
		&pb.ProveLinesRequest{Epoch: settled, Host: key, Lines: []uint32{0}},
		&pb.ListAccountsRequest{PageSize: largestPage},
		&pb.ListFiguresRequest{Epochs: slices.Repeat([]uint64{settled}, protocol.MaxFigures)},
		&pb.SumLinesRequest{FirstEpoch: 1, LastEpoch: min(settled, protocol.MaxSummedEpochs)},
		&pb.ListOrdersRequest{PageSize: largestPage},
		&pb.GetFeedRequest{From: &pb.FeedPlace{Epoch: 1}},
		&pb.ProveWeightRequest{Epoch: settled, Host: name},
		&pb.ListWeightsRequest{Epoch: settled},
		&pb.ExportRequest{Epoch: settled},
		&pb.GetProofRequest{Facts: []uint64{0, 1, 2, 3}},
		&pb.GetPrefixRequest{Size: 1, TreeSize: 2},
	}
}
