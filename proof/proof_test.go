package proof_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vectors"
)

type example struct {
	Name    string
	Valid   bool
	Message json.RawMessage
}

type examples struct {
	Network       json.RawMessage
	Leaves        []vectors.Hex
	GroupMessage  vectors.Hex `json:"group_message"`
	Proofs, Forks []example
}

func decode[M proto.Message](tb testing.TB, text []byte, into M) M {
	tb.Helper()
	if err := protojson.Unmarshal(text, into); err != nil {
		tb.Fatal(err)
	}
	return into
}

func load(tb testing.TB) (v examples, _ *pb.Network) {
	if err := vectors.Load("proof.json", &v); err != nil {
		tb.Fatal(err)
	}
	return v, decode(tb, v.Network, new(pb.Network))
}

func TestVectors(t *testing.T) {
	v, network := load(t)
	for _, c := range v.Proofs {
		if _, err := proof.Verify(network, decode(t, c.Message, new(pb.Proof))); (err == nil) != c.Valid {
			t.Errorf("proof with %s: %v", c.Name, err)
		}
	}
	for _, c := range v.Forks {
		if _, err := proof.VerifyFork(network, decode(t, c.Message, new(pb.Fork))); (err == nil) != c.Valid {
			t.Errorf("fork with %s: %v", c.Name, err)
		}
	}
	id, p := protocol.NetworkID(network), decode(t, v.Proofs[0].Message, new(pb.Proof))
	if !slices.EqualFunc(proof.Facts(p), v.Leaves, func(f *pb.Fact, leaf vectors.Hex) bool { return proof.Leaf(id, f) == tlog.Hash(leaf) }) {
		t.Error("the leaves differ")
	}
	if head, _ := proof.Verify(network, p); !bytes.Equal(proof.GroupMessage(proof.Text(id, head.Tree)), v.GroupMessage) {
		t.Error("the group's message differs")
	}
}

func TestProofOfAnotherNetworkWithTheSameKeysIsRefused(t *testing.T) {
	v, network := load(t)
	network.Name += "2"
	if _, err := proof.Verify(network, decode(t, v.Proofs[0].Message, new(pb.Proof))); err == nil {
		t.Error("it verifies")
	}
}

// keeper signs whatever text it is given, and gives a fixed answer for a prefix.
type keeper struct {
	text   string
	prefix *pb.Prefix
	err    error
}

func (k keeper) GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	head, err := proof.SignHead(k.text, 1, ledgertest.Key("keeper-1"))
	return &pb.GetHeadResponse{Head: head}, err
}

func (k keeper) GetPrefix(context.Context, *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	return &pb.GetPrefixResponse{Prefix: k.prefix}, k.err
}

func TestWatcherTakesNoHeadThatIsNotProven(t *testing.T) {
	_, network := load(t)
	text := func(size int64) string { return proof.Text(protocol.NetworkID(network), tlog.Tree{N: size}) }
	for name, k := range map[string]keeper{
		"no prefix":           {text: text(9)},
		"a made-up prefix":    {text: text(9), prefix: &pb.Prefix{Hash: make([]byte, 32), Path: [][]byte{make([]byte, 32)}}},
		"a denied tree":       {text: text(9), err: pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no such fact")},
		"the largest size":    {text: text(math.MaxInt64), prefix: &pb.Prefix{Hash: make([]byte, 32), Path: [][]byte{make([]byte, 32)}}},
		"a negative size":     {text: text(-1)},
		"another size's form": {text: strings.Replace(text(5), "\n5\n", "\n05\n", 1)},
	} {
		w := proof.NewWatcher(network)
		if _, err := w.Check(t.Context(), network.GetKeepers()[0], keeper{text: text(5)}); err != nil {
			t.Fatal(err)
		}
		if _, err := w.Check(t.Context(), network.GetKeepers()[0], k); !errors.Is(err, proof.ErrUnproven) || w.Largest().N != 5 {
			t.Errorf("%s: got %v, and a head of %d facts", name, err, w.Largest().N)
		}
	}
	if _, err := proof.NewWatcher(network).Check(t.Context(), network.GetKeepers()[1], keeper{text: text(5)}); !errors.Is(err, proof.ErrUnproven) {
		t.Errorf("another keeper's head got %v", err)
	}
}

func TestRecalledHeadMayBeByAKeeperThatHasLeft(t *testing.T) {
	v, network := load(t)
	network.Keepers = network.GetKeepers()[1:]
	signed := decode(t, v.Forks[0].Message, new(pb.Fork)).GetLarger()
	if _, err := proof.OpenHead(network, network.GetKeepers(), signed); err == nil {
		t.Error("OpenHead takes it")
	}
	if head, err := proof.RecallHead(network, signed); err != nil || head.N != 7 {
		t.Errorf("RecallHead gives %v, %v", head, err)
	}
}

func seed(f *testing.F, cases []example, empty proto.Message) {
	for _, c := range cases {
		data, err := proto.Marshal(decode(f, c.Message, empty))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
}

func FuzzProof(f *testing.F) {
	v, network := load(f)
	seed(f, v.Proofs, new(pb.Proof))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := new(pb.Proof)
		if proto.Unmarshal(data, p) != nil {
			return
		}
		// Every fact of the vectors' tree is a verdict of passed.
		if _, err := proof.Verify(network, p); err == nil && proof.Facts(p)[0].GetOutcome() != pb.Outcome_OUTCOME_PASSED {
			t.Errorf("%v verifies", p)
		}
	})
}

func FuzzFork(f *testing.F) {
	v, network := load(f)
	seed(f, v.Forks, new(pb.Fork))
	f.Fuzz(func(t *testing.T, data []byte) {
		evidence := new(pb.Fork)
		if proto.Unmarshal(data, evidence) != nil {
			return
		}
		// Only keeper 2 signed a false head.
		if fork, err := proof.VerifyFork(network, evidence); err == nil && !slices.Contains(slices.Concat(fork.Smaller.Keepers, fork.Larger.Keepers), 2) {
			t.Errorf("%v verifies", evidence)
		}
	})
}
