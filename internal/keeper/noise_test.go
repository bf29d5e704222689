package keeper_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/testmode"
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

func TestUnfinishedBodiesFromTheSameAddressKeepNoHostOut(t *testing.T) {
	testmode.Full(t)
	for name, flood := range map[string]struct{ connections, posts, sent, declared int }{
		"no body":     {4, 1900, 0, 100_000},
		"half a body": {16, 32, 50_000, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			// The posts ask for more room than this memory has, so the keeper must refuse some.
			c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { config.Memory = serve.MinMemory }})
			e := c.Seal(c.Hosts...)
			ctx, stop := context.WithCancel(t.Context())
			var senders sync.WaitGroup
			defer senders.Wait()
			defer stop()
			var refused atomic.Bool
			start := make([]byte, flood.sent)
			for range flood.connections {
				noisy, url := web(t, c, true)
				// Otherwise posts may each dial, and thousands of connections displace the hosts' idle one, as docs/limits.md says.
				noisy.Transport.(*http.Transport).MaxConnsPerHost = 1
				fetch(noisy, url+"/livez", "")
				for range flood.posts {
					for _, path := range []string{api.NodeServicePostBallotProcedure, api.NodeServicePostOpeningProcedure} {
						senders.Go(func() {
							if stall(ctx, noisy, url+path, start, int64(flood.declared)) {
								refused.Store(true)
							}
						})
					}
				}
			}
			c.Until("the keeper has refused one", refused.Load)
			postAllOnce(t, c, e)
		})
	}
}

func TestOverloadIsTypedAndSparesOtherConnections(t *testing.T) {
	testmode.Full(t)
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
	refusal := get(err.(*connect.Error).Details()[0].Value()).(*pb.Refusal) //nolint:errorlint // the client does not wrap it
	if refusal.GetReason() != pb.Reason_REASON_OVERLOADED || refusal.GetRetryAfterMs() <= 0 {
		t.Errorf("the refusal is %v", refusal)
	}
	get(greedy.GetEpoch(ctx, new(pb.GetEpochRequest)))
	if err := subscribe(api.NewRecordServiceClient(web(t, c, true))); err != nil {
		t.Errorf("another connection got %v", err)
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
	testmode.Full(t)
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
			if bytes.Equal(command.GetOpening().GetSignature(), opening.GetOpening().GetSignature()) {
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
		{api.NodeServiceWatchProcedure, &pb.WatchRequest{Rules: protocol.HostRules, Host: validator, WaitMs: -1, AfterRevision: 1 << 63}},
		{api.NodeServiceGetBriefsProcedure, &pb.GetBriefsRequest{Epoch: 1, Round: 1, Validator: validator, Claims: []uint32{0, 3}}},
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
