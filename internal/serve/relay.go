package serve

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/wire/envelope"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// StrangersHeader marks a relay's batch of strangers' questions. It is no field, since room is taken before a body is read.
const StrangersHeader = "Assay-Strangers"

// RelayLimits bounds the calls of the relay service and the uplink service.
func RelayLimits() map[string]*Limits {
	// A list of relays has up to a thousand entries.
	const largestList = 512 * kib
	return map[string]*Limits{
		api.RelayServiceAskProcedure: {
			Name: "questions", MaxBody: envelope.MaxRequest + kib, DecodedPerByte: 3, Timeout: envelope.LongestQueue + readTimeout,
		},
		api.UplinkServiceForwardProcedure: {
			Name: "batches", MaxBody: 2 * envelope.MaxRequest, DecodedPerByte: 4, MaxFields: 2 * envelope.MaxBatch,
			Stream: true, Timeout: answerTimeout,
		},
		api.UplinkServicePassNotesProcedure:   {Name: "batches of notes", MaxBody: MaxNotesBytes, DecodedPerByte: 4, MaxFields: protocol.MaxNotes + 1},
		api.UplinkServiceFollowProcedure:      {Name: "feeds", MaxBody: largestList, DecodedPerByte: 64, ExtraBytes: 4 * mib, Stream: true},
		api.UplinkServiceOfferRelaysProcedure: {Name: "lists of relays", MaxBody: largestList, DecodedPerByte: 64, ExtraWork: time.Millisecond},
	}
}

// RecognizeRelay says that a call carried a listed relay's token, which has some hash. Its connection then has the room and cores of many hosts.
func RecognizeRelay(ctx context.Context, tokenHash admit.Key) {
	if c := callOf(ctx); c != nil {
		c.connection.client.RecognizeRelay(tokenHash)
		c.connection.isRelays.Do(func() { dial.RepeatSoon(c.connection.Conn) })
	}
}

// HoldOrder takes the room to decode an order of the given size that came inside a batch.
func HoldOrder(ctx context.Context, size int) error {
	if c := callOf(ctx); c != nil {
		return c.grow(int64(size) * orders.DecodedPerByte)
	}
	return nil
}

// HoldPart takes the room for one part of a stream's answer, until it is released.
func HoldPart(ctx context.Context, size int) (release func(), _ error) {
	c := callOf(ctx)
	if c == nil || size <= smallAnswer {
		return func() {}, nil
	}
	hold := c.connection.client.NewHold()
	if !hold.Grow(answerGrowth * int64(size)) {
		return nil, errNoRoom
	}
	hold.AwaitClient()
	return hold.Release, nil
}

// HoldAnswer takes the room for an answer of up to the given size, before another server is asked for it.
func HoldAnswer(ctx context.Context, size int) error {
	if c := callOf(ctx); c != nil {
		return c.reserveAnswer(int64(size))
	}
	return nil
}

// IsKnown reports whether a call came on a connection that has been recognized.
func IsKnown(ctx context.Context) bool {
	c := callOf(ctx)
	return c != nil && c.connection.client.Known()
}
