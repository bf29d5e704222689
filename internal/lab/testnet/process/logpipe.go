package process

import (
	"bytes"
	"errors"
	"os"
	"sync"
)

// filler is the byte that fills a blocked pipe. It is left out of the log.
const filler = "\x00"

// LogPipe stands where a log collector would: a node writes to a named pipe,
// which is copied to its log file. Faults block the pipe or take its reader
// away. They may overlap, and they outlast restarts of the node.
type LogPipe struct {
	path   string
	file   *os.File
	writer *os.File

	mu               sync.Mutex
	changed          *sync.Cond // of blocks and reader
	reader           *os.File   // nil while it is away
	blocks, absences int
}

// NewLogPipe makes a pipe that is appended to the file at path.
func NewLogPipe(path string) (*LogPipe, error) {
	file, err := openLog(path)
	if err != nil {
		return nil, err
	}
	l := &LogPipe{path: path + ".pipe", file: file}
	l.changed = sync.NewCond(&l.mu)
	if err := l.open(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *LogPipe) open() (err error) {
	if err := makePipe(l.path); err != nil {
		return err
	}
	if err := l.attach(); err != nil {
		return err
	}
	l.writer, err = os.OpenFile(l.path, os.O_WRONLY, 0)
	return err
}

func (l *LogPipe) attach() (err error) {
	// Opened for writing too, a pipe neither waits for a writer nor ends without one.
	if l.reader, err = os.OpenFile(l.path, os.O_RDWR, 0); err != nil {
		return err
	}
	go l.collect(l.reader)
	return nil
}

// collect copies the pipe to the file until reader is closed.
func (l *LogPipe) collect(reader *os.File) {
	buffer := make([]byte, 32<<10)
	for {
		n, err := reader.Read(buffer)
		if err != nil {
			return
		}
		// A log that cannot be kept must not become a fault that the scenario does not name.
		_, _ = l.file.Write(bytes.ReplaceAll(buffer[:n], []byte(filler), nil))
		l.mu.Lock()
		for l.blocks > 0 && l.reader == reader {
			l.changed.Wait()
		}
		l.mu.Unlock()
	}
}

// Block stops reading and fills the pipe, so that every write waits until a matching Unblock.
func (l *LogPipe) Block() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocks++
	l.fillIfBlocked()
	return nil
}

func (l *LogPipe) fillIfBlocked() {
	const largestPipe = 2 << 20
	if reader := l.reader; reader != nil && l.blocks > 0 {
		go func() { _, _ = reader.Write(bytes.Repeat([]byte(filler), largestPipe)) }() // it fails if the reader leaves
	}
}

// Unblock undoes one Block.
func (l *LogPipe) Unblock() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocks--
	l.changed.Broadcast()
	return nil
}

// Detach takes the reader away, so that every write raises SIGPIPE until a matching Reattach.
func (l *LogPipe) Detach() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.absences++
	reader := l.reader
	if reader == nil {
		return nil
	}
	l.reader = nil
	l.changed.Broadcast()
	return reader.Close()
}

// Reattach undoes one Detach.
func (l *LogPipe) Reattach() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.absences--
	if l.absences > 0 {
		return nil
	}
	err := l.attach()
	l.fillIfBlocked()
	return err
}

// Close removes the pipe.
func (l *LogPipe) Close() error {
	return errors.Join(l.Detach(), l.writer.Close(), l.file.Close(), os.Remove(l.path))
}
