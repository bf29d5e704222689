package keeper

import (
	"cmp"
	"sync"

	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/load"
)

// The samples that are under way may hold one part in sampleMemoryParts of the memory limit. At the least limit, that is one of the largest.
const sampleMemoryParts = 4

// workersUnder returns how many jobs this keeper runs at once under some settings.
func (k *Keeper) workersUnder(params *pb.Params) int {
	return workersWithin(checkWorkers(), k.memory(), params)
}

func (k *Keeper) memory() int64 { return cmp.Or(k.config.Memory, defaultMemory()) }

var defaultMemory = sync.OnceValue(headroom.DefaultLimit)

// workersWithin returns how many of so many threads have the memory to run a sample each.
func workersWithin(threads int, memory int64, params *pb.Params) int {
	fitting := memory / sampleMemoryParts / max(load.UnitMemory(params), 1)
	return int(min(max(fitting, 1), int64(threads)))
}
