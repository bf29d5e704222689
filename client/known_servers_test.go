package client

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// intercept has a mock answer one procedure with another handler. It must come before the first call.
func (m *mock) intercept(procedure string, handler http.Handler) {
	mux := http.NewServeMux()
	mux.Handle(procedure, handler)
	mux.Handle("/", m.server.Handler)
	m.server.Handler = mux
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
