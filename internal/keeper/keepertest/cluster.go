// Package keepertest runs real keepers inside a test, over loopback TLS and on
// simulated disks. Their wall clock stands still until the test moves it, so a
// phase lasts as long as the test needs, however slow the machine.
package keepertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// patience only turns a hang into a failure.
	patience = 2 * time.Minute
	phaseMs  = 40_000
)

// Options describes a cluster.
type Options struct {
	// Keepers is 1 by default.
	Keepers int
	// Hosts hold equal weight; 4 by default. Newcomers are funded and hold none.
	Hosts, Newcomers int
	// Measured makes the first weights count as scores, so that a newcomer's weight grows from epoch 1.
	Measured bool
	// Shadow founds it in shadow, so its hosts have neither funds nor weight.
	Shadow bool
	// OnRaft founds it under rules 6.
	OnRaft bool
	// From is the last checkpoint of a cluster with the same hosts, if this one is founded from its backup.
	From *pb.Checkpoint
	// Configure may change a keeper's settings each time it starts.
	Configure func(id uint64, config *keeper.Config)
	// Opened sees each keeper before it runs.
	Opened func(*keeper.Keeper)
}

// Cluster is a running network. Its methods fail the test on any error.
type Cluster struct {
	*setup.Dealt
	// Client moves between keepers and tries again. Client.At does neither.
	Client *client.Client
	// Hosts are named host-0, host-1 and so on. Those with weight come first.
	Hosts []*Host

	t       testing.TB
	options Options
	wallMs  Clock
	members map[uint64]*member
}

// member is one keeper's machine. It holds its ports while the keeper is down.
type member struct {
	disk      *memdisk.Disk
	api, peer *os.File
	// network is the file that it was given, if it joined later.
	network *pb.Network
	// stop ends the keeper or, while that is down, what turns callers away in its place.
	stop func()
	// ended is nil while the keeper is down.
	ended  chan error
	keeper *keeper.Keeper
	// ignored is set if Leader does not wait for it.
	ignored bool
}

// New starts a cluster, and returns once it is in the work phase of epoch 1.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, members: map[uint64]*member{}}
	c.wallMs.Store(time.Now().UnixMilli())
	plan := setup.Plan{Name: "test", Genesis: c.genesis}
	dir := t.TempDir()
	for id := range uint64(cmp.Or(options.Keepers, 1)) {
		plan.Keepers = append(plan.Keepers, c.Reserve(id+1))
	}
	var err error
	c.Dealt, err = setup.Deal(dir, plan)
	c.must(err)
	c.Client, err = client.New(c.Network, client.Options{Patience: patience, Direct: true})
	c.must(err)
	t.Cleanup(c.Client.Close)
	for _, h := range c.Hosts {
		h.Network = c.Operator.Network
	}
	ids := setup.IDs(c.Network.GetKeepers())
	for _, id := range ids {
		data, err := setup.OpenData(c.Disk(id), c.Network, id)
		c.must(err)
		c.must(setup.BootstrapLog(data.Log, c.Genesis))
		c.must(data.Log.Close())
		c.Start(id)
	}
	c.RunTo(1, pb.Phase_PHASE_WORK)
	// A keeper reports its share a moment after it serves.
	for _, id := range ids {
		c.Until("it holds its share", func() bool { return c.Status(id).GetHoldsShare() })
	}
	return c
}

