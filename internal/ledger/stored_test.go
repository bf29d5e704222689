package ledger_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var logs = flag.String("logs", "testdata", "the `folder` of logs that releases recorded")

// releasedLog is a network, its genesis, and then each entry followed by what the release made of it. See testdata/README.md.
type releasedLog struct {
	network *pb.Network
	genesis *pb.Checkpoint
	items   []proto.Message
	entries []*pb.Entry
}

// eachReleasedLog runs a test on the logs of rules 1 and 2, and on those in the folders that match a pattern.
func eachReleasedLog(t *testing.T, folders string, test func(*testing.T, releasedLog)) {
	paths, err := filepath.Glob(filepath.Join(*logs, "*.gz"))
	later, _ := filepath.Glob(filepath.Join(*logs, folders, "*.gz"))
	paths = append(paths, later...)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no logs: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, readLog(t, path))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readLog(t *testing.T, path string) (log releasedLog) {
	packed, err := os.ReadFile(path)
	must(t, err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	for reader := bufio.NewReader(unpacked); ; {
		item := new(anypb.Any)
		err := protodelim.UnmarshalFrom(reader, item)
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		m, err := item.UnmarshalNew()
		must(t, err)
		log.items = append(log.items, m)
		if entry, ok := m.(*pb.Entry); ok {
			log.entries = append(log.entries, entry)
		}
	}
	log.network, log.genesis, log.items = log.items[0].(*pb.Network), log.items[1].(*pb.Checkpoint), log.items[2:]
	return log
}

func TestOldLogsReplayAsTheReleaseDid(t *testing.T) {
	eachReleasedLog(t, "rules*", func(t *testing.T, log releasedLog) {
		l, err := ledger.New(log.network, log.genesis, ledgertest.Combine)
		must(t, err)
		expect := func(got proto.Message) {
			t.Helper()
			if !proto.Equal(got, log.items[0]) {
				t.Fatalf("at entry %d got {%v}, but the release had {%v}", l.View().Index(), got, log.items[0])
			}
			log.items = log.items[1:]
		}
		for _, entry := range log.entries {
			expect(entry)
			applied, err := l.Apply(entry)
			must(t, err)
			for _, r := range applied.Results {
				expect(wrapperspb.String(fmt.Sprint(r.Changes, " ", pb.ReasonOf(r.Err))))
				if r.Receipt != nil {
					expect(r.Receipt)
				}
			}
			if applied.Settled != nil {
				eachResult(applied.Settled, expect)
			}
		}
		equal(t, "items left", len(log.items), 0)
	})
}

// eachResult goes through all that a settled epoch shows.
func eachResult(e ledger.Record, visit func(proto.Message)) {
	visit(e.Summary())
	for _, f := range e.Facts() {
		visit(f)
	}
	for position := range e.Hosts() {
		visit(e.Host(position))
	}
	visit(e.After())
	if details, hasLines := e.(ledger.Details); hasLines {
		for booked := range details.Booked() {
			for _, line := range details.Lines(protocol.Key(booked[0].GetHost())) {
				visit(line)
			}
		}
	}
}

func TestACheckpointOfVersion1CannotHoldUnpaidReward(t *testing.T) {
	n := smallNet(t)
	n.Genesis.Version, n.Genesis.Accounts[0].Unpaid = protocol.Version1, 1
	if _, err := ledger.New(n.Network, n.Genesis, ledgertest.Combine); err == nil {
		t.Error("it is accepted, although its hash does not cover that")
	}
}

// underRules1 returns a network in its first work phase, whose entries have the version that the caller then sets.
func underRules1(t *testing.T) (n *ledgertest.Net, version *uint32) {
	n, version = smallNet(t), new(uint32(protocol.Version1))
	n.Genesis.Version = protocol.Version1
	n.Join(n.Network)
	n.OnEntry = func(e *pb.Entry) {
		if *version < protocol.Version5 {
			e.Batch.Version, e.Batch.Signature = *version, nil
		}
	}
	n.Log()
	for _, k := range n.Network.GetKeepers() {
		n.Log(&pb.Command{Kind: &pb.Command_Share{Share: &pb.Share{
			Epoch: 1, Keeper: k.GetId(), Generation: 1, Purpose: pb.Purpose_PURPOSE_CHALLENGE, StateHash: protocol.CheckpointHash(n.Genesis),
		}}})
	}
	equal(t, "phase", n.Open().Phase(), pb.Phase_PHASE_WORK)
	return n, version
}

func TestAnUpgradePublishesASealTimeThatRules1Hid(t *testing.T) {
	for _, to := range []uint32{protocol.Version2, protocol.Version3} {
		n, version := underRules1(t)
		published := n.Open().Summary().GetSealAt()
		for n.Now < published-1000 {
			n.Now += 1000
			n.Log()
		}
		n.Now += 6000
		n.Log()
		equal(t, "seal time under rules 1", n.Open().Summary().GetSealAt(), published)
		*version = to
		n.Log()
		equal(t, fmt.Sprint("seal time under rules ", to), n.Open().Summary().GetSealAt(), n.Now+window/4)
	}
}

func TestABatchOfVersion1CannotHoldAGoodbye(t *testing.T) {
	n, version := underRules1(t)
	goodbye := &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: n.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1})}}
	wantRefusal(t, n.Log(goodbye)[0], pb.Reason_REASON_MALFORMED)
	*version = protocol.Version2
	accept(t, n.Log(goodbye)[0])
}
