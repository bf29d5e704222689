package mend

import (
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// ErrLost marks damage that no wait will mend.
var ErrLost = errors.New("every keeper was asked, so only a backup can help")

// badIndex is an index that a repair has failed to replace. It is lost if every keeper has said that it lacks it.
type badIndex struct {
	failure error
	lost    bool
}

// HasEpochs reports whether the keeper has every settled epoch that it lacked at its start or at a snapshot, apart from those that no keeper has.
func (m *Mender) HasEpochs() bool {
	if m.Owes() > 0 {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.listed && len(m.awaited) == 0
}

// noteMissing lists the archive, and has each epoch repaired that lacks its index or record. The scan would take too long to reach them.
func (m *Mender) noteMissing() error {
	last := m.Core.LastArchived().GetEpoch() - 1
	files, err := m.Archive.Files()
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	stored := map[archive.File]bool{}
	for _, f := range files {
		stored[f] = true
	}
	// Each epoch is checked against the next, so the newest comes first.
	for number := last; number > 0; number-- {
		for _, f := range archive.KeptFilesOf(number) {
			if !stored[f] && !m.owed.has(number) && !m.exists(f) {
				m.leaveToRepairs(number, fmt.Errorf("%s is missing", m.Archive.Path(f)))
			}
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.listed = true
	return nil
}

// exists is false after a failed look. A file may have been copied since the archive was listed.
func (m *Mender) exists(f archive.File) bool {
	has, _ := m.Archive.Exists(f)
	return has
}

// noteAttempt ends the wait for an epoch if a repair has brought it, or has shown that it cannot
// be had: every other keeper was asked, and all lack it, or lack the next one to check it against.
func (m *Mender) noteAttempt(number uint64, askedAll bool) {
	has, _ := m.Archive.Has(number) // after a failed look it is still awaited
	m.mu.Lock()
	defer m.mu.Unlock()
	fault := m.bad[number]
	m.lost[number] = (askedAll || m.lost[number]) && (isUnobtainable(fault) || errors.Is(fault, errOneWord) && m.lost[number+1])
	if has || m.lost[number] || askedAll && m.lost[number+1] {
		delete(m.awaited, number)
	}
	if index, bad := m.indexes[number]; bad {
		index.lost = (askedAll || index.lost) && errors.Is(index.failure, errNowhere)
		m.indexes[number] = index
	}
}

// mendable returns the fault of a bad epoch's file that another keeper may still have, or nil. The caller holds mu.
func (m *Mender) mendable(number uint64) error {
	if !m.lost[number] || errors.Is(m.bad[number], errOneWord) || errors.Is(m.bad[number], errUncheckable) {
		return m.bad[number]
	}
	if index := m.indexes[number]; !index.lost {
		return index.failure
	}
	return nil
}

// Lost reports whether the last repair of an epoch has shown that it cannot be had whole.
func (m *Mender) Lost(number uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lost[number]
}
