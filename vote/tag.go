package vote

import (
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

// headerSize is the length of a tag's message before the outputs: the key and the place.
const headerSize = len(Key{}) + 4

// Tagger makes many tags side by side. Its zero value is ready, and it may be used again after Tags.
type Tagger struct {
	tags []Tag
	// Nearly all messages of the first round fill one block. Others are of any length.
	blocks queue[[blockMessage]byte]
	others queue[puzzle.Short]
	sums   [][16]byte
	taken  bool
}

// queue holds messages that wait to be hashed, and the place of each one's tag.
type queue[Message any] struct {
	messages []Message
	places   []int
}

// next returns the room for a message whose tag is the next one. It may hold an earlier message.
func (q *queue[Message]) next(t *Tagger) *Message {
	q.places, t.tags = append(q.places, len(t.tags)), append(t.tags, Tag{})
	q.messages = slices.Grow(q.messages, 1)[:len(q.messages)+1]
	return &q.messages[len(q.messages)-1]
}

func (q *queue[Message]) flush(t *Tagger, hash func([]Message, [][16]byte)) {
	t.sums = slices.Grow(t.sums[:0], len(q.messages))[:len(q.messages)]
	hash(q.messages, t.sums)
	for i, place := range q.places {
		t.tags[place] = tagOf(t.sums[i][:])
	}
	q.messages, q.places = q.messages[:0], q.places[:0]
}

// Add asks for the tag of a slot, from the outputs of the samples that it checks.
func (t *Tagger) Add(r *Round, key *Key, p committee.Place, listed Samples, outputs *Outputs) {
	if t.taken {
		t.tags, t.taken = t.tags[:0], false
	}
	// Without this test Go makes its own by reading the first output, which misses the cache.
	if outputs == nil {
		panic("vote: a tag needs outputs")
	}
	const window = Window * puzzle.ShortSize
	from := r.Position(p.Slot) * puzzle.ShortSize
	if r.Number == protocol.FirstRound && from+window <= len(outputs) && headerSize+window == blockMessage {
		block := t.blocks.next(t)
		putHeader((*[headerSize]byte)(block[:]), key, r.placeNumber(p))
		copyWindow((*[blockMessage - headerSize]byte)(block[headerSize:]), (*[blockMessage - headerSize]byte)(outputs[from:]))
		return
	}
	message := t.others.next(t)
	*message = puzzle.Short{}
	putHeader((*[headerSize]byte)(message.Bytes[:]), key, r.placeNumber(p))
	// The samples go in rising order, so those that a window has beyond the end of the ring come first.
	checks, start := r.Checks(p.Slot, listed), r.starts[p.Slot]
	gathered, count := (*secondWindow)(message.Bytes[headerSize:]), uint(0)
	if start+SecondWindow > puzzle.Samples {
		count = gather(gathered, count, (*secondWindow)(outputs[:]), checks.low)
		start = puzzle.Samples - SecondWindow
	}
	count = gather(gathered, count, (*secondWindow)(outputs[int(start)*puzzle.ShortSize:]), checks.rotate(puzzle.Samples-int(start)).low)
	message.Len = uint8(headerSize + int(count)*puzzle.ShortSize)
}

func putHeader(to *[headerSize]byte, key *Key, place uint32) {
	*(*[8]byte)(to[:]) = [8]byte(key[:])
	*(*[8]byte)(to[len(key)-8:]) = [8]byte(key[len(key)-8:])
	binary.BigEndian.PutUint32(to[len(key):], place)
}

// copyWindow copies in pieces, as Go calls a function for more than 16 bytes.
func copyWindow(to, from *[36]byte) {
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
	*(*[4]byte)(to[32:]) = *(*[4]byte)(from[32:])
}

// secondWindow is the outputs of so many samples in a row.
type secondWindow [SecondWindow * puzzle.ShortSize]byte

// gather adds the outputs whose bits are set to so many others, and returns how many there are then.
// It writes all and moves on only after those, since a loop over the bits would end where nobody can predict.
func gather(to *secondWindow, count uint, from *secondWindow, bits uint64) uint {
	const size = puzzle.ShortSize
	for at := 0; at < len(from); at += size {
		first := count % SecondWindow * size // the remainder only spares a check of the bounds
		*(*[size]byte)(to[first : first+size]) = [size]byte(from[at : at+size])
		count += uint(bits & 1)
		bits >>= 1
	}
	return count
}

// Tags returns the tags asked for since the last call, in order. They last until the next Add.
func (t *Tagger) Tags() []Tag {
	if t.taken {
		return nil
	}
	t.blocks.flush(t, puzzle.HashBlocks)
	t.others.flush(t, puzzle.HashShort)
	t.taken = true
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
