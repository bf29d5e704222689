//go:build !purego

package batchsig

const (
	digitBits = 4
	// cofactorBits are the doublings that take any point of small order to the identity.
	cofactorBits = 3
)

// factors has a little-endian number for each place.
type factors = [width][32]byte

// sum adds up multiples of points. Its size does not depend on how many there are.
type sum struct {
	// byDigit has, for each position of a digit, the sum of each point times its factor's digit there.
	byDigit [256 / digitBits]point
	// multiples has each digit's multiple of the latest points.
	multiples [1 << digitBits]addend
	running   point
	next      addend
	scratch
}

func (s *sum) reset() {
	for i := range s.byDigit {
		s.byDigit[i] = identity
	}
	s.prepare(&s.multiples[0], &identity)
}

// addMultiples adds each point times its factor, which has at most so many bits. It fails if an encoding is of no point.
func (s *sum) addMultiples(points *encodings, by *factors, bits int) (ok bool) {
	if !s.decode(&s.running, points) {
		return false
	}
	s.prepare(&s.multiples[1], &s.running)
	for digit := 2; digit < len(s.multiples); digit++ {
		s.addTo(&s.running, &s.multiples[1])
		s.prepare(&s.multiples[digit], &s.running)
	}
	for position := range bits / digitBits {
		for place := range width {
			digit := by[place][position/2] >> (position % 2 * digitBits) % (1 << digitBits)
			s.next.copyPlace(place, &s.multiples[digit], place)
		}
		s.addTo(&s.byDigit[position], &s.next)
	}
	return true
}

// hasSmallOrder reports whether the whole sum, over all places, is a point of small order.
func (s *sum) hasSmallOrder() bool {
	total := &s.running
	*total = s.byDigit[len(s.byDigit)-1]
	for position := len(s.byDigit) - 2; position >= 0; position-- {
		s.double(total, digitBits)
		s.prepare(&s.next, &s.byDigit[position])
		s.addTo(total, &s.next)
	}
	for distance := width / 2; distance > 0; distance /= 2 {
		var all addend
		s.prepare(&all, total)
		for place := range width {
			s.next.copyPlace(place, &all, place^distance)
		}
		s.addTo(total, &s.next)
	}
	s.double(total, cofactorBits)
	sub(&s.a, &total.y, &total.z)
	return total.x.isZero(0) && s.a.isZero(0) && !total.z.isZero(0)
}

func (s *sum) double(p *point, times int) {
	for range times {
		s.prepare(&s.next, p)
		s.addTo(p, &s.next)
	}
}
