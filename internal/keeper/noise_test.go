package keeper_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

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
		{api.NodeServiceWatchProcedure, &pb.WatchRequest{Rules: protocol.Version, Host: validator, WaitMs: -1, AfterRevision: 1 << 63}},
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
