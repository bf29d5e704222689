package buckettest

import (
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync"
)

// Mishap is a way in which one call fails.
type Mishap string

// The mishaps.
const (
	Refused   Mishap = "refused"    // the store refuses it
	Denied    Mishap = "denied"     // the store carries it out, and says that it has not
	Proxied   Mishap = "proxied"    // a proxy answers it with a plain 404
	HalfHeard Mishap = "half-heard" // a listing has status 200 and an error as its body, and a change is confirmed and dropped
)

// Mishaps lists them all.
var Mishaps = []Mishap{Refused, Denied, Proxied, HalfHeard}

// oneCall chooses one request to fail, with its repeats.
type oneCall struct {
	mu     sync.Mutex
	mishap Mishap
	// left counts down to that request, which chosen then names.
	left   int
	chosen string
}

// choose reports whether the last choice was reached.
func (o *oneCall) choose(mishap Mishap, request int) (reached bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	reached = o.chosen != ""
	o.mishap, o.left, o.chosen = mishap, request, ""
	return reached
}

func (o *oneCall) mishapOf(r *http.Request) Mishap {
	o.mu.Lock()
	defer o.mu.Unlock()
	call := r.Method + r.URL.String()
	if o.left--; o.left == 0 {
		o.chosen = call
	}
	if o.chosen != call {
		return ""
	}
	return o.mishap
}

// FailEachCall yields 1, 2 and so on, and has that request of the loop's body fail, until the body makes fewer.
// The body may call heal to end the failure early.
func (s *Server) FailEachCall(mishap Mishap) iter.Seq2[int, func()] {
	return func(yield func(request int, heal func()) bool) {
		for request, reached := 1, true; reached; request++ {
			s.failing.choose(mishap, request)
			heal := sync.OnceValue(func() bool { return s.failing.choose("", 0) })
			goOn := yield(request, func() { heal() })
			reached = heal() && goOn
		}
	}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch mishap := s.failing.mishapOf(r); {
	case mishap == "", mishap == HalfHeard && r.Method == http.MethodGet && !r.URL.Query().Has("list-type"):
		s.serve(w, r)
	case mishap == Denied:
		s.serve(httptest.NewRecorder(), r)
		refuse(w, http.StatusForbidden, "AccessDenied")
	default:
		_, _ = io.Copy(io.Discard, r.Body)
		mishap.answer(w)
	}
}

func (m Mishap) answer(w http.ResponseWriter) {
	if m == Proxied {
		http.NotFound(w, nil)
		return
	}
	refuse(w, map[Mishap]int{Refused: http.StatusForbidden, HalfHeard: http.StatusOK}[m], "AccessDenied")
}
