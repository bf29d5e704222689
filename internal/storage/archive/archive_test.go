package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// content is what an epoch holds: each part's rows.
type content map[Part][]Row

// sample has the even keys, and values from empty to several blocks long.
func sample(epoch uint64, rows, maxValue int) content {
	rng, c := rand.New(rand.NewPCG(epoch, 2)), content{}
	for _, part := range parts {
		for i := range rows {
			row := Row{Key: PositionKey(uint64(i)), Value: bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(maxValue)>>rng.IntN(12))}
			if part == Index {
				row.Key = fmt.Appendf(nil, "host-%05d", 2*i)
			}
			c[part] = append(c[part], row)
		}
	}
	return c
}

func (c content) write(a *Archive, epoch uint64) error {
	w, err := a.Begin(epoch)
	if err != nil {
		return err
	}
	defer w.Discard()
	err = a.WriteProofs(epoch, func(yield func(Row, error) bool) {
		for _, row := range c[Proofs] {
			if !yield(row, nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	for i, row := range c[Index] {
		_ = w.Put(row.Key, row.Value)
		_ = w.Append(Record, c[Record][i].Value)
		_ = w.Append(Openings, c[Openings][i].Value)
	}
	return w.Commit()
}

func sameRow(a, b Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }

// read fails the test on a wrong row, and returns the error that ended the scan.
func (c content) read(t *testing.T, a *Archive, f File) error {
	t.Helper()
	want := c[f.Part]
	for row, err := range a.scan(f, nil) {
		if err != nil {
			return err
		}
		if len(want) == 0 || !sameRow(row, want[0]) {
			t.Fatalf("%s: unexpected row %x", f.Name(), row.Key)
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Fatalf("%s: %d rows are missing", f.Name(), len(want))
	}
	return nil
}

func (c content) expect(t *testing.T, a *Archive, epoch uint64) {
	t.Helper()
	for _, part := range parts {
		check(t, c.read(t, a, File{epoch, part}))
		check(t, a.Verify(File{epoch, part}))
	}
}

func TestLookUpsAndScansFindExactlyWhatWasWritten(t *testing.T) {
	a := must(Open(must(disk.OS(t.TempDir()))))
	for epoch, rows := range []int{0, 1, 500} {
		epoch, c := uint64(epoch), sample(uint64(epoch), rows, 3*blockBytes)
		check(t, c.write(a, epoch))
		c.expect(t, a, epoch)
		for i := range 2*rows + 1 {
			key := fmt.Appendf(nil, "host-%05d", i)
			value, found, err := a.Get(epoch, key)
			check(t, err)
			if want := i%2 == 0 && i/2 < rows; found != want || found && !bytes.Equal(value, c[Index][i/2].Value) {
				t.Fatalf("Get(%s) found=%v with %d bytes", key, found, len(value))
			}
			for row, err := range a.Scan(epoch, key) {
				if err != nil || !sameRow(row, c[Index][(i+1)/2]) {
					t.Fatalf("Scan(%s) starts at %s, %v", key, row.Key, err)
				}
				break
			}
		}
		position := rows / 2
		for item, err := range a.Stream(epoch, Record, uint64(position)) {
			if err != nil || !bytes.Equal(item, c[Record][position].Value) {
				t.Fatalf("item %d is wrong: %v", position, err)
			}
			position++
		}
		if position != rows {
			t.Fatalf("the stream ended at %d of %d", position, rows)
		}
	}
	if _, _, err := a.Get(9, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a missing epoch gave %v", err)
	}
}

func TestManyLookUpsAtOnceFindWhatEachFindsAlone(t *testing.T) {
	const rows = 500
	a, random := must(Open(must(disk.OS(t.TempDir())))), rand.New(rand.NewPCG(1, 1))
	check(t, sample(1, rows, blockBytes/8).write(a, 1))
	table := must(a.Table(File{1, Index}))
	defer table.Close()
	for _, count := range []int{0, 1, 10, 100, 4 * rows} {
		keys, values := make([][]byte, count), make([][]byte, count)
		for i := range keys {
			keys[i] = fmt.Appendf(nil, "host-%05d", random.IntN(3*rows))
		}
		check(t, table.GetEach(keys, func(place int, value []byte) error {
			values[place] = append([]byte("found"), value...)
			return nil
		}))
		for i, key := range keys {
			want, found, err := table.Get(key)
			if got, has := bytes.CutPrefix(values[i], []byte("found")); err != nil || has != found || !bytes.Equal(got, want) {
				t.Fatalf("among %d keys, %s has another value than alone: %v", count, key, err)
			}
		}
	}
}

func TestAnEpochIsWrittenOnceAndBadRowsStoreNothing(t *testing.T) {
	d := memdisk.New()
	a := must(Open(d))
	for name, bad := range map[string]func(*Writer) error{
		"repeated key":    func(w *Writer) error { return w.Put([]byte("m"), nil) },
		"descending key":  func(w *Writer) error { return w.Put([]byte("a"), nil) },
		"long key":        func(w *Writer) error { return w.Put(bytes.Repeat([]byte("z"), MaxKeyBytes+1), nil) },
		"append to index": func(w *Writer) error { return w.Append(Index, nil) },
	} {
		w := must(a.Begin(1))
		check(t, w.Put([]byte("m"), nil))
		if bad(w) == nil || w.Commit() == nil {
			t.Errorf("%s was accepted", name)
		}
		w.Discard()
		if left := must(d.List()); len(left) > 0 {
			t.Errorf("%s left %v", name, left)
		}
	}
	check(t, sample(1, 3, 10).write(a, 1))
	if _, err := a.Begin(1); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second write gave %v", err)
	}
}

func TestACrashAtAnyStepLeavesAnEpochWholeOrAbsent(t *testing.T) {
	testmode.Full(t)
	c, origin := sample(1, 30, blockBytes), must(Open(memdisk.New()))
	check(t, c.write(origin, 1))
	for name, store := range map[string]func(*Archive) error{
		"write": func(a *Archive) error { return c.write(a, 1) },
		"fill":  func(a *Archive) error { return a.Fill(t.Context(), origin.Source(), 1, 1, 0) },
	} {
		for try, done := uint64(0), 0; done < 10; try++ {
			d := memdisk.New()
			a := must(Open(d))
			d.StopAfter(int(try / 10))
			err := store(a)
			if err == nil {
				done++
			} else if !errors.Is(err, memdisk.ErrStopped) {
				t.Fatal(err)
			}
			d.Crash(rand.New(rand.NewPCG(try, 3)))
			if a = must(Open(d)); !must(a.Has(1)) {
				if err == nil {
					t.Fatalf("%s, try %d: a committed epoch is gone", name, try)
				}
				check(t, store(a))
			}
			c.expect(t, a, 1)
			if names := must(d.List()); len(names) != len(parts) {
				t.Fatalf("%s, try %d: the folder holds %v", name, try, names)
			}
		}
	}
}

func TestAFullOrFailingDiskStoresNothingAndCanBeRetried(t *testing.T) {
	c := sample(1, 30, blockBytes)
	for want, set := range map[error]func(*memdisk.Disk, bool){
		syscall.ENOSPC: (*memdisk.Disk).SetFull,
		syscall.EIO:    (*memdisk.Disk).SetFailSync,
	} {
		d := memdisk.New()
		a := must(Open(d))
		check(t, c.write(a, 1))
		set(d, true)
		if err := c.write(a, 2); !errors.Is(err, want) || len(must(d.List())) != len(parts) {
			t.Fatalf("got %v and %v, want %v and only epoch 1", err, must(d.List()), want)
		}
		c.expect(t, a, 1)
		set(d, false)
		check(t, c.write(a, 2))
		c.expect(t, a, 2)
	}
}

func TestEveryDamagedByteIsReportedByNameAndNeverServed(t *testing.T) {
	d, f, c := memdisk.New(), File{1, Index}, sample(1, 12, 300)
	a, other := must(Open(d)), must(Open(memdisk.New()))
	check(t, c.write(a, 1))
	check(t, c.write(a, 2))
	whole := must(disk.ReadFile(d, f.Name()))
	damaged := [][]byte{must(disk.ReadFile(d, File{2, Index}.Name())), append(bytes.Clone(whole), 0)}
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		damaged = append(damaged, flipped, whole[:i])
	}
	for i, raw := range damaged {
		check(t, disk.WriteFile(d, f.Name(), raw))
		_, _, err := a.Get(1, c[Index][0].Key)
		for _, err := range []error{err, a.Verify(f), c.read(t, a, f)} {
			if damage, ok := errors.AsType[*disk.CorruptError](err); !ok || damage.Path != d.Path(f.Name()) {
				t.Fatalf("damage %d gave %v", i, err)
			}
		}
		err = other.Copy(t.Context(), a.Source(), f)
		if _, own := errors.AsType[*disk.CorruptError](err); own || !errors.Is(err, ErrBadCopy) || len(must(other.dir.List())) > 0 {
			t.Fatalf("a copy of damage %d gave %v", i, err)
		}
	}
	check(t, c.write(other, 1))
	check(t, a.Copy(t.Context(), other.Source(), f))
	c.expect(t, a, 1)
}

func TestFillCopiesOnlyWhatIsMissingAndWanted(t *testing.T) {
	origin, a := must(Open(memdisk.New())), must(Open(memdisk.New()))
	for epoch := uint64(1); epoch <= 4; epoch++ {
		check(t, sample(epoch, 50, blockBytes).write(origin, epoch))
	}
	check(t, origin.Prune(3))
	check(t, sample(4, 50, blockBytes).write(a, 4))
	server := httptest.NewServer(origin.Handler())
	defer server.Close()
	var asked []string
	source := func(ctx context.Context, f File) (io.ReadCloser, error) {
		asked = append(asked, strings.TrimLeft(f.Name(), "0"))
		return HTTPSource(server.Client(), server.URL)(ctx, f)
	}
	check(t, a.Fill(t.Context(), source, 1, 4, 2))
	if got, want := strings.Join(asked, " "), "1.record 1.index 2.proofs 2.openings 2.record 2.index 3.proofs 3.openings 3.record 3.index"; got != want {
		t.Errorf("asked for %s, want %s", got, want)
	}
	if got, want := must(a.Files()), must(origin.Files()); !slices.Equal(got, want) || len(got) != 12 {
		t.Errorf("holds %v, want %v", got, want)
	}
	sample(3, 50, blockBytes).expect(t, a, 3)
	if err := a.Fill(t.Context(), source, 1, 5, 9); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an epoch that the source lacks gave %v", err)
	}
}

func TestHandlerServesNothingButArchiveFiles(t *testing.T) {
	d := memdisk.New()
	check(t, disk.WriteFile(d, "secret", []byte("x")))
	for _, path := range []string{"secret", "..%2Fsecret", "1.index", "0000000001.index.1.draft"} {
		answer := httptest.NewRecorder()
		must(Open(d)).Handler().ServeHTTP(answer, httptest.NewRequest("GET", Route+path, nil))
		if answer.Code != 400 {
			t.Errorf("%s: status %d", path, answer.Code)
		}
	}
}

// FuzzTable wraps its input in right checksums too, to reach the decoders
// behind them.
func FuzzTable(f *testing.F) {
	file, seed := File{1, Index}, must(Open(memdisk.New()))
	check(f, sample(1, 5, 50).write(seed, 1))
	f.Add(must(disk.ReadFile(seed.dir, file.Name())), []byte("host-00004"), uint64(5))
	f.Add(appendRow(appendRow(nil, []byte("a"), nil), []byte("b"), []byte("x")), []byte("b"), uint64(2))
	f.Fuzz(func(t *testing.T, raw, key []byte, rows uint64) {
		place := func(data []byte, offset int) extent {
			return extent{uint64(offset), uint32(len(data)), disk.Checksum(data)}
		}
		head := []byte(header(plainMagic, file))
		directory := appendRow(nil, key, place(raw, len(head)).encode())
		asBlock := slices.Concat(head, raw, directory, encodeFooter(place(directory, len(head)+len(raw)), rows))
		asDirectory := slices.Concat(head, raw, encodeFooter(place(raw, len(head)), rows))
		for _, data := range [][]byte{raw, asBlock, asDirectory} {
			table, err := ReadTable(bytes.NewReader(data), int64(len(data)), file, "fuzz")
			if err == nil {
				err = table.Verify()
			}
			if _, damaged := errors.AsType[*disk.CorruptError](err); damaged {
				continue
			}
			check(t, err)
			for row, err := range table.Scan(nil) {
				check(t, err)
				if value, found, _ := table.Get(row.Key); !found || !bytes.Equal(value, row.Value) {
					t.Fatalf("Get misses key %x, which Scan yields", row.Key)
				}
			}
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add("0000000007.record")
	f.Add("../0000000007.record")
	f.Fuzz(func(t *testing.T, name string) {
		if file, ok := ParseName(name); ok && (file.Name() != name || strings.ContainsAny(name, `/\`)) {
			t.Fatalf("%q parsed as %v", name, file)
		}
	})
}
