package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/parallel"
)

// Writer streams one epoch to disk, from one goroutine. Once a call has failed,
// every later one returns that error, so it is enough to check Commit's.
type Writer struct {
	archive *Archive
	epoch   uint64
	tables  map[Part]*tableWriter
	failure error
}

// Begin starts an epoch. The caller should defer Discard. An epoch that is
// already stored is an error that matches fs.ErrExist.
func (a *Archive) Begin(epoch uint64) (*Writer, error) { return a.BeginPacked(epoch, nil) }

// BeginPacked is Begin for an epoch of which the given parts are packed.
func (a *Archive) BeginPacked(epoch uint64, packings map[Part]*Packing) (*Writer, error) {
	if has, err := a.Has(epoch); has || err != nil {
		return nil, fmt.Errorf("archive epoch %d: %w", epoch, cmp.Or(err, fs.ErrExist))
	}
	w := &Writer{archive: a, epoch: epoch, tables: map[Part]*tableWriter{}}
	for _, part := range writerParts {
		table, err := a.newTable(File{epoch, part}, packings[part])
		if err != nil {
			w.Discard()
			return nil, fmt.Errorf("archive epoch %d: %w", epoch, err)
		}
		w.tables[part] = table
	}
	return w, nil
}

// WriteProofs is WriteTable for an epoch's proofs.
func (a *Archive) WriteProofs(epoch uint64, rows iter.Seq2[Row, error]) error {
	return a.WriteTable(File{epoch, Proofs}, rows)
}

// WriteTable durably stores one file, whose keys must come in strictly
// ascending order. If the rows end with an error, it stores nothing.
func (a *Archive) WriteTable(f File, rows iter.Seq2[Row, error]) error {
	return a.WritePacked(f, nil, rows)
}

// WritePacked is WriteTable for a file that is packed, unless packing is nil.
func (a *Archive) WritePacked(f File, packing *Packing, rows iter.Seq2[Row, error]) error {
	table, err := a.newTable(f, packing)
	if err != nil {
		return err
	}
	defer table.draft.Discard()
	for row, err := range rows {
		if err == nil {
			err = table.add(row.Key, row.Value)
		}
		if err != nil {
			return fmt.Errorf("archive the %s of epoch %d: %w", f.Part, f.Epoch, err)
		}
	}
	if err := table.finish(); err != nil {
		return err
	}
	return a.commit(table.draft, f)
}

func (a *Archive) newTable(f File, packing *Packing) (*tableWriter, error) {
	draft, err := a.newDraft(f)
	if err != nil {
		return nil, err
	}
	table := &tableWriter{draft: draft}
	if err := table.begin(f, packing); err != nil {
		draft.Discard()
		return nil, err
	}
	return table, nil
}

// Put adds a row to the index. Keys must come in strictly ascending order.
func (w *Writer) Put(key, value []byte) error {
	return w.attempt(func() error { return w.tables[Index].add(key, value) })
}

// Append adds the next item to the Record or the Openings.
func (w *Writer) Append(part Part, item []byte) error {
	return w.attempt(func() error {
		if part != Record && part != Openings {
			return fmt.Errorf("%q is not a stream", part)
		}
		return w.tables[part].add(PositionKey(w.tables[part].rows), item)
	})
}

// Commit stores the epoch durably. If it fails or is interrupted, Has is either
// false, and the epoch can be written again, or true with all of it stored.
func (w *Writer) Commit() error {
	return w.attempt(func() error {
		for _, part := range writerParts {
			if err := w.tables[part].finish(); err != nil {
				return err
			}
			if err := w.archive.commit(w.tables[part].draft, File{w.epoch, part}); err != nil {
				return err
			}
		}
		return nil
	})
}

// Discard drops whatever was not committed.
func (w *Writer) Discard() {
	for _, part := range writerParts {
		if table := w.tables[part]; table != nil {
			table.draft.Discard()
		}
	}
	w.failure = cmp.Or(w.failure, fs.ErrClosed)
}

func (w *Writer) attempt(work func() error) error {
	if w.failure == nil {
		if err := work(); err != nil {
			w.failure = fmt.Errorf("archive epoch %d: %w", w.epoch, err)
		}
	}
	return w.failure
}

