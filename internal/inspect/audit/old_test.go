package audit

import (
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/lab/upgrade"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// released reads the export of epoch 1 in a folder of what a release stored.
func released(t *testing.T, format uint32, fixture, folder string) *file {
	exports := must(list(filepath.Join(upgrade.Unpack(t, format, fixture), fixture, folder, "epoch-1")))
	in, before, err := exports[0].start()
	must(0, err)
	defer in.Close()
	f := &file{network: in.network, before: before}
	for next := must(in.next()); next != nil; next = must(in.next()) {
		switch kind := next.GetItem().(type) {
		case *pb.ExportResponse_Entry:
			f.entries = append(f.entries, kind.Entry)
		case *pb.ExportResponse_Epoch:
			f.summary = kind.Epoch
		case *pb.ExportResponse_Fact:
			f.facts = append(f.facts, kind.Fact)
		case *pb.ExportResponse_Host:
			f.hosts = append(f.hosts, kind.Host)
		case *pb.ExportResponse_After:
			f.after = kind.After
		}
	}
	return f
}

func TestChangesPlantedInEpochsOfOldRulesAreNamed(t *testing.T) {
	wrongRuling := func(c *pb.Command) *pb.Ruling {
		if c.GetRuling().GetWrong() {
			return c.GetRuling()
		}
		return nil
	}
	for _, format := range []uint32{protocol.Version1, protocol.Version2} {
		honest := released(t, format, "cheats", "exports")
		if e := expect(t, Options{}, []*file{honest}).Epochs[0]; e.Rules != format || e.Rulings == 0 || e.Openings == 0 {
			t.Errorf("the report is %+v", e)
		}
		for want, plant := range map[string]func(*file){
			"other outputs for sample": func(f *file) { first(f, wrongRuling).RightOutput[15]++ },
			"signature":                func(f *file) { first(f, (*pb.Command).GetBallot).Choices[0] ^= 1 },
			"committed":                func(f *file) { first(f, (*pb.Command).GetOpening).Outputs[15]++ },
			"payout.reward":            func(f *file) { f.hosts[0].Payout.Reward++ },
		} {
			f := honest.clone()
			plant(f)
			expect(t, Options{}, []*file{f}, want)
		}
	}
}

func TestARecountOfRules2HoldsVotesToTheWholeHashOfABrief(t *testing.T) {
	f := released(t, protocol.Version2, "answers", "pruned")
	if e := expect(t, Options{WithoutOpenings: true}, []*file{f}).Epochs[0]; !e.Pruned || e.Rulings != 0 {
		t.Errorf("the report is %+v", e)
	}
	for _, h := range f.hosts {
		if hash := h.GetClaim().GetBriefHash(); hash != nil {
			hash[len(hash)-1]++
		}
	}
	expect(t, Options{WithoutOpenings: true}, []*file{f}, "epoch 1")
}
