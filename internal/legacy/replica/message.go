package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/bounded"
)

const messageVersion = 5

type messageKind byte

const (
	kindBeat messageKind = iota + 1
	kindRaft
	kindCopy
	kindProbe
	kindPlea
	kindAskExtent
	kindExtent
	kindAttestation
)

const (
	// headerSize covers the version, kind, standing and both incarnations.
	headerSize = 3 + 8 + 8
	beatWords  = 16
	beatSize   = beatWords*8 + sha256.Size + 2*signedSize
	// The standing is written in bothNibbles of its byte, so that no flipped bit passes an old disk for a trusted one.
	bothNibbles = 0x11
	// maxUrgentBytes of small proposals in one message may pass bulk data.
	maxUrgentBytes = 64 << 10
)

// sinceVersion6 is a bit of a beat's flags. Keepers without it know neither extents nor attestations.
const sinceVersion6 = 1 << 10

var errVersion5 = errors.New("that keeper runs version 5: roll version 6 through all keepers first, or stop them all and start them on this release")

// Message passes between keepers. It may be lost, delayed, repeated or
// overtaken.
type Message struct {
	From, To uint64

	kind     messageKind
	standing standing // the sender's, when it made the message
	// sender and receiver name one run of each keeper, so that nothing said
	// to a keeper before it restarted is acted on afterwards.
	sender, receiver uint64

	beat beat
	raft *pb.Message
	// With one of Raft's messages go the statement that it makes, and a leader's proofs of its election and its commits.
	signed      signed
	votes, acks []signed
	// payloads has a hash for each entry of an append that has come, or one for a snapshot or a plea.
	payloads []digest

	attestation *attestation

	copy   proposalCopy
	plea   []byte // a proposal
	extent extent // a question has only its round
	// A probe has the sender's tick, and that of the receiver's latest probe that has come.
	probeTick, echoTick int64
	// encoded is set on a copy that is being sent.
	encoded []byte
}

// beat is what every keeper regularly tells every other.
type beat struct {
	wallMs   int64 // the sender's wall clock
	recordMs int64 // the time on which its clocks agree, unless its pace is clockless
	sentMs   int64 // the sender's monotonic clock
	// echoMs is the sentMs of the receiver's latest beat plus the time for
	// which the sender has held it, or negative if there was none.
	echoMs     int64
	installing bool      // the sender is busy with a snapshot
	receives   bool      // both of the receiver's lanes reach the sender
	wantsWhole keeperSet // those whose copies it has lately lacked
	pace       pace
	count      recordtime.Count
	probeTick  int64 // that of the receiver's latest probe that has come
	ceilingMs  int64
	report     report
	// lacksAttestation is set until the receiver has signed the voters that the sender has.
	lacksAttestation bool
}

func (b beat) appendTo(data []byte) []byte {
	var bits uint64
	for i, flag := range b.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	data = appendWords(data, uint64(b.wallMs), uint64(b.sentMs), uint64(b.echoMs), bits, b.pace.applied, uint64(b.pace.lostMs),
		uint64(b.wantsWhole), uint64(b.recordMs), uint64(b.count.Ms), b.count.Term, uint64(b.pace.writeTicks), uint64(b.probeTick),
		uint64(b.ceilingMs), b.report.follows.term, b.report.follows.leader, b.report.commit.index)
	data = append(data, b.report.commit.hash[:]...)
	return b.report.snapshot.appendTo(b.report.head.appendTo(data))
}

// flags lists what a beat sends as the bits of one word, lowest first.
func (b *beat) flags() []*bool {
	return []*bool{
		&b.installing, &b.receives, &b.pace.lagging, &b.pace.cutOff, &b.pace.noProofs, &b.pace.clockless, &b.pace.fruitless,
		&b.count.Ahead, &b.pace.storesVote, &b.report.complains, new(true), // sinceVersion6
		&b.lacksAttestation, &b.report.weary,
	}
}

func decodeBeat(body []byte) beat {
	b := beat{
		wallMs: int64(word(body, 0)), sentMs: int64(word(body, 1)), echoMs: int64(word(body, 2)),
		pace:       pace{applied: word(body, 4), lostMs: int64(word(body, 5)), writeTicks: int64(word(body, 10))},
		wantsWhole: keeperSet(word(body, 6)), recordMs: int64(word(body, 7)),
		count: recordtime.Count{Ms: int64(word(body, 8)), Term: word(body, 9)}, probeTick: int64(word(body, 11)), ceilingMs: int64(word(body, 12)),
	}
	rest := body[beatWords*8:]
	b.report = report{
		follows: leadership{word(body, 13), word(body, 14)}, commit: point{word(body, 15), digest(rest)},
		head: decodeSigned(rest[sha256.Size:]), snapshot: decodeSigned(rest[sha256.Size+signedSize:]),
	}
	for i, flag := range b.flags() {
		*flag = word(body, 3)&(1<<i) != 0
	}
	return b
}

// Urgent reports whether the message must not wait behind bulk data. Appends
// are never urgent, however small, because they must stay in order.
func (m Message) Urgent() bool {
	t := m.raft.GetType()
	isBulk := m.kind == kindCopy || m.kind == kindProbe || m.kind == kindPlea
	return !isBulk && t != pb.MsgApp && t != pb.MsgSnap && sizeOf(m.raft.GetEntries()) <= maxUrgentBytes
}

