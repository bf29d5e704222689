package epochs

import (
	"errors"

	"google.golang.org/protobuf/proto"
)

// split returns the runs of rows that newer shares with older, and the rest of newer.
func split[M proto.Message, K comparable](older, newer []M, key func(M) K) (kept *Kept, added []M) {
	positions := make(map[K]int, len(older))
	for position, row := range older {
		positions[key(row)] = position
	}
	kept = new(Kept)
	// next is the row of older that would continue the last run, and placed counts the added rows before that run.
	next, placed := 0, 0
	for _, row := range newer {
		position, found := positions[key(row)]
		if !found || position < next || !proto.Equal(row, older[position]) {
			added = append(added, row)
			continue
		}
		if len(kept.Length) == 0 || position > next || len(added) > placed {
			kept.Dropped = append(kept.Dropped, uint64(position-next))
			kept.Added = append(kept.Added, uint64(len(added)-placed))
			kept.Length = append(kept.Length, 0)
		}
		kept.Length[len(kept.Length)-1]++
		next, placed = position+1, len(added)
	}
	return kept, added
}

var errMisfit = errors.New("its changes do not fit the checkpoint before it")

// join is the inverse of split.
func join[M any](older []M, kept *Kept, added []M) ([]M, error) {
	if len(kept.GetDropped()) != len(kept.GetLength()) || len(kept.GetAdded()) != len(kept.GetLength()) {
		return nil, errMisfit
	}
	newer := make([]M, 0, len(older)+len(added))
	for i, length := range kept.GetLength() {
		dropped, fresh, left := kept.GetDropped()[i], kept.GetAdded()[i], uint64(len(older))
		if fresh > uint64(len(added)) || dropped > left || length > left-dropped {
			return nil, errMisfit
		}
		newer = append(newer, added[:fresh]...)
		newer = append(newer, older[dropped:dropped+length]...)
		older, added = older[dropped+length:], added[fresh:]
	}
	return append(newer, added...), nil
}
