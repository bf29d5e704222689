package keeper_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// postAllOnce opens and votes with no retry, so any refusal fails the test.
func postAllOnce(t *testing.T, c *keepertest.Cluster, e *pb.Epoch) {
	for _, h := range c.Hosts {
		get(c.Client.At(1).PostOpening(t.Context(), h.Opening(e)))
	}
	for _, h := range c.Hosts {
		get(c.Client.At(1).PostBallot(t.Context(), h.Ballot(e)))
	}
	c.Until("every claim has passed", func() bool { return int(c.Epoch().GetCounts().GetPassed()) == len(c.Hosts) })
}

func TestFloodOfForgeriesFromTheSameAddressKeepsNoHostOut(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts[0])
	ballot, opening := c.Hosts[0].Ballot(e), c.Hosts[1].Opening(e)
	ballot.GetBallot().GetSignature()[0]++
	opening.GetOpening().GetSignature()[0]++

	noisy := get(client.New(c.Network, client.Options{}))
	defer noisy.Close()
	get(noisy.GetStatus(t.Context(), new(pb.GetStatusRequest)))
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	var refused atomic.Int64
	for range 64 {
		flood.Go(func() {
			for ctx.Err() == nil {
				for _, err := range []error{failure(noisy.At(1).PostBallot(ctx, ballot)), failure(noisy.At(1).PostOpening(ctx, opening))} {
					if err == nil {
						t.Error("a forgery was accepted")
					} else if pb.ReasonOf(err) == pb.Reason_REASON_BAD_SIGNATURE {
						refused.Add(1)
					}
				}
			}
		})
	}
	defer flood.Wait()
	defer stop()
	c.Until("the flood is under way", func() bool { return refused.Load() > 256 })
	postAllOnce(t, c, e)
}

// stall sends a post that declares a body and sends only its start.
// It reports whether the keeper refused it as overload, with a time to retry.
func stall(ctx context.Context, web *http.Client, url string, start []byte, length int64) bool {
	rest, writer := io.Pipe()
	defer writer.Close()
	defer context.AfterFunc(ctx, func() { _ = writer.Close() })()
	body := io.MultiReader(bytes.NewReader(start), rest)
	request := get(http.NewRequestWithContext(ctx, http.MethodPost, url, body))
	request.ContentLength = length
	request.Header.Set("Content-Type", "application/proto")
	response, err := web.Do(request)
	if err != nil {
		return false
	}
	_ = writer.Close()
	_ = response.Body.Close()
	return response.StatusCode == http.StatusTooManyRequests && response.Header.Get("Retry-After") != ""
}

func TestRequestsThatSendNoBodyTakeNoRoomFromHosts(t *testing.T) {
	// Together they are more than a keeper waits for, so it must refuse some.
	const connections, perLane, declared = 4, 1900, 100_000
	c := keepertest.New(t, keepertest.Options{})
	e := c.Seal(c.Hosts...)
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var refused atomic.Bool
	for range connections {
		noisy, url := web(t, c, true)
		fetch(noisy, url+"/livez", "")
		for range perLane {
			for _, path := range []string{api.NodeServicePostBallotProcedure, api.NodeServicePostOpeningProcedure} {
				senders.Go(func() {
					if stall(ctx, noisy, url+path, nil, declared) {
						refused.Store(true)
					}
				})
			}
		}
	}
	c.Until("the keeper has refused one", refused.Load)
	observer, url := web(t, c, true)
	_, metrics := fetch(observer, url+"/metrics", "")
	for _, lane := range []string{"ballots", "openings"} {
		if !strings.Contains(metrics, `budget_used_ratio{lane="`+lane+`"} 0`+"\n") {
			t.Errorf("requests without a body hold room among the %s", lane)
		}
	}
	postAllOnce(t, c, e)
}

