package committee

// Draws is every committee of one round: a Draw for each class that has committees.
type Draws []*Draw

// noDraw has no claims and no seats.
var noDraw Draw

// Committee is Draw.Committee in the claim's class. It returns nil if that has no committees.
func (all Draws) Committee(t *Table, claim int) []uint32 { return all.AppendCommittee(nil, t, claim) }

// AppendCommittee is Committee for a caller that has room for it.
func (all Draws) AppendCommittee(to []uint32, t *Table, claim int) []uint32 {
	for _, d := range all {
		if uint64(claim-int(d.firstClaim)) < d.shuffle.claims {
			return d.appendCommittee(to, t, claim)
		}
	}
	return to
}

// Places is Draw.Places in the seat's class.
func (all Draws) Places(seat Seat, into []Place) []Place { return all.of(seat).Places(seat, into) }

// Holding is Draw.Holding in the seat's class.
func (all Draws) Holding(seat Seat) Holding { return all.of(seat).Holding(seat) }

func (all Draws) of(seat Seat) *Draw {
	for _, d := range all {
		if d.fits(seat) {
			return d
		}
	}
	return &noDraw
}
