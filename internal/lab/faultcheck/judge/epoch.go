package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// epoch is a settled epoch's export. Maps by string are by key.
type epoch struct {
	*pb.Epoch
	before, after *pb.Checkpoint
	entries       []*pb.Entry
	facts         []*pb.Fact
	hosts         map[string]*pb.HostRecord
	named         map[string]*pb.HostRecord
	claimants     map[uint64]*pb.HostRecord
	network       []byte
	// takenBack holds the signatures of the claims whose keys were replaced in the work phase.
	takenBack map[string]bool
	// trapsOn reports whether the epoch's module fails on a unit. It is nil under the built-in puzzle.
	trapsOn func(unit uint64) bool
	// claims is what the judge makes of each claim, by index. judgeOpenings fills it in.
	claims []*claim
	// judgeVotes fills in the rest: the key in each slot, each slot's position by round, the votes that count, and
	// the receipt that each ballot should get, by its content.
	committees map[panel][]string
	positions  map[uint32][]int
	votes      map[place]vote
	receipts   map[string]*pb.Receipt
	// delayed says whether the first late vote of a slot was valid. That excuses it once a keeper has reported a backlog.
	delayed    map[place]bool
	backlogged bool
}

// readCopies reads the keepers' copies of one thing, which must all be there and be the same. It returns nil if there is none.
func (j *judge) readCopies(dir, name string) ([]byte, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "copies", name+"-keeper-*"))
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	j.expect("P7", len(paths) == j.keepers, "only %d keepers served %s", len(paths), name)
	copies := make([][]byte, len(paths))
	for i, path := range paths {
		if copies[i], err = os.ReadFile(path); err != nil {
			return nil, err
		}
		j.expect("P7", bytes.Equal(copies[i], copies[0]), "%s differs from %s", path, paths[0])
	}
	return copies[0], nil
}

// loadEpochs reads every epoch, with its proofs.
func (j *judge) loadEpochs(dir string) error {
	network, err := client.ReadNetwork(filepath.Join(dir, "network.json"))
	if err != nil {
		return err
	}
	j.keepers, j.operator = len(network.GetKeepers()), network.GetOperatorKey()
	for number := uint64(1); ; number++ {
		data, err := j.readCopies(dir, fmt.Sprint("epoch-", number))
		if data == nil {
			return err
		}
		e, err := parseEpoch(data)
		if err != nil {
			return fmt.Errorf("epoch %d: %w", number, err)
		}
		e.dropReplacedKeys()
		e.network = hash("network",
			[]byte(network.GetName()), network.GetGroupKey(), network.GetOperatorKey(), network.GetGenesisHash())
		if last := j.epochs[number-1]; last != nil {
			j.expect("P7", proto.Equal(last.after, e.before), "epoch %d does not start where the last one ended", number)
		}
		j.epochs[number], j.facts = e, append(j.facts, e.facts...)
	}
}

// lastCheckpoint returns the state at the end of the run, or nil if no epoch was read back.
func (j *judge) lastCheckpoint() *pb.Checkpoint {
	if last := j.epochs[uint64(len(j.epochs))]; last != nil {
		return last.after
	}
	return nil
}

func parseEpoch(data []byte) (*epoch, error) {
	e := &epoch{
		hosts: map[string]*pb.HostRecord{}, named: map[string]*pb.HostRecord{}, claimants: map[uint64]*pb.HostRecord{},
	}
	for reader := bytes.NewReader(data); ; {
		message := new(pb.ExportResponse)
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(reader, message); errors.Is(err, io.EOF) {
			return e, nil
		} else if err != nil {
			return nil, err
		}
		switch item := message.GetItem().(type) {
		case *pb.ExportResponse_Before:
			e.before = item.Before
		case *pb.ExportResponse_After:
			e.after = item.After
		case *pb.ExportResponse_Epoch:
			e.Epoch = item.Epoch
		case *pb.ExportResponse_Entry:
			e.entries = append(e.entries, item.Entry)
		case *pb.ExportResponse_Fact:
			e.facts = append(e.facts, item.Fact)
		case *pb.ExportResponse_Host:
			e.hosts[string(item.Host.GetKey())], e.named[item.Host.GetName()] = item.Host, item.Host
			if claim := item.Host.GetClaim(); claim != nil {
				e.claimants[uint64(claim.GetIndex())] = item.Host
			}
		}
	}
}
