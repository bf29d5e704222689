package serve

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestUnitsAreCountedHoweverTheStreamIsCut(t *testing.T) {
	lengths := []int{0, 0, 1, 300, 8, 9, 0, 256, 0}
	stream := make([]byte, http2PrefaceSize)
	for _, n := range lengths {
		stream = slices.Concat(stream, []byte{0, byte(n >> 8), byte(n), 9, 9, 9, 9, 9, 9}, bytes.Repeat([]byte{0xff}, n))
	}
	for size := range len(stream) {
		frames, counted := http2Frames(), 0
		for piece := range slices.Chunk(stream, size+1) {
			counted += frames.count(piece)
		}
		if counted != len(lengths) {
			t.Fatalf("in pieces of %d bytes, %d of %d frames were counted", size+1, counted, len(lengths))
		}
	}
}

func TestFramesThatAreNoCallAreCharged(t *testing.T) {
	t.Parallel()
	const frames, preface, settings = 5000, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for name, frame := range map[string]string{
		"priority": "\x00\x00\x05\x02\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00",
		"ping":     "\x00\x00\x08\x06\x00\x00\x00\x00\x0012345678",
		"settings": settings,
		"unknown":  "\x00\x00\x00\xfa\x00\x00\x00\x00\x00",
	} {
		f := newFixture(t)
		config := get(pki.ClientConfig(f.ca))
		config.NextProtos = []string{"h2"}
		conn := get(tls.Dial("tcp", strings.TrimPrefix(f.url, "https://"), config))
		go io.Copy(io.Discard, conn) //nolint:errcheck // it ends with the server
		get(io.WriteString(conn, preface+settings+strings.Repeat(frame, frames)))
		f.until(name+" frames are charged", func() bool { return f.memory.StrangersWork() >= frames*frameWork })
	}
}

func TestTinyRecordsOfTLSAreCharged(t *testing.T) {
	t.Parallel()
	const records = 1000
	f := newFixture(t)
	config := get(pki.ClientConfig(f.ca))
	config.NextProtos = []string{"http/1.1"}
	conn := get(tls.Dial("tcp", strings.TrimPrefix(f.url, "https://"), config))
	defer conn.Close()
	for range records {
		get(conn.Write([]byte("x")))
	}
	f.until("they are charged", func() bool { return f.memory.StrangersWork() >= records*frameWork })
}

// Each answer is left unread, so its handler stays in a write and never looks at the body.
func TestABodyOfUnstatedLengthIsDroppedPastItsLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	deaf := f.connect(1)
	// Bodies that were buffered would use up the connection's window after four of these.
	for range 8 {
		source, sink := io.Pipe()
		defer sink.Close()
		request := get(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/openapi.json", source))
		answered := make(chan struct{})
		f.calls.Go(func() { _, _ = deaf.Do(request); close(answered) }) //nolint:bodyclose // it is never read
		// Bytes that come before the handler runs are dropped too, but give back no window. So the bulk follows the answer's head.
		get(sink.Write(make([]byte, 2*lookups.MaxBody)))
		<-answered
		stuck := time.AfterFunc(readTimeout/2, func() { _ = source.Close() })
		if _, err := sink.Write(make([]byte, streamWindow/2)); !stuck.Stop() {
			t.Fatalf("the server holds on to earlier bodies: %v", err)
		}
	}
}

func TestABatchOfTooManyQuestionsIsRefusedBeforeItIsDecoded(t *testing.T) {
	limits := RelayLimits()[api.UplinkServiceForwardProcedure]
	for _, questions := range []int{512, 100_000} {
		batch := &pb.ForwardRequest{Token: []byte("token"), Revision: 1, Questions: slices.Repeat([]*pb.Question{{}}, questions)}
		for _, codec := range []interface {
			Marshal(any) ([]byte, error)
			Unmarshal([]byte, any) error
		}{binaryCodec{maxFields: limits.MaxFields}, jsonCodec{"json", limits.MaxFields}} {
			decoded := new(pb.ForwardRequest)
			err := codec.Unmarshal(get(codec.Marshal(batch)), decoded)
			if fits := questions == 512; fits != (err == nil) || fits != proto.Equal(decoded, batch) || !fits && len(decoded.GetQuestions()) > 0 {
				t.Errorf("%T decodes %d of %d questions (%v)", codec, len(decoded.GetQuestions()), questions, err)
			}
		}
	}
}