func (c *Cluster) genesis(roster *pb.Roster) (*pb.Checkpoint, error) {
	params := ledgertest.Params()
	params.WorkMs, params.ValidationMs, params.EscalationMs = phaseMs, phaseMs, phaseMs
	params.PeriodMs = 100 // epochs run back to back
	weighted := cmp.Or(c.options.Hosts, 4)
	accounts := make([]*pb.Account, weighted+c.options.Newcomers)
	for i := range accounts {
		h := c.NewHost(fmt.Sprint("host-", i))
		c.Hosts, accounts[i] = append(c.Hosts, h), &pb.Account{Key: h.Public(), Name: h.Name, Balance: ledgertest.Funds}
		if i < weighted {
			accounts[i].Weight = Score
		}
	}
	if c.options.From == nil {
		var shadow *pb.Shadow
		if c.options.Shadow {
			shadow = ledgertest.InShadow(params, accounts)
		}
		genesis, err := ledger.Genesis(params, roster, accounts, 0)
		if err == nil {
			genesis.Shadow = shadow
		}
		if err == nil && c.options.Measured {
			genesis.TableOrigin = &pb.TableOrigin{Params: params}
		}
		if err == nil && c.options.OnRaft {
			genesis.Version = protocol.Version6
		}
		return genesis, err
	}
	genesis, err := operator.Succeeding(c.options.From).Genesis(roster, c.t.TempDir())
	if err == nil {
		genesis.HoldEpoch = 0
	}
	return genesis, err
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Reserve gives a keeper its ports and an empty disk.
func (c *Cluster) Reserve(id uint64) (at setup.Addresses) {
	m := &member{disk: memdisk.New(), stop: func() {}}
	m.api, at.API = c.port()
	m.peer, at.Peer = c.port()
	c.members[id] = m
	c.t.Cleanup(func() {
		c.Stop(id)
		m.stop()
	})
	return at
}

func (c *Cluster) port() (*os.File, string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	c.must(err)
	defer listener.Close()
	file, err := listener.File()
	c.must(err)
	c.t.Cleanup(func() { _ = file.Close() })
	return file, listener.Addr().String()
}

// Disk returns a keeper's data folder.
func (c *Cluster) Disk(id uint64) *memdisk.Disk { return c.members[id].disk }

// Config returns the settings that a keeper starts with.
func (c *Cluster) Config(id uint64) keeper.Config {
	config := keeper.Config{
		Network: cmp.Or(c.members[id].network, c.Network), Genesis: c.Genesis, Keys: c.Layout.Keys(id), Data: c.Disk(id), KeepOpenings: keeper.DefaultKeepOpenings,
		Clock:  func() time.Time { return time.UnixMilli(c.wallMs.Load()) },
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	}
	if c.options.Configure != nil {
		c.options.Configure(id, &config)
	}
	return config
}

// Start runs a keeper that is down.
func (c *Cluster) Start(id uint64) {
	c.t.Helper()
	m := c.members[id]
	k, err := keeper.Open(c.Config(id))
	c.must(err)
	if c.options.Opened != nil {
		c.options.Opened(k)
	}
	m.stop()
	api, peers := c.listen(m.api), c.listen(m.peer)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	m.stop, m.ended, m.keeper = stop, ended, k
	go func() { ended <- k.Run(ctx, api, peers) }()
}

// Stop ends a keeper, unless it is down. The test fails if it had halted.
func (c *Cluster) Stop(id uint64) {
	if m := c.members[id]; m.ended != nil {
		m.stop()
		if err := c.Halt(id); err != nil {
			c.t.Errorf("keeper %d halted: %v", id, err)
		}
	}
}

// Halt waits for a keeper to end, and returns why it did.
func (c *Cluster) Halt(id uint64) (reason error) {
	m := c.members[id]
	select {
	case reason = <-m.ended:
	case <-time.After(patience):
		c.t.Fatalf("keeper %d did not end", id)
	}
	m.stop()
	c.turnAway(m)
	return reason
}

// turnAway marks a keeper as down, and answers its ports in its place.
func (c *Cluster) turnAway(m *member) {
	api, peers := c.listen(m.api), c.listen(m.peer)
	go hangUp(api)
	go hangUp(peers)
	m.ended, m.stop = nil, func() { _, _ = api.Close(), peers.Close() }
}

func (c *Cluster) listen(port *os.File) net.Listener {
	listener, err := net.FileListener(port)
	c.must(err)
	return listener
}

// hangUp makes a port that is held fail its callers at once, as a closed one would.
func hangUp(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		_ = conn.Close()
	}
}

// Until polls for a condition that only the keepers' own timers bring about.
func (c *Cluster) Until(what string, holds func() bool) {
	c.t.Helper()
	giveUp := time.After(patience)
	for poll := time.Tick(10 * time.Millisecond); !holds(); <-poll {
		select {
		case <-giveUp:
			c.t.Fatalf("gave up waiting until %s", what)
		default:
		}
	}
}

// Status returns a keeper's own view, or nil if it gives none.
func (c *Cluster) Status(id uint64) *pb.GetStatusResponse {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	status, _ := c.Client.At(id).GetStatus(ctx, new(pb.GetStatusRequest))
	return status
}

