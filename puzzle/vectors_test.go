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
	Openings        []vectorOpening
	Salt            vectors.Hex
	CompactOpenings []vectorOpening `json:"compact_openings"`
}

type vectorOpening struct {
	Name                 string
	Score                uint64
	Valid                bool
	FirstWrong           int `json:"first_wrong"`
	Root, Outputs, Proof vectors.Hex
}

func loadVectors(t *testing.T) (v vectorFile) {
	t.Helper()
	if err := vectors.Load("puzzle.json", &v); err != nil || len(v.Units)*len(v.Picks)*len(v.Openings)*len(v.CompactOpenings) == 0 {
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
		if err := Work(t.Context(), p, job, u.Unit, batch); err != nil {
			t.Fatal(err)
		}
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
	v := loadVectors(t)
	if got := NewSalt(v.Network, v.Epoch, v.Host); got != Salt(v.Salt) {
		t.Fatalf("salt is %x", got)
	}
	t.Run("wide", func(t *testing.T) { v.checkOpenings(t, Wide, v.Openings) })
	t.Run("compact", func(t *testing.T) { v.checkOpenings(t, Compact, v.CompactOpenings) })
}

func (v vectorFile) checkOpenings(t *testing.T, layout Layout, openings []vectorOpening) {
	p := newPuzzle(t, KindChain, 1)
	for _, o := range openings {
		t.Run(o.Name, func(t *testing.T) {
			picks := Pick(v.SealID, v.Host, o.Score)
			if err := layout.Verify(Salt(v.Salt), o.Root, o.Score, picks, o.Outputs, o.Proof); (err == nil) != o.Valid {
				t.Fatalf("Verify gave %v", err)
			}
			if !o.Valid {
				return
			}
			if sample := firstWrong(p, Job(v.Job), picks, o.Outputs); sample != o.FirstWrong {
				t.Fatalf("the first wrong sample is %d", sample)
			}
			if o.FirstWrong >= 0 {
				return
			}
			tree := layout.NewTree(Salt(v.Salt), work(p, Job(v.Job), o.Score))
			outputs, proof := tree.Open(picks)
			if !bytes.Equal(tree.Root(), o.Root) || !bytes.Equal(outputs, o.Outputs) || !bytes.Equal(proof, o.Proof) {
				t.Fatal("our opening differs")
			}
		})
	}
}
