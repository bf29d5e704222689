package weights_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The network has one share, which is the whole group key.
var network, share = func() (*pb.Network, beacon.Share) {
	group, shares, err := beacon.Deal([]uint64{1}, rand.NewChaCha8([32]byte{}))
	return &pb.Network{Version: 1, Name: "weights", GroupKey: must(group, err).Key()}, shares[0]
}()

// keyAt orders keys as their numbers. Row i has that of 2i+1, so the even ones have no row.
func keyAt(n int) (key protocol.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(n))
	return key
}

// table is a signed one.
type table struct {
	*weights.Table
	rows      []*pb.WeightRow
	signature []byte
}

func sign(head *pb.WeightsHead, rows []*pb.WeightRow) table {
	made := weights.NewTable(head, rows)
	return table{made, rows, share.Sign(weights.Message(protocol.NetworkID(network), &pb.SignedWeights{Head: head}))}
}

// newTable deals its rows out to three classes.
func newTable(size int) table {
	head := &pb.WeightsHead{Epoch: 7, Stamp: 1e12, TableHash: make([]byte, 32)}
	for _, name := range []string{"", "a", "b"} {
		head.Classes = append(head.Classes, &pb.ClassWeight{Name: name, Puzzle: "sha256-chain", Cost: 5, WorkMs: 60_000})
	}
	rows := make([]*pb.WeightRow, size)
	for i := range rows {
		key := keyAt(2*i + 1)
		rows[i] = &pb.WeightRow{Key: key[:], Name: fmt.Sprint("host-", i), Class: head.GetClasses()[i%3].GetName(), Pace: 9, Weight: uint64(i)}
	}
	return sign(head, rows)
}

func (t table) prove(key protocol.Key) *pb.WeightProof {
	p := proto.CloneOf(must(t.Prove(key)))
	p.Table.Signature = t.signature
	return p
}

func (t table) pages() (pages []*pb.WeightPage) {
	for number := range weights.Pages(t.Head) {
		page := proto.CloneOf(must(t.Page(number * weights.RowsAPage)))
		page.Table.Signature = t.signature
		pages = append(pages, page)
	}
	return pages
}

// naiveRoot follows the documented formula, with package tlog's tree.
func naiveRoot(rows []*pb.WeightRow) []byte {
	var stored []tlog.Hash
	read := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for i, r := range rows {
		data := canon.New("weight").Bytes(r.GetKey()).Text(r.GetName()).Bytes(r.GetOwner()).Bytes(r.GetSigner()).Text(r.GetClass()).
			Uint(r.GetPace()).Uint(r.GetWeight()).Bytes(rows[(i+1)%len(rows)].GetKey()).Sum()
		stored = append(stored, must(tlog.StoredHashes(int64(i), data, read))...)
	}
	root := must(tlog.TreeHash(int64(len(rows)), read))
	return root[:]
}

func TestEachRowAndEachGapIsProvenAtAnySize(t *testing.T) {
	testmode.Full(t)
	for _, size := range []int{0, 1, 2, 3, 255, 256, 257, 513, 4095, 4096, 4097, 12_300} {
		table := newTable(size)
		if !bytes.Equal(table.Head.GetRoot(), naiveRoot(table.rows)) {
			t.Errorf("%d rows have another root than RFC 6962 gives", size)
		}
		for _, n := range []int{0, 1, 2, 3, 510, 511, 512, 513, size, 2*size - 1, 2 * size, 2*size + 1, math.MaxInt64} {
			var want *pb.WeightRow
			if n > 0 && n%2 == 1 && n/2 < size {
				want = table.rows[n/2]
			}
			if row, err := weights.Verify(network, table.prove(keyAt(n))); err != nil || !proto.Equal(row, want) {
				t.Errorf("among %d rows, key %d has %v, not %v: %v", size, n, row, want, err)
			}
		}
		pages := table.pages()
		equal := func(a, b *pb.WeightRow) bool { return proto.Equal(a, b) }
		if err := weights.VerifyTable(network, pages); err != nil || !slices.EqualFunc(weights.Rows(pages), table.rows, equal) {
			t.Errorf("the pages of %d rows have %d: %v", size, len(weights.Rows(pages)), err)
		}
	}
}

// eachAltered calls try once for each field beneath a message, set or not, while that alone is changed. Of a list it takes the first item.
func eachAltered(m protoreflect.Message, try func(field protoreflect.FullName)) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		was, had := m.Get(field), m.Has(field)
		switch {
		case field.Message() != nil && !had:
			continue
		case field.IsList():
			eachAltered(was.List().Get(0).Message(), try)
			continue
		case field.Message() != nil:
			eachAltered(was.Message(), try)
			continue
		}
		m.Set(field, altered(was))
		try(field.FullName())
		m.Set(field, was)
	}
}

func altered(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case []byte:
		if len(v) == 0 {
			return protoreflect.ValueOf(make([]byte, 32))
		}
		return protoreflect.ValueOf(append([]byte{v[0] ^ 0x40}, v[1:]...))
	case string:
		return protoreflect.ValueOf(v + "x")
	case bool:
		return protoreflect.ValueOf(!v)
	case int64:
		return protoreflect.ValueOf(v + 1)
	case uint32:
		return protoreflect.ValueOf(v + 1)
	}
	return protoreflect.ValueOf(value.Uint() + 1)
}

