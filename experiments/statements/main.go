//go:build linux

// Statements measures two designs that lost: a second copy of every line, sorted by
// account, and a Merkle tree of each epoch's lines in its settlement.
//
//	go run ./experiments/statements
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	hosts, spanEpochs, yearEpochs = 4000, 256, 17_500
	pageLines, pages              = 100, 15
	settledHosts                  = 100_000
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(host int) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24), uint64(host)) }

// linesOf returns a fee and a reward of the production sizes.
func linesOf(host int, epoch uint64) []*pb.Line {
	payout := &pb.Payout{Fee: 16_000, Reward: 1_000_000, Balance: 1e9 + epoch*984_000, Bond: 2e6}
	return protocol.PayoutLines(&pb.HostRecord{Epoch: epoch, Key: keyOf(host), Name: fmt.Sprint("host-", host), Payout: payout}, 1_800_000_000_000)
}

func main() {
	copyByAccount()
	treeInSettlement()
}

// copyByAccount writes one span with a row for each host and epoch, and reads cold pages from it.
func copyByAccount() {
	dir := must(os.MkdirTemp("", "assay-statements-"))
	defer os.RemoveAll(dir)
	folder := must(disk.OS(dir))
	files, span := must(archive.Open(folder)), archive.File{Epoch: 1, Part: "span"}
	must(0, files.WriteTable(span, func(yield func(archive.Row, error) bool) {
		for host := range hosts {
			for epoch := range uint64(spanEpochs) {
				lines := linesOf(host, epoch)
				for _, line := range lines {
					line.Epoch, line.Host = 0, nil
				}
				value, err := proto.Marshal(&pb.SignedLines{Lines: lines})
				yield(archive.Row{Key: binary.BigEndian.AppendUint64(keyOf(host), epoch), Value: value}, err)
			}
		}
	}))
	file := must(os.Open(folder.Path(span.Name())))
	var took []time.Duration
	for page := range pages {
		must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		start, key, lines := time.Now(), keyOf(page*hosts/pages), 0
		table := must(files.Table(span))
		for row, err := range table.Scan(key) {
			if !bytes.HasPrefix(must(row, err).Key, key) || lines >= pageLines {
				break
			}
			read := new(pb.SignedLines)
			must(0, proto.Unmarshal(row.Value, read))
			lines += len(read.GetLines())
		}
		must(0, table.Close())
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	fmt.Printf("a copy by account: %.1f GB a year, and a cold page in %v\n", float64(must(file.Stat()).Size())/spanEpochs*yearEpochs/1e9, took[pages/2])
}

// treeInSettlement times what a settlement would spend on the root of its lines.
func treeInSettlement() {
	network, start := make([]byte, 32), time.Now()
	var level []tlog.Hash
	for host := range settledHosts {
		for _, line := range linesOf(host, 1) {
			level = append(level, tlog.RecordHash(protocol.LinesHash(network, []*pb.Line{line})))
		}
	}
	for len(level) > 1 {
		above := level[:0]
		for pair := range slices.Chunk(level, 2) {
			above = append(above, tlog.NodeHash(pair[0], pair[len(pair)-1]))
		}
		level = above
	}
	fmt.Printf("a tree in the settlement of %d hosts: %v on one core\n", settledHosts, time.Since(start))
}
