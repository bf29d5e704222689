// Package disk is the seam between a keeper and its storage: a folder of files
// whose methods say exactly what survives a power cut. The operating system
// provides one implementation and package memdisk another, for simulation.
package disk

import (
	"fmt"
	"hash"
	"hash/crc32"
	"io"
)

// FS is one folder. Names have no separators, and a missing file is an error
// that matches fs.ErrNotExist. It is safe for concurrent use.
//
// Create, Rename and Remove are each atomic, but a power cut may undo any of
// them, in any combination, until Sync has returned.
type FS interface {
	// Create opens an empty file that only its owner can read, discarding the
	// content of any file of that name.
	Create(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// Edit opens an existing file for reading and writing.
	Edit(name string) (File, error)
	// Rename moves a file, replacing any file at the new name.
	Rename(from, to string) error
	// Remove deletes a file. Open handles can still read it.
	Remove(name string) error
	// List returns the sorted names of the files, without subfolders.
	List() ([]string, error)
	// Sync makes the folder's names durable, but not the files' contents.
	Sync() error
	// Sub returns a subfolder, creating it durably if it is missing.
	Sub(name string) (FS, error)
	// Space measures the folder's volume, or fails if it cannot.
	Space() (Space, error)
	// Path names a file for an error message.
	Path(name string) string
}

// File is an open file, safe for concurrent use. A power cut may lose or tear
// any write or truncation, in any combination, until Sync has returned.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the content durable. If it fails, the unsynced writes may be
	// lost even though they can be read back and a later Sync succeeds.
	Sync() error
	// Release advises that the synced length has grown from one size to another, and that those bytes need not stay in memory.
	Release(from, to int64)
	// Reload advises that all of the file is about to be read.
	Reload()
}

// CorruptError reports damage to data that was durable.
type CorruptError struct {
	Path   string
	Reason string
}

func (e *CorruptError) Error() string {
	return fmt.Sprintf("%s is damaged: %s", e.Path, e.Reason)
}

// Corrupt returns a *CorruptError for a file of the folder.
func Corrupt(dir FS, name, format string, args ...any) error {
	return &CorruptError{Path: dir.Path(name), Reason: fmt.Sprintf(format, args...)}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C with which every stored format detects damage.
func Checksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoli)
}

// NewChecksum returns a hash that gives the [Checksum] of data that comes in parts.
func NewChecksum() hash.Hash32 { return crc32.New(castagnoli) }

// ReadFile returns a file's whole content.
func ReadFile(dir FS, name string) ([]byte, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}