func TestClientThatFillsAllRoomWithUnfinishedBodiesKeepsNoHostOut(t *testing.T) {
	const posts, sent, declared = 1024, 128 << 10, 256 << 10
	// One connection carries these posts so slowly under the race detector that
	// the keeper's read timeout can end the first before the room is full.
	const connections = 16
	c := keepertest.New(t, keepertest.Options{})
	e := c.Seal(c.Hosts...)
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	noisy, url := web(t, c, true)
	fetch(noisy, url+"/livez", "")
	start := make([]byte, sent)
	post := func(client *http.Client) bool {
		return stall(ctx, client, url+api.NodeServicePostOpeningProcedure, start, declared)
	}
	var oldestRefused atomic.Bool
	senders.Go(func() { oldestRefused.Store(post(noisy)) })
	c.Until("the first post holds room", func() bool {
		_, metrics := fetch(noisy, url+"/metrics", "")
		return strings.Contains(metrics, `budget_used_ratio{lane="arriving requests"} 0.0`)
	})
	for i := range connections {
		client := noisy // the first post's refusal must get through a busy connection
		if i < connections-1 {
			client, _ = web(t, c, true)
			fetch(client, url+"/livez", "")
		}
		for range posts / connections {
			senders.Go(func() { post(client) })
		}
	}
	c.Until("the first post has given way", oldestRefused.Load)
	postAllOnce(t, c, e)
}

func TestOverloadIsTypedAndSparesOtherConnections(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	subscribe := func(records api.RecordServiceClient) error {
		stream := get(records.StreamFacts(ctx, new(pb.StreamFactsRequest)))
		stream.Receive()
		return stream.Err()
	}
	greedy := api.NewRecordServiceClient(web(t, c, true))
	var err error
	for held := 0; err == nil; held++ {
		if err = subscribe(greedy); held > 4000 {
			t.Fatal("subscriptions have no bound")
		}
	}
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("got %v", err)
	}
	wantRetryTime(t, get(err.(*connect.Error).Details()[0].Value()).(*pb.Refusal)) //nolint:errorlint // the client does not wrap it
	get(greedy.GetEpoch(ctx, new(pb.GetEpochRequest)))
	if err := subscribe(api.NewRecordServiceClient(web(t, c, true))); err != nil {
		t.Errorf("another connection got %v", err)
	}
}

func TestCallThatGivesWayIsToldToRetry(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	greedy := api.NewRecordServiceClient(web(t, c, true))
	var newest *connect.ServerStreamForClient[pb.StreamFactsResponse]
	for {
		stream := get(greedy.StreamFacts(ctx, new(pb.StreamFactsRequest)))
		if !stream.Receive() {
			break
		}
		newest = stream
	}
	other := get(api.NewRecordServiceClient(web(t, c, true)).StreamFacts(ctx, new(pb.StreamFactsRequest)))
	if !other.Receive() {
		t.Fatalf("another connection got %v", other.Err())
	}
	if newest.Receive() || connect.CodeOf(newest.Err()) != connect.CodeResourceExhausted {
		t.Errorf("the greedy client's newest stream got %v", newest.Err())
	}
}

func TestUnreadExportsBlockNeitherDownloadsNorOtherExports(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	c.Play()
	for range 16 {
		deaf, url := web(t, c, true)
		deaf.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		stream := get(api.NewRecordServiceClient(deaf, url).Export(ctx, &pb.ExportRequest{Epoch: 1}))
		stream.ResponseHeader() // waits for the keeper to begin
	}
	reader, url := web(t, c, true)
	if code, text := fetch(reader, url+"/v1/epochs/1/results.csv", ""); code != http.StatusOK {
		t.Errorf("a download gives %d %s", code, text)
	}
	c.Until("an export gets through", func() bool { return failure(exportOf(t, c, 1, 1)) == nil })
}

