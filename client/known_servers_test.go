package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/puzzle"
)

// intercept has a mock answer one procedure with another handler. It must come before the first call.
func (m *mock) intercept(procedure string, handler http.Handler) {
	mux := http.NewServeMux()
	mux.Handle(procedure, handler)
	mux.Handle("/", m.server.Handler)
	m.server.Handler = mux
}

// largestModule does not compress.
func largestModule() []byte {
	module := make([]byte, puzzle.MaxModuleSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(module)
	return module
}

func (m *mock) GetModule(context.Context, *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	return &pb.GetModuleResponse{Module: largestModule()}, nil
}

// downloadModule fetches the largest module over a link that needs some seconds for it.
func downloadModule(t *testing.T, seconds int) (err error) {
	// The mock's frames wait for a lock while the link is busy, which would stop virtual time.
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			network, mocks := startMocks(t, 1)
			mocks[0].bytesPerSecond = puzzle.MaxModuleSize / seconds
			c, _ := newClient(t, network, mocks, Options{Patience: 10 * time.Minute})
			_, err = c.Module(t.Context(), puzzle.ModuleKind(largestModule()))
		})
	})
	return err
}

func TestKnownIssueModuleNeverArrivesOnSlowLink(t *testing.T) {
	t.Parallel()
	t.Run("20 s", func(t *testing.T) { must[any](t)(nil, downloadModule(t, 20)) })
	t.Run("50 s", func(t *testing.T) {
		err := downloadModule(t, 50)
		knownbug.Want(t, err == nil, "after 10 minutes, the download gives: %v", err)
	})
}

func TestKnownIssueRelayHoldsExport(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const watched = 10 * time.Minute
		network, mocks := startRelays(t, 2)
		c, preferred := newClient(t, network, mocks, Options{Patience: watched})
		preferred[0].intercept(assayv1connect.RecordServiceExportProcedure, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			<-t.Context().Done()
		}))
		ctx, cancel := context.WithTimeout(t.Context(), watched)
		defer cancel()
		for _, err := range c.Export(ctx, 1) {
			knownbug.Want(t, err == nil, "beside an honest relay, the export's first item within %v is: %v", watched, err)
			return
		}
		t.Fatal("the export is empty")
	})
}

func TestKnownIssueRemovedKeeperIsBelieved(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		removed := preferred[0]
		present := slices.DeleteFunc(slices.Clone(network.GetKeepers()), func(k *pb.Keeper) bool { return k.GetId() == removed.id })
		for _, m := range preferred[1:] {
			m.roster = signedRoster(network, 2, present...)
		}
		must[any](t)(nil, claim(t, c))
		taken := total(preferred[1:], claimsOf)
		knownbug.Want(t, taken > 0, "a removed keeper acknowledged a claim, which reached %d present keepers", taken)
	})
}
