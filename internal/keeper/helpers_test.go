package keeper_test

import (
	"io"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// get returns a call's answer. An error panics, which fails the test at that line.
func get[T any](answer T, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
}

func failure[T any](_ T, err error) error { return err }

func wantReason(t *testing.T, want pb.Reason, err error) {
	t.Helper()
	if got := pb.ReasonOf(err); got != want {
		t.Errorf("got %v (%v), want %v", got, err, want)
	}
}

func wantEqual(t *testing.T, got, want proto.Message) {
	t.Helper()
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// web returns a plain HTTP client with a connection of its own, and keeper 1's URL.
func web(tb testing.TB, c *keepertest.Cluster, http2 bool) (*http.Client, string) {
	transport := &http.Transport{TLSClientConfig: get(pki.ClientConfig([]byte(c.Network.GetCaPem()))), ForceAttemptHTTP2: http2}
	tb.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}, urlOf(c, 1)
}

// urlOf returns the URL of one of the first keepers.
func urlOf(c *keepertest.Cluster, keeper uint64) string {
	return "https://" + c.Network.GetKeepers()[keeper-1].GetAddress()
}

func wantMetric(t *testing.T, c *keepertest.Cluster, keeper uint64, line string) {
	t.Helper()
	client, _ := web(t, c, true)
	if _, text := fetch(client, urlOf(c, keeper)+"/metrics", ""); !strings.Contains(text, "\n"+line+"\n") {
		t.Errorf("keeper %d's metrics lack %q", keeper, line)
	}
}

// fetch makes a GET request, or a POST if there is a JSON body.
func fetch(client *http.Client, url, body string) (code int, text string) {
	request := get(http.NewRequest(http.MethodGet, url, strings.NewReader(body)))
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(answer)
}

func exportOf(t *testing.T, c *keepertest.Cluster, keeper, epoch uint64) (items []*pb.ExportResponse, _ error) {
	for item, err := range c.Client.At(keeper).Export(t.Context(), epoch) {
		if err != nil {
			return items, err
		}
		items = append(items, item)
	}
	return items, nil
}

// awaitExport asks again while the keeper is unavailable, as it is when a busy machine makes it lag.
// One that serves, and lacks the epoch's openings, gets no more time.
func awaitExport(t *testing.T, c *keepertest.Cluster, keeper, epoch uint64) (items []*pb.ExportResponse) {
	var err error
	c.Until("the keeper is available", func() bool {
		items, err = exportOf(t, c, keeper, epoch)
		return pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || strings.Contains(err.Error(), "it can be exported without")
	})
	return get(items, err)
}

func underRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func verdictOf(t *testing.T, c *keepertest.Cluster, keeper, epoch uint64) (*pb.Fact, error) {
	answer, err := c.Client.At(keeper).GetVerdict(t.Context(), &pb.GetVerdictRequest{Epoch: epoch, Host: "host-0"})
	return answer.GetVerdict(), err
}

// awaitVerdict returns host-0's verdict once the spot check has allowed it.
func awaitVerdict(t *testing.T, c *keepertest.Cluster, keeper, epoch uint64) (verdict *pb.Fact) {
	c.Until("host-0 has a verdict", func() bool {
		verdict, _ = verdictOf(t, c, keeper, epoch)
		return verdict != nil
	})
	return verdict
}
