package flood

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"
)

// The kinds of frame in RFC 9113, and one that it lacks.
const (
	data = iota
	headers
	priority
	reset
	settings
	_
	ping
	_
	windowUpdate
	unknown = 0xfa
)

const (
	preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	// The flags of headers.
	endStream, endHeaders = 1, 4
	framesAWrite          = 1000
)

func frame(kind, flags byte, stream uint32, payload []byte) []byte {
	start := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(start, flags), stream), payload...)
}

// get is the header block of a GET of a short path.
func get(path string) []byte {
	const methodAndScheme, pathField, authority = "\x82\x87", "\x04", "\x01\x01k"
	return slices.Concat([]byte(methodAndScheme+pathField), []byte{byte(len(path))}, []byte(path+authority))
}

// noises has each kind of frame that is no call. Stream 1 is closed by the time that they are sent.
var noises = [][]byte{
	frame(priority, 0, 1, make([]byte, 5)), frame(ping, 0, 0, make([]byte, 8)), frame(settings, 0, 0, nil),
	frame(windowUpdate, 0, 0, []byte{0, 0, 0, 1}), frame(reset, 0, 1, make([]byte, 4)), frame(data, 0, 1, nil), frame(unknown, 0, 0, nil),
}

// sendNoise repeats one kind of frame until the server hangs up.
func sendNoise(conn net.Conn, noise []byte) {
	go io.Copy(io.Discard, conn) //nolint:errcheck // it ends with the connection
	_, err := conn.Write(slices.Concat([]byte(preface), frame(settings, 0, 0, nil), frame(headers, endStream|endHeaders, 1, get("/livez"))))
	for many := bytes.Repeat(noise, framesAWrite); err == nil; {
		_, err = conn.Write(many)
	}
}

// sendUnreadBodies begins two calls whose answers it gives no window, and sends them bodies that no handler reads.
func sendUnreadBodies(conn net.Conn) {
	const chunk, chunks, settle = 16000, 64, 100 * time.Millisecond
	noWindow, page := frame(settings, 0, 0, []byte{0, 4, 0, 0, 0, 0}), get("/openapi.json")
	if _, err := conn.Write(slices.Concat([]byte(preface), noWindow, frame(headers, endHeaders, 1, page), frame(headers, endHeaders, 3, page))); err != nil {
		return
	}
	time.Sleep(settle) // by then the server has granted its windows
	if _, err := conn.Write(bytes.Repeat(append(frame(data, 0, 1, make([]byte, chunk)), frame(data, 0, 3, make([]byte, chunk))...), chunks)); err == nil {
		_, _ = io.Copy(io.Discard, conn) // until either end hangs up
	}
}
