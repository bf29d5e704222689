package archive

import (
	"bytes"
	"sync"

	"kestrelgrid.example/assay/internal/storage/columns"
)

const (
	// A packed file lists hosts' keys in pages, of which a look-up of one host needs one or two.
	keysAPage    = 128
	keyPageBytes = keysAPage * columns.KeySize
	// A read that needs more than fewPages reads them all at once.
	fewPages = 4
	// maxKeyPages bounds what a forged file can cost its reader.
	maxKeyPages = 1 << 17
)

// readPages has the pages of keys that one open file has read.
type readPages struct {
	sync.Mutex
	byNumber map[uint64]columns.Keys
}

// pagedKeys is a file's columns.KeyReader.
type pagedKeys struct{ *Table }

func (t pagedKeys) Precedes(place uint64, other []byte) bool {
	number := place / keysAPage
	return number < uint64(len(t.keyPages)) && bytes.Compare(t.keyPages[number].lastKey, other) < 0
}

func (t pagedKeys) Read(place uint64) ([]byte, error) {
	if t.keys.Load() == nil {
		page, err := t.page(place / keysAPage)
		if err != nil {
			return nil, err
		}
		if page != nil {
			return page.Read(place % keysAPage)
		}
	}
	keys, err := t.allKeys()
	if err != nil {
		return nil, err
	}
	return keys.Read(place)
}

// page returns nil if it would be one page too many.
func (t *Table) page(number uint64) (columns.Keys, error) {
	t.pages.Lock()
	defer t.pages.Unlock()
	if page := t.pages.byNumber[number]; page != nil || len(t.pages.byNumber) == fewPages || number >= uint64(len(t.keyPages)) {
		return page, nil
	}
	page, err := t.readBlock(t.keyPages[number].extent)
	if err == nil {
		t.pages.byNumber[number] = page
	}
	return page, err
}

func (t *Table) allKeys() (columns.Keys, error) {
	if kept := t.keys.Load(); kept != nil {
		return *kept, nil
	}
	if len(t.keyPages) == 0 {
		return nil, nil
	}
	start, end := t.keyPages[0].offset, t.keyPages[len(t.keyPages)-1].end()
	keys, err := t.read(start, uint32(end-start))
	if err != nil {
		return nil, err
	}
	for _, page := range t.keyPages {
		if err := t.checkPage(page, keys[page.offset-start:][:page.size]); err != nil {
			return nil, err
		}
	}
	t.keys.Store(new(columns.Keys(keys)))
	return keys, nil
}

// checkPage also makes sure that a search may pass over the page by its last key.
func (t *Table) checkPage(page block, keys columns.Keys) error {
	for place := range keys.Len() {
		if bytes.Compare(keys.At(place), page.lastKey) > 0 {
			return t.malformed(page)
		}
	}
	return t.checkBlock(page.extent, keys)
}
