package engine

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A struct is encoded as its exported fields, in order, so changing those changes a format. A flag or a kind takes one byte,
// and any other integer 8 big-endian bytes. A list starts with its length, unless that is fixed.

var errMalformed = errors.New("it is cut short, too long or malformed")

// longestList bounds each list by the type of its items.
var longestList = map[reflect.Type]int{
	reflect.TypeFor[byte]():          math.MaxInt32,
	reflect.TypeFor[uint64]():        consensus.MaxMembers,
	reflect.TypeFor[voting.Vote]():   consensus.MaxMembers,
	reflect.TypeFor[Seal]():          consensus.MaxMembers,
	reflect.TypeFor[voting.Digest](): maxAskedItems,
	reflect.TypeFor[Item]():          maxAskedItems,
	reflect.TypeFor[Link]():          maxAnswerLinks,
}

// complete checks a struct that has just been read, and hashes an item.
func complete(read any) (ok bool) {
	isItem := func(kind ItemKind, size uint64) bool {
		return Batch <= kind && kind <= Closing && 0 < size && size <= consensus.MaxProposal
	}
	switch v := read.(type) {
	case *Item:
		*v = NewItem(v.Kind, v.Data)
		return isItem(v.Kind, uint64(len(v.Data)))
	case *Link:
		return isItem(v.Kind, v.Size)
	case *voting.Generation:
		return checkRoster(v.Roster) == nil && v.Has(v.Leader)
	case *closing:
		return complete(&voting.Generation{Roster: v.Roster, Leader: v.Leader})
	case *Offer:
		return len(v.Links) <= maxBlockLinks && len(v.Closing) <= maxClosingBytes
	case *Beat:
		return len(v.Votes) <= maxBeatVotes
	case *Votes:
		return len(v.Votes) <= maxBeatVotes
	}
	return true
}

// encode takes pointers, and writes what they point to one after another.
func encode(values ...any) []byte {
	data := make([]byte, 0, 512)
	for _, v := range values {
		data = appendValue(data, reflect.ValueOf(v).Elem())
	}
	return data
}

func appendValue(data []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Bool:
		if v.Bool() {
			return append(data, 1)
		}
		return append(data, 0)
	case reflect.Uint8:
		return append(data, byte(v.Uint()))
	case reflect.Uint64:
		return binary.BigEndian.AppendUint64(data, v.Uint())
	case reflect.Int64:
		return binary.BigEndian.AppendUint64(data, uint64(v.Int()))
	case reflect.Array:
		return append(data, v.Bytes()...)
	case reflect.Slice:
		data = binary.BigEndian.AppendUint64(data, uint64(v.Len()))
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return append(data, v.Bytes()...)
		}
		for i := range v.Len() {
			data = appendValue(data, v.Index(i))
		}
	default:
		for i := range v.NumField() {
			if field := v.Field(i); field.CanSet() {
				data = appendValue(data, field)
			}
		}
	}
	return data
}

// decode is the reverse of encode. It takes all of data, and leaves references to it in the values.
func decode(data []byte, values ...any) error {
	r := reader{data: data}
	for _, v := range values {
		r.read(reflect.ValueOf(v).Elem())
	}
	if r.failed || len(r.data) > 0 {
		return errMalformed
	}
	return nil
}

type reader struct {
	data   []byte
	failed bool
}

// take returns zeros once the data has run out.
func (r *reader) take(size int) (field []byte) {
	if size > len(r.data) {
		r.failed = true
		return make([]byte, size)
	}
	field, r.data = r.data[:size:size], r.data[size:]
	return field
}

func (r *reader) read(v reflect.Value) {
	switch kind := v.Kind(); {
	case r.failed:
	case kind == reflect.Bool:
		flag := r.take(1)[0]
		v.SetBool(flag == 1)
		r.failed = r.failed || flag > 1
	case kind == reflect.Uint8:
		v.SetUint(uint64(r.take(1)[0]))
	case kind == reflect.Uint64:
		v.SetUint(binary.BigEndian.Uint64(r.take(8)))
	case kind == reflect.Int64:
		v.SetInt(int64(binary.BigEndian.Uint64(r.take(8))))
	case kind == reflect.Array:
		copy(v.Bytes(), r.take(v.Len()))
	case kind == reflect.Slice:
		r.readList(v)
	default:
		for i := range v.NumField() {
			if field := v.Field(i); field.CanSet() {
				r.read(field)
			}
		}
		r.failed = r.failed || !complete(v.Addr().Interface())
	}
}

func (r *reader) readList(v reflect.Value) {
	count, item := binary.BigEndian.Uint64(r.take(8)), v.Type().Elem()
	switch {
	case count == 0:
	case count > uint64(min(longestList[item], len(r.data))):
		r.failed = true
	case item.Kind() == reflect.Uint8:
		v.SetBytes(r.take(int(count)))
	default:
		v.Grow(int(count))
		v.SetLen(int(count))
		for i := range v.Len() {
			r.read(v.Index(i))
		}
	}
}
