//go:build linux

// This times both ways of getting a claim's dropped outputs back for its opening: from a file, and by computing them again.
//
//	go run ./experiments/outputs-on-disk -units 600000000 -dir /var/tmp
//
// Outputs are made up, at no cost. So it prints how many units an opening computes again, and not their time.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/assay/puzzle"
)

// A fast host's step has about stepUnits, and its tree has this width.
const stepUnits, width = 1_000_000, 1 << 21

func main() {
	units := flag.Uint64("units", 600_000_000, "the score, in whole millions")
	dir := flag.String("dir", os.TempDir(), "the folder for the file")
	flag.Parse()
	if err := compare(*units, *dir); err != nil {
		log.Fatal(err)
	}
}

func compare(units uint64, dir string) error {
	file, err := os.CreateTemp(dir, "outputs-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	builder := puzzle.Compact.NewBuilder(puzzle.Salt{}, width)
	if err := work(builder, file, units); err != nil {
		return err
	}
	// A host with little memory would not have the file in its cache.
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return err
	}
	if err := open("from the file", builder.Tree(units), func(b puzzle.Block) ([]byte, error) { return read(file, b) }); err != nil {
		return err
	}
	return open("computed again", builder.Tree(units), func(b puzzle.Block) ([]byte, error) { return makeUp(b), nil })
}

func work(builder *puzzle.Builder, file *os.File, units uint64) error {
	var hashing, writing time.Duration
	for builder.Units() < units {
		outputs := makeUp(puzzle.Block{First: builder.Units(), Units: stepUnits})
		start := time.Now()
		builder.Append(outputs)
		hashing += time.Since(start)
		start = time.Now()
		if err := write(file, outputs); err != nil {
			return err
		}
		writing += time.Since(start)
	}
	fmt.Printf("%d units: hashed in %v; %d MB written in %v\n", units, hashing, units*puzzle.ShortSize/1e6, writing)
	return nil
}

func open(how string, tree *puzzle.Tree, get func(puzzle.Block) ([]byte, error)) error {
	picks := puzzle.Pick([]byte("seal"), []byte("host"), tree.Score())
	start, units := time.Now(), uint64(0)
	for _, block := range tree.Missing(picks[:]...) {
		outputs, err := get(block)
		if err != nil {
			return err
		}
		if !tree.Restore(block, outputs) {
			return fmt.Errorf("block %v is wrong", block)
		}
		units += block.Units
	}
	tree.Open(picks)
	fmt.Printf("opened in %v, with %d units %s\n", time.Since(start), units, how)
	return nil
}

func makeUp(block puzzle.Block) []byte {
	outputs := make([]byte, block.Units*puzzle.OutputSize)
	for i := range block.Units {
		binary.LittleEndian.PutUint64(outputs[i*puzzle.OutputSize:], block.First+i)
	}
	return outputs
}

// write appends only the bytes that the tree commits to.
func write(file *os.File, outputs []byte) error {
	shorts := make([]byte, 0, len(outputs)/puzzle.OutputSize*puzzle.ShortSize)
	for at := 0; at < len(outputs); at += puzzle.OutputSize {
		shorts = append(shorts, outputs[at:at+puzzle.ShortSize]...)
	}
	if _, err := file.Write(shorts); err != nil {
		return err
	}
	return file.Sync()
}

func read(file *os.File, block puzzle.Block) ([]byte, error) {
	shorts, outputs := make([]byte, block.Units*puzzle.ShortSize), make([]byte, block.Units*puzzle.OutputSize)
	_, err := file.ReadAt(shorts, int64(block.First*puzzle.ShortSize))
	for i := range block.Units {
		copy(outputs[i*puzzle.OutputSize:], shorts[i*puzzle.ShortSize:][:puzzle.ShortSize])
	}
	return outputs, err
}
