// Package bounded decodes protobuf from a process that may be hostile.
//
// A limit on a message's bytes does not bound what decoding it takes: two bytes can stand for a
// struct of hundreds. So the structs are added up first, in a pass that allocates nothing.
package bounded

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Room is the memory, in bytes, that a message's structs and lists may take. The contents of its strings and bytes come on top.
type Room int

// docs/limits.md states these.
const (
	// Small is for a message whose lists are all short.
	Small Room = 1 << 20
	// Post is for a client's request. The largest is an order.
	Post Room = 8 << 20
	// Entry is for a message between keepers, or an entry of their log.
	Entry Room = 16 << 20
	// Answer is for a server's answer. The largest is a part of an export.
	Answer Room = 64 << 20
	// Checkpoint is for a whole checkpoint, with a million accounts.
	Checkpoint Room = 512 << 20
)

// OfRow returns the room for a row of an archive or an export. A checkpoint may have any size, so its room grows with its bytes.
func OfRow(row []byte) Room {
	const perByte = 16
	return Answer + perByte*Room(len(row))
}

// maxDepth is far past the nesting of any message. It bounds the stack.
const maxDepth = 32

// ErrTooLarge means that a message does not fit its Room.
var ErrTooLarge = errors.New("the message has too many parts")

// Unmarshal is proto.Unmarshal for a message that fits.
func (r Room) Unmarshal(data []byte, into proto.Message) error {
	if err := r.Check(data, into); err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// UnmarshalKnown is Unmarshal that drops unknown fields.
func (r Room) UnmarshalKnown(data []byte, into proto.Message) error {
	if err := r.Check(data, into); err != nil {
		return err
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, into)
}

// Check returns nil if data fits as a message of the given one's type.
func (r Room) Check(data []byte, as proto.Message) error {
	if layoutOf(as.ProtoReflect().Descriptor()).fill(r, data, maxDepth) < 0 {
		return fmt.Errorf("%w: they would take over %d MiB", ErrTooLarge, r>>20)
	}
	return nil
}

// Need returns the memory that decoding data takes, with the contents of its strings and bytes.
func Need(data []byte, as proto.Message) uint64 {
	const ample = math.MaxInt / 2
	return uint64(ample-layoutOf(as.ProtoReflect().Descriptor()).fill(ample, data, maxDepth)) + uint64(len(data))
}

// fill returns the room that an encoded message leaves, which is negative if it does not fit.
// It stops at damage, as the decoder does.
func (l *layout) fill(room Room, data []byte, depth int) Room {
	if depth == 0 {
		return -1
	}
	room -= l.size
	for len(data) > 0 && room >= 0 {
		number, wire, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			break
		}
		valueSize := protowire.ConsumeFieldValue(number, wire, data[tagSize:])
		if valueSize < 0 {
			break
		}
		room = l.field(number).fill(room, wire, data[tagSize:tagSize+valueSize], depth)
		data = data[tagSize+valueSize:]
	}
	return room
}

func (f field) fill(room Room, wire protowire.Type, value []byte, depth int) Room {
	switch {
	case wire == protowire.BytesType && f.message != nil:
		content, _ := protowire.ConsumeBytes(value)
		return f.message.fill(room-f.size, content, depth-1)
	case wire == protowire.BytesType && f.packs:
		return room - f.size*Room(len(value)) // a number may take one byte
	}
	return room - f.size
}

// Codec is Connect's binary codec for messages that fit a Room.
type Codec struct{ Room Room }

// Name is that of the codec which it replaces.
func (Codec) Name() string { return "proto" }

// Marshal encodes a proto.Message.
func (c Codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (Codec) MarshalAppend(to []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

// Unmarshal decodes a proto.Message.
func (c Codec) Unmarshal(data []byte, message any) error {
	return c.Room.Unmarshal(data, message.(proto.Message))
}
