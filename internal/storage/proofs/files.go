package proofs

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// fileName holds an epoch's number, and a number that no other file has.
const fileName = "%010d.%016x"

// files holds the proofs that are not archived. Each run of a keeper appends to
// new files, so a torn end needs no repair. A proof that is damaged or cannot
// be read counts as absent, and is fetched again.
type files struct {
	dir    disk.FS
	loaded atomic.Bool

	// writing keeps a file open while it is written, and guards serial.
	writing sync.Mutex
	serial  uint64

	mu     sync.RWMutex
	epochs map[uint64]*epochFiles
}

type epochFiles struct {
	files []*file
	// current is the file that this run appends to, or nil.
	current *file
	// index has no pointers, so the garbage collector does not scan it.
	index map[Digest]location
}

type file struct {
	disk.File
	name string
	// number is its position in its epoch's files.
	number       uint32
	size, synced int64
}

// location is where a proof's record starts.
type location struct {
	offset            int64
	file, recordBytes uint32
}

func newFiles(dir disk.FS, serial uint64) *files {
	return &files{dir: dir, serial: serial, epochs: map[uint64]*epochFiles{}}
}

func (f *files) add(epoch uint64, name string, opened disk.File) (*epochFiles, *file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e := f.epochs[epoch]
	if e == nil {
		e = &epochFiles{index: map[Digest]location{}}
		f.epochs[epoch] = e
	}
	added := &file{File: opened, name: name, number: uint32(len(e.files)), size: int64(len(magic))}
	e.files = append(e.files, added)
	return e, added
}

// load finds the proofs in the files of earlier runs.
func (f *files) load(names []string) error {
	for _, name := range names {
		var epoch, serial uint64
		if _, err := fmt.Sscanf(name, "%d.%x", &epoch, &serial); err != nil {
			continue
		}
		if err := f.loadFile(epoch, name); err != nil {
			return fmt.Errorf("read %s: %w", f.dir.Path(name), err)
		}
	}
	if err := f.dir.Sync(); err != nil {
		return err
	}
	f.loaded.Store(true)
	return nil
}

func (f *files) loadFile(epoch uint64, name string) error {
	opened, err := f.dir.Edit(name)
	if err != nil {
		return err
	}
	e, in := f.add(epoch, name, opened)
	// A run that was killed may have left proofs unsynced, and they are about to count as held.
	if err := in.Sync(); err != nil {
		return err
	}
	head := make([]byte, len(magic))
	_, _ = in.ReadAt(head, 0) // an unreadable head is a damaged one
	if later, ok := errors.AsType[*disk.VersionError](disk.CheckMagic(f.dir.Path(name), head, magic)); ok {
		return later
	}
	scanner := bufio.NewScanner(io.NewSectionReader(in, in.size, math.MaxInt64))
	scanner.Split(splitRecord)
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), recordHeadBytes+MaxProofBytes)
	for ; scanner.Scan(); in.size += int64(len(scanner.Bytes())) {
		if r := record(scanner.Bytes()); r.intact() {
			f.note(e, in, r)
		}
	}
	return nil // a damaged length or a bad sector hides the rest of the file
}

// note indexes the records that start at the known end of a file.
func (f *files) note(e *epochFiles, in *file, body []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for offset, r := range records(body) {
		e.index[r.digest()] = location{in.size + int64(offset), in.number, uint32(len(r))}
	}
}

// write makes the records of some messages durable, with one sync for each epoch.
func (f *files) write(deliveries []delivery) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	var written []*file
	for _, d := range deliveries {
		if len(d.body) == 0 {
			continue
		}
		e, err := f.appendable(d.epoch)
		if err != nil {
			return err
		}
		if _, err := e.current.WriteAt(d.body, e.current.size); err != nil {
			return err
		}
		f.note(e, e.current, d.body)
		e.current.size += int64(len(d.body))
		if !slices.Contains(written, e.current) {
			written = append(written, e.current)
		}
	}
	for _, w := range written {
		filler := fillerAt(w.size)
		if _, err := w.WriteAt(filler, w.size); err != nil {
			return err
		}
		w.size += int64(len(filler))
		if err := w.Sync(); err != nil { // guard: sync-proofs
			return err
		}
		w.Release(w.synced, w.size)
		w.synced = w.size
	}
	return nil
}

// appendable returns an epoch that has a current file.
func (f *files) appendable(epoch uint64) (*epochFiles, error) {
	f.mu.RLock()
	e := f.epochs[epoch]
	f.mu.RUnlock()
	if e != nil && e.current != nil {
		return e, nil
	}
	f.serial++
	name := fmt.Sprintf(fileName, epoch, f.serial)
	created, err := f.dir.Create(name)
	if err != nil {
		return nil, err
	}
	e, added := f.add(epoch, name, created)
	e.current = added
	if _, err := created.WriteAt([]byte(magic), 0); err != nil {
		return nil, err
	}
	return e, f.dir.Sync() // guard: sync-proof-folder
}

func (f *files) locate(epoch uint64, digest Digest) (in *file, at location, found bool) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	e := f.epochs[epoch]
	if e == nil {
		return nil, at, false
	}
	at, found = e.index[digest]
	return e.files[at.file], at, found
}

func (f *files) has(epoch uint64, digest Digest) bool {
	_, _, found := f.locate(epoch, digest)
	return found
}

// read returns a proof, if it is here and matches its digest.
func (f *files) read(epoch uint64, digest Digest) (proof []byte, found bool) {
	in, at, found := f.locate(epoch, digest)
	if !found {
		return nil, false
	}
	data := make([]byte, at.recordBytes)
	_, _ = in.ReadAt(data, at.offset) // the digest decides
	proof = data[recordHeadBytes:]
	if sha256.Sum256(proof) == digest {
		return proof, true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if e := f.epochs[epoch]; e != nil {
		delete(e.index, digest)
	}
	return nil, false
}

// reload prepares for all of an epoch's proofs to be read.
func (f *files) reload(epoch uint64) {
	var all []*file
	f.mu.RLock()
	if e := f.epochs[epoch]; e != nil {
		all = e.files
	}
	f.mu.RUnlock()
	for _, in := range all {
		in.Reload()
	}
}

// remove deletes the files of epochs first to last. A crash may bring some back.
func (f *files) remove(first, last uint64) (err error) {
	for _, detached := range f.detach(first, last) {
		err = errors.Join(err, detached.Close(), f.dir.Remove(detached.name))
	}
	return err
}

func (f *files) close() {
	for _, detached := range f.detach(0, math.MaxUint64) {
		_ = detached.Close() // all that was acknowledged is synced
	}
}

// detach forgets epochs first to last, and returns their files.
func (f *files) detach(first, last uint64) (detached []*file) {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(f.epochs)) {
		if first <= epoch && epoch <= last {
			detached = append(detached, f.epochs[epoch].files...)
			delete(f.epochs, epoch)
		}
	}
	return detached
}
