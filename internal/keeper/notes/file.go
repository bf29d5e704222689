package notes

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The file is a list of arrivals, each after its length and its checksum, at 4 bytes each.
// An arrival is a pb.Notes whose seal_at is the record time at which its notes came.
const (
	fileName              = "notes"
	checksumAt, frameSize = 4, 8
	// writeGap leaves the disk to the log.
	writeGap = 20 * time.Millisecond
)

// File keeps a keeper's notes for the newest challenge through a restart. Nothing waits for it, and nothing
// is lost with it but notes: a host whose notes no two keepers still have keeps its last post. It is safe for concurrent use.
type File struct {
	dir   disk.FS
	log   *slog.Logger
	queue *wake.Queue[*pb.Notes]

	// The rest belongs to Run. size is that of the sound part of the file, whose notes are for challenge.
	challenge []byte
	size      int64
}

// OpenFile returns the file of a data folder, and the arrivals in it up to any damage.
func OpenFile(dir disk.FS, log *slog.Logger) (_ *File, arrivals []*pb.Notes) {
	f := &File{dir: dir, log: log, queue: wake.NewQueue[*pb.Notes]()}
	content, err := disk.ReadFile(dir, fileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read the closing notes from before the restart", "reason", err)
	}
	for {
		arrival, size := cutArrival(content[f.size:])
		if arrival == nil {
			return f, arrivals
		}
		arrivals, f.challenge = append(arrivals, arrival), arrival.GetChallenge()
		f.size += size
	}
}

// cutArrival returns the first arrival and its size in the file, or nil if that is not whole.
func cutArrival(content []byte) (_ *pb.Notes, size int64) {
	if len(content) < frameSize {
		return nil, 0
	}
	size = frameSize + int64(binary.BigEndian.Uint32(content))
	if size == frameSize || size > int64(len(content)) {
		return nil, 0
	}
	arrival, encoded := new(pb.Notes), content[frameSize:size]
	if disk.Checksum(encoded) != binary.BigEndian.Uint32(content[checksumAt:]) || bounded.Small.UnmarshalKnown(encoded, arrival) != nil {
		return nil, 0
	}
	return arrival, size
}

// Keep has Run store some notes that came at a record time. It never blocks.
func (f *File) Keep(e *pb.Epoch, now int64, claims []*pb.Claim) {
	arrival := protocol.NewNotes(0, e, claims)
	arrival.SealAt = now
	f.queue.Push(arrival)
}

// Run stores notes until ctx ends.
func (f *File) Run(ctx context.Context) {
	_ = f.queue.Serve(ctx, func(arrivals []*pb.Notes) error { // it fails only if this does
		if err := f.write(arrivals); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot store closing notes, so a restart before the seal would lose them", "reason", err)
		}
		wake.Sleep(ctx, writeGap, nil)
		return nil
	})
}

func (f *File) write(arrivals []*pb.Notes) error {
	size := 0
	for _, arrival := range arrivals {
		size += frameSize + proto.Size(arrival)
	}
	content := make([]byte, 0, size)
	for _, arrival := range arrivals {
		if !bytes.Equal(arrival.GetChallenge(), f.challenge) {
			f.challenge, f.size, content = arrival.GetChallenge(), 0, content[:0]
		}
		encoded, err := proto.Marshal(arrival)
		if err != nil {
			return err
		}
		content = binary.BigEndian.AppendUint32(content, uint32(len(encoded)))
		content = append(binary.BigEndian.AppendUint32(content, disk.Checksum(encoded)), encoded...)
	}
	isNew, open := f.size == 0, f.dir.Edit
	if isNew {
		open = f.dir.Create
	}
	file, err := open(fileName)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(content, f.size); err != nil {
		return err
	}
	f.size += int64(len(content))
	if isNew {
		return errors.Join(file.Sync(), f.dir.Sync())
	}
	return file.Sync()
}
