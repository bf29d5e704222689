package client

import (
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestClientFollowsOnlyALaterRosterThatTheOperatorSigned(t *testing.T) {
	for name, test := range map[string]struct {
		generation uint64
		spoil      func(*pb.Roster)
		followed   bool
	}{
		"later":                {4, func(*pb.Roster) {}, true},
		"unsigned":             {4, func(r *pb.Roster) { r.Signature = nil }, false},
		"renumbered":           {2, func(r *pb.Roster) { r.Generation = 4 }, false},
		"with another address": {4, func(r *pb.Roster) { r.Keepers[0].Address = "elsewhere.invalid:1" }, false},
		"older than the file":  {2, func(*pb.Roster) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 2)
				mocks[0].roster = signedRoster(network, test.generation, network.GetKeepers()[1])
				test.spoil(mocks[0].roster)
				network.Generation, network.Keepers = 3, network.GetKeepers()[:1]
				c, _ := newClient(t, network, mocks, Options{})
				must[*pb.GetStatusResponse](t)(c.GetStatus(t.Context(), new(pb.GetStatusRequest)))
				if err := claim(t, c); err != nil || (mocks[1].claims.Load() == 1) != test.followed {
					t.Errorf("the keepers are %v: %v", c.Keepers(), err)
				}
			})
		})
	}
}

func TestRemovedKeeperCannotAnswerForAnother(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		removed := mocks[1]
		network.Keepers = network.GetKeepers()[:1]
		network.Keepers[0].Address = removed.address()
		c, _ := newClient(t, network, mocks, Options{})
		err := claim(t, c)
		if err == nil || !strings.Contains(err.Error(), "keeper-2 is not expected") || removed.claims.Load() > 0 {
			t.Errorf("it got %d posts: %v", removed.claims.Load(), err)
		}
	})
}

func TestProxyInTheNetworkFileOutlastsAChangeOfKeepers(t *testing.T) {
	const proxy = "forwarder.invalid:9000"
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		mocks[0].roster = signedRoster(network, 2, proto.CloneOf(network.GetKeepers()[0]))
		network.Keepers[0].Address = proxy
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			if address != proxy {
				t.Errorf("the client dialled %s", address)
			}
			return mocks[0].dial(ctx)
		}
		c, _ := newClient(t, network, mocks, Options{Dial: dial})
		must[*pb.GetStatusResponse](t)(c.At(1).GetStatus(t.Context(), new(pb.GetStatusRequest)))
		if err := claim(t, c); err != nil || len(c.Keepers()) != 1 {
			t.Errorf("the keepers are %v: %v", c.Keepers(), err)
		}
		rewritten := WithRoster(network, mocks[0].roster)
		if rewritten.GetGeneration() != 2 || protocol.FindKeeper(rewritten.GetKeepers(), 1).GetAddress() != proxy {
			t.Errorf("the network file would become %v", rewritten)
		}
	})
}
