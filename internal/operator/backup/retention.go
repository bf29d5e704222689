package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// retentionFile says how many of the latest epochs keep their openings and proofs. A backup that has epochs and no such file keeps all.
const retentionFile = "keep-openings"

func encodeRetention(epochs uint64) []byte {
	number := fmt.Append(nil, epochs)
	return fmt.Appendf(number, " %08x\n", disk.Checksum(number))
}

// SetRetention records how many of the latest epochs keep their openings. Nothing else lowers that number.
func (b *Backup) SetRetention(epochs uint64) error {
	return b.place.write(retentionFile, encodeRetention(epochs), 0o600)
}

// retention returns what SetRetention recorded, if anything.
func (b *Backup) retention() (epochs uint64, recorded bool, _ error) {
	text, err := b.place.read(retentionFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	if _, err := fmt.Sscanf(string(text), "%d", &epochs); err != nil || !bytes.Equal(text, encodeRetention(epochs)) {
		return 0, false, &disk.CorruptError{Path: b.place.path(retentionFile), Reason: "it fails its checksum"}
	}
	return epochs, true, nil
}

// raiseRetention records a writer's wish in a new backup, and in one that would keep less.
func (b *Backup) raiseRetention(wanted uint64) error {
	epochs, recorded, err := b.retention()
	if isDamage(err) {
		return nil // copies go on, and pruneOpenings names it
	}
	if err != nil {
		return err
	}
	if recorded && epochs < wanted || !recorded && b.Epoch == 0 {
		return b.SetRetention(wanted)
	}
	return nil
}

// pruneOpenings deletes the openings and proofs that neither the backup nor this update is to keep.
func (u update) pruneOpenings() error {
	epochs, recorded, err := u.retention()
	if !recorded {
		return err
	}
	return u.archive.Prune(min(u.firstOpenings, u.last+1-min(u.last, epochs)))
}
