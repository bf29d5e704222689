package serve

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/support/stack"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	// aliveEvery is how often a client is told that bytes of its upload still arrive. It would otherwise send that to another server too.
	aliveEvery = 100 * time.Millisecond
	// An upload is cut only if it takes readTimeout over leastProgress bytes, which is one small packet.
	leastProgress = 512
)

// HandleFramed also takes a service's unary calls in frames. Like Handle, it must be called before Run.
func (s *Server) HandleFramed(service string, handler any) { s.methods.Add(service, handler) }

// offerFrames makes frames the first choice of an HTTP server's port.
func (s *Server) offerFrames(server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){frames.Protocol: s.serveFrames}
	own := server.TLSConfig
	server.TLSConfig = withFrames(own)
	if own.GetConfigForClient == nil {
		return
	}
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		current, err := own.GetConfigForClient(hello)
		if current == nil {
			return nil, err
		}
		return withFrames(current), err
	}
}

func withFrames(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = slices.Concat([]string{frames.Protocol}, config.NextProtos)
	// Otherwise a connection's first answers would be cut into small records, with a system call for each.
	config.DynamicRecordSizingDisabled = true
	return config
}

// framedConnection is a connection that speaks frames. One goroutine reads it, and each call that may wait has one that writes its answer.
type framedConnection struct {
	*connection
	server  *Server
	secure  *tls.Conn
	source  admit.Source
	reader  frames.Reader
	writing sync.Mutex
	// toldAt is when the frame that is being read began, or its client last heard of it. It is zero
	// between frames. unconfirmed counts the bytes since. Both are the reader's.
	toldAt      time.Time
	unconfirmed int

	mu sync.Mutex
	// calls are those that have been read and not yet answered.
	calls map[uint32]context.CancelFunc
	// busy counts those and the one that is being read.
	busy int
	// streams counts the streams of bulletins among the calls.
	streams int
}

// serveFrames reads a connection until it fails, or its client breaks the format.
func (s *Server) serveFrames(_ *http.Server, secure *tls.Conn, _ http.Handler) {
	accepted, source := listen.Origin(secure)
	f := &framedConnection{
		connection: accepted.(*connection), server: s, secure: secure, source: source,
		reader: frames.Reader{From: secure}, calls: map[uint32]context.CancelFunc{},
	}
	defer f.hangUp()
	f.onRead = f.noteProgress
	for f.readFrame() {
		f.toldAt, f.unconfirmed = time.Time{}, 0
	}
}

// noteProgress counts bytes below TLS, since one record of 16 KiB takes half a minute on a thin link.
func (f *framedConnection) noteProgress(bytes int) {
	if f.toldAt.IsZero() {
		f.toldAt = time.Now()
		return
	}
	f.unconfirmed += bytes
	if f.unconfirmed < leastProgress || time.Since(f.toldAt) < aliveEvery {
		return
	}
	f.toldAt, f.unconfirmed = time.Now(), 0
	f.readWithin(readTimeout)
	f.write(frames.Signal(frames.Alive, 0), f.client.NewHold())
}

// readFrame reports whether the connection can go on.
func (f *framedConnection) readFrame() bool {
	f.awaitFrame()
	h, err := f.reader.Next()
	if err != nil {
		return false
	}
	cancel := f.find(h.Call)
	if h.Kind == frames.Call {
		f.readWithin(readTimeout)
		if h.Call == frames.Unanswered && h.Path == api.NodeServicePostNoteProcedure {
			return f.readNote(h)
		}
		return cancel == nil && f.readCall(h) == nil
	}
	f.client.Charge(messageWork)
	switch {
	case h.Size > 0:
		return false
	case h.Kind == frames.Ping:
		f.write(frames.Signal(frames.Alive, 0), f.client.NewHold())
	case h.Kind != frames.Cancel:
		return false
	case cancel != nil:
		cancel()
	}
	return true
}

// awaitFrame sets how long the client may be quiet. With a stream it need never speak: if it has gone, a beat fails.
func (f *framedConnection) awaitFrame() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams > 0 {
		_ = f.secure.SetReadDeadline(time.Time{}) // it fails only if the read does
		return
	}
	f.readWithin(idleTimeout)
}

func (f *framedConnection) readWithin(limit time.Duration) {
	_ = f.secure.SetReadDeadline(time.Now().Add(limit)) // it fails only if the read does
}

