package rules2

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Epoch is everything between two checkpoints.
type Epoch struct {
	// summary holds the phase, times and counts, in the form that is published.
	summary       *pb.Epoch
	before, after *pb.Checkpoint
	beforeHash    []byte
	table         *committee.Table

	// claims holds the claims by host. The seal puts them in order.
	claims  map[protocol.Key]*claim
	signing signing
	clock   clock
	windows windows
	// graceUntil is when hosts have had time to come back from the last outage.
	// The seal, the abandonment of claims and the settlement wait for it.
	graceUntil int64
	// leaving holds the keys that have said goodbye.
	leaving map[protocol.Key]bool

	// The rest is set at the seal.
	snapshot *pb.Seal
	sealed   []*claim
	// members has every claimant and validator in order of key; seats has the validators by table row.
	members []*member
	seats   []*member
	byKey   map[protocol.Key]*member
	byName  map[string]*member
	draws   [2]committee.Draws

	ballots map[[32]byte]loggedBallot
	facts   []*pb.Fact
	// open counts claims with no final outcome; disputed, those that wait for a ruling on a sample.
	open, disputed int
	// skipSecond is set while too many duties are undone for a second committee to succeed.
	skipSecond bool
}

// member is a host that takes part in a sealed epoch.
type member struct {
	key      protocol.Key
	name     string
	position int
	// row is its place in the weight table, or -1.
	row   int
	claim *claim
	rotas [2]rota
	// accused lists the claims on which its accusations wait for a ruling.
	accused []*claim
	refused []*pb.RefusedVote
	// junk is its logged votes that were refused, less those that counted. It is capped,
	// or each duty could carry a full ballot into the log and into keepers' memory.
	junk int
	// offence is the first that it is punished for as a voter. A false accusation voids its others.
	offence      pb.Offence
	offenceClaim uint32
	payout       *pb.Payout
}

func (m *member) punish(offence pb.Offence, c *claim) {
	if m.offence == pb.Offence_OFFENCE_UNSPECIFIED {
		m.offence, m.offenceClaim = offence, c.index
	}
}

// openEpoch starts the epoch that follows a checkpoint.
func (l *Ledger) openEpoch(from *pb.Checkpoint) error {
	table, err := weightTable(from)
	if err != nil {
		return err
	}
	l.nextParams, l.orders = from.GetParams(), slices.Clone(from.GetOrders())
	l.ordersByID = make(map[string]*pb.PastOrder, len(l.orders))
	for _, o := range l.orders {
		l.ordersByID[o.GetId()] = o
	}
	l.epoch = &Epoch{
		summary: &pb.Epoch{
			Number: from.GetEpoch(), FirstFact: from.GetFactCount(),
			DueAt: from.GetDueAt(), CarriedEpochs: from.GetTableOrigin().GetCarriedEpochs(),
			Counts: &pb.Counts{Validators: uint32(table.Len())},
		},
		before: from, beforeHash: protocol.CheckpointHash(from), table: table,
		claims: map[protocol.Key]*claim{}, ballots: map[[32]byte]loggedBallot{}, leaving: map[protocol.Key]bool{},
	}
	if l.rules >= protocol.Version2 {
		l.epoch.summary.Rules = l.rules
	}
	l.epoch.setParams(from.GetParams())
	l.enter(pb.Phase_PHASE_WAITING)
	l.hold(l.holdEpoch)
	return nil
}

func (e *Epoch) setParams(p *pb.Params) { e.summary.Params, e.windows = p, windowsOf(p) }

// enter moves the open epoch to a phase.
func (l *Ledger) enter(phase pb.Phase) {
	l.epoch.summary.Phase = phase
	l.epoch.signing = signing{}
	l.revise()
}

// revise wakes the hosts that watch the open epoch. Revisions start at 1,
// since a watch after revision 0 does not wait.
func (l *Ledger) revise() { l.epoch.summary.Revision = max(l.index, 1) }

func (e *Epoch) params() *pb.Params { return e.summary.GetParams() }

func (e *Epoch) counts() *pb.Counts { return e.summary.GetCounts() }

func (e *Epoch) nextFact() uint64 { return e.summary.GetFirstFact() + uint64(len(e.facts)) }

// publish adds a fact to the record.
func (l *Ledger) publish(f *pb.Fact) *pb.Fact {
	e := l.epoch
	f.Seq, f.Epoch, f.Stamp = e.nextFact(), e.Number(), l.now
	e.facts = append(e.facts, f)
	l.factsHash = protocol.ChainFact(l.network, l.factsHash, f)
	return f
}
