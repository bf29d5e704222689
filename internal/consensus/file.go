package consensus

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const checksumBytes = 4

// File is a small file that a log keeps beside its entries, with a checksum. One with no Dir stores nothing.
type File struct {
	Dir  disk.FS
	Name string
}

// Read returns nil if there is no such file, and a *disk.CorruptError if it is damaged.
func (f File) Read() ([]byte, error) {
	if f.Dir == nil {
		return nil, nil
	}
	stored, err := disk.ReadFile(f.Dir, f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	end := len(stored) - checksumBytes
	if end <= 0 || binary.BigEndian.Uint32(stored[end:]) != disk.Checksum(stored[:end]) {
		return nil, disk.Corrupt(f.Dir, f.Name, "its checksum is wrong")
	}
	return stored[:end], nil
}

// Write replaces the file atomically and durably. It may append to data.
func (f File) Write(data []byte) error {
	if f.Dir == nil {
		return nil
	}
	return disk.WriteFile(f.Dir, f.Name, binary.BigEndian.AppendUint32(data, disk.Checksum(data)))
}

// Remove durably deletes the file, if there is one.
func (f File) Remove() error {
	if f.Dir == nil {
		return nil
	}
	if err := f.Dir.Remove(f.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.Dir.Sync()
}
