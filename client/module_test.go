package client

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// largestModule does not compress.
var largestModule = sync.OnceValue(func() []byte {
	module := make([]byte, puzzle.MaxModuleSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(module)
	return module
})

func (m *mock) GetModule(_ context.Context, r *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	if m.serveModule != nil {
		return m.serveModule(r), nil
	}
	return protocol.ModulePart(largestModule(), r), nil
}

func wantLargestModule(t *testing.T, c *Client) {
	t.Helper()
	if got, err := c.Module(t.Context(), puzzle.ModuleKind(largestModule())); err != nil || !bytes.Equal(got, largestModule()) {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

// overSlowLink plays with a keeper whose link needs some seconds for the largest module.
func overSlowLink(t *testing.T, seconds int, play func(*testing.T, *Client)) {
	// The mock's frames wait for a lock while the link is busy, which would stop virtual time.
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			network, mocks := startMocks(t, 1)
			mocks[0].bytesPerSecond = puzzle.MaxModuleSize / seconds
			c, _ := newClient(t, network, mocks, Options{Patience: 10 * time.Minute})
			play(t, c)
		})
	})
}

func TestAModuleArrivesOverASlowLink(t *testing.T) {
	t.Run("50 s", func(t *testing.T) { overSlowLink(t, 50, wantLargestModule) })
	t.Run("5 minutes", func(t *testing.T) { overSlowLink(t, 300, wantLargestModule) })
}

func TestADownloadGoesOnWhereACancelledOneStopped(t *testing.T) {
	overSlowLink(t, 50, func(t *testing.T, c *Client) {
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := c.Module(ctx, puzzle.ModuleKind(largestModule()))
			if cancel(); err == nil {
				return
			}
		}
		t.Error("ten calls of 10 s did not fetch it")
	})
}

// A relay asks for whatever name a stranger gives it.
func TestCallsForOtherNamesCostADownloadNoProgress(t *testing.T) {
	overSlowLink(t, 50, func(t *testing.T, c *Client) {
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := c.Module(ctx, puzzle.ModuleKind(largestModule()))
			if cancel(); err == nil {
				if left := len(c.cluster.downloads.byKind); left > 0 {
					t.Errorf("%d downloads are kept", left)
				}
				return
			}
			for other := range byte(2 * mostDownloads) {
				_, _ = c.Module(ctx, puzzle.ModuleKind([]byte{other}))
			}
		}
		t.Error("ten calls of 10 s did not fetch it")
	})
}

func TestOneRelayCannotSpoilOrStretchADownload(t *testing.T) {
	inPart := func(spoil func(*pb.GetModuleResponse)) func(*pb.GetModuleRequest) *pb.GetModuleResponse {
		return func(r *pb.GetModuleRequest) *pb.GetModuleResponse {
			answer := protocol.ModulePart(bytes.Clone(largestModule()), r)
			if r.GetOffset() == modulePart {
				spoil(answer)
			}
			return answer
		}
	}
	for name, serve := range map[string]func(*pb.GetModuleRequest) *pb.GetModuleResponse{
		"a wrong byte": inPart(func(a *pb.GetModuleResponse) { a.Module[0]++ }),
		"a short part": inPart(func(a *pb.GetModuleResponse) { a.Module = a.GetModule()[:1] }),
		"another size": inPart(func(a *pb.GetModuleResponse) { a.Size-- }),
		"nothing":      inPart(func(a *pb.GetModuleResponse) { a.Reset() }),
		"an earlier release": func(*pb.GetModuleRequest) *pb.GetModuleResponse {
			return &pb.GetModuleResponse{Module: largestModule()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 2)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].serveModule = serve
				wantLargestModule(t, c)
			})
		})
	}
}

// servesSlowly has a mock take a time over each part of a module, which need not be the one asked for.
func servesSlowly(module []byte, each time.Duration) func(*pb.GetModuleRequest) *pb.GetModuleResponse {
	return func(r *pb.GetModuleRequest) *pb.GetModuleResponse {
		time.Sleep(each)
		return protocol.ModulePart(module, r)
	}
}

func TestARelayCannotStretchAModuleBesideAPromptOne(t *testing.T) {
	for _, size := range []int{200, puzzle.MaxModuleSize} {
		for _, each := range []time.Duration{time.Second, 14 * time.Second} {
			t.Run(fmt.Sprint(size, each), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					module := largestModule()[:size]
					network, mocks := startRelays(t, 3)
					c, preferred := newClient(t, network, mocks, Options{})
					preferred[0].serveModule = servesSlowly(largestModule(), each)
					preferred[1].stop()
					preferred[2].serveModule = servesSlowly(module, time.Second/10)
					start := time.Now()
					got, err := c.Module(t.Context(), puzzle.ModuleKind(module))
					if !bytes.Equal(got, module) || time.Since(start) > max(silenceLimit, each)+2*time.Second {
						t.Errorf("got %d bytes after %v of virtual time: %v", len(got), time.Since(start), err)
					}
				})
			})
		}
	}
}

func TestARelayThatWithholdsAModuleCostsSeconds(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].serveModule = servesSlowly(largestModule(), 10*time.Minute)
		start := time.Now()
		wantLargestModule(t, c)
		if took := time.Since(start); took > 3*time.Second {
			t.Errorf("it took %v of virtual time", took)
		}
	})
}

func TestASlowHonestRelayIsNotHeldUpByOthers(t *testing.T) {
	testmode.Full(t)
	const each, whole = 18 * time.Second, 18 * time.Second * puzzle.MaxModuleSize / modulePart
	for name, rival := range map[string]func(*pb.GetModuleRequest) *pb.GetModuleResponse{
		"as slow":         servesSlowly(largestModule(), each),
		"a short lie":     servesSlowly([]byte("no module"), 0),
		"the largest lie": servesSlowly(make([]byte, puzzle.MaxModuleSize), 0),
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 2)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].serveModule, preferred[1].serveModule = servesSlowly(largestModule(), each), rival
				start := time.Now()
				wantLargestModule(t, c)
				if took := time.Since(start); took > whole+whole/8 || total(mocks, dialsOf) > 7 {
					t.Errorf("it took %d dials and %v of virtual time, where the parts need %v", total(mocks, dialsOf), took, whole)
				}
			})
		})
	}
}
