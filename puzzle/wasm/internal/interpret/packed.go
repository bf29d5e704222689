package interpret

// packed is 64 bits as lanes of one width. Working on all of them at once is several times as fast as lane by lane.
type packed struct {
	// top has each lane's top bit, and last is that bit's place in a lane.
	top  uint64
	last uint8
}

func packedAs[T unsigned]() packed { return packed{spread(signBit[T]()), uint8(bitsOf[T]() - 1)} }

// inHalves applies a function of packed lanes to both halves of two vectors.
func inHalves[T unsigned](f func(p packed, x, y uint64) uint64) definition {
	p := packedAs[T]()
	return two(func(to, a, b place) {
		x, y := as[value](a), as[value](b)
		setHalves(to, f(p, x.low, y.low), f(p, x.high, y.high))
	})
}

// inHalvesOfOne is inHalves for a function that ignores its second operand.
func inHalvesOfOne[T unsigned](f func(p packed, x, y uint64) uint64) definition {
	return one(inHalves[T](f).operation)
}

// fill sets all the bits of each lane whose top bit is set, and clears the others.
func (p packed) fill(tops uint64) uint64 {
	tops &= p.top
	return tops | (tops - tops>>(p.last&63))
}

// choose takes ones where a mask is set, and zeros elsewhere.
func choose(mask, ones, zeros uint64) uint64 { return (ones^zeros)&mask ^ zeros }

// add adds all but each lane's top bit, so that nothing carries into the next, and then that bit.
func (p packed) add(x, y uint64) uint64 { return (x&^p.top + y&^p.top) ^ (x^y)&p.top }
func (p packed) sub(x, y uint64) uint64 { return ((x | p.top) - y&^p.top) ^ (x^^y)&p.top }

func (p packed) negate(x, _ uint64) uint64 { return p.sub(0, x) }

func (p packed) absolute(x, _ uint64) uint64 {
	negative := p.fill(x)
	return p.sub(x^negative, negative)
}

func (p packed) average(x, y uint64) uint64 { return (x | y) - ((x^y)>>1)&^p.top }

// nonzero has the top bit of each lane that is not zero.
func (p packed) nonzero(x uint64) uint64 { return ((x&^p.top + ^p.top) | x) & p.top }

func (p packed) unequal(x, y uint64) uint64 { return p.fill(p.nonzero(x ^ y)) }
func (p packed) equal(x, y uint64) uint64   { return ^p.unequal(x, y) }

// below compares unsigned lanes: by their top bits where those differ, and otherwise by whether the rest would borrow.
func (p packed) below(x, y uint64) uint64    { return p.fill(choose(x^y, y, ^((x | p.top) - y&^p.top))) }
func (p packed) above(x, y uint64) uint64    { return p.below(y, x) }
func (p packed) notBelow(x, y uint64) uint64 { return ^p.below(x, y) }
func (p packed) notAbove(x, y uint64) uint64 { return ^p.below(y, x) }

// less compares signed lanes.
func (p packed) less(x, y uint64) uint64       { return p.fill(choose(x^y, x, ^((x | p.top) - y&^p.top))) }
func (p packed) greater(x, y uint64) uint64    { return p.less(y, x) }
func (p packed) notLess(x, y uint64) uint64    { return ^p.less(x, y) }
func (p packed) notGreater(x, y uint64) uint64 { return ^p.less(y, x) }

func (p packed) minUnsigned(x, y uint64) uint64 { return choose(p.below(x, y), x, y) }
func (p packed) maxUnsigned(x, y uint64) uint64 { return choose(p.below(x, y), y, x) }
func (p packed) minSigned(x, y uint64) uint64   { return choose(p.less(x, y), x, y) }
func (p packed) maxSigned(x, y uint64) uint64   { return choose(p.less(x, y), y, x) }

func (p packed) addSaturatedUnsigned(x, y uint64) uint64 { return p.add(x, y) | p.below(^x, y) }
func (p packed) subSaturatedUnsigned(x, y uint64) uint64 { return p.sub(x, y) &^ p.below(x, y) }

// extreme has the least value in each lane where x is negative, and the greatest in the others.
func (p packed) extreme(x uint64) uint64 { return p.fill(x) ^ ^p.top }

func (p packed) addSaturatedSigned(x, y uint64) uint64 {
	wrapped := p.add(x, y)
	return choose(p.fill((x^wrapped)&(y^wrapped)), p.extreme(x), wrapped)
}

func (p packed) subSaturatedSigned(x, y uint64) uint64 {
	wrapped := p.sub(x, y)
	return choose(p.fill((x^wrapped)&(x^y)), p.extreme(x), wrapped)
}

// onesOfBytes counts bits in pairs, then in fours, and then in eights.
func onesOfBytes(_ packed, x, _ uint64) uint64 {
	const pairs, fours, eights = 0x5555_5555_5555_5555, 0x3333_3333_3333_3333, 0x0f0f_0f0f_0f0f_0f0f
	x -= x >> 1 & pairs
	x = x&fours + x>>2&fours
	return (x + x>>4) & eights
}

func shiftLanesLeft[T unsigned](to, a, b place) {
	x, by := as[value](a), distance[T](b)
	kept := spread(^T(0) << by)
	setHalves(to, x.low<<by&kept, x.high<<by&kept)
}

func shiftLanesRight[T unsigned](to, a, b place) {
	x, by := as[value](a), distance[T](b)
	kept := spread(^T(0) >> by)
	setHalves(to, x.low>>by&kept, x.high>>by&kept)
}

func shiftSignedLanesRight[T unsigned](to, a, b place) {
	x, by, p := as[value](a), distance[T](b), packedAs[T]()
	kept := spread(^T(0) >> by)
	setHalves(to, choose(kept, x.low>>by, p.fill(x.low)), choose(kept, x.high>>by, p.fill(x.high)))
}

func allTrue[T unsigned](to, a, _ place) {
	x, p := as[value](a), packedAs[T]()
	set(to, truth(p.nonzero(x.low)&p.nonzero(x.high) == p.top))
}

// signBitsOfBytes gathers each half's top bits into its top byte, by one product.
func signBitsOfBytes(to, a, _ place) {
	const gather, topByte = 0x0002_0408_1020_4081, 56
	x, top := as[value](a), packedAs[uint8]().top
	set(to, x.low&top*gather>>topByte|x.high&top*gather>>topByte<<8)
}
