package naive

import (
	"crypto/sha256"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// WeightsRoot returns the hash of the tree over some rows of weights.
func WeightsRoot(rows []*pb.WeightRow) []byte {
	var level [][]byte
	for i, r := range rows {
		data := hash("weight", r.GetKey(), []byte(r.GetName()), r.GetOwner(), r.GetSigner(), []byte(r.GetClass()),
			r.GetPace(), r.GetWeight(), rows[(i+1)%len(rows)].GetKey())
		level = append(level, sumOf([]byte{0}, data))
	}
	for len(level) > 1 {
		var above [][]byte
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				pair = [][]byte{sumOf([]byte{1}, pair[0], pair[1])}
			}
			above = append(above, pair[0])
		}
		level = above
	}
	if len(level) == 0 {
		return sumOf()
	}
	return level[0]
}

func sumOf(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}
