package upgrade_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// patience only turns a hang into a failure.
	patience = 3 * time.Minute
	// stepMs is short of the jump that counts as an outage, with the fixtures' windows.
	stepMs = 600
	// lookGap is the least time between looks at the keepers.
	lookGap = 10 * time.Millisecond
	// looksAStep is how often a step looks whether they have kept up. That asks them nothing, while a status can take a second.
	looksAStep = 50
	// lastKeeper is the highest ID in any fixture.
	lastKeeper = 8
)

// scores holds what each running host of the fixtures works to.
var scores = map[string]uint64{"alice": 1600, "bob": 1200, "carol": 800, "dave": 600, "erin": 300}

// network runs this build's keepers and hosts on a folder. The addresses in its
// files stand for ports of the test's own, and the keepers' clock moves only
// when the test moves it, so a slow machine changes no outcome.
type network struct {
	*pb.Network
	t       *testing.T
	layout  setup.Layout
	client  *client.Client
	wallMs  keepertest.Clock
	keepers []*keeper.Keeper

	ctx     context.Context
	cancel  func()
	running sync.WaitGroup
	// apis gives the real address for each keeper's listed one.
	apis map[string]string
}

// startKeepers starts every keeper of the folder's network file, with their clock at a given time.
func startKeepers(t *testing.T, layout setup.Layout, wallMs int64, tune ...func(*keeper.Config)) *network {
	n := &network{Network: get(client.ReadNetwork(layout.Network())), t: t, layout: layout, apis: map[string]string{}}
	n.wallMs.Store(wallMs)
	n.ctx, n.cancel = context.WithCancel(t.Context())
	// Cleanups run last to first, and the keepers must end before their listeners close.
	defer t.Cleanup(n.stop)
	genesis := get(setup.LoadGenesis(layout.Genesis(), n.Network))
	// A keeper that was removed, or has yet to join, gets a port too, on which nothing answers.
	peers, dial := map[uint64]net.Listener{}, map[uint64]string{}
	for id := uint64(1); id <= lastKeeper; id++ {
		peers[id] = n.listen()
		dial[id] = peers[id].Addr().String()
	}
	for _, listed := range n.GetKeepers() {
		id, api := listed.GetId(), n.listen()
		n.apis[listed.GetAddress()] = api.Addr().String()
		config := keeper.Config{
			Network: n.Network, Genesis: genesis, Keys: layout.Keys(id), Data: get(disk.OS(layout.Data(id))),
			KeepOpenings: keeper.DefaultKeepOpenings, Dial: dial, Logger: n.logger(),
			Clock: func() time.Time { return time.UnixMilli(n.wallMs.Load()) },
		}
		for _, change := range tune {
			change(&config)
		}
		k, err := keeper.Open(config)
		check(t, err)
		n.keepers = append(n.keepers, k)
		n.run(fmt.Sprint("keeper ", id), func() error { return k.Run(n.ctx, api, peers[id]) })
	}
	n.client = n.connect()
	return n
}

func (n *network) startHosts(dir string) {
	for name, score := range scores {
		folder := filepath.Join(dir, name)
		h := host.New(host.Config{
			Network: protocol.NetworkID(n.Network), Key: get(keys.Load(filepath.Join(folder, keys.HostFile))),
			Seals: host.NewSeals(n.Network),
			API:   n.connect(), Dir: get(disk.OS(folder)), Pool: host.NewPool(1), Log: n.logger().With("host", name),
			Plan: func(uint64) host.Plan { return host.Plan{Target: score} },
		})
		n.run(name, func() error { return h.Run(n.ctx) })
	}
}

func (n *network) run(name string, node func() error) {
	n.running.Go(func() {
		if err := node(); err != nil {
			n.t.Errorf("%s ended: %v", name, err)
		}
	})
}

func (n *network) stop() {
	n.cancel()
	n.running.Wait()
}

func (n *network) logger() *slog.Logger { return slog.New(slog.NewTextHandler(n.t.Output(), nil)) }

