// Replay applies the entries of exports to the keepers' ledger, and fails unless each ends in its
// export's summary and checkpoint. Unlike the audit it re-runs no ruling, so keepers may disagree.
package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func main() {
	for _, path := range os.Args[1:] {
		if err := replayFile(path); err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

func replayFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var r replay
	for in := bufio.NewReader(bytes.NewReader(data)); ; {
		item := new(pb.ExportResponse)
		err := protodelim.UnmarshalFrom(in, item)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := r.take(item); err != nil {
			return err
		}
	}
}

type replay struct {
	network *pb.Network
	ledger  *ledger.Ledger
	settled ledger.Record
}

func (r *replay) take(item *pb.ExportResponse) (err error) {
	switch item.GetItem().(type) {
	case *pb.ExportResponse_Network:
		r.network = item.GetNetwork()
	case *pb.ExportResponse_Before:
		r.ledger, err = ledger.New(r.network, item.GetBefore(), ledger.CombineBLS)
	case *pb.ExportResponse_Entry:
		var applied ledger.Applied
		applied, err = r.ledger.Apply(item.GetEntry())
		r.settled = applied.Settled
		if applied.Skipped != nil {
			err = applied.Skipped.Err
		}
	case *pb.ExportResponse_Epoch:
		if r.settled == nil {
			return errors.New("its last entry does not settle the epoch")
		}
		err = compare(item.GetEpoch(), r.settled.Summary())
	case *pb.ExportResponse_After:
		err = compare(item.GetAfter(), r.settled.After())
	}
	return err
}

func compare(exported, replayed proto.Message) error {
	if proto.Equal(exported, replayed) {
		return nil
	}
	return fmt.Errorf("the export has\n%v\nand the ledger\n%v", exported, replayed)
}