// Encode returns the bytes to send. Several messages may share them, so they must not be modified.
func (m Message) Encode() ([]byte, error) {
	switch {
	case m.encoded != nil:
		return m.encoded, nil
	case m.kind == kindCopy:
		return m.encodeCopy(), nil
	case m.kind == kindRaft:
		return m.encodeRaft()
	case m.kind == kindAttestation:
		return m.attestation.appendTo(m.header(0)), nil
	case m.kind == kindPlea:
		return append(m.header(0), frame(formatProposal, 0, m.plea)...), nil
	case m.kind == kindAskExtent:
		return appendWords(m.header(8), m.extent.round), nil
	case m.kind == kindExtent:
		return m.extent.appendTo(m.header(extentSize)), nil
	case m.kind == kindProbe:
		return append(appendWords(m.header(probeBytes), uint64(m.probeTick), uint64(m.echoTick)), make([]byte, probeBytes-2*8)...), nil
	}
	return m.beat.appendTo(m.header(beatSize)), nil
}

// header leaves room for a body of the given size.
func (m Message) header(bodySize int) []byte {
	data := append(make([]byte, 0, headerSize+bodySize), messageVersion, byte(m.kind), byte(m.standing)*bothNibbles)
	return appendWords(data, m.sender, m.receiver)
}

func (m Message) encodeRaft() ([]byte, error) {
	proofSize := 2 + (1+len(m.votes)+len(m.acks))*signedSize
	data := m.signed.appendTo(m.header(proofSize + proto.Size(m.raft)))
	data = appendSignedList(appendSignedList(data, m.votes), m.acks)
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, m.raft)
}

// encodeCopy lays a copy out as its entry, with its number where the stamp will be.
func (m Message) encodeCopy() []byte {
	head := appendWords(append(m.header(0), formatProposal), m.copy.number)
	return bytes.Join([][]byte{head, m.copy.data[prefixSize:]}, nil)
}

// IsMessage reports whether some data is meant for this engine.
func IsMessage(data []byte) bool { return len(data) > 0 && data[0] == messageVersion }

// DecodeMessage parses what one keeper sent another. It keeps no reference
// to data. It also does the hashing, which so runs beside the Node.
func DecodeMessage(from, to uint64, data []byte) (Message, error) {
	if len(data) < headerSize {
		return Message{}, errors.New("the message is cut short")
	}
	if data[0] != messageVersion {
		return Message{}, fmt.Errorf("the message has version %d, not %d", data[0], messageVersion)
	}
	m := Message{
		From: from, To: to, kind: messageKind(data[1]), standing: standing(data[2] / bothNibbles),
		sender: word(data[3:], 0), receiver: word(data[3:], 1),
	}
	if m.standing > current || data[2]%bothNibbles != 0 || m.sender == 0 {
		return Message{}, errors.New("the message has a bad header")
	}
	if err := m.decodeBody(data[headerSize:]); err != nil {
		return Message{}, err
	}
	return m, nil
}

func (m *Message) decodeBody(body []byte) (err error) {
	isProposal := len(body) > prefixSize && len(body) <= prefixSize+consensus.MaxProposal && body[0] == formatProposal
	switch {
	case m.kind == kindBeat && len(body) == beatSize:
		if word(body, 3)&sinceVersion6 == 0 {
			return errVersion5
		}
		m.beat = decodeBeat(body)
		return nil
	case m.kind == kindProbe && len(body) == probeBytes:
		m.probeTick, m.echoTick = int64(word(body, 0)), int64(word(body, 1))
		return nil
	case m.kind == kindAskExtent && len(body) == 8:
		m.extent.round = word(body, 0)
		return nil
	case m.kind == kindExtent && len(body) == extentSize:
		m.extent = decodeExtent(body)
		return nil
	case m.kind == kindAttestation:
		var rest []byte
		if m.attestation, rest, err = cutAttestation(body); len(rest) == 0 {
			return err
		}
	case m.kind == kindPlea && isProposal:
		m.plea, m.payloads = bytes.Clone(body[prefixSize:]), []digest{payloadHash(body)}
		return nil
	case m.kind == kindCopy && isProposal:
		m.copy = proposalCopy{number: word(body[1:], 0), data: bytes.Clone(body), hash: payloadHash(body)}
		return nil
	case m.kind == kindRaft && len(body) >= signedSize:
		return m.decodeRaft(body)
	}
	return fmt.Errorf("no message of kind %d has %d bytes", m.kind, len(body))
}

func (m *Message) decodeRaft(body []byte) (err error) {
	m.signed = decodeSigned(body)
	m.votes, body, err = cutSignedList(body[signedSize:])
	if err != nil {
		return err
	}
	m.acks, body, err = cutSignedList(body)
	if err != nil {
		return err
	}
	m.raft = &pb.Message{}
	if err := bounded.Entry.UnmarshalKnown(body, m.raft); err != nil {
		return err
	}
	if err := m.checkRaft(); err != nil {
		return err
	}
	return m.hashPayloads()
}

func (m *Message) hashPayloads() error {
	switch m.raft.GetType() {
	case pb.MsgApp:
		for _, e := range m.raft.GetEntries() {
			if name, named := nameOf(e); named {
				m.payloads = append(m.payloads, name.hash)
			} else {
				m.payloads = append(m.payloads, payloadHash(e.GetData()))
			}
		}
	case pb.MsgSnap:
		body, err := decodeSnapshot(m.raft.GetSnapshot().GetData())
		if err != nil {
			return err
		}
		m.payloads = []digest{snapshotHash(m.raft.GetSnapshot().GetMetadata(), body)}
	}
	return nil
}

func appendWords(data []byte, words ...uint64) []byte {
	for _, w := range words {
		data = binary.BigEndian.AppendUint64(data, w)
	}
	return data
}

func word(data []byte, i int) uint64 {
	return binary.BigEndian.Uint64(data[8*i:])
}
