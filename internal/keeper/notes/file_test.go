package notes

import (
	"log/slog"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAFileHasTheNewestChallengesNotesUpToAnyDamage(t *testing.T) {
	dir := memdisk.New()
	reopen := func(want ...int64) *File {
		t.Helper()
		f, arrivals := OpenFile(dir, slog.New(slog.DiscardHandler))
		var got []int64
		for _, arrival := range arrivals {
			got = append(got, arrival.GetSealAt())
		}
		if !slices.Equal(got, want) {
			t.Fatalf("it has the arrivals of %v, not of %v", got, want)
		}
		return f
	}
	store := func(f *File, challenge string, times ...int64) {
		for _, at := range times {
			if err := f.write([]*pb.Notes{{Challenge: []byte(challenge), SealAt: at, Claims: []*pb.Claim{{Score: 1}}}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	store(reopen(), "first", 1, 2)
	store(reopen(1, 2), "first", 3)
	content, _ := disk.ReadFile(dir, fileName)
	content[len(content)-1]++
	if err := disk.WriteFile(dir, fileName, content); err != nil {
		t.Fatal(err)
	}
	store(reopen(1, 2), "first", 4)
	store(reopen(1, 2, 4), "second", 5)
	reopen(5)
}
