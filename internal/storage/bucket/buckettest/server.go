// Package buckettest is a small S3 server in memory, which can be made to fail. It checks no credentials.
package buckettest

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// Fault is a way in which a store fails. None of them harms what it already holds.
type Fault string

// The faults.
const (
	None      Fault = ""
	Down      Fault = "down"      // it hangs up
	Slow      Fault = "slow"      // it answers only after slowAnswer
	Hung      Fault = "hung"      // it never answers
	Full      Fault = "full"      // it refuses writes
	Forgetful Fault = "forgetful" // it confirms writes, and drops them
	Wrong     Fault = "wrong"     // it changes a bit in every kilobyte of a file that it sends
)

// Faults lists all but None.
var Faults = []Fault{Down, Slow, Hung, Full, Forgetful, Wrong}

const slowAnswer, wrongEvery = 5 * time.Second, 1 << 10

// Server holds files by path, which starts with the name of their bucket. Every bucket exists. The zero value is ready.
type Server struct {
	// RoundTrip is added to each request. Set it before the first.
	RoundTrip time.Duration
	// Requests counts them all.
	Requests atomic.Int64

	mu    sync.Mutex
	fault Fault
	files map[string][]byte
	// rotten has the paths that Rot was given, until they are written again.
	rotten  sync.Map
	failing oneCall
}

// Fail sets the fault of later requests.
func (s *Server) Fail(fault Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

// Get returns a file, or nil. It must not be modified.
func (s *Server) Get(path string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[path]
}

// Set stores a file, or deletes it if the content is nil.
func (s *Server) Set(path string, content []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[string][]byte{}
	}
	s.rotten.Delete(path)
	s.files[path] = content
	if content == nil {
		delete(s.files, path)
	}
}

// Rot has every read of a file end before its first byte, as in a store whose own checksum of it fails.
func (s *Server) Rot(path string) { s.rotten.Store(path, true) }

// Paths lists all files, in order.
func (s *Server) Paths() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.files))
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.Requests.Add(1)
	s.mu.Lock()
	fault := s.fault
	s.mu.Unlock()
	body, err := io.ReadAll(r.Body)
	delay := s.RoundTrip + map[Fault]time.Duration{Slow: slowAnswer, Hung: time.Hour}[fault]
	if err != nil || fault == Down || !wake.Sleep(r.Context(), delay, nil) {
		panic(http.ErrAbortHandler)
	}
	path := strings.Trim(r.URL.Path, "/")
	switch {
	case r.URL.Query().Has("list-type"):
		s.list(w, path, r.URL.Query().Get("prefix"))
	case r.Method == http.MethodGet:
		if _, rotten := s.rotten.Load(path); rotten {
			w = headOnly{w}
		}
		send(w, r, s.Get(path), fault)
	case r.Method == http.MethodDelete:
		s.Set(path, nil)
		w.WriteHeader(http.StatusNoContent)
	case r.Method != http.MethodPut:
		refuse(w, http.StatusNotImplemented, "NotImplemented")
	case fault == Full:
		refuse(w, http.StatusForbidden, "QuotaExceeded")
	case fault != Forgetful:
		s.Set(path, body)
	}
}

func send(w http.ResponseWriter, r *http.Request, content []byte, fault Fault) {
	if content == nil {
		refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	if fault == Wrong {
		content = slices.Clone(content)
		for i := len(content) - 1; i >= 0; i -= wrongEvery {
			content[i] ^= 1
		}
	}
	http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
}

func (s *Server) list(w http.ResponseWriter, bucket, prefix string) {
	type object struct {
		Key, ETag string
		Size      int
	}
	type ListBucketResult struct{ Contents []object }
	var result ListBucketResult
	for _, path := range s.Paths() {
		if name, within := strings.CutPrefix(path, bucket+"/"+prefix); within && !strings.Contains(name, "/") {
			content := s.Get(path)
			result.Contents = append(result.Contents, object{prefix + name, fmt.Sprint(crc32.ChecksumIEEE(content)), len(content)})
		}
	}
	_ = xml.NewEncoder(w).Encode(result) // the client has left
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code) // the client has left
}

// headOnly sends no body.
type headOnly struct{ http.ResponseWriter }

func (headOnly) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }
