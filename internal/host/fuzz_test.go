package host

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func savedFile(tb testing.TB, outputs []byte) []byte {
	dir := memdisk.New()
	if err := saveOutputs(dir, puzzle.Job{1}, outputs); err != nil {
		tb.Fatal(err)
	}
	file, err := disk.ReadFile(dir, outputsFile)
	if err != nil {
		tb.Fatal(err)
	}
	return file
}

func FuzzLoadOutputs(f *testing.F) {
	whole := savedFile(f, bytes.Repeat([]byte{7}, 2*puzzle.OutputSize))
	f.Add(whole)
	f.Add(whole[:len(whole)-puzzle.OutputSize])
	f.Fuzz(func(t *testing.T, file []byte) {
		dir := memdisk.New()
		if err := disk.WriteFile(dir, outputsFile, file); err != nil {
			t.Fatal(err)
		}
		if outputs, _ := loadOutputs(dir, puzzle.Job{1}); outputs != nil && !bytes.Equal(savedFile(t, outputs), file) {
			t.Errorf("%x was read from a file that saving it does not give", outputs)
		}
	})
}

func FuzzUnpackBriefs(f *testing.F) {
	f.Add(protocol.NewBrief(5, protocol.Key{}, 256, make([]byte, puzzle.Samples*puzzle.OutputSize))[:], uint32(9))
	f.Add([]byte{1}, uint32(0))
	f.Fuzz(func(t *testing.T, briefs []byte, done uint32) {
		batch := []committee.Duty{{Claim: 0}, {Claim: 5}, {Claim: 9}}
		got, err := unpack(nil, batch, &pb.GetBriefsResponse{Briefs: briefs, Done: []uint32{done}})
		if err == nil && len(got.tasks)+len(got.unopened)+got.done != len(batch) {
			t.Errorf("%+v does not account for each duty once", got)
		}
	})
}
