package setup

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func failure[T any](_ T, err error) error { return err }

func testPlan(keepers ...Addresses) Plan {
	return Plan{Name: "test", Keepers: keepers, Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
		return ledger.Genesis(protocol.DefaultParams(), roster, []*pb.Account{{Key: make([]byte, 32), Weight: 1}}, 0)
	}}
}

var three = testPlan(Addresses{"127.0.0.1:1", "127.0.0.1:2"}, Addresses{"[::1]:3", "[::1]:4"}, Addresses{"keeper.example:5", "keeper.example:6"})

func TestDealtFilesLoadAndSignUnderTheGroupKey(t *testing.T) {
	layout := get(Deal(t.TempDir(), three)).Layout
	network := get(client.ReadNetwork(layout.Network()))
	roster := get(LoadGenesis(layout.Genesis(), network)).GetRoster()
	get(LoadOperator(layout.OperatorKey(), network))
	partials := map[uint64][]byte{}
	for _, id := range IDs(network.GetKeepers()) {
		partials[get(layout.Keys(id).Identity()).ID()] = get(layout.Keys(id).Share(roster)).Sign([]byte("hello"))
		data := get(OpenData(get(disk.OS(layout.Data(id))), network, id))
		if data.Log.Empty() {
			t.Errorf("keeper %d has no founded log", id)
		}
		get(0, data.Log.Close())
	}
	if err := beacon.Verify(network.GetGroupKey(), []byte("hello"), get(ledger.CombineBLS(roster, []byte("hello"), partials))); err != nil || len(partials) != 3 {
		t.Errorf("%d keepers signed: %v", len(partials), err)
	}
}

func TestMixedUpFilesAndBadPlansAreRefused(t *testing.T) {
	ours, theirs := get(Deal(t.TempDir(), three)), get(Deal(t.TempDir(), three))
	for want, err := range map[string]error{
		"already holds a network":      failure(Deal(string(ours.Layout), three)),
		"1 to 15 keepers":              failure(Deal(t.TempDir(), testPlan())),
		"missing port":                 failure(Deal(t.TempDir(), testPlan(Addresses{"a", "b"}))),
		"genesis of another network":   failure(LoadGenesis(theirs.Layout.Genesis(), ours.Network)),
		"not the operator key":         failure(LoadOperator(theirs.Layout.OperatorKey(), ours.Network)),
		"another keeper's data folder": Found(theirs.Layout.Data(1), ours.Network, ours.Genesis, 1),
		"already holds a record":       Found(ours.Layout.Data(1), ours.Network, ours.Genesis, 1),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzGenesis(f *testing.F) {
	dealt := get(Deal(f.TempDir(), three))
	f.Add(get(os.ReadFile(dealt.Layout.Genesis())))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := ParseGenesis(data, dealt.Network)
		if err == nil && (genesis.GetAccounts()[0].GetWeight() != 1 ||
			!bytes.Equal(protocol.RosterHash(genesis.GetRoster()), protocol.RosterHash(dealt.Genesis.GetRoster()))) {
			t.Errorf("accepted %v", genesis)
		}
	})
}
