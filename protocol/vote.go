package protocol

// ChoiceValid is a ballot's choice for a claim whose samples are all right.
const ChoiceValid = 0

// Accuse returns a ballot's choice that votes invalid and names a wrong sample.
func Accuse(sample int) uint64 { return uint64(sample) + 1 }

// How the record keeps a slot's vote. Any other value is an accusation, as
// Accuse encodes it.
const (
	SlotSilent = 0
	SlotValid  = 255
)

// Bitmap is a set of claim indexes.
type Bitmap []byte

// NewBitmap returns an empty set with room for the given number of claims.
func NewBitmap(claims int) Bitmap { return make(Bitmap, (claims+7)/8) }

// Add puts a claim in the set.
func (b Bitmap) Add(claim uint32) { b[claim/8] |= 1 << (claim % 8) }

// Has reports whether a claim is in the set.
func (b Bitmap) Has(claim uint32) bool {
	return int(claim/8) < len(b) && b[claim/8]&(1<<(claim%8)) != 0
}
