package serve

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// GetBriefs has a large answer.
func (node) GetBriefs(context.Context, *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return &pb.GetBriefsResponse{Briefs: make([]byte, 200*kib)}, nil
}

func (node) PostGoodbye(context.Context, *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	panic("a fault in a service")
}

func (f *fixture) dialFrames() *tls.Conn {
	config := get(pki.ClientConfig(f.ca))
	config.NextProtos = []string{"h2", frames.Protocol}
	conn := get(tls.Dial("tcp", strings.TrimPrefix(f.url, "https://"), config))
	f.t.Cleanup(func() { _ = conn.NetConn().Close() })
	if agreed := conn.ConnectionState().NegotiatedProtocol; agreed != frames.Protocol {
		f.t.Fatalf("the server chose %q", agreed)
	}
	return conn
}

func (f *fixture) framedClient() *frames.Client {
	return frames.NewClient(f.dialFrames(), frames.Timeouts{Ping: time.Hour, Idle: time.Hour})
}

func (f *fixture) claim(c *frames.Client) error {
	return c.Call(f.t.Context(), api.NodeServicePostClaimProcedure, new(pb.PostClaimRequest), new(pb.PostClaimResponse), kib)
}

// header is written by hand, as docs/api.md states it.
func header(kind frames.Kind, call uint32, path string, size uint32) []byte {
	fixed := binary.BigEndian.AppendUint32([]byte{byte(kind), byte(len(path))}, call)
	return append(binary.BigEndian.AppendUint32(fixed, size), path...)
}

func TestABadFramedCallIsRefusedAndItsConnectionGoesOn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.framedClient()
	for name, bad := range map[string]struct {
		procedure string
		request   proto.Message
		want      pb.Reason
	}{
		"unknown":     {"/assay.v1.NodeService/Sing", wrapperspb.String("a song"), pb.Reason_REASON_MALFORMED},
		"a stream":    {api.RecordServiceExportProcedure, new(pb.ExportRequest), pb.Reason_REASON_MALFORMED},
		"undecodable": {api.NodeServicePostOpeningProcedure, wrapperspb.Bytes([]byte{0xff}), pb.Reason_REASON_MALFORMED},
		"too large":   {api.NodeServicePostClaimProcedure, wrapperspb.Bytes(make([]byte, mib)), pb.Reason_REASON_LIMIT},
		"a panic":     {api.NodeServicePostGoodbyeProcedure, new(pb.PostGoodbyeRequest), pb.Reason_REASON_UNAVAILABLE},
	} {
		if err := c.Call(t.Context(), bad.procedure, bad.request, new(pb.PostClaimResponse), kib); pb.ReasonOf(err) != bad.want {
			t.Errorf("%s: %v", name, err)
		}
		get(0, f.claim(c))
	}
	f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
}

func TestAFramedAnswerOverTheCallersLimitFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c, briefs := f.framedClient(), new(pb.GetBriefsResponse)
	fetch := func(limit int64) error {
		return c.Call(t.Context(), api.NodeServiceGetBriefsProcedure, new(pb.GetBriefsRequest), briefs, limit)
	}
	if err := fetch(kib); !errors.Is(err, frames.ErrTooLarge) {
		t.Errorf("under a small limit: %v", err)
	}
	if err := fetch(mib); err != nil || len(briefs.GetBriefs()) != 200*kib {
		t.Errorf("under a large one, %d bytes came: %v", len(briefs.GetBriefs()), err)
	}
}

func TestAFramedCallEndsWhenItsCallerLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.framedClient()
	ctx, cancel := context.WithCancel(t.Context())
	for _, leave := range []func(){cancel, c.Close} {
		ended := make(chan error)
		go func() {
			ended <- c.Call(ctx, api.NodeServiceWatchProcedure, new(pb.WatchRequest), new(pb.WatchResponse), kib)
		}()
		f.until("the poll counts", func() bool { return f.memory.Used() == callBytes })
		start := time.Now()
		leave()
		if err := <-ended; err == nil || pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED {
			t.Errorf("the poll ended with %v", err)
		}
		f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
		if time.Since(start) > answerTimeout-time.Second {
			t.Error("only its time limit ended the poll")
		}
		ctx = t.Context()
	}
}

func TestAFullPoolRefusesFramedCallsAndSparesOtherConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	known, greedy := f.framedClient(), f.framedClient()
	get(0, f.claim(known))
	ended := make(chan error, maxStreams)
	f.until("a poll is refused", func() bool {
		f.calls.Go(func() {
			ended <- greedy.Call(t.Context(), api.NodeServiceWatchProcedure, new(pb.WatchRequest), new(pb.WatchResponse), kib)
		})
		return len(ended) > 0
	})
	refusal, _ := errors.AsType[*pb.Refusal](<-ended)
	if refusal.GetReason() != pb.Reason_REASON_OVERLOADED || refusal.GetRetryAfterMs() <= 0 {
		t.Errorf("the refusal is %v", refusal)
	}
	large := &pb.PostOpeningRequest{Opening: &pb.Opening{Proof: make([]byte, 100*kib)}}
	get(0, known.Call(t.Context(), api.NodeServicePostOpeningProcedure, large, new(pb.PostOpeningResponse), kib))
	get(0, f.claim(f.framedClient()))
}

func TestFramesThatBreakTheFormatEndTheConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	poll := header(frames.Call, 1, api.NodeServiceWatchProcedure, 0)
	for name, sent := range map[string][]byte{
		"no such kind":       header(0, 1, "", 0),
		"a server's kind":    header(frames.Answer, 1, "", 0),
		"a ping with a body": header(frames.Ping, 0, "", 1),
		"a number in use":    bytes.Repeat(poll, 2),
	} {
		conn := f.dialFrames()
		get(0, conn.SetDeadline(time.Now().Add(answerTimeout)))
		get(conn.Write(sent))
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
}

func TestWhenRoomIsShortFramedClientsThatStallAreEvictedAndASlowOneIsNot(t *testing.T) {
	t.Parallel()
	const steps, callsPerSecond = 24, 200
	f := newFixture(t)
	slow, mute, deaf := f.dialFrames(), f.dialFrames(), f.dialFrames()
	opening := header(frames.Call, 1, api.NodeServicePostOpeningProcedure, steps*uploadStep)
	get(slow.Write(opening))
	get(mute.Write(opening))
	f.calls.Go(func() {
		for range steps {
			time.Sleep(admit.StallTime / 16)
			_, _ = slow.Write(bytes.Repeat([]byte{8 << 3}, uploadStep)) // fields that the request does not have
		}
	})
	f.until("both uploads hold room", func() bool { return f.memory.Used() > 2*4*steps*uploadStep })
	// These end once the server has hung up. The deaf client's answers fill the sockets' buffers, and then hold room.
	evicted := make(chan error, 2)
	f.calls.Go(func() {
		_, err := io.ReadAll(mute)
		evicted <- err
	})
	f.calls.Go(func() {
		var err error
		for call := uint32(1); err == nil; call++ {
			_, err = deaf.Write(header(frames.Call, call, api.NodeServiceGetBriefsProcedure, 0))
			time.Sleep(time.Second / callsPerSecond)
		}
		evicted <- err
	})
	start := time.Now()
	for address := 0; len(evicted) < cap(evicted); address++ {
		if time.Since(start) > admit.StallTime/2 {
			f.memory.Connect(string(rune(address)), nil).NewHold().Grow(mib) // other addresses fill the pool
		}
		time.Sleep(10 * time.Millisecond)
	}
	if time.Since(start) > readTimeout-time.Second {
		t.Error("only a time limit ended the stalled connections")
	}
	r := frames.Reader{From: slow}
	first := get(r.Next())
	last := first
	for last.Kind == frames.Alive {
		last = get(r.Next())
	}
	if first.Kind != frames.Alive || last.Kind != frames.Answer {
		t.Errorf("the slow upload got a frame of kind %d first, and of kind %d last", first.Kind, last.Kind)
	}
}

func TestCallsThatNeverWaitAreAnsweredInOrderBesideOneThatDoes(t *testing.T) {
	t.Parallel()
	const calls = 200
	f := newFixture(t)
	f.config.NeverWaits = func(request proto.Message) bool {
		_, isClaim := request.(*pb.PostClaimRequest)
		return isClaim
	}
	conn, sent := f.dialFrames(), header(frames.Call, calls, api.NodeServiceWatchProcedure, 0)
	for call := range uint32(calls) {
		sent = append(sent, header(frames.Call, call, api.NodeServicePostClaimProcedure, 0)...)
	}
	get(conn.Write(sent))
	in := frames.Reader{From: conn}
	for next := uint32(0); next < calls; {
		switch h := get(in.Next()); {
		case h.Kind == frames.Answer && h.Call == next:
			next++
		case h.Kind != frames.Alive:
			t.Fatalf("%+v came in place of answer %d", h, next)
		}
	}
	f.until("only the poll counts", func() bool { return f.memory.Used() == callBytes })
}

func (node) PostNote(ctx context.Context, _ *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	Recognize(ctx, admit.Key{2})
	return new(pb.PostNoteResponse), nil
}

func TestANoteThatWantsNoAnswerIsTakenThoughTheServerHasNoRoom(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	conn := f.dialFrames()
	f.memory.Resize(0)
	get(conn.Write(slices.Concat(header(frames.Call, frames.Unanswered, api.NodeServicePostNoteProcedure, 0), header(frames.Ping, 0, "", 0))))
	if first := get((&frames.Reader{From: conn}).Next()); first.Kind != frames.Alive || f.KnownKeys() != 1 {
		t.Errorf("the server sent %+v, and took %d notes", first, f.KnownKeys())
	}
}
