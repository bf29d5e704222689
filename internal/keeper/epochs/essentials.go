package epochs

import "kestrelgrid.example/assay/internal/storage/archive"

// ReadEssentials reads what is asked of many epochs in a row: the digest, the summary that follows it, and the link to the epoch before.
func (s *Store) ReadEssentials(f archive.File, table *archive.Table) error {
	if f.Part != archive.Index {
		return nil
	}
	for _, err := range withPrefix(table, []byte{sectionDigest}) {
		if err != nil {
			return err
		}
	}
	_, _, err := table.Get([]byte{sectionPrevious})
	return err
}
