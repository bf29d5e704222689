package relay_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Four keepers reach only the fifth, so they follow the log and serve nobody.
func TestHostsThatOnlyOneKeeperServesLearnTheirStandings(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var hub atomic.Pointer[pb.Keeper]
	n := newNetwork(t, keepertest.Options{Keepers: 5, Configure: func(_ uint64, config *keeper.Config) {
		if only := hub.Load(); only != nil {
			config.Connect = func(ctx context.Context, kind, address string) (net.Conn, error) {
				if address != only.GetPeerAddress() {
					return nil, errors.New("the link is down")
				}
				return new(net.Dialer).DialContext(ctx, kind, address)
			}
		}
	}}, 1)
	get(n.Client.PostClaim(t.Context(), n.Hosts[0].Claim(n.Epoch())))
	hub.Store(protocol.FindKeeper(n.Network.GetKeepers(), n.Leader().GetKeeper()))
	followers := protocol.KeepersNotIn(n.Network.GetKeepers(), []*pb.Keeper{hub.Load()})
	for _, k := range followers {
		n.Stop(k.GetId())
		n.Start(k.GetId())
		n.Until("it has caught up", func() bool { return n.Answer(k.GetId()).GetLeader() != 0 })
	}
	for _, k := range followers {
		n.Until("it serves nobody", func() bool {
			_, err := n.Client.At(k.GetId()).Watch(t.Context(), new(pb.WatchRequest))
			return err != nil
		})
	}
	for name, options := range map[string]client.Options{"directly": {Direct: true}, "through a relay": {}} {
		c := get(client.New(n.file(), options))
		t.Cleanup(c.Close)
		n.Until("each host has its standing "+name, func() bool {
			var hosts errgroup.Group
			for i, h := range n.Hosts {
				hosts.Go(func() error {
					life, end := context.WithCancel(t.Context())
					defer end()
					seen, err := c.ForHost(life, h.Signer).Watch(life, &pb.WatchRequest{Host: h.Public(), Rules: protocol.Version})
					if s := seen.GetStanding(); err == nil && (s.GetAccount().GetName() != h.Name || (s.GetScore() > 0) != (i == 0)) {
						t.Errorf("%s has %v %s", h.Name, s, name)
					}
					return err
				})
			}
			return hosts.Wait() == nil
		})
	}
}
