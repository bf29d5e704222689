package host

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
)

var storedJob = puzzle.Job{1}

func narrowOutputs(first []byte) *outputs {
	o := &outputs{canFail: true, tree: puzzle.Compact.NewBuilder(puzzle.Salt{}, narrowWidth)}
	o.add(first)
	o.hashed()
	return o
}

func savedFile(tb testing.TB, o *outputs) []byte {
	tb.Helper()
	dir := memdisk.New()
	if err := saveOutputs(dir, storedJob, o.body()); err != nil {
		tb.Fatal(err)
	}
	file, err := disk.ReadFile(dir, outputsFile)
	if err != nil {
		tb.Fatal(err)
	}
	return file
}

func fileOf(format string, body []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Concat([]byte(format), storedJob[:], body), disk.Checksum(body))
}

func loadFile(tb testing.TB, file []byte) (*outputs, error) {
	tb.Helper()
	dir, loaded := memdisk.New(), narrowOutputs(nil)
	if err := disk.WriteFile(dir, outputsFile, file); err != nil {
		tb.Fatal(err)
	}
	return loaded, loaded.load(dir, storedJob)
}

func TestOutputsOfEitherFormatAreReadWholeOrNotAtAll(t *testing.T) {
	testmode.Full(t)
	const units, failedUnit = 300, 290
	plain := make([]byte, units*puzzle.OutputSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(plain)
	clear(plain[failedUnit*puzzle.OutputSize:][:puzzle.OutputSize])
	want := puzzle.Compact.NewTree(puzzle.Salt{}, plain).Root()
	for _, file := range [][]byte{fileOf("assay outputs 1\n", plain), savedFile(t, narrowOutputs(plain))} {
		loaded, err := loadFile(t, file)
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(loaded.hashed().Tree(units).Root(), want) || loaded.failures.Claimable != failedUnit {
			t.Errorf("%.15s gives another root, or the wrong counts %+v", file, loaded.failures)
		}
		for at := range file {
			flipped := slices.Clone(file)
			flipped[at] ^= 1
			for _, damaged := range [][]byte{flipped, file[:at]} {
				if loaded, err := loadFile(t, damaged); err == nil && loaded.units() > 0 {
					t.Fatalf("%.15s was read though it is damaged at byte %d", file, at)
				}
			}
		}
	}
}
