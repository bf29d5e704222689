package archive

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

func TestALargeDirectoryIsReadOnceUnlessItsFileChangesOrIsVerified(t *testing.T) {
	// The longest keys make a large directory of few blocks.
	const rows = largeDirectory / MaxKeyBytes
	key := func(row int) []byte { return fmt.Appendf(nil, "%0*d", MaxKeyBytes, row) }
	dir, index := memdisk.New(), File{1, Index}
	a := must(Open(dir))
	write := func(fill byte) {
		for _, f := range must(a.Files()) {
			check(t, dir.Remove(f.Name()))
		}
		w := must(a.Begin(1))
		defer w.Discard()
		for row := range rows {
			check(t, w.Put(key(row), bytes.Repeat([]byte{fill}, blockBytes)))
		}
		check(t, w.Commit())
	}
	wantFill := func(fill byte) {
		t.Helper()
		if value, found, err := a.Get(1, key(rows/2)); !found || value[0] != fill {
			t.Fatalf("found %t, %v; want a row of %q", found, err, fill)
		}
	}
	for _, fill := range []byte("ab") {
		write(fill)
		wantFill(fill)
	}

	// Damage to the directory shows who reads it.
	file := must(dir.Edit(index.Name()))
	must(file.WriteAt([]byte("damage"), must(file.Size())-footerSize-largeDirectory/2))
	check(t, file.Close())
	wantFill('b')
	if _, damaged := errors.AsType[*disk.CorruptError](a.Verify(index)); !damaged {
		t.Error("Verify missed the damage")
	}
}
