package client

import (
	"context"
	"net"
	"runtime"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// These benchmarks use TCP, and their figures include the mock keeper's end.

// newHosts returns a function that makes a client of five keepers, and has it make the calls of a host.
func newHosts(b *testing.B) func() *Client {
	network, mocks := startMocks(b, 5)
	addresses := map[string]string{}
	for _, m := range mocks {
		listener := must[net.Listener](b)(net.Listen("tcp", "127.0.0.1:0"))
		addresses[m.address()] = listener.Addr().String()
		go func() { _ = m.server.ServeTLS(listener, "", "") }()
	}
	dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, kind, addresses[address])
	}
	return func() *Client {
		c := must[*Client](b)(New(network, Options{Dial: dial}))
		must[*pb.WatchResponse](b)(c.Watch(b.Context(), new(pb.WatchRequest)))
		must[*pb.PostClaimResponse](b)(c.PostClaim(b.Context(), new(pb.PostClaimRequest)))
		return c
	}
}

func BenchmarkCall(b *testing.B) { inEachProtocol(b, benchmarkCall) }
func BenchmarkHost(b *testing.B) { inEachProtocol(b, benchmarkHost) }

func inEachProtocol(b *testing.B, benchmark func(*testing.B)) {
	for _, protocol := range mockProtocols {
		b.Run(protocol, benchmark)
	}
}

func benchmarkCall(b *testing.B) {
	c := newHosts(b)()
	b.ReportAllocs()
	for b.Loop() {
		must[*pb.PostClaimResponse](b)(c.PostClaim(b.Context(), new(pb.PostClaimRequest)))
	}
}

func benchmarkHost(b *testing.B) {
	liveBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	newHost, before := newHosts(b), liveBytes()
	var hosts []*Client
	b.ReportAllocs()
	for b.Loop() {
		hosts = append(hosts, newHost())
	}
	b.ReportMetric((liveBytes()-before)/float64(len(hosts)), "live-B/op")
	for _, c := range hosts {
		c.Close()
	}
}
