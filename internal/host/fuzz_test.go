package host

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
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
	brief := vote.Brief{Claim: 5, Score: 256, Listed: vote.Only(7)}
	f.Add(brief.Append(nil, protocol.SecondRound), uint32(9), uint32(5), uint32(7), []byte("four"))
	f.Add([]byte{1}, uint32(0), uint32(0), uint32(128), []byte{})
	sealed := &pb.Epoch{Rules: protocol.HostRules, Params: protocol.DefaultParams(), Seal: &pb.Seal{Claims: 10, TotalWeight: 1}}
	rules := vote.NewRound(sealed, protocol.SecondRound)
	f.Fuzz(func(t *testing.T, briefs []byte, done, found, sample uint32, output []byte) {
		batch := []duty{{{Claim: 0}}, {{Claim: 5}}, {{Claim: 9}}}
		got, err := unpack(rules, batch, &pb.GetBriefsResponse{
			Briefs: briefs, Done: []uint32{done}, Findings: []*pb.Finding{{Claim: found, Sample: sample, OpenedOutput: output}},
		})
		if err == nil && len(got.tasks)+len(got.notReady)+got.done != len(batch) {
			t.Errorf("%+v does not account for each duty once", got)
		}
	})
}
