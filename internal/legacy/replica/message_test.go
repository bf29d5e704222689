package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// traffic returns one encoded message of each sort that a cluster sends,
// readdressed from keeper 1 to keeper 2.
func traffic(t testing.TB) (samples [][]byte) {
	c := newCluster(t, 3, 1)
	seen := map[[2]int]bool{}
	c.divert = func(m Message) bool {
		if sort := [2]int{int(m.kind), int(m.raft.GetType())}; !seen[sort] {
			seen[sort] = true
			m = must(DecodeMessage(m.From, m.To, must(m.Encode())))
			if m.raft != nil {
				m.raft.From, m.raft.To = new(uint64(1)), new(uint64(2))
			}
			samples = append(samples, must(m.Encode()))
		}
		return false
	}
	c.settle()
	c.commit(2)
	c.propose(2, large("a")[:2*maxSmallBytes])
	must(c.keepers[2].Read())
	c.pleadFalsely(2, "b", 3)
	c.wipe(3)
	c.run(3 * time.Second)
	return samples
}

func TestDecodeRefusesForeignMessages(t *testing.T) {
	for _, data := range traffic(t) {
		if m := must(DecodeMessage(1, 2, data)); m.kind == kindRaft {
			if _, err := DecodeMessage(3, 2, data); err == nil {
				t.Errorf("accepted keeper 1's %v from keeper 3", m.raft.GetType())
			}
		}
		data[0]++
		if _, err := DecodeMessage(1, 2, data); err == nil {
			t.Error("accepted an unknown version")
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, data := range traffic(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeMessage(1, 2, data)
		if err != nil {
			return
		}
		again, err := DecodeMessage(1, 2, must(m.Encode()))
		if err != nil || again.kind != m.kind || again.beat != m.beat || again.raft.GetType() != m.raft.GetType() {
			t.Errorf("%+v came back as %+v: %v", m, again, err)
		}
	})
}

func TestNoFlippedBitChangesTheRoundOfARead(t *testing.T) {
	c := running(t, 3)
	for _, kind := range []pb.MessageType{pb.MsgReadIndex, pb.MsgReadIndexResp} {
		var sent, round []byte
		c.divert = func(m Message) bool {
			if m.raft.GetType() == kind {
				sent, round = must(m.Encode()), m.raft.GetEntries()[0].GetData()
			}
			return false
		}
		must(c.keepers[2].Read())
		c.until("the read's message", func() bool { return sent != nil })
		for bit := range 8 * len(sent) {
			flipped := bytes.Clone(sent)
			flipped[bit/8] ^= 1 << (bit % 8)
			for from, to := range map[uint64]uint64{1: 2, 2: 1} {
				m, err := DecodeMessage(from, to, flipped)
				if err == nil && m.raft.GetType() == kind && !bytes.Equal(m.raft.GetEntries()[0].GetData(), round) {
					t.Fatalf("with bit %d flipped, a %v is taken for another round", bit, kind)
				}
			}
		}
	}
}

func FuzzStoredEntry(f *testing.F) {
	for _, format := range []byte{formatProposal, formatRejoin, formatUnsignedSnapshot} {
		f.Add(frame(format, 7, []byte("payload")))
	}
	f.Add(snapshotBody{stamp: 7, signatures: []signed{{keeper: 1}}, state: []byte("state")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		e := &pb.Entry{Data: data}
		entry, proposal := proposalOf(e)
		if proposal && (checkFormat(e) != nil || string(frame(formatProposal, uint64(entry.Stamp), entry.Data)) != string(data)) {
			t.Errorf("%x was read as %+v", data, entry)
		}
		if body, err := decodeSnapshot(data); err == nil && data[0] == formatSnapshot && string(body.encode()) != string(data) {
			t.Errorf("%x was read as %+v", data, body)
		}
	})
}

func TestABeatOfVersion5IsRefusedWithTheWayOut(t *testing.T) {
	const flagsEnd = headerSize + 4*8
	data := must(Message{kind: kindBeat, sender: 1}.Encode())
	if flags := binary.BigEndian.Uint16(data[flagsEnd-2:]); flags != sinceVersion6 {
		t.Errorf("version 6 would read the flags %b", flags)
	}
	clear(data[flagsEnd-2 : flagsEnd])
	if _, err := DecodeMessage(1, 2, data); !errors.Is(err, errVersion5) {
		t.Errorf("it gives %v", err)
	}
}
