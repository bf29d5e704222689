package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// maxItemBytes bounds one item of an export. The largest are its checkpoints.
	maxItemBytes = 256 << 20
	bufferBytes  = 1 << 16
	// runBytes is about how much of an export one core decodes and checks at a time.
	runBytes = 128 << 10
	// runsAheadACore bounds how far the reading is ahead of the replay.
	runsAheadACore = 4
)

// item is one item of an export, or why the export cannot be read on.
type item struct {
	*pb.ExportResponse
	err error
	// number counts the file's items from 1.
	number  int
	encoded []byte
	// reading is the item's entry as the ledger has read it, once it has been checked.
	reading *ledger.Reading
}

// reader reads an export's items in order.
type reader struct {
	file    io.Closer
	in      *bufio.Reader
	network *pb.Network
	items   int
	// whole is set once the last checkpoint has been handed out.
	whole bool

	// ahead has a channel for each run of items that is being decoded, in order. It is nil until readAhead.
	ahead   chan chan []item
	ready   []item
	closing chan struct{}
	working sync.WaitGroup
}

func newReader(file io.ReadCloser) *reader {
	return &reader{file: file, in: bufio.NewReaderSize(file, bufferBytes), closing: make(chan struct{})}
}

// Close ends the reading ahead, and closes the file.
func (r *reader) Close() error {
	close(r.closing)
	r.working.Wait()
	return r.file.Close()
}

// next returns nil at the end of the file.
func (r *reader) next() (*pb.ExportResponse, error) {
	one := r.nextItem()
	if one.err != nil {
		return nil, one.err
	}
	return one.ExportResponse, nil
}

// nextItem returns an empty item at the end of a whole export. A file that is cut short is no evidence against keepers.
func (r *reader) nextItem() item {
	one := r.take()
	r.whole = r.whole || one.GetAfter() != nil
	if one.ExportResponse == nil && one.err == nil && !r.whole {
		one.err = errors.New("the file is cut short: it ends before its last checkpoint")
	}
	return one
}

func (r *reader) take() item {
	if r.ahead == nil {
		one, _ := r.read()
		one.decode()
		return one
	}
	if len(r.ready) == 0 {
		run, more := <-r.ahead
		if !more {
			return item{}
		}
		r.ready = <-run
	}
	one := r.ready[0]
	r.ready[0], r.ready = item{}, r.ready[1:]
	return one
}

// readAhead has all cores decode the rest of the file, and call check on runs of its items. Check may set their errors.
func (r *reader) readAhead(check func([]item)) {
	r.ahead = make(chan chan []item, runsAheadACore*runtime.GOMAXPROCS(0))
	r.working.Go(func() {
		defer close(r.ahead)
		for more := true; more; {
			var run []item
			run, more = r.readRun()
			done := make(chan []item, 1)
			select {
			case r.ahead <- done:
			case <-r.closing:
				return
			}
			r.working.Go(func() {
				for i := range run {
					run[i].decode()
				}
				check(run)
				done <- run
			})
		}
	})
}

func (r *reader) readRun() (run []item, more bool) {
	more = true
	for size := 0; more && size < runBytes; {
		var one item
		one, more = r.read()
		run, size = append(run, one), size+1+len(one.encoded)
	}
	return run, more
}

// read returns the next item, not yet decoded. At the end of the file, the item is empty.
func (r *reader) read() (_ item, more bool) {
	r.items++
	size, err := binary.ReadUvarint(r.in)
	if errors.Is(err, io.EOF) {
		return item{}, false
	}
	if err == nil && size > maxItemBytes {
		err = fmt.Errorf("it claims to have %d bytes", size)
	}
	// The buffer grows as bytes arrive, so that a false length costs no memory.
	encoded := bytes.NewBuffer(make([]byte, 0, min(size, 64*runBytes)+bytes.MinRead))
	if err == nil {
		_, err = io.CopyN(encoded, r.in, int64(size))
	}
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		return item{err: err}, false
	}
	if err != nil {
		return item{err: damaged(r.items, err)}, false
	}
	return item{number: r.items, encoded: encoded.Bytes()}, true
}

func (i *item) decode() {
	if i.encoded == nil {
		return
	}
	decoded := new(pb.ExportResponse)
	if err := proto.Unmarshal(i.encoded, decoded); err != nil {
		i.err = damaged(i.number, err)
		return
	}
	i.ExportResponse, i.encoded = decoded, nil
}

func damaged(number int, err error) error {
	return fmt.Errorf("item %d of the file is damaged or cut short: %w", number, err)
}
