package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/puzzle"
)

// The outputs file is the format line, the job, the outputs, and a checksum of
// the outputs. Each save replaces it whole.
const (
	outputsFile   = "outputs"
	outputsFormat = "assay outputs 1\n"
	outputsStart  = len(outputsFormat) + len(puzzle.Job{})
	checksumSize  = 4
)

// saveOutputs returns once the outputs would survive a power cut.
func saveOutputs(dir disk.FS, job puzzle.Job, outputs []byte) error {
	draft, err := disk.NewDraft(dir, outputsFile)
	if err != nil {
		return err
	}
	defer draft.Discard()
	checksum := binary.BigEndian.AppendUint32(nil, disk.Checksum(outputs))
	for _, part := range [][]byte{[]byte(outputsFormat), job[:], outputs, checksum} {
		if _, err := draft.Write(part); err != nil {
			return err
		}
	}
	return draft.Commit(outputsFile)
}

// loadOutputs returns what was saved for the job, which may be nothing.
func loadOutputs(dir disk.FS, job puzzle.Job) ([]byte, error) {
	data, err := disk.ReadFile(dir, outputsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - checksumSize
	whole := end >= outputsStart && (end-outputsStart)%puzzle.OutputSize == 0
	if !whole || !bytes.HasPrefix(data, []byte(outputsFormat)) {
		return nil, disk.Corrupt(dir, outputsFile, "it is not a whole file of format %q", outputsFormat)
	}
	if puzzle.Job(data[len(outputsFormat):]) != job {
		return nil, nil
	}
	outputs := data[outputsStart:end]
	if disk.Checksum(outputs) != binary.BigEndian.Uint32(data[end:]) {
		return nil, disk.Corrupt(dir, outputsFile, "its checksum is wrong")
	}
	return outputs, nil
}
