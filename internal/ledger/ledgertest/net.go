// Package ledgertest plays the real rules with no network, disk or clock: real
// keys, work, proofs and rulings go through Verify, Preview and Apply.
package ledgertest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// Funds is each host's first balance.
const Funds = 1_000_000_000_000

// Config describes a network. Zero values get small defaults.
type Config struct {
	// Name tells networks apart, and so gives each its own seeds.
	Name    string
	Keepers int
	// Weights has one item a host. A host of weight 0 is funded, but is no validator.
	Weights []uint64
	// Module, if set, is the first puzzle.
	Module []byte
	// Rules is the version that it is founded under, if that is not the newest.
	Rules uint32
	// Shadow founds it in shadow, so its hosts have neither funds nor weight.
	Shadow bool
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
	// Now is the stamp of the next entry.
	Now int64
	// Stalled keeps keepers from ruling as time passes, as if they were slow.
	Stalled bool
	// Unsigned has every batch count with no signature or witness, for games of very many posts.
	Unsigned bool
	// Settled is the last epoch settled.
	Settled ledger.Record
	// OnEntry, if set, sees each entry before it is applied. WithProofs gives it the form of an export.
	OnEntry func(*pb.Entry)
	// OnRuling, if set, may change each ruling before it is logged, as a faulty keeper would.
	OnRuling func(*pb.Ruling)

	tb testing.TB
	// proofs holds the proofs of the openings that have been posted while OnEntry is set, by digest.
	proofs map[string][]byte
	// sealed is worked out once for each seal.
	sealed *sealed
	// servingSince is when the last outage ended.
	servingSince int64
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
	if c.Module != nil {
		params.Puzzle = puzzle.ModuleKind(c.Module)
	}
	if c.Tune != nil {
		c.Tune(params)
	}
	if c.Keepers == 0 {
		c.Keepers = 5
	}
	n := &Net{tb: tb, Now: 1_700_000_000_000, Operator: protocol.Signer{Key: Key("operator")}}
	accounts := make([]*pb.Account, len(c.Weights))
	for i, weight := range c.Weights {
		h := n.NewHost(fmt.Sprint("host-", i))
		n.Hosts, accounts[i] = append(n.Hosts, h), &pb.Account{Key: h.Public(), Name: h.Name, Weight: weight, Balance: Funds}
	}
	roster := Roster(1, c.Keepers)
	var shadow *pb.Shadow
	if c.Shadow {
		shadow = InShadow(params, accounts)
	}
	var err error
	n.Genesis, err = ledger.Genesis(params, roster, accounts, 0)
	n.must(err)
	n.Genesis.Shadow = shadow
	n.Genesis.Module, n.Genesis.Version = c.Module, cmp.Or(c.Rules, Rules())
	n.Start(c.Name)
	return n
}

// InShadow takes all funds and weight from the accounts of a genesis, and returns its shadow. Two hosts with weight make committees.
func InShadow(params *pb.Params, accounts []*pb.Account) *pb.Shadow {
	params.SmallBelow = 2
	for _, a := range accounts {
		a.Balance, a.Weight = 0, 0
	}
	return new(pb.Shadow)
}

// Start begins again from the genesis under a name, which decides the seeds.
// It is much quicker than New, as the hosts keep their keys.
func (n *Net) Start(name string) {
	n.tb.Helper()
	roster := n.Genesis.GetRoster()
	n.Join(&pb.Network{
		Version: protocol.Version, Name: name, GroupKey: roster.GetCommits()[0], OperatorKey: n.Operator.Public(),
		GenesisHash: protocol.CheckpointHash(n.Genesis), Keepers: roster.GetKeepers(),
	})
	n.RunWhile(func() bool { return protocol.MayBeginAnyMoment(n.Open().Summary()) })
	n.Sign()
}

// Join puts the hosts and the operator in a network that starts from Genesis, and applies no entry.
func (n *Net) Join(network *pb.Network) {
	n.tb.Helper()
	n.Network, n.Operator.Network = network, protocol.NetworkID(network)
	for _, h := range n.Hosts {
		h.Network = n.Operator.Network
	}
	var err error
	n.Ledger, err = ledger.New(n.Network, n.Genesis, Combine)
	n.must(err)
	n.Settled, n.proofs = nil, map[string][]byte{}
}

func (n *Net) must(err error) {
	n.tb.Helper()
	if err != nil {
		n.tb.Fatal(err)
	}
}

// Open returns the open epoch as it is now. Ask again after each entry.
func (n *Net) Open() *ledger.View { return n.View() }

// puzzle returns a class's in the open epoch.
func (n *Net) puzzle(class string) puzzle.Puzzle {
	params := protocol.ClassParams(n.Open().Summary(), class)
	work, err := load.Puzzle(context.Background(), params, load.From(n.Open().Module(params.GetPuzzle())))
	n.must(err)
	return work
}

// Post treats a command as a keeper does: it is logged only if it is sound and changes something.
func (n *Net) Post(cmd *pb.Command) ledger.Result {
	n.tb.Helper()
	preview := n.Open().Preview(cmd)
	if preview.Err != nil && !preview.Voids {
		return preview
	}
	verified, err := ledger.NewVerifier(n.Network).Verify(cmd)
	if err != nil {
		return ledger.Result{Err: err}
	}
	if !preview.NeedsEntry() {
		return preview
	}
	if o := verified.Command().GetOpening(); o != nil && n.OnEntry != nil {
		n.proofs[string(o.GetProofDigest())] = verified.Proof()
	}
	return n.Log(verified.Command())[0]
}

// WithProofs returns a copy of an entry in which posted openings have their proofs, as in an export.
func (n *Net) WithProofs(entry *pb.Entry) *pb.Entry {
	entry = proto.CloneOf(entry)
	for _, cmd := range entry.GetBatch().GetCommands() {
		if o := cmd.GetOpening(); o != nil {
			o.Proof = n.proofs[string(o.GetProofDigest())]
		}
	}
	return entry
}

// Order signs an order for the open epoch and posts it.
func (n *Net) Order(o *pb.Order) ledger.Result {
	n.tb.Helper()
	o.Epoch, o.SeenIndex = n.Open().Number(), n.Open().Index()
	if o.GetDealing() == nil {
		o.Dealing = DealingFor(n.Open(), o.GetRoster())
	}
	return n.Post(&pb.Command{Kind: &pb.Command_Order{Order: n.Operator.Order(o)}})
}

// Sign has the keepers give any shares that the record waits for.
func (n *Net) Sign() {
	n.tb.Helper()
	for _, k := range n.Open().Roster().GetKeepers() {
		if share := n.Open().WantedShare(k.GetId()); share != nil {
			n.Log(&pb.Command{Kind: &pb.Command_Share{Share: share}})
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
		if condition() {
			n.Tick()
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
func (n *Net) Settle() ledger.Record {
	n.tb.Helper()
	number := n.Open().Number()
	n.RunWhile(func() bool {
		return n.Open().Number() == number || n.Open().Phase() == pb.Phase_PHASE_WAITING && !protocol.Held(n.Open().Summary())
	})
	n.Sign()
	return n.Settled
}
