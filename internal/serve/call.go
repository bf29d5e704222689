package serve

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/listen"
)

var errNoRoom = Overloaded(time.Second, "this server has no room for more calls, or for more of this client's")

// call is what the server holds for one request.
type call struct {
	server     *Server
	limits     *Limits
	connection *connection
	source     admit.Source
	hold       *admit.Hold
	// response is nil for a call in frames.
	response *http.ResponseController
	// answerSize is the largest answer that the hold has room for.
	answerSize int64
	// cacheHeader is the answer's header if caches may keep the answer, should it prove immutable.
	cacheHeader http.Header
	// noBucket is set by NoBucketHeader.
	noBucket bool
	// isEnding is set by ExpectEnd.
	isEnding atomic.Bool
}

type callKey struct{}

// callOf returns nil for a call from inside the process.
func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

// serveCall takes all the room that a request needs before reading it, so an upload
// that has begun is never dropped. It does not wait for room: an unread body would
// hold up every other call on its connection.
func (s *Server) serveCall(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	c := s.newCall(r.URL.Path, listen.Accepted(ctx).(*connection), listen.SourceOf(ctx))
	c.response = http.NewResponseController(w)
	defer c.releaseOnceSent(w, r)
	w.Header().Set(cacheControl, changeable)
	c.noBucket = r.Header.Get(NoBucketHeader) != ""
	if r.Header.Get(StrangersHeader) != "" {
		c.hold.ForStrangers()
	}
	if err := c.admit(r.ContentLength); err != nil {
		c.turnAway(w, r, err)
		return
	}
	r = r.WithContext(context.WithValue(ctx, callKey{}, c))
	r.Body = &body{ReadCloser: r.Body, call: c}
	if r.ProtoMajor >= 2 && r.ContentLength < 0 && !c.limits.Dialogue {
		r.Body = readAhead(r.Body)
	}
	statesLength := !c.limits.Stream && strings.HasPrefix(r.URL.Path, servicesPath) && !isGRPC(r)
	s.dispatch(c, &answer{ResponseWriter: w, call: c, ctx: ctx, statesLength: statesLength}, r)
}

// newCall charges a client for a call. The caller must release its hold.
func (s *Server) newCall(path string, from *connection, source admit.Source) *call {
	c := &call{server: s, limits: s.limitsOf(path), connection: from, source: source, hold: from.client.NewHold()}
	from.client.Charge(callWork + c.limits.ExtraWork)
	return c
}

// admit takes the room for a request of the given size, which is negative if it is not known.
func (c *call) admit(size int64) error {
	if size > c.limits.MaxBody {
		return c.limits.tooLarge()
	}
	if size < 0 {
		size = c.limits.MaxBody
	}
	return c.grow(callBytes + c.limits.ExtraBytes + size*max(c.limits.DecodedPerByte, 1))
}

// holdAnswer takes the room for a large answer.
func (c *call) holdAnswer(response proto.Message) error {
	size := int64(proto.Size(response))
	err := c.reserveAnswer(size)
	if err != nil {
		c.connection.client.Charge(time.Duration(size) * byteWork)
	}
	return err
}

func (c *call) reserveAnswer(size int64) error {
	if size <= max(smallAnswer, c.answerSize) {
		return nil
	}
	if err := c.grow(answerGrowth * (size - c.answerSize)); err != nil {
		return err
	}
	c.answerSize = size
	return nil
}

func (c *call) grow(bytes int64) error {
	if c.hold.Grow(bytes) {
		return nil
	}
	if c.connection.client.Crowded() {
		c.server.metrics.crowdedOut.Inc()
	}
	return errNoRoom
}

// turnAway refuses a call unread. A client that leaves so many refusals unread that there is no room for more is cut off.
func (c *call) turnAway(w http.ResponseWriter, r *http.Request, refusal error) {
	c.server.metrics.turnedAway.WithLabelValues(c.limits.Name).Inc()
	if !c.hold.GrowToRefuse(callBytes) {
		c.connection.hangUp()
		return
	}
	if r.ProtoMajor >= 2 {
		_ = r.Body.Close() // or it would be buffered for as long as the client leaves the refusal unread
	}
	c.server.Refuse(w, r, refusal)
}

// releaseOnceSent keeps the call's room until its answer has left the process. Under HTTP/2 the end of
// an answer is sent after the handler has returned, and a client can put that off by not reading.
// Under HTTP/1 that end is at most a buffer, which counts as the connection's.
func (c *call) releaseOnceSent(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor < 2 {
		c.hold.Release()
		return
	}
	_ = r.Body.Close() // it drops what has come and was not read
	c.hold.AwaitClient()
	// The request's context ends with the handler, so only this tells when the stream is closed.
	// A flush would tell too, but costs a frame and a system call more for every answer.
	closed := w.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // as said above
	go func() {
		<-closed
		c.hold.Release()
	}()
}

func isGRPC(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

// SourceOf returns where a call came from, or the zero value for a call from inside the process.
func SourceOf(ctx context.Context) admit.Source {
	if c := callOf(ctx); c != nil {
		return c.source
	}
	return admit.Source{}
}

// Recognize says that a call carried a new post by a known key. Its connection
// then has that key's room and cores, which no stranger can take.
func Recognize(ctx context.Context, key admit.Key) {
	if c := callOf(ctx); c != nil {
		c.connection.client.Recognize(key)
	}
}

// UnpackWork is what a client is charged for each block of the archive that its call unpacks.
const UnpackWork = 250 * time.Microsecond

// Charge charges a call's client for work that its request and answer do not show.
func Charge(ctx context.Context, work time.Duration) {
	if c := callOf(ctx); c != nil {
		c.connection.client.Charge(work)
	}
}

// Spend is Charge, and then waits until the client is within its share. The call must have room for all that it holds meanwhile.
func Spend(ctx context.Context, work time.Duration) error {
	c := callOf(ctx)
	if c == nil {
		return nil
	}
	c.connection.client.Charge(work)
	return c.connection.client.Wait(ctx)
}

// EnterWithinShare enters a gate at a moment when the call's client is within its share. So its calls wait before their work, and hold nothing.
func EnterWithinShare(ctx context.Context, gate *admit.Gate) error {
	for c := callOf(ctx); ; {
		if err := gate.Enter(ctx, SourceOf(ctx)); err != nil || c == nil || !c.connection.client.InDebt() {
			return err
		}
		gate.Leave()
		if err := c.connection.client.Wait(ctx); err != nil {
			return err
		}
	}
}

// HoldWhile takes room until ctx ends, for what a call has read and not yet answered.
func HoldWhile(ctx context.Context, bytes int64) error {
	c := callOf(ctx)
	if c == nil || bytes <= smallAnswer {
		return nil
	}
	hold := c.connection.client.NewHold()
	if !hold.Grow(bytes) {
		return errNoRoom
	}
	context.AfterFunc(ctx, hold.Release)
	return nil
}
