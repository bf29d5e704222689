// Package record stores what the fault check's clients send and get, one JSON line a call.
package record

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Call is one request to one keeper. Times are Unix nanoseconds on the caller's machine.
type Call struct {
	Start, End int64
	Keeper     uint64
	// Response is nil if the call failed. Reason is then that of the refusal, if there was one.
	Request, Response proto.Message
	Reason            pb.Reason
}

type line struct {
	Start, End        int64
	Keeper            uint64
	Request, Response *anypb.Any
	Reason            pb.Reason
}

// Writer appends calls to a file. It does not buffer, so a kill loses nothing that was noted.
type Writer struct{ file *os.File }

// Create makes a new file in a run's folder.
func Create(dir, name string) (*Writer, error) {
	file, err := os.CreateTemp(filepath.Join(dir, "calls"), name+"-*.jsonl")
	return &Writer{file}, err
}

// Note records an attempt. It ends the program if it cannot, as a record with holes proves nothing.
func (w *Writer) Note(a client.Attempt) {
	l := line{Start: a.Start.UnixNano(), End: a.End.UnixNano(), Keeper: a.Keeper}
	var requestErr, responseErr error
	l.Request, requestErr = anypb.New(a.Request)
	if a.Err == nil {
		l.Response, responseErr = anypb.New(a.Response)
	} else {
		l.Reason = pb.ReasonOf(a.Err)
	}
	if err := errors.Join(requestErr, responseErr, json.NewEncoder(w.file).Encode(l)); err != nil {
		log.Fatal(err)
	}
}

// NotePost records a host's claim, ballot, or opening with a digest in place of the proof, and no other call.
func (w *Writer) NotePost(a client.Attempt) {
	switch r := a.Request.(type) {
	case *pb.PostClaimRequest, *pb.PostBallotRequest:
		w.Note(a)
	case *pb.PostOpeningRequest:
		sent := r.GetOpening()
		digest := sha256.Sum256(sent.GetProof())
		opening := &pb.Opening{Epoch: sent.GetEpoch(), Host: sent.GetHost(), Signer: sent.GetSigner(), ProofDigest: digest[:]}
		a.Request = &pb.PostOpeningRequest{Opening: opening}
		w.Note(a)
	}
}

// Read returns the calls in all of a run's files.
func Read(dir string) ([]Call, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "calls", "*.jsonl"))
	if err != nil {
		return nil, err
	}
	var calls []Call
	for _, path := range paths {
		more, err := readFile(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		calls = append(calls, more...)
	}
	return calls, nil
}

func readFile(path string) (calls []Call, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var l line
		// A kill can tear the last line.
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return calls, nil
		} else if err != nil {
			return nil, err
		}
		call := Call{Start: l.Start, End: l.End, Keeper: l.Keeper, Reason: l.Reason}
		if call.Request, err = l.Request.UnmarshalNew(); err == nil && l.Response != nil {
			call.Response, err = l.Response.UnmarshalNew()
		}
		if err != nil {
			return nil, err
		}
		calls = append(calls, call)
	}
}
