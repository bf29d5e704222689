package relay_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func TestARelayLetsCachesKeepNoAnswerAboutAName(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 1)
	n.Play()
	for host, want := range map[string]string{"host-0": "no-store", fmt.Sprintf("%x", n.Hosts[0].Public()): "immutable"} {
		query := url.Values{
			"network": {fmt.Sprintf("%x", protocol.NetworkID(n.Network))}, "encoding": {"json"}, "message": {fmt.Sprintf(`{"epoch":1,"host":%q}`, host)},
		}
		target := "https://" + n.address(1) + api.RecordServiceGetVerdictProcedure + "?" + query.Encode()
		response, err := n.browser().Do(get(http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)))
		get(0, err)
		get(0, response.Body.Close())
		if got := response.Header.Get("Cache-Control"); response.StatusCode != http.StatusOK || !strings.Contains(got, want) {
			t.Errorf("the verdict of %s has status %d and %q", host, response.StatusCode, got)
		}
	}
}

func TestARelayFetchesModulesPastTheProxyOfItsEnvironment(t *testing.T) {
	t.Parallel()
	const proxy, private = "http://proxy.invalid:3128", "keepers.invalid"
	// Go reads the variable once for each process.
	if os.Getenv("HTTPS_PROXY") != proxy {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = []string{"HTTPS_PROXY=" + proxy}
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	n, module, listener := newNetwork(t, keepertest.Options{}, 0), wasmtest.Mix(), listen()
	n.UseModule(module)
	n.changeRelays(operator.RelayChange{Add: []string{listener.Addr().String()}})
	// No proxy is used for a loopback address.
	file := n.file()
	loopback := file.GetKeepers()[0].GetAddress()
	file.Keepers[0].Address = private + ":1"
	id := n.startRelay(listener, relay.Config{Network: file, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, private) {
			return nil, fmt.Errorf("%s refuses private addresses", address)
		}
		return new(net.Dialer).DialContext(ctx, kind, loopback)
	}})
	plain := api.NewRecordServiceClient(n.browser(), "https://"+n.address(id))
	if _, err := plain.GetModule(t.Context(), &pb.GetModuleRequest{Puzzle: puzzle.ModuleKind(module)}); err != nil {
		t.Error(err)
	}
}

// thinConn brings at most 100 kB a second.
type thinConn struct{ net.Conn }

func (c thinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 4096)])
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

func TestAPageThatTakesSecondsPassesAThinLink(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n, order := newNetwork(t, keepertest.Options{}, 0), &pb.Order{Id: strings.Repeat("x", 100), Epoch: 1}
	for i := range uint64(2000) {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), i))
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: key[ed25519.SeedSize:], Credit: 1})
	}
	get(n.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: n.Operator.Order(order)}))
	n.Play()
	id := n.addRelayAt(listen(), relay.Config{Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, kind, address)
		if err != nil {
			return nil, err
		}
		return thinConn{conn}, nil
	}})
	page := get(n.connect(n.file(), n.address(id), false).GetFeed(t.Context(), &pb.GetFeedRequest{From: &pb.FeedPlace{Epoch: 1}}))
	if len(page) < len(order.GetTransfers()) {
		t.Errorf("the page has %d items", len(page))
	}
}

func TestAHungBucketHoldsUpOnlyTheLookUpsThatNeedIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const readers = 64
	store := new(buckettest.Server)
	n := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		config.KeepOpenings, config.Bucket = 1, keeper.BucketConfig{Bucket: store.Open(t, "epochs"), Claim: backup.Claim}
	}}, 1)
	for range 3 {
		n.Play()
	}
	folder := get(n.Disk(1).Sub(setup.ArchiveFolder))
	n.Until("epoch 1 has left the disk", func() bool {
		return shelf.New(folder, nil).InBucket(archive.File{Epoch: 1, Part: archive.Index})
	})
	store.Fail(buckettest.Hung)
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	plain := api.NewRecordServiceClient(n.browser(), "https://"+n.address(1))
	for range readers {
		reading.Go(func() { _, _ = plain.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}) })
		reading.Go(func() { _, _ = plain.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1}) })
	}
	n.Until("the readers fill a window of their own", func() bool {
		_, metrics := n.fetch(n.address(1), "/metrics")
		_, after, _ := strings.Cut(metrics, `questions_total{kind="fetches"}`)
		var sent int
		_, err := fmt.Sscan(after, &sent)
		return err == nil && sent >= readers
	})
	reader := n.connect(n.file(), n.address(1), false)
	get(reader.GetAccount(ctx, &pb.GetAccountRequest{Host: "host-0"}))
	get(reader.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 3, Host: "host-0"}))
	get(reader.ListStatement(ctx, &pb.ListStatementRequest{Host: "host-0", FirstEpoch: 3}))
}
