package ledger_test

import (
	"encoding/json"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vectors"
)

func TestBatchesAreSkippedAsTheVectorsSay(t *testing.T) {
	var file struct {
		Note                string
		Network, Checkpoint json.RawMessage
		Cases               []struct {
			Name    string
			Stamp   int64
			Batch   vectors.Hex
			Skipped bool
		}
	}
	if err := vectors.Load("batch.json", &file); err != nil || len(file.Cases) == 0 {
		t.Fatalf("%d vectors: %v", len(file.Cases), err)
	}
	network, from := new(pb.Network), new(pb.Checkpoint)
	if err := errors.Join(protojson.Unmarshal(file.Network, network), protojson.Unmarshal(file.Checkpoint, from)); err != nil {
		t.Fatal(err)
	}
	for _, c := range file.Cases {
		l, err := ledger.New(network, from, ledger.CombineBLS)
		if err != nil {
			t.Fatal(err)
		}
		applied, err := l.Apply(ledger.DecodeEntry(from.GetIndex()+1, c.Stamp, c.Batch))
		if err != nil || (applied.Skipped != nil) != c.Skipped {
			t.Errorf("%s: skipped for %v, error %v", c.Name, applied.Skipped, err)
		}
	}
}
