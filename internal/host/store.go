package host

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/puzzle"
)

// The outputs file is the format line, the job, a body, and a checksum of the body. Each save replaces it whole.
const (
	outputsFile = "outputs"
	// In outputsFormat the body is the count of failures, and then the saved tree.
	outputsFormat = "assay outputs 2\n"
	// In plainOutputsFormat, which releases up to version 4 wrote, it is every output in full.
	plainOutputsFormat = "assay outputs 1\n"

	outputsStart = len(outputsFormat) + len(puzzle.Job{})
	checksumSize = 4
	// largestBody is above any that a tree of the default width saves.
	largestBody = 128 << 20
)

// body returns the body of the outputs file, in parts that later work leaves as they are.
func (o *outputs) body() [][]byte {
	counts, _ := binary.Append(nil, binary.BigEndian, o.failures) // its fields all have fixed sizes
	return append([][]byte{counts}, o.hashed().Save()...)
}

// saveOutputs returns once the outputs would survive a power cut.
func saveOutputs(dir disk.FS, job puzzle.Job, body [][]byte) error {
	draft, err := disk.NewDraft(dir, outputsFile)
	if err != nil {
		return err
	}
	defer draft.Discard()
	checksum := disk.NewChecksum()
	for _, part := range body {
		checksum.Write(part)
	}
	head, tail := [][]byte{[]byte(outputsFormat), job[:]}, [][]byte{checksum.Sum(nil)}
	for _, part := range slices.Concat(head, body, tail) {
		if _, err := draft.Write(part); err != nil {
			return err
		}
	}
	return draft.Commit(outputsFile)
}

// savedJob returns the job that the outputs file names. If it cannot be read, that is none that exists.
func savedJob(dir disk.FS) (job puzzle.Job) {
	if file, err := dir.Open(outputsFile); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(job[:], int64(len(outputsFormat)))
	}
	return job
}

// load fills empty outputs with what was saved for the job, which may be nothing. After an error they are void.
func (o *outputs) load(dir disk.FS, job puzzle.Job) error {
	file, err := dir.Open(outputsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := o.read(file, job); err != nil {
		return &fs.PathError{Op: "read", Path: dir.Path(outputsFile), Err: err}
	}
	return nil
}

var errNoOutputsFile = errors.New("it is not a whole file of outputs")

func (o *outputs) read(file disk.File, job puzzle.Job) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	bodySize := size - int64(outputsStart+checksumSize)
	if bodySize < 0 {
		return errNoOutputsFile
	}
	r, head := io.NewSectionReader(file, 0, size), make([]byte, outputsStart)
	if _, err := io.ReadFull(r, head); err != nil {
		return err
	}
	var readBody func(io.Reader, int64) error
	switch string(head[:len(outputsFormat)]) {
	case outputsFormat:
		readBody = o.readTree
	case plainOutputsFormat:
		readBody = o.readPlain
	default:
		return errNoOutputsFile
	}
	if puzzle.Job(head[len(outputsFormat):]) != job {
		return nil
	}
	checksum := disk.NewChecksum()
	if err := readBody(io.TeeReader(r, checksum), bodySize); err != nil {
		return err
	}
	var stored uint32
	if err := binary.Read(r, binary.BigEndian, &stored); err != nil {
		return err
	}
	if stored != checksum.Sum32() {
		return errors.New("its checksum is wrong")
	}
	return nil
}

func (o *outputs) readTree(r io.Reader, size int64) error {
	if size > largestBody {
		return errNoOutputsFile
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return err
	}
	countsSize, err := binary.Decode(body, binary.BigEndian, &o.failures)
	if err != nil {
		return errNoOutputsFile
	}
	if err := o.tree.Load(body[countsSize:]); err != nil {
		return err
	}
	if o.units() != o.tree.Units() || o.failures.Claimable > o.units() {
		return errNoOutputsFile
	}
	return nil
}

// readPlain reads a part at a time, since such a file has no limit on its size.
func (o *outputs) readPlain(r io.Reader, size int64) error {
	const partSize = puzzle.OutputSize << 20
	if size%puzzle.OutputSize != 0 {
		return errNoOutputsFile
	}
	for ; size > 0; size -= partSize {
		part := make([]byte, min(size, partSize))
		if _, err := io.ReadFull(r, part); err != nil {
			return err
		}
		o.add(part)
	}
	return nil
}
