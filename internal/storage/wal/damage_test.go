package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// populated returns a synced log with a checkpoint and several segments.
func populated(t testing.TB) (*memdisk.Disk, *Log) {
	rng, d := rand.New(rand.NewPCG(1, 1)), memdisk.New()
	l := must(Open(d, small))
	check(t, l.Install(snapshotAt(10, 1), nil))
	for first := uint64(11); first < 27; first += 2 {
		check(t, l.Append(state{term: 2, vote: 1, commit: first - 1}.hard(), randomEntries(rng, first, 2, 2)))
		check(t, l.Sync())
	}
	if len(l.segments) < 3 {
		t.Fatalf("only %d segments", len(l.segments))
	}
	return d, l
}

func damagedPath(err error) string {
	if damage, ok := errors.AsType[*disk.CorruptError](err); ok {
		return damage.Path
	}
	return ""
}

func TestEveryDamagedSyncedByteIsAnErrorThatNamesTheFile(t *testing.T) {
	whole, l := populated(t)
	want := observe(t, l).String()
	for _, name := range must(whole.List()) {
		raw := must(disk.ReadFile(whole, name))
		for i := range raw {
			flipped := bytes.Clone(raw)
			flipped[i] ^= 1 << (i % 8)
			inMark := name != checkpointName && i >= smallPage && int64(i) < paged(smallPage).head()
			for _, damaged := range [][]byte{flipped, raw[:i]} {
				d := whole.Clone()
				check(t, disk.WriteFile(d, name, damaged))
				l, err := Open(d, small)
				if inMark && len(damaged) == len(raw) {
					// One bad mark is what a torn write of it leaves.
					if check(t, err); observe(t, l).String() != want {
						t.Fatalf("%s: a bad mark changed the log", name)
					}
				} else if damagedPath(err) != d.Path(name) || !bytes.Equal(must(disk.ReadFile(d, name)), damaged) {
					t.Fatalf("%s, %d of %d bytes, damaged at %d: got %v", name, len(damaged), len(raw), i, err)
				}
			}
		}
	}
}

func TestAMissingOrMisplacedSegmentIsAnError(t *testing.T) {
	whole, l := populated(t)
	for i, s := range l.segments {
		name, d := segmentName(s.number), whole.Clone()
		check(t, d.Remove(name))
		if _, err := Open(d, small); damagedPath(err) != d.Path(name) {
			t.Errorf("without %s: %v", name, err)
		}
		other := l.segments[(i+1)%len(l.segments)]
		check(t, disk.WriteFile(d, name, must(disk.ReadFile(d, segmentName(other.number)))))
		if _, err := Open(d, small); damagedPath(err) != d.Path(name) {
			t.Errorf("with the wrong %s: %v", name, err)
		}
	}
	check(t, whole.Remove(checkpointName))
	if _, err := Open(whole, small); damagedPath(err) == "" {
		t.Errorf("without the checkpoint: %v", err)
	}
}

func TestDamageToTheLastSyncIsAnErrorAfterAPowerCut(t *testing.T) {
	d, l := populated(t)
	last := l.index.places[len(l.index.places)-1]
	name := segmentName(last.segment.number)
	d.Crash(nil)
	must(must(d.Edit(name)).WriteAt([]byte{0xFF}, last.offset+10))
	if _, err := Open(d, small); damagedPath(err) != d.Path(name) {
		t.Fatalf("got %v", err)
	}
}

func TestAFlushIsDurableAndTheNextOneGuardsItAgainstDamage(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, next := range map[string]func(*Log) error{
		"a sync":              (*Log).Sync,
		"an empty flush":      (*Log).Flush,
		"a flush of an entry": func(l *Log) error { return errors.Join(l.Append(nil, randomEntries(rng, 2, 1, 1)), l.Flush()) },
	} {
		d := memdisk.New()
		l := must(Open(d, Options{}))
		check(t, errors.Join(l.Append(nil, randomEntries(rng, 1, 1, 1)), l.Flush()))
		cut := d.Clone()
		cut.Crash(nil)
		if last := must(must(Open(cut, Options{})).LastIndex()); last != 1 {
			t.Fatalf("after a power cut the log ends at %d", last)
		}
		check(t, next(l))
		d.Crash(nil)
		must(must(d.Edit(segmentName(1))).WriteAt([]byte{0xFF}, l.index.places[0].offset+10))
		if _, err := Open(d, Options{}); damagedPath(err) == "" {
			t.Errorf("after %s, damage gave %v", name, err)
		}
	}
}

// Released logs, and one that stopped while it started a segment, do not say that a segment has a successor.
func TestOpeningMarksEverySegmentThatHasASuccessor(t *testing.T) {
	whole, l := populated(t)
	for _, s := range l.segments {
		mark := s.encodeMark(mark{number: s.number, synced: s.size})
		must(s.file.WriteAt(slices.Concat(mark, mark), s.markOffset(0)))
		check(t, s.file.Sync())
	}
	if want := observe(t, l).String(); observe(t, must(Open(whole, small))).String() != want {
		t.Fatal("the log has changed")
	}
	whole.Crash(nil)
	for _, s := range slices.Backward(l.segments) {
		name := segmentName(s.number)
		check(t, whole.Remove(name))
		if _, err := Open(whole, small); damagedPath(err) != whole.Path(name) {
			t.Errorf("without %s and all after it: %v", name, err)
		}
	}
}

