package protocol

import (
	"sort"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// FirstScore returns the lowest score that passes a test, which all higher ones pass too.
// If none does, it is above any score.
func FirstScore(passes func(score uint64) bool) uint64 {
	return uint64(sort.Search(puzzle.MaxScore+1, func(score int) bool { return passes(uint64(score)) }))
}

// Affordable returns the highest score whose stake the funds cover.
func Affordable(p *pb.Params, funds uint64) uint64 {
	return max(FirstScore(func(score uint64) bool { return Stake(p, score) > funds }), 1) - 1
}