// tableWriter holds only a few blocks and the directory in memory.
type tableWriter struct {
	draft                     *disk.Draft
	size, rows                uint64
	block, lastKey, directory []byte
	// packer is nil for a plain file.
	packer *packer
	// closed has the blocks that wait to be packed side by side.
	closed      []closedBlock
	closedBytes int
}

type closedBlock struct {
	kind          kind
	lastKey, data []byte
}

func (t *tableWriter) begin(f File, packing *Packing) error {
	if packing == nil {
		_, err := t.write([]byte(header(plainMagic, f)))
		return err
	}
	t.packer = newPacker(*packing)
	if _, err := t.write([]byte(header(packedMagic, f))); err != nil {
		return err
	}
	for page := range slices.Chunk(packing.Keys, keyPageBytes) {
		if err := t.writeBlock(kindKeys, page.At(page.Len()-1), page); err != nil {
			return err
		}
	}
	return t.writeBlock(kindBasis, nil, packing.Basis)
}

// hasRoomFor reports whether a row goes in the open block.
func (t *tableWriter) hasRoomFor(row Row) bool {
	size := len(t.block) + len(row.Key) + len(row.Value)
	if t.packer == nil {
		return size <= blockBytes
	}
	first, _, _ := cutRow(t.block)
	return t.packer.joins(first, row, size)
}

func (t *tableWriter) add(key, value []byte) error {
	switch {
	case len(key) > MaxKeyBytes || len(value) > MaxValueBytes:
		return fmt.Errorf("a key of %d bytes with a value of %d is over the limits of %d and %d", len(key), len(value), MaxKeyBytes, MaxValueBytes)
	case t.rows > 0 && bytes.Compare(key, t.lastKey) <= 0:
		return fmt.Errorf("key %x does not come after %x", key, t.lastKey)
	case !t.hasRoomFor(Row{Key: key, Value: value}):
		if err := t.closeBlock(); err != nil {
			return err
		}
	}
	t.block, t.lastKey = appendRow(t.block, key, value), append(t.lastKey[:0], key...)
	t.rows++
	return nil
}

func (t *tableWriter) closeBlock() error {
	if len(t.block) == 0 {
		return nil
	}
	full := t.block
	if t.packer == nil {
		t.block = t.block[:0]
		return t.writeBlock(kindPlain, t.lastKey, full)
	}
	t.closed = append(t.closed, closedBlock{lastKey: bytes.Clone(t.lastKey), data: full})
	t.block = make([]byte, 0, min(len(full), packedRecordBlock)*9/8)
	t.closedBytes += len(full)
	if t.closedBytes < packedAtOnce {
		return nil
	}
	return t.packClosed()
}

func (t *tableWriter) packClosed() error {
	blocks := t.closed
	t.closed, t.closedBytes = nil, 0
	parallel.Runs(len(blocks), 1, func(from, to int) {
		for i := from; i < to; i++ {
			blocks[i].kind, blocks[i].data = t.packer.pack(blocks[i].data)
		}
	})
	for _, b := range blocks {
		if err := t.writeBlock(b.kind, b.lastKey, b.data); err != nil {
			return err
		}
	}
	return nil
}

func (t *tableWriter) writeBlock(k kind, lastKey, data []byte) error {
	written, err := t.write(data)
	listing := written.encode()
	if t.packer != nil {
		listing = append(listing, byte(k))
	}
	t.directory = appendRow(t.directory, lastKey, listing)
	return err
}

func (t *tableWriter) finish() error {
	if err := t.closeBlock(); err != nil {
		return err
	}
	if err := t.packClosed(); err != nil {
		return err
	}
	directory, err := t.write(t.directory)
	if err != nil {
		return err
	}
	_, err = t.write(encodeFooter(directory, t.rows))
	return err
}

func (t *tableWriter) write(data []byte) (extent, error) {
	written := extent{t.size, uint32(len(data)), disk.Checksum(data)}
	if t.size = written.end(); t.size > MaxFileBytes {
		return written, fmt.Errorf("a file is over the limit of %d bytes", int64(MaxFileBytes))
	}
	_, err := t.draft.Write(data)
	return written, err
}
