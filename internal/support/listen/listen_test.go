package listen

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// start serves until the test ends, with timeouts that play no part in it.
func start(t *testing.T, server *http.Server, limit int64) (address string) {
	plain := must(net.Listen("tcp", "127.0.0.1:0"))
	server.ReadTimeout, server.IdleTimeout = time.Hour, time.Hour
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := Serve(t.Context(), server, plain, Limit(limit)); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(serving.Wait)
	return plain.Addr().String()
}

func dial(t *testing.T, address string) net.Conn {
	conn := must(net.Dial("tcp", address))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func get(url string) error {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestIdleConnectionsGiveWayAndBusyOnesDoNot(t *testing.T) {
	const limit = 4
	arrived, finish := make(chan struct{}), make(chan struct{})
	address := start(t, &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/long" {
			close(arrived)
			<-finish
		}
	})}, limit)
	long := make(chan error)
	go func() { long <- get("http://" + address + "/long") }()
	<-arrived
	var idle []net.Conn
	for range 10 * limit {
		idle = append(idle, dial(t, address))
	}
	for i, conn := range idle[:len(idle)-limit+1] {
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("idle connection %d ended with %v", i, err)
		}
	}
	if err := get("http://" + address); err != nil {
		t.Errorf("a new client got %v", err)
	}
	close(finish)
	if err := <-long; err != nil {
		t.Errorf("the call under way got %v", err)
	}
}

// deaf is a client's connection that sends its TLS greeting, and then waits for the test to end.
type deaf struct {
	net.Conn
	answered func()
	end      context.Context
}

func (d deaf) Read(p []byte) (int, error) {
	_, _ = d.Conn.Read(p)
	d.answered()
	<-d.end.Done()
	return 0, io.EOF
}

func TestClientsThatStallTheirHandshakesHoldUpNoOther(t *testing.T) {
	config := must(pki.SharedConfig("secret"))
	address := start(t, &http.Server{Handler: http.NotFoundHandler(), TLSConfig: config}, 1000)
	var stalled sync.WaitGroup
	for range 2 * runtime.GOMAXPROCS(0) {
		must(dial(t, address).Write([]byte{22, 3, 1})) // the start of a greeting
		stalled.Add(1)
		conn := tls.Client(deaf{dial(t, address), sync.OnceFunc(stalled.Done), t.Context()}, config)
		go func() { _ = conn.Handshake() }()
	}
	stalled.Wait()
	if err := tls.Client(dial(t, address), config).Handshake(); err != nil {
		t.Error(err)
	}
}

func TestHandshakesTakeTurnsAndAllFinish(t *testing.T) {
	config := must(pki.SharedConfig("secret"))
	turns := int32(max(runtime.GOMAXPROCS(0)/2, 1))
	var computing atomic.Int32
	counted := config.Clone()
	counted.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		defer computing.Add(-1)
		if n := computing.Add(1); n > turns {
			t.Errorf("%d handshakes are computed at once, and the limit is %d", n, turns)
		}
		time.Sleep(10 * time.Millisecond) // lets the others catch up
		return config, nil
	}
	address := start(t, &http.Server{Handler: http.NotFoundHandler(), TLSConfig: counted}, 1000)
	var clients sync.WaitGroup
	for range 8 * turns {
		conn := tls.Client(dial(t, address), config)
		clients.Go(func() {
			if err := conn.Handshake(); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}
