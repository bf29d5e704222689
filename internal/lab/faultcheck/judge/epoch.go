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
	// claims is what the judge makes of each claim, by index. judgeOpenings fills it in.
	claims []*claim
	// judgeVotes fills in the rest: the key in each slot, each slot's position by round, the votes that count, and
	// the receipt that each ballot should get, by signature.
	committees map[panel][]string
	positions  map[uint32][]int
	votes      map[place]vote
	receipts   map[string]*pb.Receipt
}

// loadEpochs reads the keepers' copies of each epoch, which must all be there and be the same, proofs included.
func (j *judge) loadEpochs(dir string) error {
	network, err := client.ReadNetwork(filepath.Join(dir, "network.json"))
	if err != nil {
		return err
	}
	for number := uint64(1); ; number++ {
		paths, err := filepath.Glob(filepath.Join(dir, "copies", fmt.Sprintf("epoch-%d-keeper-*", number)))
		if err != nil || len(paths) == 0 {
			return err
		}
		j.expect("P7", len(paths) == len(network.GetKeepers()), "only %d keepers served epoch %d", len(paths), number)
		copies := make([][]byte, len(paths))
		for i, path := range paths {
			if copies[i], err = os.ReadFile(path); err != nil {
				return err
			}
			j.expect("P7", bytes.Equal(copies[i], copies[0]), "%s differs from %s", path, paths[0])
		}
		e, err := parseEpoch(copies[0])
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		e.network = hash("network",
			[]byte(network.GetName()), network.GetGroupKey(), network.GetOperatorKey(), network.GetGenesisHash())
		if last := j.epochs[number-1]; last != nil {
			j.expect("P7", proto.Equal(last.after, e.before), "epoch %d does not start where the last one ended", number)
		}
		j.epochs[number], j.facts = e, append(j.facts, e.facts...)
	}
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