// readCall admits a call as serveCall does, reads it and starts it. It fails only if the connection has.
func (f *framedConnection) readCall(h frames.Header) error {
	c := f.server.newCall(h.Path, f.connection, f.source)
	method, known := f.server.methods[h.Path]
	subscribes := h.Path == api.BulletinServiceStreamBulletinsProcedure && f.server.bulletins != nil
	refusal := errUnknownCall
	if known || subscribes {
		refusal = c.admit(h.Size)
	}
	if refusal != nil {
		return f.turnAway(c, h, refusal)
	}
	f.countBusy(1)
	body := frames.NewBuffer(h.Size)
	defer body.Release()
	if err := f.readBody(c, body.Bytes); err != nil {
		c.hold.Release()
		return err
	}
	ctx := context.WithValue(f.open, callKey{}, c)
	if subscribes {
		f.subscribe(ctx, h.Call, body.Bytes)
		return nil
	}
	request := method.NewRequest()
	malformed := binaryCodec{}.Unmarshal(body.Bytes, request)
	respond := func(ctx context.Context) {
		var response proto.Message
		err := f.server.run(h.Path, func() (err error) {
			if malformed != nil {
				return undecodable(malformed)
			}
			response, err = method.Call(ctx, request)
			if err != nil {
				return err
			}
			return c.holdAnswer(response)
		})
		f.finish(c, h.Call, response, err)
	}
	if f.server.config.NeverWaits(request) {
		respond(ctx)
		return nil
	}
	limited, cancel := c.limits.bound(ctx)
	f.track(h.Call, cancel)
	go func() {
		stack.Grow()
		respond(limited)
		f.forget(h.Call)
	}()
	return nil
}

func undecodable(err error) error {
	return pb.Refuse(pb.Reason_REASON_MALFORMED, "the request cannot be decoded: %v", err)
}

// turnAway refuses a call unread. The reader itself waits for a client that leaves its refusals unread, so they take no room.
func (f *framedConnection) turnAway(c *call, h frames.Header, refusal error) error {
	f.server.metrics.turnedAway.WithLabelValues(c.limits.Name).Inc()
	f.answer(c, h.Call, nil, refusal)
	_, err := io.CopyN(io.Discard, f.secure, h.Size)
	return err
}

// readBody reads a request, and notes when the client stalls.
func (f *framedConnection) readBody(c *call, body []byte) error {
	defer c.hold.Resume()
	for step := range slices.Chunk(body, uploadStep) {
		c.hold.AwaitClient()
		if _, err := io.ReadFull(f.secure, step); err != nil {
			return err
		}
	}
	f.client.Charge(time.Duration(int64(len(body))*c.limits.DecodedPerByte) * byteWork)
	return nil
}

// finish answers a call that was admitted, and gives back its room.
func (f *framedConnection) finish(c *call, number uint32, response proto.Message, err error) {
	f.answer(c, number, response, err)
	c.hold.Release()
	f.countBusy(-1)
}

// answer sends a call's response or, if err is set, its refusal.
func (f *framedConnection) answer(c *call, number uint32, response proto.Message, err error) {
	kind := frames.Answer
	if err != nil {
		kind, response = frames.Refusal, f.server.refusalOf(err)
	}
	frame, err := frames.Encode(kind, number, "", response)
	if err != nil {
		f.answer(c, number, nil, err)
		return
	}
	f.client.Charge(time.Duration(len(frame.Bytes)) * byteWork)
	f.write(frame, c.hold)
}

// write sends a frame, and notes when the client stalls. It hangs up if it fails.
func (f *framedConnection) write(frame *frames.Buffer, hold *admit.Hold) {
	defer frame.Release()
	hold.AwaitClient()
	f.writing.Lock()
	defer f.writing.Unlock()
	_ = f.secure.SetWriteDeadline(time.Now().Add(answerTimeout)) // it fails only if the write does
	for step := range slices.Chunk(frame.Bytes, downloadStep) {
		hold.AwaitClient()
		if _, err := f.secure.Write(step); err != nil {
			f.hangUp()
			return
		}
	}
}

// find returns the function that ends a call, or nil if there is no such call.
func (f *framedConnection) find(number uint32) context.CancelFunc {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.calls[number]
}

func (f *framedConnection) track(number uint32, cancel context.CancelFunc) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls[number] = cancel
}

// forget ends the context of a call that is answered.
func (f *framedConnection) forget(number uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls[number]()
	delete(f.calls, number)
}

// countBusy tells the limit on connections whether this one is idle, and so may give way to another.
func (f *framedConnection) countBusy(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wasIdle := f.busy == 0
	f.busy += change
	if wasIdle || f.busy == 0 {
		listen.SetIdle(f.secure, f.busy == 0)
	}
}
