package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/inspect/audit"
	"kestrelgrid.example/assay/internal/lab/upgrade"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The fixtures' network settled two epochs, and was stopped in the third.
const (
	lastSettled = 2
	openEpoch   = 3
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readMessage[M proto.Message](path string, into M) M {
	return get(into, protojson.Unmarshal(get(os.ReadFile(path)), into))
}

func glob(parts ...string) []string { return get(filepath.Glob(filepath.Join(parts...))) }

func epochName(number uint64) string { return fmt.Sprint("epoch-", number) }

// eachFormat runs a test for every released format.
func eachFormat(t *testing.T, test func(t *testing.T, format uint32)) {
	eachFormatBefore(t, math.MaxUint32, test)
}

func eachFormatBefore(t *testing.T, end uint32, test func(t *testing.T, format uint32)) {
	t.Parallel()
	for _, format := range upgrade.Formats {
		if format >= end {
			return
		}
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

// unpackFolder unpacks a fixture that is one folder of the same name.
func unpackFolder(t *testing.T, format uint32, name string) string {
	return filepath.Join(upgrade.Unpack(t, format, name), name)
}

// releasedAccount returns a host's account as a release showed it before the open epoch.
func releasedAccount(t *testing.T, format uint32, name string) *pb.Account {
	return readMessage(filepath.Join(unpackFolder(t, format, "answers"), "accounts", name+".json"), new(pb.Account))
}

// stopped is the network as a release left it in one phase.
type stopped struct {
	layout setup.Layout
	// epoch and atMs are from the last status that a client saw.
	epoch *pb.Epoch
	atMs  int64
	// seen holds a proof of each verdict that a client saw in the open epoch.
	seen     []*pb.Proof
	receipts []*pb.Receipt
}

func unpackPhase(t *testing.T, format uint32, phase string) stopped {
	dir := upgrade.Unpack(t, format, phase)
	s := stopped{layout: setup.Layout(filepath.Join(dir, "net")), epoch: new(pb.Epoch)}
	var status struct {
		Now   int64 `json:"now,string"`
		Epoch json.RawMessage
	}
	check(t, json.Unmarshal(get(os.ReadFile(filepath.Join(dir, "seen", "status.json"))), &status))
	check(t, protojson.Unmarshal(status.Epoch, s.epoch))
	s.atMs = status.Now
	for name := range scores {
		for _, path := range glob(dir, "seen", name+".json") {
			s.seen = append(s.seen, readMessage(path, new(pb.Proof)))
		}
	}
	// Since format 2, each network's receipts have a folder of their own.
	folder := filepath.Join(s.layout.Hosts(), "*", "receipts")
	for _, path := range append(glob(folder, "*.jsonl"), glob(folder, "*", "*.jsonl")...) {
		receipts, _, err := audit.ReadReceipts(path)
		check(t, err)
		s.receipts = append(s.receipts, receipts...)
	}
	return s
}

func exportBytes(t *testing.T, items iter.Seq2[*pb.ExportResponse, error]) []byte {
	t.Helper()
	var out bytes.Buffer
	for item, err := range items {
		check(t, err)
		get(protodelim.MarshalTo(&out, item))
	}
	return out.Bytes()
}

// expectReleasedExport compares an export with a release's. Format 1 listed
// the keepers of whichever network file it had, where this build lists those
// that the epoch began with. All else must be the same bytes.
func expectReleasedExport(t *testing.T, got []byte, path string) {
	t.Helper()
	released := bytes.NewBuffer(get(os.ReadFile(path)))
	network, before := new(pb.ExportResponse), new(pb.ExportResponse)
	check(t, protodelim.UnmarshalFrom(released, network))
	rest := released.Bytes()
	check(t, protodelim.UnmarshalFrom(released, before))
	network.GetNetwork().Keepers = before.GetBefore().GetRoster().GetKeepers()
	var want bytes.Buffer
	get(protodelim.MarshalTo(&want, network))
	if !bytes.Equal(got, append(want.Bytes(), rest...)) {
		t.Errorf("the export differs from %s", path)
	}
}

// holds reports whether decoded JSON has every field and value of an older answer. It may have more fields.
func holds(got, old any) bool {
	switch old := old.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range old {
			if field, ok := fields[name]; !ok || !holds(field, value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		for i := range min(len(items), len(old)) {
			if !holds(items[i], old[i]) {
				return false
			}
		}
		return len(items) == len(old)
	}
	return reflect.DeepEqual(got, old)
}

// expectAnswer compares a run of JSON values with a release's answer in a file.
func expectAnswer(t *testing.T, got []byte, path string) {
	t.Helper()
	decode := func(text []byte) (values []any) {
		for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
			var value any
			check(t, decoder.Decode(&value))
			values = append(values, value)
		}
		return values
	}
	if old := get(os.ReadFile(path)); !holds(decode(got), decode(old)) {
		t.Errorf("got %s, but the release answered %s", got, old)
	}
}

// cleanAudit audits a folder of exports, and fails the test on any discrepancy.
func cleanAudit(t *testing.T, dir string, options audit.Options) *audit.Report {
	t.Helper()
	report, err := audit.Run(t.Context(), dir, options)
	check(t, err)
	if report.Discrepancy != nil {
		t.Fatal(report.Discrepancy)
	}
	return report
}
