package serve

import "encoding/binary"

// units counts the units of a stream that is cut up anywhere. Each unit is a header that gives a length, and then that many bytes.
type units struct {
	headerSize int
	length     func(header []byte) int

	// header holds the first filled bytes of the next header, which comes after skip more bytes.
	header       [http2HeaderSize]byte
	filled, skip int
}

const (
	tlsHeaderSize    = 5
	http2HeaderSize  = 9
	http2PrefaceSize = 24
)

// tlsRecords counts the records of RFC 8446, section 5.1.
func tlsRecords() units {
	return units{headerSize: tlsHeaderSize, length: func(h []byte) int { return int(binary.BigEndian.Uint16(h[3:])) }}
}

// http2Frames counts the frames that a client sends under RFC 9113, section 4.1.
func http2Frames() units {
	return units{headerSize: http2HeaderSize, skip: http2PrefaceSize, length: func(h []byte) int { return int(binary.BigEndian.Uint32(h) >> 8) }}
}

// count takes the stream's next bytes, and returns how many headers end in them.
func (u *units) count(next []byte) (headers int) {
	for len(next) > u.skip {
		next = next[u.skip:]
		taken := copy(u.header[u.filled:u.headerSize], next)
		next, u.filled, u.skip = next[taken:], u.filled+taken, 0
		if u.filled == u.headerSize {
			headers++
			u.filled, u.skip = 0, u.length(u.header[:])
		}
	}
	u.skip -= len(next)
	return headers
}
