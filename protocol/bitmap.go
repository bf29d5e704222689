package protocol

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
