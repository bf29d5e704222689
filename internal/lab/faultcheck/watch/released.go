package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/types/known/anypb"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// releasedCall is a line that the crowd of a release before version 5 writes. Times are Unix nanoseconds.
type releasedCall struct {
	Start, End        time.Duration
	Keeper            uint64
	Request, Response *anypb.Any
}

// copyReleasedCalls adds to the history the posts that were confirmed to such a crowd, in a plan with an upgrade.
func (w *watcher) copyReleasedCalls() error {
	paths, err := filepath.Glob(filepath.Join(*dir, "calls", "*.jsonl"))
	for _, path := range paths {
		if err := w.copyCalls(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return err
}

func (w *watcher) copyCalls(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(bytes.NewReader(text)); ; {
		var c releasedCall
		// A kill can tear the last line.
		if err := decoder.Decode(&c); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		call := &history.Event_Call{Call: &history.Call{Request: c.Request, Response: c.Response}}
		e := &history.Event{AtUs: c.Start.Microseconds(), TookUs: (c.End - c.Start).Microseconds(), Keeper: c.Keeper, Kind: call}
		if c.Response == nil {
			e.Refusal = pb.Reason_REASON_UNAVAILABLE
		}
		w.calls.Write(e)
	}
}
