package columns

import "google.golang.org/protobuf/encoding/protowire"

// maxFieldNumber keeps most random bytes from passing for a message.
const maxFieldNumber = 2047

// wireField is one field of an encoded message. It has a number if it is a varint, and otherwise data.
type wireField struct {
	tag, number uint64
	data        []byte
}

// isMessage reports whether a value is a list of fields that would be encoded again in just this way.
func isMessage(value []byte) bool {
	ok := len(value) > 0
	for ok && len(value) > 0 {
		_, value, ok = cutField(value)
	}
	return ok
}

func cutField(b []byte) (w wireField, rest []byte, ok bool) {
	w.tag, b, ok = cutVarint(b)
	number, kind := protowire.DecodeTag(w.tag)
	if !ok || number < 1 || number > maxFieldNumber {
		return w, nil, false
	}
	var length uint64
	switch kind {
	case protowire.VarintType:
		w.number, b, ok = cutVarint(b)
	case protowire.BytesType:
		length, b, ok = cutVarint(b)
	case protowire.Fixed32Type:
		length = uint64(protowire.SizeFixed32())
	case protowire.Fixed64Type:
		length = uint64(protowire.SizeFixed64())
	default:
		ok = false
	}
	if !ok || length > uint64(len(b)) {
		return w, nil, false
	}
	w.data = b[:length]
	return w, b[length:], true
}

// cutVarint accepts only the shortest encoding of a number.
func cutVarint(b []byte) (n uint64, rest []byte, ok bool) {
	n, size := protowire.ConsumeVarint(b)
	if size != protowire.SizeVarint(n) {
		return 0, nil, false
	}
	return n, b[size:], true
}