func TestAProofWithAnyFieldAlteredIsRefused(t *testing.T) {
	for name, p := range map[string]*pb.Proof{
		"a row":          {Weight: newTable(300).prove(keyAt(9))},
		"no row":         {Weight: newTable(300).prove(keyAt(10))},
		"a table":        {WeightPages: newTable(5).pages()},
		"an empty table": {WeightPages: newTable(0).pages()},
	} {
		p.Version = proof.Version
		must(proof.Verify(network, p))
		eachAltered(p.ProtoReflect(), func(field protoreflect.FullName) {
			// Only facts have a head.
			if _, err := proof.Verify(network, p); err == nil && field != "assay.v1.Proof.head" {
				t.Errorf("the proof of %s verifies with another %s", name, field)
			}
		})
		if _, err := proof.Verify(&pb.Network{Version: 1, Name: "another", GroupKey: network.GetGroupKey()}, p); err == nil {
			t.Errorf("the proof of %s verifies in another network", name)
		}
	}
}

func TestNoTrueRowShowsThatAKeyWithARowHasNone(t *testing.T) {
	for _, size := range []int{1, 2, 5} {
		table := newTable(size)
		for shown := range size {
			for _, hidden := range table.rows {
				p := table.prove(keyAt(2*shown + 2))
				p.Key = hidden.GetKey()
				if _, err := weights.Verify(network, p); err == nil {
					t.Errorf("among %d rows, row %d shows that %s has none", size, shown, hidden.GetName())
				}
				p.Row, p.NextKey, p.Index, p.Path = nil, nil, 0, nil
				if _, err := weights.Verify(network, p); err == nil {
					t.Errorf("among %d rows, no row at all shows that %s has none", size, hidden.GetName())
				}
			}
		}
	}
}

func TestAProofOfARowIsOfNoOtherKey(t *testing.T) {
	p := newTable(3).prove(keyAt(1))
	p.Key[31]++
	if _, err := weights.Verify(network, p); err == nil {
		t.Error("it verifies")
	}
}

func TestARowCannotBeShownBesideAnotherClassesTotal(t *testing.T) {
	table := newTable(3)
	p := table.prove(keyAt(1))
	p.Table = table.prove(keyAt(3)).GetTable()
	if _, err := weights.Verify(network, p); err == nil {
		t.Error("it verifies")
	}
}

func TestATableThatLacksAnythingIsRefused(t *testing.T) {
	table := newTable(weights.RowsAPage + 2)
	for name, change := range map[string]func([]*pb.WeightPage) []*pb.WeightPage{
		"its last page":  func(p []*pb.WeightPage) []*pb.WeightPage { return p[:1] },
		"its first page": func(p []*pb.WeightPage) []*pb.WeightPage { return []*pb.WeightPage{p[1], p[1]} },
		"its last row": func(p []*pb.WeightPage) []*pb.WeightPage {
			p[1].Rows, p[1].NextKey = p[1].GetRows()[:1], p[1].GetRows()[1].GetKey()
			return p
		},
		"two classes": func(p []*pb.WeightPage) []*pb.WeightPage {
			p[0].Table = table.prove(keyAt(1)).GetTable()
			p[1].Table = p[0].GetTable()
			return p
		},
	} {
		if weights.VerifyTable(network, change(table.pages())) == nil {
			t.Errorf("it verifies without %s", name)
		}
	}
}

func TestRowsThatAreNotTheHeadsGiveNoProof(t *testing.T) {
	table := newTable(300)
	table.rows[299].Weight++
	if _, err := table.Prove(keyAt(599)); !errors.Is(err, weights.ErrMisfit) {
		t.Errorf("a changed row gives %v", err)
	}
	for _, blocks := range []weights.Blocks{nil, table.Blocks[:64], newTable(301).Blocks} {
		table.Blocks = blocks
		if _, err := table.Prove(keyAt(1)); !errors.Is(err, weights.ErrMisfit) {
			t.Errorf("other blocks give %v", err)
		}
	}
}

func TestTheLargestProofAmong100000HostsIsUnder3KB(t *testing.T) {
	testmode.Full(t)
	head := &pb.WeightsHead{Epoch: 1e9, Stamp: 1e13, TableHash: make([]byte, 32), Shadow: true}
	for i := range protocol.MaxClasses + 1 {
		puzzle := "wasm:" + strings.Repeat("f", 64)
		head.Classes = append(head.Classes, &pb.ClassWeight{Name: fmt.Sprintf("%032d", i), Puzzle: puzzle, Cost: math.MaxUint32, WorkMs: 1e9, Trial: true})
	}
	rows := newTable(100_000).rows
	for _, row := range rows {
		row.Name, row.Class = strings.Repeat("n", protocol.MaxNameSize), head.GetClasses()[8].GetName()
		row.Owner, row.Signer, row.Pace, row.Weight = row.GetKey(), row.GetKey(), 1<<40, 1<<40
	}
	// A proof of absence is the larger, by one key.
	p := &pb.Proof{Version: proof.Version, Weight: sign(head, rows).prove(keyAt(100_002))}
	// This is how `assay weights --proof` prints it.
	text := must(protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true, Indent: "  "}.Marshal(p))
	compact := must(protojson.MarshalOptions{UseProtoNames: true}.Marshal(p))
	t.Logf("%d bytes as printed, %d as the explorer serves it, and %d in binary", len(text), len(compact), proto.Size(p))
	if len(text) >= 3<<10 {
		t.Errorf("it has %d bytes", len(text))
	}
}

// BenchmarkTable times the tree that a settlement of 100,000 hosts builds, and a proof from it.
func BenchmarkTable(b *testing.B) {
	table := newTable(100_000)
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			weights.NewTable(table.Head, table.rows)
		}
	})
	b.Run("prove", func(b *testing.B) {
		for b.Loop() {
			must(table.Prove(keyAt(100_001)))
		}
	})
	b.Run("verify", func(b *testing.B) {
		p := table.prove(keyAt(100_001))
		for b.Loop() {
			must(weights.Verify(network, p))
		}
	})
}
