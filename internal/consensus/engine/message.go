package engine

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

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

// Body is a pointer to one of the types in bodies.
type Body any

// bodies has the types of message. A message's kind is its place here, from 1.
var bodies = []reflect.Type{
	reflect.TypeFor[Beat](), reflect.TypeFor[Votes](), reflect.TypeFor[Offer](), reflect.TypeFor[Submit](),
	reflect.TypeFor[Remind](), reflect.TypeFor[Ask](), reflect.TypeFor[Answer](), reflect.TypeFor[Snapshot](),
	reflect.TypeFor[Inquiry](), reflect.TypeFor[Extent](), reflect.TypeFor[Proof](), reflect.TypeFor[Probe](),
	reflect.TypeFor[Holds](),
}

func kindOf(body Body) byte { return byte(slices.Index(bodies, reflect.TypeOf(body).Elem()) + 1) }

// Encode returns the message as DecodeMessage takes it.
func (m Message) Encode() []byte {
	return encode(&[2]byte{messageFormat, kindOf(m.Body)}, &m.Run, &m.Standing, m.Body)
}

// DecodeMessage checks a message's shape and hashes its items. The result refers to data, which must not be modified afterwards.
func DecodeMessage(from, to uint64, data []byte) (Message, error) {
	if len(data) < 2 || data[0] != messageFormat || data[1] == 0 || int(data[1]) > len(bodies) {
		return Message{}, errors.New("a message has an unknown format")
	}
	m := Message{From: from, To: to, Body: reflect.New(bodies[data[1]-1]).Interface()}
	if decode(data[2:], &m.Run, &m.Standing, m.Body) != nil || m.Run == 0 || m.Standing > Current {
		return Message{}, fmt.Errorf("a message of %d bytes: %w", len(data), errMalformed)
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
		return !body.Item.isLarge()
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
	Resigns bool
	// HearsQuorum is set if the sender could pass on what the receiver needs of a quorum.
	HearsQuorum  bool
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

// Votes are the sender's latest of both rounds.
type Votes struct {
	Generation uint64
	Votes      []voting.Vote
}

// Offer is a leader's next block. It names the batches, which their keepers have sent to all.
type Offer struct {
	Vote   voting.Vote
	Parent voting.Point
	Links  []Link
	// Closing is the data of the block's closing entry, if it has one.
	Closing []byte
}

// Submit asks for an item to be logged, unless it has been after the index After.
type Submit struct {
	Item  Item
	After uint64
}

// Remind names items that wait, and are not in the log after the index After. The reply is Lacking, and names those to submit.
type Remind struct {
	Items   []voting.Digest
	After   uint64
	Lacking bool
}

// Holds names the large items in the sender's pool.
type Holds struct{ Items []voting.Digest }

// Ask wants the receiver's snapshot; or else some items; or else the links after the index After that end at Through.
type Ask struct {
	Number   uint64
	Snapshot bool
	Items    []voting.Digest
	After    uint64
	Through  voting.Point
}

// Answer has what its sender holds of that which an Ask wanted. Links follow Parent.
type Answer struct {
	Number uint64
	Items  []Item
	Parent voting.Point
	Links  []Link
}

// Inquiry asks for the receiver's lock, for a round of reads.
type Inquiry struct{ Round uint64 }

// Extent answers the Inquiry of the run For.
type Extent struct {
	For, Round, Generation uint64
	Lock                   voting.Head
}

// Proof is two votes of one keeper that contradict each other.
type Proof struct{ First, Second voting.Vote }

// Probe shows that the bulk lane carries large packets.
type Probe struct{ Padding [pace.ProbeBytes]byte }
