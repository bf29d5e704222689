package columns

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"
)

var someKeys = func() Keys {
	var keys [][]byte
	for i := range byte(20) {
		key := sha256.Sum256([]byte{i})
		keys = append(keys, key[:])
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.Concat(keys...)
}()

// drawValue returns a message of fields that no schema has, a host's key, a long value that recurs, or noise.
func drawValue(t *rapid.T, depth int) (value []byte) {
	switch kind := rapid.IntRange(0, 5).Draw(t, "kind"); {
	case kind == 0:
		return someKeys.At(rapid.IntRange(0, someKeys.Len()-1).Draw(t, "key"))
	case kind == 1:
		return bytes.Repeat([]byte{0xff}, rapid.SampledFrom([]int{32, 33, 200}).Draw(t, "length"))
	case kind == 2 || depth == 0:
		return rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "noise")
	}
	for range rapid.IntRange(0, 4).Draw(t, "fields") {
		kind := rapid.SampledFrom([]protowire.Type{0, 1, 2, 5}).Draw(t, "type")
		value = protowire.AppendTag(value, rapid.SampledFrom([]protowire.Number{1, 2, 140, 1060, 5000}).Draw(t, "number"), kind)
		switch n := rapid.Uint64().Draw(t, "n"); kind {
		case protowire.VarintType:
			value = protowire.AppendVarint(value, n)
		case protowire.Fixed64Type:
			value = protowire.AppendFixed64(value, n)
		case protowire.Fixed32Type:
			value = protowire.AppendFixed32(value, uint32(n))
		default:
			value = protowire.AppendBytes(value, drawValue(t, depth-1))
		}
	}
	return value
}

func wantRows(t rapid.TB, block, from []byte, want []Row) {
	var got []Row
	for row, err := range Unpack(block, from, someKeys) {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, row)
	}
	if !slices.EqualFunc(got, want, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		t.Fatalf("got %x, want %x", got, want)
	}
}

func TestAnyRowsComeBackByteForByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := make([]Row, rapid.IntRange(1, 12).Draw(t, "rows"))
		for i := range rows {
			rows[i] = Row{Key: slices.Concat([]byte{byte(i)}, drawValue(t, 0), drawValue(t, 0)), Value: drawValue(t, 3)}
		}
		first := rapid.IntRange(0, len(rows)-1).Draw(t, "first")
		wantRows(t, Pack(rows, someKeys), rows[first].Key, rows[first:])
	})
}

type watchedKeys struct {
	Keys
	read []uint64
}

func (w *watchedKeys) Read(place uint64) ([]byte, error) {
	w.read = append(w.read, place)
	return w.Keys.Read(place)
}

func TestOnlyTheKeysOfWantedRowsAreRead(t *testing.T) {
	rows := make([]Row, someKeys.Len())
	for i := range rows {
		rows[i] = Row{Key: append([]byte{'h'}, someKeys.At(i)...), Value: someKeys.At(len(rows) - 1 - i)}
	}
	keys, last := &watchedKeys{Keys: someKeys}, rows[len(rows)-1]
	for row, err := range Unpack(Pack(rows, someKeys), last.Key, keys) {
		if err != nil || !bytes.Equal(row.Key, last.Key) || !bytes.Equal(row.Value, last.Value) {
			t.Fatalf("got %x, %v", row, err)
		}
	}
	if !slices.Equal(keys.read, []uint64{19, 0}) {
		t.Errorf("it read the keys %v", keys.read)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack([]Row{{Key: someKeys[:40], Value: []byte("\x0a\x02\x08\x01\x0a\x20" + string(someKeys.At(3)))}}, someKeys))
	f.Add([]byte("\x08\x80\x00")) // a varint that is longer than it need be
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, err := range Unpack(data, nil, someKeys) {
			if err != nil && !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
		}
		if len(data) < maxFields {
			rows := []Row{{Key: data, Value: data}}
			wantRows(t, Pack(rows, someKeys), nil, rows)
		}
	})
}
