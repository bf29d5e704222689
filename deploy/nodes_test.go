package deploy

import (
	"context"
	"encoding/hex"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/host/monitor"
	"kestrelgrid.example/assay/internal/inspect/auditor"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// node is a running keeper, relay or host, as Prometheus knows it.
type node struct {
	job, url string
	web      *http.Client
	// stop ends a relay or a host.
	stop func()
}

func secureNode(job, address string, authorityPEM []byte) *node {
	transport := &http.Transport{TLSClientConfig: get(pki.ClientConfig(authorityPEM))}
	return &node{job: job, url: "https://" + address, web: &http.Client{Transport: transport}}
}

// fetch returns a page of a node, with a status of 0 if it is down.
func (n *node) fetch(path string) (status int, text string) {
	response, err := n.web.Get(n.url + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	return response.StatusCode, string(get(io.ReadAll(response.Body)))
}

func (n *node) metrics() string {
	_, text := n.fetch("/metrics")
	return text
}

// network is real keepers, and the relays and hosts that a test adds.
type network struct {
	*keepertest.Cluster
	t *testing.T
	// nodes has the keepers first, in order of ID.
	nodes []*node
	// relays is the list that addRelay made.
	relays *pb.RelayList
}

func newNetwork(t *testing.T, options keepertest.Options) *network {
	n := &network{Cluster: keepertest.New(t, options), t: t}
	for _, k := range n.Network.GetKeepers() {
		n.nodes = append(n.nodes, secureNode("assay-keeper", k.GetAddress(), n.Authority.CertPEM))
	}
	n.awaitKeepers()
	return n
}

// awaitKeepers waits until each keeper that runs is ready and holds its share, unless it has been removed.
func (n *network) awaitKeepers() {
	for _, k := range n.nodes[:len(n.Network.GetKeepers())] {
		n.Until("the keeper is well", func() bool {
			served := k.metrics()
			is := func(name string) bool { return strings.Contains(served, "\nassay_keeper_"+name+" 1\n") }
			return served == "" || is("removed") || is("ready") && is("holds_share")
		})
	}
}

// add runs a node until it is stopped, or the test ends.
func (n *network) add(added *node, run func(context.Context) error) *node {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- run(ctx) }()
	added.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			n.t.Error(err)
		}
	})
	n.t.Cleanup(added.stop)
	n.nodes = append(n.nodes, added)
	return added
}

func (n *network) logger() *slog.Logger { return slog.New(slog.NewTextHandler(n.t.Output(), nil)) }

// addRelay starts the network's one relay, and returns once it is ready.
func (n *network) addRelay() *node {
	listener, file := get(net.Listen("tcp", "127.0.0.1:0")), proto.CloneOf(n.Network)
	address := listener.Addr().String()
	change := operator.RelayChange{Add: []string{address}, Authority: n.Authority, Layout: n.Layout}
	file.Relays = get(n.AsOperator().ChangeRelays(n.t.Context(), change))
	n.relays = file.GetRelays()
	// The limit covers the whole process, and so the heap of every test that runs beside this one.
	r := get(relay.Open(relay.Config{Network: file, Keys: n.Layout.Relay(1), Memory: 4 * serve.MinMemory, Logger: n.logger()}))
	added := n.add(secureNode("assay-relay", address, n.Authority.CertPEM), func(ctx context.Context) error { return r.Run(ctx, listener) })
	n.Until("the relay is ready", func() bool {
		status, _ := added.fetch("/readyz")
		return status == http.StatusOK
	})
	return added
}

// addHost starts a host with one core and the key of one of the cluster's. A nil api is the keepers'.
func (n *network) addHost(key int, plan host.Plan, api host.API, adjust ...func(*host.Config)) *node {
	if api == nil {
		api = n.Client
	}
	config := host.Config{
		Network: n.Operator.Network, Seals: host.NewSeals(n.Network), Key: n.Hosts[key].Key, API: api,
		Plan: func(uint64) host.Plan { return plan }, Pool: host.NewPool(1), Log: n.logger(),
	}
	for _, f := range adjust {
		f(&config)
	}
	h := host.New(config)
	watcher := monitor.New(h)
	server := httptest.NewServer(watcher.Handler())
	return n.add(&node{job: "assay-host", url: server.URL, web: server.Client()}, func(ctx context.Context) error {
		defer server.Close()
		var watching sync.WaitGroup
		defer watching.Wait()
		watching.Go(func() { watcher.Progress(ctx, n.Client, hex.EncodeToString(n.Hosts[key].Public()), n.logger()) })
		return h.Run(ctx)
	})
}

// addAuditor starts an auditor in a folder.
func (n *network) addAuditor(dir string) *node {
	return n.addMatchingAuditor(dir, "")
}

func (n *network) addMatchingAuditor(dir, deposits string) *node {
	a := get(auditor.Open(n.Client, get(disk.OS(dir)), n.logger()))
	a.Deposits = deposits
	server := httptest.NewServer(a.Handler())
	return n.add(&node{job: "assay-auditor", url: server.URL, web: server.Client()}, func(ctx context.Context) error {
		defer server.Close()
		a.Run(ctx)
		return nil
	})
}
