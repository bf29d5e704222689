package engine

import (
	"fmt"

	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// messageFormat is the first byte of every message. Raft's begin with 5 or less.
const messageFormat = 7

// maxUrgentItemBytes is the size of the largest item that may pass bulk data on its way.
const maxUrgentItemBytes = 16 << 10

// Standing is how far a keeper's disk is trusted. It only rises within a run.
type Standing byte

// A keeper is sure from Vouched up.
const (
	Empty     Standing = iota // the disk has never held the whole record
	Restarted                 // the disk may be old
	Vouched                   // an operator says that it is not
	Current                   // it has rejoined since it started
)

// Message passes between keepers. It may be lost, delayed, repeated or overtaken.
type Message struct {
	// The link between the keepers says who they are, so these two are not encoded.
	From, To uint64
	// Run and Standing are the sender's.
	Run      uint64
	Standing Standing
	// Body may be shared with other messages, and must not be modified.
	Body Body
}

// Body is a pointer to one of this file's types.
type Body interface {
	kind() byte
	code(*coder)
}

const (
	kindBeat = iota + 1
	kindVotes
	kindOffer
	kindSubmit
	kindRemind
	kindAsk
	kindAnswer
	kindSnapshot
	kindInquiry
	kindExtent
	kindProof
	kindProbe
)

var newBody = [...]func() Body{
	kindBeat:     func() Body { return new(Beat) },
	kindVotes:    func() Body { return new(Votes) },
	kindOffer:    func() Body { return new(Offer) },
	kindSubmit:   func() Body { return new(Submit) },
	kindRemind:   func() Body { return new(Remind) },
	kindAsk:      func() Body { return new(Ask) },
	kindAnswer:   func() Body { return new(Answer) },
	kindSnapshot: func() Body { return new(Snapshot) },
	kindInquiry:  func() Body { return new(Inquiry) },
	kindExtent:   func() Body { return new(Extent) },
	kindProof:    func() Body { return new(Proof) },
	kindProbe:    func() Body { return new(Probe) },
}

func (m *Message) code(c *coder) {
	c.format(messageFormat)
	c.uints(&m.Run)
	codeByte(c, &m.Standing, Empty, Current)
	var kind byte
	if !c.reading {
		kind = m.Body.kind()
	}
	codeByte(c, &kind, kindBeat, kindProbe)
	c.require(m.Run != 0)
	if c.failed {
		return
	}
	if c.reading {
		m.Body = newBody[kind]()
	}
	m.Body.code(c)
}

// Encode returns the message as DecodeMessage takes it.
func (m Message) Encode() []byte { return encode(m.code) }

// DecodeMessage checks a message's shape and hashes its items. The result refers to data, which must not be modified afterwards.
func DecodeMessage(from, to uint64, data []byte) (Message, error) {
	m := Message{From: from, To: to}
	if err := decode(data, m.code); err != nil {
		return Message{}, fmt.Errorf("a message of %d bytes: %w", len(data), err)
	}
	if s, is := m.Body.(*Snapshot); is {
		s.hash = s.Hash()
	}
	return m, nil
}

// Urgent reports whether the message should take the lane on which nothing is large.
func (m Message) Urgent() bool {
	switch body := m.Body.(type) {
	case *Submit:
		return len(body.Item.Data) <= maxUrgentItemBytes
	case *Answer, *Snapshot, *Probe:
		return false
	}
	return true
}

// Items returns the items that the message carries.
func (m Message) Items() []Item {
	switch body := m.Body.(type) {
	case *Submit:
		return []Item{body.Item}
	case *Answer:
		return body.Items
	}
	return nil
}

// Beat is what every keeper tells every other ten times a second, and at once when a view changes.
// It repeats all that the receiver may have missed, so no vote or certificate needs an acknowledgement.
type Beat struct {
	// For is the receiver's run, as far as the sender knows.
	For  uint64
	Time recordtime.Beat
	Pace pace.Report
	// Runs lists the latest run of each keeper of the roster. Unsure keepers sign their leader's list.
	Runs []uint64

	Generation, View uint64
	Begun            bool
	// Resigns is set by the view's leader if it cannot lead.
	Resigns      bool
	Lock, Commit voting.Head
	// Offered is the index up to which the sender has the view's offers.
	Offered uint64
	// The sender can give the entries after Base, and knows those up to Committed to be committed.
	Base, Committed uint64
	// Shared is the last entry that both keepers have committed, in the sender's chain. It is zero if that is compacted.
	Shared voting.Point
	Seal   Seal

	// Votes are the sender's own, and the last offer that it took.
	Votes []voting.Vote
	// These are left out unless the receiver lacks them. CommitProof is for the receiver's generation.
	Warrant                []voting.Vote
	LockProof, CommitProof voting.Certificate
	// Leaves and BaseProof are the leader's, and begin its view.
	Leaves    []voting.Vote
	BaseProof voting.Certificate
}

func (*Beat) kind() byte { return kindBeat }

func (b *Beat) code(c *coder) {
	t, p := &b.Time, &b.Pace
	c.uints(&b.For)
	c.ints(&t.WallMs, &t.RecordMs, &t.SentMs, &t.EchoMs, &t.CeilingMs, &t.Count.Ms)
	c.uints(&t.Count.Term, &p.Applied)
	c.ints(&p.LostMs, &p.WriteTicks)
	c.flags(&t.Clockless, &t.Count.Ahead, &p.Lagging, &p.CutOff, &p.NoProofs, &p.Receives, &b.Begun, &b.Resigns)
	c.keepers(&b.Runs)
	c.uints(&b.Generation, &b.View, &b.Offered, &b.Base, &b.Committed)
	c.head(&b.Lock)
	c.head(&b.Commit)
	c.point(&b.Shared)
	b.Seal.code(c)
	codeList(c, &b.Votes, maxBeatVotes, c.vote)
	codeVotes(c, &b.Warrant)
	codeVotes(c, &b.LockProof)
	codeVotes(c, &b.CommitProof)
	codeVotes(c, &b.Leaves)
	codeVotes(c, &b.BaseProof)
}

// Votes are the sender's latest of both rounds.
type Votes struct {
	Generation uint64
	Votes      []voting.Vote
}

func (*Votes) kind() byte { return kindVotes }

func (v *Votes) code(c *coder) {
	c.uints(&v.Generation)
	codeList(c, &v.Votes, maxBeatVotes, c.vote)
}

// Offer is a leader's next block. It names the batches, which their keepers have sent to all.
type Offer struct {
	Vote   voting.Vote
	Parent voting.Point
	Links  []Link
	// Closing is the data of the block's closing entry, if it has one.
	Closing []byte
}

func (*Offer) kind() byte { return kindOffer }

func (o *Offer) code(c *coder) {
	c.vote(&o.Vote)
	c.point(&o.Parent)
	codeList(c, &o.Links, maxBlockLinks, c.link)
	c.bytes(&o.Closing, maxClosingBytes)
}

// Submit asks for an item to be logged, unless it has been after the index After.
type Submit struct {
	Item  Item
	After uint64
}

func (*Submit) kind() byte { return kindSubmit }

func (s *Submit) code(c *coder) {
	c.item(&s.Item)
	c.uints(&s.After)
}

// Remind names items that wait, and are not in the log after the index After. The reply is Lacking, and names those to submit.
type Remind struct {
	Items   []voting.Digest
	After   uint64
	Lacking bool
}

func (*Remind) kind() byte { return kindRemind }

func (r *Remind) code(c *coder) {
	c.digests(&r.Items)
	c.uints(&r.After)
	c.flags(&r.Lacking)
}

// Ask wants the receiver's snapshot; or else some items; or else the links after the index After that end at Through.
type Ask struct {
	Number   uint64
	Snapshot bool
	Items    []voting.Digest
	After    uint64
	Through  voting.Point
}

func (*Ask) kind() byte { return kindAsk }

func (a *Ask) code(c *coder) {
	c.uints(&a.Number, &a.After)
	c.flags(&a.Snapshot)
	c.digests(&a.Items)
	c.point(&a.Through)
}

// Answer has what its sender holds of that which an Ask wanted. Links follow Parent.
type Answer struct {
	Number uint64
	Items  []Item
	Parent voting.Point
	Links  []Link
}

func (*Answer) kind() byte { return kindAnswer }

func (a *Answer) code(c *coder) {
	c.uints(&a.Number)
	codeList(c, &a.Items, maxAskedItems, c.item)
	c.point(&a.Parent)
	codeList(c, &a.Links, maxAnswerLinks, c.link)
}

// Inquiry asks for the receiver's lock, for a round of reads.
type Inquiry struct{ Round uint64 }

func (*Inquiry) kind() byte { return kindInquiry }

func (i *Inquiry) code(c *coder) { c.uints(&i.Round) }

// Extent answers the Inquiry of the run For.
type Extent struct {
	For, Round, Generation uint64
	Lock                   voting.Head
}

func (*Extent) kind() byte { return kindExtent }

func (e *Extent) code(c *coder) {
	c.uints(&e.For, &e.Round, &e.Generation)
	c.head(&e.Lock)
}

// Proof is two votes of one keeper that contradict each other.
type Proof struct{ First, Second voting.Vote }

func (*Proof) kind() byte { return kindProof }

func (p *Proof) code(c *coder) {
	c.vote(&p.First)
	c.vote(&p.Second)
}

// Probe shows that the bulk lane carries large packets.
type Probe struct{}

func (*Probe) kind() byte { return kindProbe }

func (*Probe) code(c *coder) { c.fixed(make([]byte, pace.ProbeBytes)) }
