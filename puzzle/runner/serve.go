package runner

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"

	"kestrelgrid.example/assay/puzzle"
)

// request asks for the outputs of count units, from first on.
type request struct {
	job          puzzle.Job
	cost         uint32
	first, count uint64
}

func (r request) String() string { return fmt.Sprintf("%x %d %d %d", r.job, r.cost, r.first, r.count) }

func parseRequest(line string) (r request, _ error) {
	var job []byte
	_, err := fmt.Sscanf(line+"\n", "%x %d %d %d\n", &job, &r.cost, &r.first, &r.count)
	if err != nil || len(job) != len(r.job) || r.cost == 0 || r.count > MaxCount {
		return r, fmt.Errorf("%.120q is not JOB COST FIRST COUNT: 64 hex digits, a cost from 1, a unit's number, and a count up to %d", line, MaxCount)
	}
	r.job = puzzle.Job(job)
	return r, nil
}

// Serve is the program's side of the protocol. It answers requests until they end.
func Serve(ctx context.Context, requests io.Reader, answers io.Writer, atCost func(cost uint32) puzzle.Puzzle) error {
	lines, w := bufio.NewScanner(requests), bufio.NewWriter(answers)
	for lines.Scan() {
		r, err := parseRequest(lines.Text())
		if err != nil {
			return err
		}
		outputs := make([]byte, r.count*puzzle.OutputSize)
		if err := puzzle.Work(ctx, atCost(r.cost), r.job, r.first, outputs); err != nil {
			return err
		}
		for output := range slices.Chunk(outputs, puzzle.OutputSize) {
			fmt.Fprintf(w, "%x\n", output)
		}
		if err := w.Flush(); err != nil {
			return err
		}
	}
	return lines.Err()
}