func (n *network) listen() net.Listener {
	listener := get(net.Listen("tcp", "127.0.0.1:0"))
	n.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (n *network) dial(ctx context.Context, protocol, listed string) (net.Conn, error) {
	address, ok := n.apis[listed]
	if !ok {
		return nil, fmt.Errorf("no keeper runs at %s", listed)
	}
	return new(net.Dialer).DialContext(ctx, protocol, address)
}

func (n *network) connect() *client.Client {
	c := get(client.New(n.Network, client.Options{Patience: patience, Dial: n.dial}))
	n.t.Cleanup(c.Close)
	return c
}

// await polls the open epoch until it meets a condition.
func (n *network) await(what string, holds func(*pb.GetStatusResponse) bool) {
	n.t.Helper()
	giveUp := time.Now().Add(patience)
	for {
		status, err := n.client.GetStatus(n.ctx, new(pb.GetStatusRequest))
		if err == nil && status.GetReady() && holds(status) {
			return
		}
		if time.Now().After(giveUp) {
			n.t.Fatalf("gave up waiting until %s: %v, %v", what, status, err)
		}
		time.Sleep(lookGap)
	}
}

func (n *network) operator() protocol.Signer {
	return get(setup.LoadOperator(n.layout.OperatorKey(), n.Network))
}

func (n *network) release() {
	check(n.t, operator.Operator{Client: n.client, Signer: n.operator()}.Release(n.ctx))
}

func (n *network) vouch(id uint64) {
	at, signer := n.client.At(id), n.operator()
	// A call to one keeper is tried once, and this one may still be starting.
	status, err := at.GetStatus(n.ctx, new(pb.GetStatusRequest))
	for giveUp := time.Now().Add(patience); err != nil && time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		status, err = at.GetStatus(n.ctx, new(pb.GetStatusRequest))
	}
	check(n.t, err)
	signature := ed25519.Sign(signer.Key, protocol.VouchHash(signer.Network, id, status.GetStartId()))
	get(at.Vouch(n.ctx, &pb.VouchRequest{Signature: signature}))
}

func (n *network) awaitUpgrade() {
	n.t.Helper()
	n.await("the rules are upgraded", func(s *pb.GetStatusResponse) bool {
		return protocol.RulesOf(s.GetEpoch()) >= protocol.Version5
	})
}

// settle lets time pass, whenever the hosts have done all that they can, until an epoch is settled.
func (n *network) settle(number uint64) {
	n.t.Helper()
	n.await(fmt.Sprintf("epoch %d settles", number), func(s *pb.GetStatusResponse) bool {
		if s.GetEpoch().GetNumber() > number {
			return true
		}
		if e := s.GetEpoch(); e.GetPhase() == pb.Phase_PHASE_WAITING {
			n.wallMs.Store(max(n.wallMs.Load(), e.GetDueAt()))
		} else if n.waitsForTime(e) {
			n.step(s)
		}
		return false
	})
}

// step moves the clock on, if the keepers have kept up with it and a status still shows their phase.
func (n *network) step(s *pb.GetStatusResponse) {
	if !n.catchUp() {
		return
	}
	now, err := n.client.GetEpoch(n.ctx, new(pb.GetEpochRequest))
	if err == nil && now.GetEpoch().GetPhase() == s.GetEpoch().GetPhase() {
		n.wallMs.Add(stepMs)
	}
}

func (n *network) catchUp() bool {
	for range looksAStep {
		if keepertest.CatchUp(&n.wallMs, n.keepers) {
			return true
		}
		time.Sleep(lookGap)
	}
	return false
}

func (n *network) waitsForTime(e *pb.Epoch) bool {
	counts, all := e.GetCounts(), uint32(len(scores))
	switch e.GetPhase() {
	case pb.Phase_PHASE_WORK:
		return counts.GetClaims() == all
	case pb.Phase_PHASE_VALIDATION:
		if counts.GetAccepted() < all {
			return false
		}
		late := n.openedLate(e)
		return counts.GetPassed()+uint32(len(late)) == all && counts.GetSlotsVoted()+n.absentSlots(e, late) == counts.GetSlots()
	case pb.Phase_PHASE_ESCALATION:
		return counts.GetOpened() == all
	}
	return false
}

// openedLate returns the claims that have no committee, as they were opened after the midpoint. The record can get
// that far by itself on a machine that stalls, since a keeper takes the others' clocks to have run on since it last heard them.
func (n *network) openedLate(e *pb.Epoch) (claims []uint32) {
	for h, err := range n.client.Hosts(n.ctx, e.GetNumber()) {
		if err == nil && h.GetClaim().GetOpenedAt() > e.GetMidpoint() {
			claims = append(claims, h.GetClaim().GetIndex())
		}
	}
	return claims
}

// absentSlots counts the slots of the host that never runs, but for those on some claims. Only rules 3 have left it any weight.
func (n *network) absentSlots(e *pb.Epoch, but []uint32) uint64 {
	answer, err := n.client.GetHost(n.ctx, &pb.GetHostRequest{Epoch: e.GetNumber(), Host: "absent"})
	if err != nil {
		return 0
	}
	seat := answer.GetHost().GetSeat()
	places := protocol.NewDraw(e, protocol.FirstRound).Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil)
	return uint64(len(slices.DeleteFunc(places, func(p committee.Place) bool { return slices.Contains(but, p.Claim) })))
}
