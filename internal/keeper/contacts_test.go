package keeper_test

import (
	"crypto/ed25519"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOneFaultyKeeperCannotInventAnother(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	listener := get(net.Listen("tcp", "127.0.0.1:0"))
	var dial map[uint64]string
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) { config.Dial = dial }})
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	first := c.Network.GetKeepers()[0]
	invented := &pb.Keeper{Id: 9, Key: c.Hosts[0].Public(), PeerAddress: listener.Addr().String()}
	var asked atomic.Int32
	faulty := peer.New(peer.Config{
		Identity: get(c.Layout.Keys(3).Identity()).Identity,
		KeyOf:    func(uint64) ed25519.PublicKey { return first.GetKey() },
		Deliver:  func(uint64, []byte) {},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/contacts/1" {
				asked.Add(1)
			}
			peer.Answer(w, &pb.Roster{Generation: 2, Keepers: []*pb.Keeper{invented, invented}}, nil)
		}),
	})
	faulty.SetMembers(map[uint64]string{1: first.GetPeerAddress()})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = faulty.Serve(t.Context(), listener) })

	dial = map[uint64]string{3: listener.Addr().String()}
	c.Start(1)
	c.Until("keeper 1 has asked three times", func() bool { return asked.Load() >= 3 })
	secure := pkitest.Identity(c.Authority, invented.GetId(), c.Hosts[0].Key).PeerClientConfig(1, first.GetKey())
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	if response, err := web.Get("https://" + first.GetPeerAddress() + "/contacts/1"); err == nil {
		t.Errorf("keeper 1 hears the invented keeper: %s", response.Status)
		get(0, response.Body.Close())
	}
}
