package committee

import "slices"

// Duty says that a host holds Slots slots in the committee of claim Claim.
type Duty struct {
	Claim, Slots uint32
}

// Duties returns the duties of the host with this seat, sorted by claim, in
// time proportional to the slots that it holds. A seat that is empty or does
// not fit on the weight line has none.
func (d *Draw) Duties(seat Seat) []Duty {
	if d.strata == 0 || seat.Weight == 0 || seat.Weight > d.total || seat.Offset > d.total-seat.Weight {
		return nil
	}
	first, end := d.firstPosition(seat.Offset), d.firstPosition(seat.Offset+seat.Weight)
	// A counter for every claim beats sorting once the seat meets enough of them.
	if end-first >= d.shuffle.claims/16 {
		return d.countDuties(first, end)
	}
	return d.sortDuties(first, end)
}

// firstPosition returns the number of positions whose points lie before offset.
// Points rise with position, so only the stratum around offset is in doubt.
func (d *Draw) firstPosition(offset uint64) uint64 {
	position := mulAddDiv(offset, d.strata, 0, d.total)
	if position < d.strata && d.point(position) < offset {
		position++
	}
	return position
}

func (d *Draw) countDuties(first, end uint64) []Duty {
	counts := make([]uint32, d.shuffle.claims)
	for position := first; position < end; position++ {
		counts[d.shuffle.claim(position)]++
	}
	duties := make([]Duty, 0, min(end-first, d.shuffle.claims))
	for claim, slots := range counts {
		if slots > 0 {
			duties = append(duties, Duty{Claim: uint32(claim), Slots: slots})
		}
	}
	return duties
}

func (d *Draw) sortDuties(first, end uint64) []Duty {
	claims := make([]uint32, end-first)
	for i := range claims {
		claims[i] = d.shuffle.claim(first + uint64(i))
	}
	slices.Sort(claims)
	duties := make([]Duty, 0, len(claims))
	for i, claim := range claims {
		if i == 0 || claim != claims[i-1] {
			duties = append(duties, Duty{Claim: claim})
		}
		duties[len(duties)-1].Slots++
	}
	return duties
}
