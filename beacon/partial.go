package beacon

// CheckPartial checks that a partial signature of a message was made with keeper id's share of this group.
func (g Group) CheckPartial(id uint64, message, partial []byte) error {
	if id == 0 {
		return errZeroID
	}
	p, err := g.decode()
	if err != nil {
		return err
	}
	return verify(p.keyAt(id), message, partial)
}
