package puzzle

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/support/canon"
)

var (
	network, challenge = []byte("network"), []byte("challenge")
	seal, host         = []byte("seal"), []byte("host")
	job                = NewJob(network, 7, challenge, host)
	salt               = NewSalt(network, 7, host)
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

func outputAt(outputs []byte, i uint64) Output { return Output(outputs[i*OutputSize:]) }

// opened commits to all, opens it for seal and verifies the opening.
func opened(t *testing.T, all []byte) (Picks, []byte) {
	t.Helper()
	tree := Compact.NewTree(salt, all)
	picks := Pick(seal, host, tree.Score())
	outputs, proof := tree.Open(picks)
	if err := Compact.Verify(salt, tree.Root(), tree.Score(), picks, outputs, proof); err != nil {
		t.Fatal(err)
	}
	return picks, outputs
}

// firstWrong returns the first sample whose opened output is wrong, or -1.
func firstWrong(p Puzzle, job Job, picks Picks, outputs []byte) int {
	size := len(outputs) / Samples
	for sample, unit := range picks {
		right := p.Unit(job, unit)
		if !bytes.Equal(right[:size], outputs[sample*size:][:size]) {
			return sample
		}
	}
	return -1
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
		if sample := firstWrong(p, job, picks, outputs); sample >= 0 {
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
			if sample := firstWrong(p, job, picks, outputs); sample != 0 {
				t.Errorf("%s, %s: the first wrong sample is %d", kind, name, sample)
			}
		}
	}
}

func panics(f func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	f()
	return false
}

// naivePick follows the protocol page, with the library's counter mode.
func naivePick(t *rapid.T, key []byte, score uint64) (picks Picks) {
	block, err := aes.NewCipher(canon.New("picks").Bytes(seal).Bytes(key).Uint(score).Sum())
	if err != nil {
		t.Fatal(err)
	}
	stream := make([]byte, 8*Samples)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	for s := range picks {
		picks[s], _ = bits.Mul64(binary.BigEndian.Uint64(stream[8*s:]), score)
	}
	return picks
}

func TestPicksMatchNaiveTwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		score, key := rapid.Uint64Range(1, MaxScore).Draw(t, "score"), rapid.SliceOf(rapid.Byte()).Draw(t, "host")
		samples := rapid.SliceOfN(rapid.IntRange(0, Samples-1), 0, 2*Samples).Draw(t, "samples")
		picks, units := naivePick(t, key, score), make([]uint64, len(samples))
		if Pick(seal, key, score) != picks {
			t.Fatal("the picks differ")
		}
		PickSome(seal, key, score, samples, units)
		for i, sample := range samples {
			if units[i] != picks[sample] {
				t.Fatalf("sample %d is unit %d, want %d", sample, units[i], picks[sample])
			}
		}
	})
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

func BenchmarkPick(b *testing.B) {
	sealID, key := make([]byte, 32), make([]byte, 32)
	b.Run("all", func(b *testing.B) {
		for b.Loop() {
			Pick(sealID, key, 16384)
		}
	})
	b.Run("nine", func(b *testing.B) {
		samples, units := []int{3, 4, 5, 6, 7, 8, 9, 10, 11}, make([]uint64, 9)
		for b.Loop() {
			PickSome(sealID, key, 16384, samples, units)
		}
	})
}
