// Package ledgertest plays the real rules with no network, disk or clock: real
// keys, work, proofs and rulings go through Verify, Preview and Apply.
package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/canon"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Funds is each host's first balance.
const Funds = 1_000_000_000_000

// Config describes a network. Zero values get small defaults.
type Config struct {
	// Name tells networks apart, and so gives each its own seeds.
	Name    string
	Keepers int
	// Version is that of the genesis, and of batches until a test changes Net.Version.
	Version uint32
	// Weights has one item a host. A host of weight 0 is funded, but is no validator.
	Weights []uint64
	// Tune changes the settings that Params returns.
	Tune func(*pb.Params)
}

// Net is a ledger with the hosts, keepers and operator around it.
type Net struct {
	*ledger.Ledger
	Network  *pb.Network
	Genesis  *pb.Checkpoint
	Hosts    []*Host
	Operator protocol.Signer
	// Now is the stamp of the next entry, and Version the version of its batch.
	Now     int64
	Version uint32
	// Tasks holds the rulings that keepers have not got to.
	Tasks []ledger.Task
	// Stalled keeps time from running the tasks, as if keepers were slow.
	Stalled bool
	// Settled is the last epoch settled.
	Settled *ledger.Epoch
	// OnEntry, if set, sees each entry before it is applied.
	OnEntry func(*pb.Entry)
	// OnRuling, if set, may change each ruling before it is logged, as a faulty keeper would.
	OnRuling func(*pb.Ruling)

	tb testing.TB
	// checked holds the honest choice on each claim of the open epoch that has been worked out.
	checked map[uint32]uint64
}

// Params returns production settings with the cheapest puzzle and phases of a minute.
func Params() *pb.Params {
	p := protocol.DefaultParams()
	p.Cost, p.MinScore = 1, 256
	p.Fee = protocol.DefaultFee(p)
	p.WorkMs, p.ValidationMs, p.EscalationMs = 60_000, 60_000, 60_000
	return p
}

// Combine stands in for the threshold signature. Like that, it depends on the message alone.
func Combine(_ *pb.Roster, message []byte, _ map[uint64][]byte) ([]byte, error) {
	return canon.New("test-beacon").Bytes(message).Sum(), nil
}

// Key returns the private key that a label stands for.
func Key(label string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(canon.New("test-key").Text(label).Sum())
}

// Roster returns a roster of keepers 1 to n.
func Roster(generation uint64, n int) *pb.Roster {
	r := &pb.Roster{Generation: generation}
	for id := uint64(1); id <= uint64(n); id++ {
		name := fmt.Sprint("keeper-", id)
		r.Keepers = append(r.Keepers, &pb.Keeper{Id: id, Address: name, PeerAddress: name, Key: protocol.Signer{Key: Key(name)}.Public()})
	}
	for range protocol.Majority(n) {
		r.Commits = append(r.Commits, []byte("test group key"))
	}
	return r
}

// New returns a network in the work phase of epoch 1.
func New(tb testing.TB, c Config) *Net {
	tb.Helper()
	params := Params()
	if c.Tune != nil {
		c.Tune(params)
	}
	if c.Keepers == 0 {
		c.Keepers = 5
	}
	n := &Net{tb: tb, Version: cmp.Or(c.Version, protocol.Version), Now: 1_700_000_000_000, Operator: protocol.Signer{Key: Key("operator")}}
	accounts := make([]*pb.Account, len(c.Weights))
	for i, weight := range c.Weights {
		h := n.NewHost(fmt.Sprint("host-", i))
		n.Hosts, accounts[i] = append(n.Hosts, h), &pb.Account{Key: h.Public(), Name: h.Name, Weight: weight, Balance: Funds}
	}
	roster := Roster(1, c.Keepers)
	var err error
	n.Genesis, err = ledger.Genesis(params, roster, accounts, 0)
	n.must(err)
	n.Genesis.Version = n.Version
	n.Start(c.Name)
	return n
}

