package wal_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Each write's meta blob names its entries, so a crash that kept one without the other shows.
func TestPlainEntriesAndMetaLastTogether(t *testing.T) {
	for seed := range uint64(200) {
		dir := memdisk.New()
		log, err := wal.Open(dir, wal.Options{PageBytes: 64})
		if err == nil {
			err = log.Restart(7, []byte("snapshot"), []byte(""))
		}
		for _, entries := range []string{"abc", "de", "fghi"} {
			if err == nil {
				err = log.Write(8, bytes.Split([]byte(entries), nil), []byte(entries))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		dir.Crash(rand.New(rand.NewPCG(seed, 0)))
		if log, err = wal.Open(dir, wal.Options{}); err != nil {
			t.Fatal(err)
		}
		last, _ := log.LastIndex()
		entries, err := log.Read(8, last+1, 1<<20)
		if got := bytes.Join(entries, nil); err != nil || !bytes.Equal(got, log.Meta()) || string(log.SnapshotData()) != "snapshot" {
			t.Fatalf("seed %d: the entries are %q and the meta blob is %q: %v", seed, got, log.Meta(), err)
		}
	}
}
