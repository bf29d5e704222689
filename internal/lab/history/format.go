// Package history stores what clients sent and got during a run, and its faults, and loads them
// for the checkers. Test networks, the simulation and the fault check all write it.
//
// Each process appends to a file of its own. A file is the line in [magic],
// then one frame for each [Event]: its length and its CRC-32C, 4 little-endian
// bytes each, and its protobuf encoding. A run's history is a folder of such
// files, from any number of machines. A script can add events in a file named *.jsonl,
// one a line, in protobuf's JSON form.
package history

//go:generate sh -c "cd ../../.. && buf generate --config '{\"version\":\"v2\",\"modules\":[{\"path\":\"proto\"},{\"path\":\"internal/lab/history\"}]}' --template internal/lab/history/buf.gen.yaml --path internal/lab/history/history.proto"

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	magic      = "assay history 2\n"
	suffix     = ".hist"
	jsonSuffix = ".jsonl"
	headerSize = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(b []byte, e *Event) ([]byte, error) {
	start := len(b)
	b, err := proto.MarshalOptions{}.MarshalAppend(append(b, make([]byte, headerSize)...), e)
	if err != nil {
		return nil, fmt.Errorf("encode a history event: %w", err)
	}
	body := b[start+headerSize:]
	binary.LittleEndian.PutUint32(b[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	return b, nil
}

// Decode returns the events in a history file. A frame that the file ends in
// the middle of is what a killed process leaves, and is dropped, as are zeros
// at the end. Any other damage is an error.
func Decode(file []byte) (events []*Event, _ error) {
	if err := eachEvent(file, func(e *Event, _, _ int) { events = append(events, e) }); err != nil {
		return nil, err
	}
	return events, nil
}

// eachEvent is Decode, and gives each event with the offsets of its frame.
func eachEvent(file []byte, do func(e *Event, from, to int)) error {
	frames, ok := bytes.CutPrefix(file, []byte(magic))
	if ok {
		return eachFrame(frames, len(magic), do)
	}
	if bytes.HasPrefix([]byte(magic), file) {
		return nil
	}
	return errors.New("not a history file of format version 2; check an older one with the release that wrote it")
}

// eachFrame is eachEvent for a part of a file, which starts with the frame at an offset.
func eachFrame(rest []byte, offset int, do func(e *Event, from, to int)) error {
	for len(rest) >= headerSize {
		size, body := uint64(binary.LittleEndian.Uint32(rest)), rest[headerSize:]
		if size > uint64(len(body)) || size == 0 && len(bytes.TrimLeft(rest, "\x00")) == 0 {
			break
		}
		e := new(Event)
		if crc32.Checksum(body[:size], castagnoli) != binary.LittleEndian.Uint32(rest[4:]) ||
			proto.Unmarshal(body[:size], e) != nil || e.GetKind() == nil {
			return fmt.Errorf("the event at byte %d is damaged", offset)
		}
		end := offset + headerSize + int(size)
		do(e, offset, end)
		rest, offset = body[size:], end
	}
	return nil
}

// decodeJSON returns the events in a script's file.
func decodeJSON(file []byte) ([]*Event, error) {
	var events []*Event
	for line := range bytes.Lines(file) {
		e := new(Event)
		if err := protojson.Unmarshal(line, e); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
	return events, nil
}
