package feed

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// sorter puts any number of lines into the feed's order. It holds one run of them, and has the others in files.
type sorter struct {
	files    *files
	runLines int
	run      []*pb.Line
	written  []*file
	failure  error
}

func (s *sorter) add(line *pb.Line) {
	if s.failure != nil {
		return
	}
	if s.run = append(s.run, line); len(s.run) < s.runLines {
		return
	}
	slices.SortFunc(s.run, compareLines)
	run, err := s.files.write(func(yield func(archive.Row, error) bool) {
		for i, line := range s.run {
			encoded, err := proto.Marshal(line)
			if !yield(archive.Row{Key: archive.PositionKey(uint64(i)), Value: encoded}, err) {
				return
			}
		}
	})
	s.run, s.written, s.failure = s.run[:0], append(s.written, run), err
}

func (s *sorter) close() {
	for _, run := range s.written {
		run.remove()
	}
}

// head is the first line that a run has left.
type head struct {
	line *pb.Line
	next func() (*pb.Line, error, bool)
}

// sorted yields all lines. An error ends it.
func (s *sorter) sorted(yield func(*pb.Line, error) bool) {
	// The earliest is the last.
	var heads []head
	advance := func(h head) {
		var err error
		if h.line, err, _ = h.next(); err != nil {
			s.failure = err
		} else if h.line != nil {
			at, _ := slices.BinarySearchFunc(heads, h, func(a, b head) int { return compareLines(b.line, a.line) })
			heads = slices.Insert(heads, at, h)
		}
	}
	runs := []iter.Seq2[*pb.Line, error]{inOrder(s.run)}
	for _, run := range s.written {
		runs = append(runs, linesOf(run))
	}
	for _, run := range runs {
		next, stop := iter.Pull2(run)
		defer stop()
		advance(head{next: next})
	}
	for len(heads) > 0 && s.failure == nil {
		earliest := heads[len(heads)-1]
		if heads = heads[:len(heads)-1]; !yield(earliest.line, nil) {
			return
		}
		advance(earliest)
	}
	if s.failure != nil {
		yield(nil, s.failure)
	}
}

// inOrder sorts some lines, and yields them.
func inOrder(lines []*pb.Line) iter.Seq2[*pb.Line, error] {
	slices.SortFunc(lines, compareLines)
	return func(yield func(*pb.Line, error) bool) {
		for _, line := range lines {
			if !yield(line, nil) {
				return
			}
		}
	}
}

func linesOf(run *file) iter.Seq2[*pb.Line, error] {
	return func(yield func(*pb.Line, error) bool) {
		for row, err := range run.scan(nil) {
			line := new(pb.Line)
			if err == nil {
				err = proto.Unmarshal(row.Value, line)
			}
			if !yield(line, err) {
				return
			}
		}
	}
}