// Start begins again from the genesis under a name, which decides the seeds.
// It is much quicker than New, as the hosts keep their keys.
func (n *Net) Start(name string) {
	n.tb.Helper()
	roster := n.Genesis.GetRoster()
	n.Network = &pb.Network{
		Version: protocol.Version, Name: name, GroupKey: roster.GetCommits()[0], OperatorKey: n.Operator.Public(),
		GenesisHash: protocol.CheckpointHash(n.Genesis), Keepers: roster.GetKeepers(),
	}
	n.Operator.Network = protocol.NetworkID(n.Network)
	for _, h := range n.Hosts {
		h.Network = n.Operator.Network
	}
	var err error
	n.Ledger, err = ledger.New(n.Network, n.Genesis, Combine)
	n.must(err)
	n.Tasks, n.Settled, n.checked = nil, nil, map[uint32]uint64{}
	n.Sign()
}

func (n *Net) must(err error) {
	n.tb.Helper()
	if err != nil {
		n.tb.Fatal(err)
	}
}

// Log applies one entry that holds the commands, unverified.
func (n *Net) Log(commands ...*pb.Command) []ledger.Result {
	n.tb.Helper()
	entry := &pb.Entry{Index: n.Index() + 1, Stamp: n.Now, Batch: &pb.Batch{Version: n.Version, Commands: commands}}
	if n.OnEntry != nil {
		n.OnEntry(entry)
	}
	applied, err := n.Apply(entry)
	n.must(err)
	for _, task := range applied.Tasks {
		if task.Confirms {
			n.Tasks = slices.Insert(n.Tasks, 0, task)
		} else {
			n.Tasks = append(n.Tasks, task)
		}
	}
	if applied.Settled != nil {
		n.Settled = applied.Settled
		clear(n.checked)
	}
	return applied.Results
}

// Post treats a command as a keeper does: it is logged only if it is sound and changes something.
func (n *Net) Post(cmd *pb.Command) ledger.Result {
	n.tb.Helper()
	preview := n.Preview(cmd)
	if preview.Err != nil {
		return preview
	}
	if _, err := ledger.Verify(n.Network, cmd); err != nil {
		return ledger.Result{Err: err}
	}
	if !preview.Changes {
		return preview
	}
	return n.Log(cmd)[0]
}

// Order signs an order for the open epoch and posts it.
func (n *Net) Order(o *pb.Order) ledger.Result {
	n.tb.Helper()
	o.Epoch = n.Open().Number()
	return n.Post(&pb.Command{Kind: &pb.Command_Order{Order: n.Operator.Order(o)}})
}

// Sign has the keepers give any shares that the record waits for.
func (n *Net) Sign() {
	n.tb.Helper()
	for _, k := range n.Roster().GetKeepers() {
		if share := n.WantedShare(k.GetId()); share != nil {
			n.Log(&pb.Command{Kind: &pb.Command_Share{Share: share}})
		}
	}
}

// Rule has the keepers do every task, and those that follow from them.
func (n *Net) Rule() {
	n.tb.Helper()
	for len(n.Tasks) > 0 {
		task := n.Tasks[0]
		n.Tasks = n.Tasks[1:]
		if keepers := n.Eligible(task); len(keepers) > 0 {
			ruling := n.Rerun(task).Run(keepers[int(task.Claim)%len(keepers)])
			if n.OnRuling != nil {
				n.OnRuling(ruling)
			}
			n.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}})
		}
	}
}

// RunWhile lets time pass with the record up, for as long as a condition holds.
func (n *Net) RunWhile(condition func() bool) {
	n.tb.Helper()
	const patience = 100_000
	for ticks := 0; condition(); ticks++ {
		if ticks == patience {
			n.tb.Fatalf("still waiting after %d ticks: %v", ticks, n.Open().Summary())
		}
		n.Sign()
		if !n.Stalled {
			n.Rule()
		}
		if stamp, wanted := n.NextTick(); wanted && condition() {
			n.Now = max(n.Now, stamp)
			n.Log()
		}
	}
}

// RunTo lets time pass until an entry is stamped at the given time or just after.
func (n *Net) RunTo(stamp int64) {
	n.tb.Helper()
	n.RunWhile(func() bool { return n.Now < stamp })
}

// Seal lets time pass until the open epoch's seed exists.
func (n *Net) Seal() {
	n.tb.Helper()
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_VALIDATION })
}

// Settle lets time pass until the open epoch is settled and the next, unless held, has its challenge.
func (n *Net) Settle() *ledger.Epoch {
	n.tb.Helper()
	e := n.Open()
	n.RunWhile(func() bool {
		_, due := n.NextTick()
		return n.Open() == e || n.Open().Phase() == pb.Phase_PHASE_WAITING && due
	})
	n.Sign()
	return e
}
