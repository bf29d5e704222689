package serve

import (
	"bufio"
	"net/http"
)

// bulkBytes is how much of a long answer is handed to its connection at once.
const bulkBytes = 256 * kib

// inBulk serves a stream that never waits between its messages. Connect flushes
// each one, which for small messages costs far more than making them.
func inBulk(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		bulk := &bulkWriter{ResponseWriter: w, buffer: bufio.NewWriterSize(w, bulkBytes)}
		next.ServeHTTP(bulk, r)
		// This fails only if the client has gone.
		_ = bulk.buffer.Flush()
	})
}

// bulkWriter passes on only the first flush, which sends the headers.
type bulkWriter struct {
	http.ResponseWriter
	buffer *bufio.Writer
	begun  bool
}

func (w *bulkWriter) Write(p []byte) (int, error) { return w.buffer.Write(p) }

func (w *bulkWriter) Flush() {
	if !w.begun && w.buffer.Flush() == nil {
		w.begun = true
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}
