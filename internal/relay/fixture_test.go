package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// patience only turns a hang into a failure.
const patience = 2 * time.Minute

// get returns a value that must come without an error.
func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// network is real keepers, and relays in front of them.
type network struct {
	*keepertest.Cluster
	t     *testing.T
	list  *pb.RelayList
	stops map[uint64]func()
}

func newNetwork(t *testing.T, options keepertest.Options, relays int) *network {
	t.Helper()
	n := &network{Cluster: keepertest.New(t, options), t: t, stops: map[uint64]func(){}}
	for range relays {
		n.addRelay()
	}
	return n
}

// file returns the network file with the present list of relays.
func (n *network) file() *pb.Network {
	file := proto.CloneOf(n.Network)
	file.Relays = n.list
	return file
}

// listOrdered has later files list the last roster that was ordered, as the operator's does.
func (n *network) listOrdered() {
	now := get(n.Client.GetSettings(n.t.Context(), new(pb.GetSettingsRequest)))
	n.Network = client.WithRoster(n.Network, protocol.OrderedRoster(now.GetRoster(), now.GetNextRoster()))
}

func listen() net.Listener { return get(net.Listen("tcp", "127.0.0.1:0")) }

// addRelay lists a relay, and returns its ID once it serves.
func (n *network) addRelay() uint64 { return n.addRelayAt(listen(), relay.Config{}) }

func (n *network) changeRelays(change operator.RelayChange) {
	change.Authority, change.Layout = n.Authority, n.Layout
	n.list = get(n.AsOperator().ChangeRelays(n.t.Context(), change))
}

func (n *network) removeRelay(id uint64) { n.changeRelays(operator.RelayChange{Remove: []uint64{id}}) }

func (n *network) addRelayAt(listener net.Listener, config relay.Config) uint64 {
	n.changeRelays(operator.RelayChange{Add: []string{listener.Addr().String()}})
	config.Network = n.file()
	return n.startRelay(listener, config)
}

// startRelay runs the relay that was listed last.
func (n *network) startRelay(listener net.Listener, config relay.Config) uint64 {
	id := n.list.GetGeneration()
	config.Keys, config.Memory = n.Layout.Relay(id), serve.MinMemory
	config.Logger = slog.New(slog.NewTextHandler(n.t.Output(), nil))
	r := get(relay.Open(config))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- r.Run(ctx, listener) }()
	n.stops[id] = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			n.t.Error(err)
		}
	})
	n.t.Cleanup(n.stops[id])
	select {
	case <-r.Serving():
	case <-time.After(patience):
		n.t.Fatalf("relay %d did not come to serve", id)
	}
	return id
}

func (n *network) address(relay uint64) string { return protocol.FindRelay(n.list, relay).GetAddress() }

// line is a client, and the address that it has dialled last.
type line struct {
	*client.Client
	dialled atomic.Value
	// confinedUntil, if it is there, keeps the line to its first choice until it is set.
	confinedUntil atomic.Pointer[atomic.Bool]
}

// connect returns a client of a network file whose first choice is the given address. Unless
// keepersOpen is set it cannot reach the keepers, as if their ports were private.
func (n *network) connect(file *pb.Network, first string, keepersOpen bool) *line {
	for spread := 0; ; spread++ {
		l := new(line)
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			if !keepersOpen && slices.ContainsFunc(file.GetKeepers(), func(k *pb.Keeper) bool { return k.GetAddress() == address }) {
				return nil, fmt.Errorf("%s is private", address)
			}
			if free := l.confinedUntil.Load(); free != nil && !free.Load() && address != first {
				return nil, fmt.Errorf("%s is out of reach for now", address)
			}
			l.dialled.Store(address)
			return new(net.Dialer).DialContext(ctx, kind, address)
		}
		l.Client = get(client.New(file, client.Options{Spread: fmt.Append(nil, spread), Dial: dial, Patience: patience}))
		get(l.GetEpoch(n.t.Context(), new(pb.GetEpochRequest)))
		if l.dialled.Load() == first {
			n.t.Cleanup(l.Close)
			return l
		}
		l.Close()
	}
}

// player is an honest host that uses only its own line.
type player struct {
	*keepertest.Host
	*line
	t *testing.T
	// epoch is the one that it plays. A keeper that is a moment behind may still show the one before.
	epoch uint64
}

func (n *network) players(first func(i int) string) []*player {
	players := make([]*player, len(n.Hosts))
	for i, h := range n.Hosts {
		players[i] = &player{Host: h, line: n.connect(n.file(), first(i), false), t: n.t}
	}
	return players
}

// all has the players act at the same time.
func all(players []*player, act func(*player) error) {
	var acting sync.WaitGroup
	for _, p := range players {
		acting.Go(func() {
			if err := act(p); err != nil {
				p.t.Errorf("%s: %v", p.Name, err)
			}
		})
	}
	acting.Wait()
	if players[0].t.Failed() {
		players[0].t.FailNow()
	}
}

func (p *player) watch(after uint64, waitMs int64) (*pb.WatchResponse, error) {
	return p.Watch(p.t.Context(), &pb.WatchRequest{Host: p.Public(), Rules: protocol.HostRules, AfterRevision: after, WaitMs: waitMs})
}

// await watches until the open epoch has reached a phase.
func (p *player) await(phase pb.Phase) (*pb.WatchResponse, error) {
	watched, err := p.watch(0, 0)
	for err == nil && (watched.GetEpoch().GetNumber() < p.epoch || watched.GetEpoch().GetPhase() < phase) {
		watched, err = p.watch(watched.GetEpoch().GetRevision(), 100)
	}
	return watched, err
}

func (p *player) claim() error {
	watched, err := p.await(pb.Phase_PHASE_WORK)
	if err != nil {
		return err
	}
	_, err = p.PostClaim(p.t.Context(), p.Claim(watched.GetEpoch()))
	return err
}

func (p *player) open() error {
	watched, err := p.await(pb.Phase_PHASE_VALIDATION)
	if err != nil {
		return err
	}
	if score := watched.GetStanding().GetScore(); score != keepertest.Score {
		return fmt.Errorf("its standing has a score of %d", score)
	}
	_, err = p.PostOpening(p.t.Context(), p.Opening(watched.GetEpoch()))
	return err
}

// vote casts the right votes on the claims that the player's own line briefs, over the briefs that it was given.
func (p *player) vote(e *pb.Epoch) error {
	right, round := p.Host.Ballot(e).GetBallot(), vote.NewRound(e, protocol.FirstRound)
	var claims []uint32
	for _, place := range round.Places(committee.Seat{Offset: right.GetSeat().GetOffset(), Weight: right.GetSeat().GetWeight()}, nil) {
		claims = append(claims, place.Claim)
	}
	claims = slices.Compact(claims)
	for {
		answer, err := p.GetBriefs(p.t.Context(), &pb.GetBriefsRequest{Epoch: e.GetNumber(), Round: protocol.FirstRound, Claims: claims, WaitMs: 100})
		if err != nil {
			return err
		}
		briefs := get(vote.ParseBriefs(answer.GetBriefs(), protocol.FirstRound))
		if len(briefs) != len(claims) || len(answer.GetDone())+len(answer.GetFindings()) > 0 {
			return fmt.Errorf("of %d claims, %d are briefed, %d done and %d false", len(claims), len(briefs), len(answer.GetDone()), len(answer.GetFindings()))
		}
		ballot := proto.CloneOf(right)
		ballot.BriefsHash = round.BriefsHash(ballot.GetVotes(), func(claim uint32) vote.Brief { return briefs[slices.Index(claims, claim)] })
		_, err = p.PostBallot(p.t.Context(), &pb.PostBallotRequest{Ballot: p.Signer.Ballot(ballot)})
		if pb.ReasonOf(err) != pb.Reason_REASON_DRIFTED {
			return err
		}
	}
}

// play has the players take part in the open epoch, and checks that each has earned all that it could. Between comes after the seal.
func (n *network) play(players []*player, between func()) {
	n.t.Helper()
	open := n.Epoch().GetNumber()
	for _, p := range players {
		p.epoch = open
	}
	all(players, (*player).claim)
	e := n.RunTo(open, pb.Phase_PHASE_VALIDATION)
	between()
	all(players, (*player).open)
	all(players, func(p *player) error { return p.vote(e) })
	n.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	for _, p := range players {
		record := get(n.Client.GetHost(n.t.Context(), &pb.GetHostRequest{Epoch: e.GetNumber(), Host: p.Name})).GetHost()
		payout := record.GetPayout()
		passed := record.GetClaim().GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_PASSED
		if !passed || payout.GetBurnt() > 0 || payout.GetSlotsDone() != payout.GetSlotsOwed() || payout.GetReward() != payout.GetEarned() {
			n.t.Errorf("%s has the verdict %v and the payout %v", p.Name, record.GetClaim().GetVerdict(), payout)
		}
	}
}
