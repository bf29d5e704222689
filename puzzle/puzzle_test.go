package puzzle

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

var (
	network, challenge = []byte("network"), []byte("challenge")
	seal, host         = []byte("seal"), []byte("host")
	job                = NewJob(network, 7, challenge, host)
	kinds              = []string{KindChain, KindArgon2id}
)

func newPuzzle(t testing.TB, kind string, cost uint32) Puzzle {
	t.Helper()
	p, err := New(kind, cost)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one containing %q", err, text)
	}
}

// work computes a claim's outputs one unit at a time.
func work(p Puzzle, job Job, score uint64) (outputs []byte) {
	for i := range score {
		output := p.Unit(job, i)
		outputs = append(outputs, output[:]...)
	}
	return outputs
}

// opened commits to all, opens it for seal and verifies the opening.
func opened(t *testing.T, all []byte) (Picks, []byte) {
	t.Helper()
	tree := NewTree(all)
	picks := Pick(seal, host, tree.Score())
	outputs, proof := tree.Open(picks)
	if err := Verify(tree.Root(), tree.Score(), picks, outputs, proof); err != nil {
		t.Fatal(err)
	}
	return picks, outputs
}

func TestNewRefusesBadParameters(t *testing.T) {
	_, err := New("scrypt", 1)
	wantError(t, err, "unknown puzzle")
	_, err = New(KindChain, 0)
	wantError(t, err, "at least 1")
	_, err = New(KindArgon2id, maxArgonKiB+1)
	wantError(t, err, "over the limit")
}

func TestHonestWorkPasses(t *testing.T) {
	for _, kind := range kinds {
		p := newPuzzle(t, kind, 3)
		picks, outputs := opened(t, work(p, job, 300))
		if sample, _, found := FirstWrong(p, job, picks, outputs, 0, Samples); found {
			t.Errorf("%s: sample %d is wrong", kind, sample)
		}
	}
}

func TestRepeatedOrBorrowedWorkFailsAtTheFirstSample(t *testing.T) {
	const score = 256
	for _, kind := range kinds {
		p := newPuzzle(t, kind, 8)
		for name, all := range map[string][]byte{
			"one real unit as every leaf": bytes.Repeat(work(p, job, 1), score),
			"another host's":              work(p, NewJob(network, 7, challenge, []byte("other")), score),
			"last epoch's":                work(p, NewJob(network, 6, challenge, host), score),
			"another challenge's":         work(p, NewJob(network, 7, []byte("other"), host), score),
			"another network's":           work(p, NewJob([]byte("other"), 7, challenge, host), score),
			"a lower cost":                work(newPuzzle(t, KindChain, 7), job, score),
		} {
			picks, outputs := opened(t, all)
			sample, right, found := FirstWrong(p, job, picks, outputs, 0, Samples)
			if !found || sample != 0 || right != p.Unit(job, picks[0]) {
				t.Errorf("%s, %s: got sample %d, found %v", kind, name, sample, found)
			}
		}
	}
}

func TestFirstWrongFindsAnySampleInItsRangeOnly(t *testing.T) {
	p := newPuzzle(t, KindChain, 2)
	picks, good := opened(t, work(p, job, 1000))
	for bad := range Samples {
		outputs := slices.Clone(good)
		outputs[bad*OutputSize+bad%OutputSize] ^= 1
		for _, r := range [][2]int{{0, Samples}, {0, SpotSamples}, {bad, bad + 1}, {0, bad}, {bad + 1, Samples}} {
			sample, right, found := FirstWrong(p, job, picks, outputs, r[0], r[1])
			if found != (r[0] <= bad && bad < r[1]) || found && (sample != bad || right != outputAt(good, uint64(bad))) {
				t.Fatalf("sample %d wrong, range %v: got %d, %v", bad, r, sample, found)
			}
		}
	}
}

func panics(f func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	f()
	return false
}

func TestMissingOutputsAreNeverAWrongSample(t *testing.T) {
	p := newPuzzle(t, KindChain, 1)
	picks, outputs := opened(t, work(p, job, 300))
	if !panics(func() { FirstWrong(p, job, picks, outputs[:len(outputs)-1], 0, Samples) }) {
		t.Fatal("short outputs gave an answer")
	}
}

func TestFieldsCannotRunTogether(t *testing.T) {
	if NewJob(network, 1, []byte("p1"), []byte("11")) == NewJob(network, 1, []byte("p11"), []byte("1")) {
		t.Error("two jobs collide")
	}
	if Pick([]byte("p1"), []byte("11"), 256) == Pick([]byte("p11"), []byte("1"), 256) {
		t.Error("two draws collide")
	}
}

// Disjoint pairs of samples are counted, so that the test sees dependence
// between neighbours as well as bias.
func TestPicksAreUniformAndIndependent(t *testing.T) {
	const hosts, bins = 2000, 7
	for _, score := range []uint64{bins, bins * 1000, MaxScore / bins * bins} {
		var counts [bins * bins]float64
		for h := range hosts {
			picks := Pick(seal, fmt.Append(nil, h), score)
			for pair := range slices.Chunk(picks[:], 2) {
				counts[pair[0]/(score/bins)*bins+pair[1]%bins]++
			}
		}
		want, chi2 := float64(hosts*Samples/2)/float64(len(counts)), 0.0
		for _, count := range counts {
			chi2 += (count - want) * (count - want) / want
		}
		if chi2 > 84.04 { // 48 degrees of freedom, p = 0.001
			t.Errorf("score %d: chi-square is %.1f", score, chi2)
		}
	}
}

func TestPaddingPassesAsOftenAsTheOddsSay(t *testing.T) {
	const seals, score, done = 4000, 10000, 9900
	passed := 0.0
	for s := range seals {
		if picks := Pick(fmt.Append(nil, s), host, score); slices.Max(picks[:]) < done {
			passed++
		}
	}
	p := math.Pow(float64(done)/score, Samples)
	if math.Abs(passed-seals*p) > 4*math.Sqrt(seals*p*(1-p)) {
		t.Fatalf("1%% of padding passed %v times in %d, want about %.0f", passed, seals, seals*p)
	}
}

func TestChainDoesNotAllocate(t *testing.T) {
	p := newPuzzle(t, KindChain, 4)
	if n := testing.AllocsPerRun(100, func() { p.Unit(job, 1) }); n != 0 {
		t.Fatalf("a unit makes %v allocations", n)
	}
}

func BenchmarkUnit(b *testing.B) {
	for _, kind := range kinds {
		for _, cost := range []uint32{1, 4, 64, 65536} {
			b.Run(fmt.Sprintf("%s/cost=%d", kind, cost), func(b *testing.B) {
				p := newPuzzle(b, kind, cost)
				for b.Loop() {
					p.Unit(job, 1)
				}
			})
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, cost := range []uint32{1, 4, 64, 65536} {
		p, picks := newPuzzle(b, KindChain, cost), Pick(seal, host, 16384)
		var honest []byte
		for _, unit := range picks {
			output := p.Unit(job, unit)
			honest = append(honest, output[:]...)
		}
		run := func(name string, outputs []byte, to int) {
			b.Run(fmt.Sprintf("%s/cost=%d", name, cost), func(b *testing.B) {
				for b.Loop() {
					FirstWrong(p, job, picks, outputs, 0, to)
				}
			})
		}
		run("honest", honest, Samples)
		run("spot", honest, SpotSamples)
		run("fake", make([]byte, len(honest)), Samples)
	}
}

func BenchmarkPick(b *testing.B) {
	for b.Loop() {
		Pick(seal, host, 16384)
	}
}
