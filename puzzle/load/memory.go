package load

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// UnitMemory returns the most bytes that one unit works in under some settings, or 0 if that is next to none.
func UnitMemory(params *pb.Params) int64 {
	const kib = 1 << 10
	switch kind := params.GetPuzzle(); {
	case puzzle.IsModule(kind):
		return wasm.MaxMemory
	case kind == puzzle.KindArgon2id:
		return int64(params.GetCost()) * kib
	}
	return 0
}
