package statements

import (
	"fmt"

	"kestrelgrid.example/assay/internal/storage/archive"
)

const (
	// fanOut is how many parts a span has, which is one for each bit of a mask.
	fanOut = 16
	// widest is the length of the longest spans, 85 days of production epochs. It bounds the size of a file.
	widest = fanOut * fanOut * fanOut
)

// mask has bit i set if part i of a span has a term.
type mask uint16

const allParts = ^mask(0)

// span is a run of epochs. Its length is a power of fanOut, and so divides first - 1.
type span struct{ first, length uint64 }

func (s span) last() uint64 { return s.first + s.length - 1 }

func (s span) isEpoch() bool { return s.length == 1 }

func (s span) part(i int) span {
	length := s.length / fanOut
	return span{s.first + uint64(i)*length, length}
}

// file names the span's masks, or for one epoch the lines that its own index lacks.
func (s span) file() archive.File {
	if s.isEpoch() {
		return archive.File{Epoch: s.first, Part: "lines-2"}
	}
	return archive.File{Epoch: s.first, Part: archive.Part(fmt.Sprintf("span-%d-1", s.length))}
}

// formerLines is the part in which an earlier release kept an epoch's lines, some with a wrong time.
const formerLines = "lines-1"

// widestSpans returns, oldest first, those that hold epochs first to last.
func widestSpans(first, last uint64) (spans []span) {
	for start := (first-1)/widest*widest + 1; start <= last; start += widest {
		spans = append(spans, span{start, widest})
	}
	return spans
}
