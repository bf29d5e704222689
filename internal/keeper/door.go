package keeper

import (
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"kestrelgrid.example/assay/internal/keeper/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// firstChunk is the first buffer for a body. Each further one is as large as all before it.
const firstChunk = 2 * kib

// admitRequests lets a request into its lane once its whole body has come, or refuses it. It
// never waits for room: an unread body would hold up every other request on its connection.
func (k *Keeper) admitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, r := beginVisit(w, r)
		defer v.end()
		l := k.limits.laneOf(r.URL.Path)
		hold, err := k.enterLane(v, l, r)
		if err != nil {
			w.Header().Set(cacheControl, changeable)
			k.metrics.turnedAway.WithLabelValues(l.name).Inc()
			k.writeRefusal(w, r, err)
			return
		}
		if l.longAnswers {
			w = &watchedWriter{ResponseWriter: w, hold: hold}
		}
		next.ServeHTTP(w, r)
	})
}

// enterLane reads a request's body into memory, and takes its cost from the lane.
func (k *Keeper) enterLane(v *visit, l *lane, r *http.Request) (*admit.Hold, error) {
	if r.ContentLength > l.maxBytes {
		return nil, l.tooLarge()
	}
	if l.dialogue {
		return v.take(l, l.maxBytes)
	}
	if r.ContentLength == 0 {
		return v.take(l, 0)
	}
	body, size, err := k.receiveBody(v, l, r)
	if err != nil {
		return nil, err
	}
	r.Body = io.NopCloser(&body)
	return v.take(l, size)
}

// receiveBody holds no room in the request's lane, and none for bytes that are merely
// declared. If arrivals run out of room, those that have been waited for longest are refused.
func (k *Keeper) receiveBody(v *visit, l *lane, r *http.Request) (body net.Buffers, size int64, err error) {
	arrivals := k.limits.arrivals
	hold, err := v.take(arrivals, 0)
	if err != nil {
		return nil, 0, err
	}
	defer hold.Release()
	hold.SetIdle(true)
	longest := l.maxBytes
	if r.ContentLength > 0 {
		longest = r.ContentLength
	}
	// The byte past the longest shows either the end or an excess.
	for size <= longest {
		room := min(max(size, firstChunk), longest+1-size)
		if !hold.Grow(room) {
			return nil, 0, arrivals.overloaded()
		}
		chunk, err := fill(make([]byte, room), r.Body)
		body = append(body, chunk)
		size += int64(len(chunk))
		if size <= longest && errors.Is(err, io.EOF) {
			return body, size, nil
		}
		if size <= longest && err != nil {
			refusal := pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the request did not arrive whole: %v", err)
			return nil, 0, v.explain(refusal)
		}
	}
	return nil, 0, l.tooLarge()
}

// fill reads until the buffer is full or an error comes. Unlike io.ReadFull, it
// keeps the end of a body apart from a body that was cut short.
func fill(buffer []byte, from io.Reader) ([]byte, error) {
	for filled := 0; filled < len(buffer); {
		n, err := from.Read(buffer[filled:])
		filled += n
		if err != nil {
			return buffer[:filled], err
		}
	}
	return buffer, nil
}

// unreadAfter is how long one write may wait before its answer counts as unread.
const unreadAfter = 5 * time.Second

// watchedWriter marks a hold idle while its client does not read, so that it gives way to one who will.
type watchedWriter struct {
	http.ResponseWriter
	hold *admit.Hold
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	defer w.watch()()
	return w.ResponseWriter.Write(p)
}

func (w *watchedWriter) Flush() {
	defer w.watch()()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
}

func (w *watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *watchedWriter) watch() (written func()) {
	marked := make(chan struct{})
	timer := time.AfterFunc(unreadAfter, func() {
		w.hold.SetIdle(true)
		close(marked)
	})
	return func() {
		if !timer.Stop() {
			<-marked
			w.hold.SetIdle(false)
		}
	}
}
