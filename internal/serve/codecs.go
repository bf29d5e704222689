package serve

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec is protobuf's JSON form under a name of Connect's. Unlike Connect's own it refuses
// unknown fields: with "epoch" misspelt, a look-up would be answered for the open epoch.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

// binaryCodec is protobuf less unknown fields, which no signature covers and
// which would otherwise let anyone pad the log.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (binaryCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message.(proto.Message))
}
