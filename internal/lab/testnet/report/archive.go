package report

import (
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// MeasureArchive raises each epoch's ArchiveBytesPerHost to what one keeper's archive folder holds.
// It passes over files that the keeper lacks, as it does after some faults.
func (r *Report) MeasureArchive(dir string) {
	for i := range r.Epochs {
		e := &r.Epochs[i]
		sealed := e.Honest.Claims - e.Honest.Refused + e.Fake.Claims - e.Fake.Refused
		for _, file := range archive.FilesOf(e.Epoch) {
			info, err := os.Stat(filepath.Join(dir, file.Name()))
			if err != nil {
				continue
			}
			if e.ArchiveBytesPerHost == nil {
				e.ArchiveBytesPerHost = map[archive.Part]int64{}
			}
			e.ArchiveBytesPerHost[file.Part] = max(e.ArchiveBytesPerHost[file.Part], info.Size()/int64(max(sealed, 1)))
		}
	}
}
