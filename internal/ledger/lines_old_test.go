package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAnOldLineHasTheTimeOfTheTryThatCounted(t *testing.T) {
	log := readLog(t, "testdata/log-0.gz")
	files, err := archive.Open(memdisk.New())
	must(t, err)
	store := epochs.NewStore(files, protocol.NetworkID(log.network))
	store.NewLedger = func(from *pb.Checkpoint) (*rules4.Ledger, error) {
		return rules4.New(log.network, from, ledgertest.Combine)
	}
	l, err := ledger.New(log.network, log.genesis, ledgertest.Combine)
	must(t, err)
	// After the seed come a debit that only a stake refuses, one that is too early, and that one again in time.
	var applied ledger.Applied
	var entries []*pb.Entry
	var orders []*pb.Order
	var host []byte
	for _, entry := range log.entries {
		if len(orders) > 0 && l.View().Summary().GetSeedAt() != 0 {
			entry.Batch = &pb.Batch{
				Version:  log.genesis.GetVersion(),
				Commands: append(entry.GetBatch().GetCommands(), &pb.Command{Kind: &pb.Command_Order{Order: orders[0]}}),
			}
			orders = orders[1:]
		}
		applied, err = l.Apply(entry)
		must(t, err)
		for i, command := range entry.GetBatch().GetCommands() {
			if claim := command.GetClaim(); claim != nil && host == nil && applied.Results[i].Changes {
				host = claim.GetHost()
				debit := []*pb.Transfer{{Host: host, Debit: 1}}
				at := slices.IndexFunc(log.genesis.GetAccounts(), func(a *pb.Account) bool { return bytes.Equal(a.GetKey(), host) })
				all := []*pb.Transfer{{Host: host, Debit: log.genesis.GetAccounts()[at].GetBalance()}}
				orders = []*pb.Order{{Id: "all", Epoch: 1, Transfers: all}, {Id: "debit", Epoch: 2, Transfers: debit}, {Id: "debit", Epoch: 1, Transfers: debit}}
			}
		}
		if entries = append(entries, entry); applied.Settled != nil {
			break
		}
	}
	must(t, store.Write(applied.Settled, func(yield func(*pb.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}))
	lines, err := store.AllLines(1)
	must(t, err)
	for _, line := range lines {
		if want := applied.Lines(protocol.Key(line.GetHost()))[line.GetIndex()]; !proto.Equal(line, want) {
			t.Errorf("the stored epoch has the line {%v}, but the ledger made {%v}", line, want)
		}
	}
	equal(t, "debited", slices.ContainsFunc(lines, func(l *pb.Line) bool { return l.GetOrder() == "debit" }), true)
}
