package vote

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Size is the length of one vote in a ballot.
const Size = 4 + len(Tag{})

// Tag is a slot's proof that it has the outputs of its samples. The zero tag says that the claim is false.
type Tag [8]byte

// Number returns a tag as a number, which is 0 for the zero tag.
func (t Tag) Number() uint64 { return binary.BigEndian.Uint64(t[:]) }

// TagOfNumber undoes Tag.Number.
func TagOfNumber(number uint64) (tag Tag) {
	binary.BigEndian.PutUint64(tag[:], number)
	return tag
}

// Key makes tags one validator's own, in one round. It is no secret. Its
// length lets a first committee's tag be made from one block of SHA-256.
type Key [15]byte

// Outputs holds the short output of each of a claim's samples. A validator fills in only those that it checks.
type Outputs [puzzle.Samples * puzzle.ShortSize]byte

// At returns a sample's output.
func (o *Outputs) At(sample int) []byte { return o[sample*puzzle.ShortSize:][:puzzle.ShortSize] }

// Set keeps the start of a unit's output as a sample's.
func (o *Outputs) Set(sample int, output []byte) { copy(o.At(sample), output) }

// Opened returns every sample's output from an opening of any layout. It shares the opening's memory if it can.
func Opened(opened []byte) *Outputs {
	size := len(opened) / puzzle.Samples
	if size == puzzle.ShortSize {
		return (*Outputs)(opened)
	}
	o := new(Outputs)
	for sample := range puzzle.Samples {
		o.Set(sample, opened[sample*size:])
	}
	return o
}

// appendTo adds the outputs of some samples in rising order.
func (o *Outputs) appendTo(to []byte, samples Samples) []byte {
	for half, word := range [...]uint64{samples.low, samples.high} {
		for ; word != 0; word &= word - 1 {
			sample := 64*half + bits.TrailingZeros64(word)
			to = binary.LittleEndian.AppendUint32(to, binary.LittleEndian.Uint32(o.At(sample)))
		}
	}
	return to
}

// Vote is one slot's tag.
type Vote struct {
	committee.Place
	Tag Tag
}

// Key returns a validator's key for the round's tags.
func (r *Round) Key(validator []byte) Key {
	sum := canon.New("vote-key").Bytes(r.sealID).Uint(uint64(r.Number)).SumAfter(validator)
	return Key(sum[:])
}

func (r *Round) placeNumber(p committee.Place) uint32 {
	return p.Claim*uint32(r.Size()) + uint32(p.Slot)
}

// Append adds a vote to the votes of a ballot.
func (r *Round) Append(votes []byte, v Vote) []byte {
	return append(binary.BigEndian.AppendUint32(votes, r.placeNumber(v.Place)), v.Tag[:]...)
}

// At returns the i-th of a ballot's votes. Its claim may not exist.
func (r *Round) At(votes []byte, i int) Vote { return Vote{r.PlaceAt(votes, i), TagAt(votes, i)} }

// PlaceAt returns the slot of the i-th of a ballot's votes.
func (r *Round) PlaceAt(votes []byte, i int) committee.Place {
	place, size := binary.BigEndian.Uint32(votes[i*Size:]), uint32(r.Size())
	// Both sizes are powers of two.
	return committee.Place{Claim: place >> bits.TrailingZeros32(size), Slot: uint16(place & (size - 1))}
}

// TagAt returns the tag of the i-th of a ballot's votes.
func TagAt(votes []byte, i int) Tag { return Tag(votes[i*Size+4:]) }

// blockMessage is the longest message that fits one block of SHA-256.
const blockMessage = 55

// Tagger makes many tags side by side. Its zero value is ready, and it may be used again after Tags.
type Tagger struct {
	tags []Tag
	// The messages that fill one block wait here, with the place of each one's tag.
	blocks [][blockMessage]byte
	waits  []int
	sums   [][16]byte
	taken  bool
}

// Add asks for the tag of a slot, from the outputs of the samples that it checks.
func (t *Tagger) Add(r *Round, key *Key, p committee.Place, listed Samples, outputs *Outputs) {
	if t.taken {
		t.tags, t.taken = t.tags[:0], false
	}
	// Nearly every tag is of a first-round window that does not wrap round, and those are written in place.
	const header, window = len(key) + 4, Window * puzzle.ShortSize
	from := r.Position(p.Slot) * puzzle.ShortSize
	// Without the test for nil, Go makes its own by reading the first output, which misses the cache.
	if outputs != nil && r.Number == protocol.FirstRound && from+window <= len(outputs) && header+window == blockMessage {
		block := t.nextBlock()
		*(*[8]byte)(block[:]) = [8]byte(key[:])
		*(*[8]byte)(block[len(key)-8:]) = [8]byte(key[len(key)-8:])
		binary.BigEndian.PutUint32(block[len(key):], r.placeNumber(p))
		copyWindow((*[blockMessage - header]byte)(block[header:]), (*[blockMessage - header]byte)(outputs[from:]))
		return
	}
	var buffer [header + SecondWindow*puzzle.ShortSize]byte
	message := binary.BigEndian.AppendUint32(append(buffer[:0], key[:]...), r.placeNumber(p))
	message = outputs.appendTo(message, r.Checks(p.Slot, listed))
	if len(message) == blockMessage {
		copy(t.nextBlock()[:], message)
		return
	}
	sum := sha256.Sum256(message)
	t.tags = append(t.tags, tagOf(sum[:]))
}

// copyWindow copies in pieces, as Go calls a function for more than 16 bytes.
func copyWindow(to, from *[36]byte) {
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
	*(*[4]byte)(to[32:]) = *(*[4]byte)(from[32:])
}

// nextBlock returns the room for a message whose tag is the next one.
func (t *Tagger) nextBlock() *[blockMessage]byte {
	t.waits, t.tags = append(t.waits, len(t.tags)), append(t.tags, Tag{})
	t.blocks = slices.Grow(t.blocks, 1)[:len(t.blocks)+1]
	return &t.blocks[len(t.blocks)-1]
}

// Tags returns the tags asked for since the last call, in order. They last until the next Add.
func (t *Tagger) Tags() []Tag {
	if t.taken {
		return nil
	}
	t.sums = slices.Grow(t.sums[:0], len(t.blocks))[:len(t.blocks)]
	puzzle.HashBlocks(t.blocks, t.sums)
	for i, place := range t.waits {
		t.tags[place] = tagOf(t.sums[i][:])
	}
	t.blocks, t.waits, t.taken = t.blocks[:0], t.waits[:0], true
	return t.tags
}

// tagOf sets the last bit, so that no hash is the zero tag.
func tagOf(sum []byte) Tag { return TagOfNumber(Tag(sum).Number() | 1) }

// Sorted reports whether a ballot's votes are in rising order of claim and slot, with none twice.
func Sorted(votes []byte) bool {
	for ; len(votes) >= 2*Size; votes = votes[Size:] {
		if binary.BigEndian.Uint32(votes) >= binary.BigEndian.Uint32(votes[Size:]) {
			return false
		}
	}
	return true
}
