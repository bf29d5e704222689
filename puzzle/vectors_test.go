package puzzle

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/vectors"
)

type vectorFile struct {
	Network, Challenge, Host, Job vectors.Hex
	SealID                        vectors.Hex `json:"seal_id"`
	Epoch                         uint64
	Units                         []struct {
		Kind   string
		Cost   uint32
		Unit   uint64
		Output vectors.Hex
	}
	Picks []struct {
		Score uint64
		Picks Picks
	}
	Openings []struct {
		Name                 string
		Score                uint64
		Valid                bool
		FirstWrong           int `json:"first_wrong"`
		Root, Outputs, Proof vectors.Hex
	}
}

func loadVectors(t *testing.T) (v vectorFile) {
	t.Helper()
	if err := vectors.Load("puzzle.json", &v); err != nil || len(v.Units)*len(v.Picks)*len(v.Openings) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	return v
}

func TestUnitsAndPicksMatchVectors(t *testing.T) {
	v := loadVectors(t)
	job := NewJob(v.Network, v.Epoch, v.Challenge, v.Host)
	if job != Job(v.Job) {
		t.Fatalf("job is %x", job)
	}
	for _, u := range v.Units {
		p, batch := newPuzzle(t, u.Kind, u.Cost), make([]byte, Lanes*OutputSize)
		Work(p, job, u.Unit, batch)
		if got := p.Unit(job, u.Unit); got != Output(u.Output) || got != Output(batch) {
			t.Errorf("%s at cost %d: unit %d is %x alone and %x in a batch", u.Kind, u.Cost, u.Unit, got, Output(batch))
		}
	}
	for _, p := range v.Picks {
		if got := Pick(v.SealID, v.Host, p.Score); got != p.Picks {
			t.Errorf("score %d: picks are %v", p.Score, got)
		}
	}
}

func TestOpeningsMatchVectors(t *testing.T) {
	v, p := loadVectors(t), newPuzzle(t, KindChain, 1)
	for _, o := range v.Openings {
		t.Run(o.Name, func(t *testing.T) {
			picks := Pick(v.SealID, v.Host, o.Score)
			if err := Verify(o.Root, o.Score, picks, o.Outputs, o.Proof); (err == nil) != o.Valid {
				t.Fatalf("Verify gave %v", err)
			}
			if !o.Valid {
				return
			}
			sample, _, found := FirstWrong(p, Job(v.Job), picks, o.Outputs, 0, Samples)
			if found != (o.FirstWrong >= 0) || found && sample != o.FirstWrong {
				t.Fatalf("FirstWrong gave %d, %v", sample, found)
			}
			if found {
				return
			}
			tree := NewTree(work(p, Job(v.Job), o.Score))
			outputs, proof := tree.Open(picks)
			if !bytes.Equal(tree.Root(), o.Root) || !bytes.Equal(outputs, o.Outputs) || !bytes.Equal(proof, o.Proof) {
				t.Fatal("our opening differs")
			}
		})
	}
}
