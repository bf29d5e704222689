package host

import (
	"bytes"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func FuzzLoadOutputs(f *testing.F) {
	for _, units := range []int{2, 1000} {
		whole := savedFile(f, narrowOutputs(bytes.Repeat([]byte{7}, units*puzzle.OutputSize)))
		f.Add(whole[outputsStart : len(whole)-checksumSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		file := fileOf(outputsFormat, body)
		loaded, err := loadFile(t, file)
		if err != nil {
			return
		}
		if !bytes.Equal(savedFile(t, loaded), file) {
			t.Errorf("%d units were read from a file that saving them does not give", loaded.units())
		}
		loaded.add(make([]byte, 1000*puzzle.OutputSize))
		loaded.hashed().Tree(loaded.units()).Root()
	})
}

func FuzzUnpackBriefs(f *testing.F) {
	brief := vote.Brief{Claim: 5, Score: 256, Listed: vote.Only(7)}
	f.Add(brief.Append(nil, protocol.SecondRound), uint32(9), uint32(5), uint32(7), []byte("four"))
	f.Add([]byte{1}, uint32(0), uint32(0), uint32(128), []byte{})
	sealed := &pb.Epoch{Rules: protocol.HostRules, Params: protocol.DefaultParams(), Seal: &pb.Seal{Claims: 10, TotalWeight: 1}}
	rules := vote.NewRound(sealed, protocol.SecondRound)
	f.Fuzz(func(t *testing.T, briefs []byte, done, found, sample uint32, output []byte) {
		request := &pb.GetBriefsRequest{Round: protocol.SecondRound, Claims: []uint32{0, 5, 9}}
		got, err := readBriefs(request, &pb.GetBriefsResponse{
			Briefs: briefs, Done: []uint32{done}, Findings: []*pb.Finding{{Claim: found, Sample: sample, OpenedOutput: output}},
		})
		if err == nil && len(got) != len(request.GetClaims()) {
			t.Errorf("%+v does not account for each duty once", got)
		}
		for i, b := range got {
			if b.brief == nil {
				continue
			}
			task := newTask(rules, duty{{Claim: request.GetClaims()[i]}}, b)
			if task.Claim != task.duty.claim() {
				t.Errorf("the duty on claim %d has the brief %+v", task.duty.claim(), task.Brief)
			}
		}
	})
}
