// Package naive is the draw, the windows and the work as docs/protocol.md states them, with no regard for speed.
// It shares no code with the product, so that the checkers do not take the product's word for these.
package naive

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The sizes of docs/protocol.md.
const (
	samples   = 128
	shortSize = 4
	nodeSize  = 16
	leafUnits = 8
)

// hash is the protocol's framed hash. Each field is a []byte or a uint64.
func hash(tag string, fields ...any) []byte {
	var framed []byte
	for _, field := range append([]any{[]byte("assay/1/" + tag)}, fields...) {
		if text, ok := field.([]byte); ok {
			framed = append(binary.BigEndian.AppendUint32(framed, uint32(len(text))), text...)
		} else {
			framed = binary.BigEndian.AppendUint64(framed, field.(uint64))
		}
	}
	sum := sha256.Sum256(framed)
	return sum[:]
}

// Epoch is a sealed epoch of a network.
type Epoch struct {
	*pb.Epoch
	Network []byte
}

// NetworkID returns the hash that names a network.
func NetworkID(n *pb.Network) []byte {
	return hash("network", []byte(n.GetName()), n.GetGroupKey(), n.GetOperatorKey(), n.GetGenesisHash())
}

// picks returns the unit of each of a claim's samples.
func (e Epoch) picks(h *pb.HostRecord) (units [samples]uint64) {
	score := h.GetClaim().GetScore()
	block, _ := aes.NewCipher(hash("picks", e.GetSeal().GetId(), h.GetKey(), score)) // the key has the right length
	stream := make([]byte, 8*samples)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	for s := range units {
		units[s] = below(binary.BigEndian.Uint64(stream[8*s:]), score)
	}
	return units
}

// Unit computes one unit of a job. Only the first 4 bytes of its result count.
type Unit func(job []byte, unit uint64) []byte

// Chain is the [Unit] of the puzzle sha256-chain.
func (e Epoch) Chain(job []byte, unit uint64) []byte {
	x := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(job), unit))
	for range e.GetParams().GetCost() - 1 {
		x = sha256.Sum256(x[:])
	}
	return x[:]
}

// Outputs does the work of a claim's samples, and returns their short outputs.
func (e Epoch) Outputs(h *pb.HostRecord, compute Unit) (outputs []byte) {
	job := hash("job", e.Network, e.GetNumber(), e.GetChallenge(), h.GetKey())
	for _, unit := range e.picks(h) {
		outputs = append(outputs, compute(job, unit)[:shortSize]...)
	}
	return outputs
}

// Root returns the root that a compact opening leads to, or nil if its outputs or its proof are too short or too long.
func (e Epoch) Root(h *pb.HostRecord, outputs, proof []byte) []byte {
	if len(outputs) != samples*shortSize {
		return nil
	}
	score, salt := h.GetClaim().GetScore(), hash("salt", e.Network, e.GetNumber(), h.GetKey())[:nodeSize]
	node := func(height, position uint64, content []byte) []byte {
		sum := sha256.Sum256(slices.Concat(salt, binary.BigEndian.AppendUint64(nil, height<<48|position)[1:], content))
		return sum[:nodeSize]
	}
	read := 0
	// part returns item i of a level: as it is known, as zeros if it lies past the end, or from the proof.
	part := func(known map[uint64][]byte, i, width uint64, size int) []byte {
		if known[i] != nil {
			return known[i]
		}
		item := make([]byte, size)
		if i < width {
			copy(item, proof[min(read, len(proof)):])
			read += size
		}
		return item
	}
	level := map[uint64][]byte{}
	for s, unit := range e.picks(h) {
		level[unit] = outputs[s*shortSize:][:shortSize]
	}
	width, children, size := score, uint64(leafUnits), shortSize
	for height := uint64(0); height == 0 || width > 1; height++ {
		above := map[uint64][]byte{}
		for _, i := range slices.Sorted(maps.Keys(level)) {
			parent := i / children
			if above[parent] != nil {
				continue
			}
			var content []byte
			for child := range children {
				content = append(content, part(level, parent*children+child, width, size)...)
			}
			above[parent] = node(height, parent, content)
		}
		level, width = above, (width+children-1)/children
		children, size = 2, nodeSize
	}
	if read != len(proof) {
		return nil
	}
	return hash("compact-root", score, level[0])
}