// Answer returns the view of a keeper that runs, however long it takes to give one.
func (c *Cluster) Answer(id uint64) (status *pb.GetStatusResponse) {
	c.t.Helper()
	c.Until(fmt.Sprintf("keeper %d answers", id), func() bool {
		status = c.Status(id)
		return status != nil
	})
	return status
}

// Ended reports whether a keeper has stopped by itself. One that gives no status may only be slow.
func (c *Cluster) Ended(id uint64) bool { return len(c.members[id].ended) > 0 }

// Ignore lets the cluster go on while a running keeper is not ready.
func (c *Cluster) Ignore(id uint64) { c.members[id].ignored = true }

// Leader returns the status of the leader, once every running keeper is ready.
func (c *Cluster) Leader() (leader *pb.GetStatusResponse) {
	c.t.Helper()
	c.Until("every running keeper is ready", func() bool {
		leader = nil
		for id, m := range c.members {
			if m.ended == nil || c.Ended(id) {
				continue
			}
			status := c.Status(id)
			if !status.GetReady() && !m.ignored {
				return false
			}
			if client.Serves(status) && status.GetLeader() == id {
				leader = status
			}
		}
		return leader != nil
	})
	return leader
}

// Epoch returns the open epoch as a quorum has it.
func (c *Cluster) Epoch() *pb.Epoch {
	c.t.Helper()
	answer, err := c.Client.GetEpoch(c.t.Context(), new(pb.GetEpochRequest))
	c.must(err)
	return answer.GetEpoch()
}

// Seal has the hosts claim in the open epoch, and runs to its validation.
func (c *Cluster) Seal(hosts ...*Host) *pb.Epoch {
	c.t.Helper()
	claimants := make([]Claimant, len(hosts))
	for i, h := range hosts {
		claimants[i] = h.Claim
	}
	return c.SealClaims(claimants...)
}

// Claimant makes a claim under an epoch's challenge.
type Claimant func(*pb.Epoch) *pb.PostClaimRequest

// SealClaims posts claims in the open epoch, and runs to its validation. Keepers that a busy
// machine holds up report an outage, which can start the work again. Then it claims again, as a host does.
func (c *Cluster) SealClaims(claimants ...Claimant) (open *pb.Epoch) {
	c.t.Helper()
	c.Leader()
	c.Until("any outage is on the record", c.catchUp)
	for restarted := true; restarted; {
		e := c.RunTo(c.Epoch().GetNumber(), pb.Phase_PHASE_WORK)
		for _, claim := range claimants {
			if _, err := c.Client.PostClaim(c.t.Context(), claim(e)); err != nil && !beganAgain(e, c.Epoch()) {
				c.t.Fatal(err)
			}
		}
		c.runUntil(fmt.Sprintf("epoch %d reaches its validation", e.GetNumber()), func(leader *pb.GetStatusResponse) bool {
			open = leader.GetEpoch()
			restarted = beganAgain(e, open)
			return restarted || reached(open, e.GetNumber(), pb.Phase_PHASE_VALIDATION)
		})
	}
	return open
}

func beganAgain(before, now *pb.Epoch) bool {
	return now.GetNumber() == before.GetNumber() && now.GetAttempt() > before.GetAttempt()
}

// Open has the hosts open their claims.
func (c *Cluster) Open(e *pb.Epoch, hosts ...*Host) {
	c.t.Helper()
	for _, h := range hosts {
		_, err := c.Client.PostOpening(c.t.Context(), h.Opening(e))
		c.must(err)
	}
}

// Vote has the hosts that sit on any committee vote valid on every opened claim.
func (c *Cluster) Vote(e *pb.Epoch, hosts ...*Host) {
	c.t.Helper()
	for _, h := range hosts {
		if ballot := h.Ballot(e); ballot != nil {
			_, err := c.Client.PostBallot(c.t.Context(), ballot)
			c.must(err)
		}
	}
}

// Play settles the open epoch with every host claiming, opening and voting,
// and runs to the work phase of the next.
func (c *Cluster) Play() {
	c.t.Helper()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
}

// NewHost returns a host that has no account.
func (c *Cluster) NewHost(name string) *Host {
	h := &Host{Signer: protocol.Signer{Key: ledgertest.Key(name)}, Name: name, cluster: c}
	if c.Dealt != nil {
		h.Network = c.Operator.Network
	}
	return h
}
