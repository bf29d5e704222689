package serve

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
)

// codecs returns the codecs for one kind of call.
func codecs(l *Limits) []connect.HandlerOption {
	return []connect.HandlerOption{
		connect.WithCodec(binaryCodec{maxFields: l.MaxFields}),
		connect.WithCodec(jsonCodec{"json", l.MaxFields}), connect.WithCodec(jsonCodec{"json; charset=utf-8", l.MaxFields}),
	}
}

// jsonCodec is protobuf's JSON form under a name of Connect's. Unlike Connect's own it refuses
// unknown fields: with "epoch" misspelt, a look-up would be answered for the open epoch.
type jsonCodec struct {
	name string
	// maxFields is as in Limits, and counts objects.
	maxFields int
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (c jsonCodec) Unmarshal(data []byte, message any) error {
	if c.maxFields > 0 && bytes.Count(data, []byte("{")) > c.maxFields {
		return tooManyFields(c.maxFields)
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

// binaryCodec is protobuf less unknown fields, which no signature covers and
// which would otherwise let anyone pad the log.
type binaryCodec struct {
	bounded.Codec
	maxFields int
}

func (c binaryCodec) Unmarshal(data []byte, message any) error {
	if c.maxFields > 0 && hasMoreFields(data, c.maxFields) {
		return tooManyFields(c.maxFields)
	}
	return bounded.Post.UnmarshalKnown(data, message.(proto.Message))
}

// hasMoreFields counts a message's own fields. It leaves damage for the decoder to report, which gets no further.
func hasMoreFields(data []byte, most int) bool {
	for range most {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return false
		}
		data = data[size:]
	}
	return len(data) > 0
}

func tooManyFields(most int) error { return fmt.Errorf("the request has over %d fields", most) }
