//go:build !purego

package batchsig

// encodings has a point of the curve for each place, as RFC 8032 encodes it.
type encodings = [width][32]byte

// point is in extended coordinates: it stands for (x/z, y/z), and t is xy/z.
type point struct{ x, y, z, t element }

// addend is a point that is ready to be added: y + x, y - x, 2z and 2dt.
type addend struct{ sum, difference, z2, t2d element }

var identity = point{y: *one, z: *one}

// scratch has the working values of the formulas. Unlike the stack, it can lie at the start of a cache line.
type scratch struct{ a, b, c, d, e, f, g, h element }

func (s *scratch) prepare(out *addend, p *point) {
	add(&out.sum, &p.y, &p.x)
	sub(&out.difference, &p.y, &p.x)
	add(&out.z2, &p.z, &p.z)
	mul(&out.t2d, &p.t, curveD)
	add(&out.t2d, &out.t2d, &out.t2d)
}

// addTo is the addition of RFC 8032, section 5.1.4. It holds for any two points, equal ones too.
func (s *scratch) addTo(p *point, q *addend) {
	sub(&s.a, &p.y, &p.x)
	add(&s.b, &p.y, &p.x)
	mul(&s.c, &p.t, &q.t2d)
	mul(&s.d, &p.z, &q.z2)
	mul(&s.a, &s.a, &q.difference)
	mul(&s.b, &s.b, &q.sum)
	sub(&s.f, &s.d, &s.c)
	add(&s.g, &s.d, &s.c)
	sub(&s.e, &s.b, &s.a)
	add(&s.h, &s.b, &s.a)
	mul(&p.z, &s.f, &s.g)
	mul(&p.x, &s.e, &s.f)
	mul(&p.y, &s.g, &s.h)
	mul(&p.t, &s.e, &s.h)
}

func (q *addend) copyPlace(place int, from *addend, fromPlace int) {
	q.sum.copyPlace(place, &from.sum, fromPlace)
	q.difference.copyPlace(place, &from.difference, fromPlace)
	q.z2.copyPlace(place, &from.z2, fromPlace)
	q.t2d.copyPlace(place, &from.t2d, fromPlace)
}

// decode reports whether every encoding is of a point. It finds x from x² = u/v, as in RFC 8032, section 5.1.3.
func (s *scratch) decode(p *point, encoded *encodings) bool {
	u, v, excess, other := &s.a, &s.b, &s.c, &s.d
	for place := range width {
		p.y.setBytes(place, &encoded[place])
	}
	square(u, &p.y, 1)
	mul(v, u, curveD)
	sub(u, u, one)
	add(v, v, one)
	mul(&s.e, u, v)
	powerForRoot(&p.x, &s.e, &s.f)
	mul(&p.x, &p.x, u)

	findExcess := func() {
		square(excess, &p.x, 1)
		mul(excess, excess, v)
		sub(excess, excess, u)
	}
	findExcess()
	mul(other, &p.x, rootOfMinusOne)
	for place := range width {
		if !excess.isZero(place) {
			p.x.copyPlace(place, other, place)
		}
	}
	findExcess()
	sub(other, zero, &p.x)
	for place := range width {
		if !excess.isZero(place) {
			return false
		}
		if p.x.reduced(place)[0]&1 != uint64(encoded[place][31]>>7) {
			p.x.copyPlace(place, other, place)
		}
	}
	p.z = *one
	mul(&p.t, &p.x, &p.y)
	return true
}