func TestWithAnyMarkTornAllButTheLastSyncIsProtected(t *testing.T) {
	rng, whole := rand.New(rand.NewPCG(1, 1)), memdisk.New()
	l := must(Open(whole, Options{}))
	for i := uint64(1); i <= 3; i++ {
		check(t, l.Append(nil, randomEntries(rng, i, 1, 1)))
		check(t, l.Sync())
	}
	for mark := range l.tail().marks {
		d := whole.Clone()
		file := must(d.Edit(segmentName(1)))
		must(file.WriteAt([]byte{0xFF}, l.tail().markOffset(mark)))
		must(file.WriteAt([]byte{0xFF}, l.index.places[1].offset+10))
		if _, err := Open(d, Options{}); damagedPath(err) == "" {
			t.Errorf("with mark %d torn, damage to the second of three syncs gave %v", mark, err)
		}
	}
}

func TestAMarkLostToAFailedSyncIsWrittenAgain(t *testing.T) {
	d := memdisk.New()
	l := must(Open(d, small))
	tear := func(mark int) {
		file := must(d.Edit(segmentName(1)))
		must(file.WriteAt([]byte{0xFF}, l.tail().markOffset(mark)))
		check(t, file.Sync())
	}
	check(t, l.SetMeta([]byte("kept")))
	tear(l.tail().nextMark)
	check(t, l.Sync())
	failSegmentSync(t, d)
	tail := must(Open(d, small)).tail()
	tear((tail.nextMark + tail.marks - 1) % tail.marks)
	d.Crash(nil)
	l, err := Open(d, small)
	if check(t, err); string(l.Meta()) != "kept" {
		t.Fatalf("meta is %q", l.Meta())
	}
}

func TestDamageAfterOpeningIsFoundOnRead(t *testing.T) {
	d, l := populated(t)
	p := l.index.places[0]
	name := segmentName(p.segment.number)
	must(must(d.Edit(name)).WriteAt([]byte{0xFF}, p.offset+10))
	if _, err := l.Entries(11, 12, 0); damagedPath(err) != d.Path(name) {
		t.Fatalf("got %v", err)
	}
}

func TestATornTailIsCutAtEveryLength(t *testing.T) {
	whole, l := populated(t)
	l.segmentBytes = 1 << 20
	want, name, synced := observe(t, l).String(), segmentName(l.tail().number), l.tail().size
	check(t, l.Append(state{term: 3}.hard(), randomEntries(rand.New(rand.NewPCG(2, 2)), 26, 3, 3)))
	raw := must(disk.ReadFile(whole, name))
	for length := int(synced); length < len(raw); length++ {
		d := whole.Clone()
		check(t, disk.WriteFile(d, name, raw[:length]))
		if got := observe(t, must(Open(d, small))).String(); got != want || len(must(disk.ReadFile(d, name))) != int(synced) {
			t.Fatalf("cut at %d: found\n%s\nwant\n%s", length, got, want)
		}
	}
}

// reseal gives each record of a run its right checksum, so that fuzzing reaches
// what lies behind the checksums.
func reseal(raw []byte) []byte {
	var out []byte
	for len(raw) >= recordHead {
		size := min(recordHead+int(raw[6])<<8+int(raw[7]), len(raw))
		r := record{kind: raw[8], body: raw[recordHead:size]}
		for i := range 3 * 8 {
			r.ints[i/8] = r.ints[i/8]<<8 | uint64(raw[9+i])
		}
		out, raw = r.appendTo(out), raw[size:]
	}
	return out
}

func FuzzOpen(f *testing.F) {
	whole, l := populated(f)
	last := segmentName(l.tail().number)
	f.Add(must(disk.ReadFile(whole, checkpointName)), must(disk.ReadFile(whole, last)), true)
	f.Fuzz(func(t *testing.T, checkpoint, segment []byte, sealed bool) {
		d := whole.Clone()
		for name, raw := range map[string][]byte{checkpointName: checkpoint, last: segment} {
			head := len(checkpointMagic)
			if strings.HasSuffix(name, segmentSuffix) {
				head = int(paged(smallPage).head())
			}
			if sealed && len(raw) > head {
				raw = slices.Concat(raw[:head], reseal(raw[head:]))
			}
			check(t, disk.WriteFile(d, name, raw))
		}
		l, err := Open(d, small)
		if damagedPath(err) != "" {
			return
		}
		check(t, err)
		opened := observe(t, l).String()
		d.Crash(nil)
		if again := observe(t, must(Open(d, small))).String(); again != opened {
			t.Fatalf("opened as\n%s\nand then as\n%s", opened, again)
		}
	})
}