func TestOneKeyCannotFillTheLogWithCopies(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	opening := c.Hosts[0].Opening(c.Seal(c.Hosts[0]))
	var copies sync.WaitGroup
	for range 300 {
		copies.Go(func() {
			if _, err := c.Client.At(1).PostOpening(ctx, opening); err != nil && !client.Retryable(err) {
				t.Error(err)
			}
		})
	}
	copies.Wait()
	c.RunTo(2, pb.Phase_PHASE_WORK)
	batches := map[uint64]int{}
	for _, item := range get(exportOf(t, c, 1, 1)) {
		batch, openings := item.GetEntry().GetBatch(), 0
		for _, command := range batch.GetCommands() {
			if proto.Equal(command.GetOpening(), opening.GetOpening()) {
				openings++
			}
		}
		batches[batch.GetNonce()] = openings
	}
	logged := 0
	for _, openings := range batches {
		logged += openings
	}
	if logged < 1 || logged > 4 {
		t.Errorf("the opening was proposed %d times", logged)
	}
}

// FuzzAPI sends any bytes to any method of a keeper in the middle of validation.
func FuzzAPI(f *testing.F) {
	c := keepertest.New(f, keepertest.Options{})
	claim := c.Hosts[0].Claim(c.Epoch())
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts[0])
	validator := c.Hosts[0].Public()
	seeds := []struct {
		path    string
		request proto.Message
	}{
		{api.NodeServicePostClaimProcedure, claim},
		{api.NodeServicePostOpeningProcedure, c.Hosts[1].Opening(e)},
		{api.NodeServicePostBallotProcedure, c.Hosts[1].Ballot(e)},
		{api.NodeServicePostOrderProcedure, &pb.PostOrderRequest{Order: c.Operator.Order(&pb.Order{Id: "a", Epoch: 1, Params: e.GetParams()})}},
		{api.NodeServiceWatchProcedure, &pb.WatchRequest{Rules: protocol.Version, Host: validator, WaitMs: -1, AfterRevision: 1 << 63}},
		{api.NodeServiceGetBriefsProcedure, &pb.GetBriefsRequest{Epoch: 1, Round: 1, Validator: validator, Claims: []uint32{0, 3}}},
		{api.NodeServiceGetOutputsProcedure, &pb.GetOutputsRequest{Epoch: 1, Claim: 1<<32 - 1}},
		{api.NodeServiceGetProgressProcedure, &pb.GetProgressRequest{Epoch: 1}},
		{api.RecordServiceGetEpochProcedure, &pb.GetEpochRequest{Epoch: 1<<64 - 1}},
		{api.RecordServiceGetAccountProcedure, &pb.GetAccountRequest{Host: "host-1"}},
		{api.RecordServiceGetVerdictProcedure, &pb.GetVerdictRequest{Epoch: 1, Host: "host-1"}},
		{api.RecordServiceGetCommitteeProcedure, &pb.GetCommitteeRequest{Host: "host-1", Round: 2}},
		{api.RecordServiceGetHostProcedure, &pb.GetHostRequest{Host: "host-1"}},
		{api.RecordServiceListHostsProcedure, &pb.ListHostsRequest{PageSize: 1<<32 - 1}},
		{api.RecordServiceListHistoryProcedure, &pb.ListHistoryRequest{Host: "host-1", PageToken: "18446744073709551615"}},
		{api.AdminServiceVouchProcedure, &pb.VouchRequest{Signature: validator}},
	}
	for method, seed := range seeds {
		f.Add(uint8(method), get(proto.Marshal(seed.request)))
	}
	client, url := web(f, c, true)
	f.Fuzz(func(t *testing.T, method uint8, body []byte) {
		path := seeds[int(method)%len(seeds)].path
		request := get(http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, bytes.NewReader(body)))
		request.Header.Set("Content-Type", "application/proto")
		request.Header.Set("Connect-Timeout-Ms", "100") // cuts long polls short
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if text := get(io.ReadAll(response.Body)); response.StatusCode >= 500 && response.StatusCode != http.StatusGatewayTimeout {
			t.Errorf("%s gives %d %s", path, response.StatusCode, text)
		}
	})
}
