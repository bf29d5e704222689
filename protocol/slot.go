package protocol

// How the record keeps a slot's vote. Under rules 1 and 2, a value n from 1 to 128 accused sample n-1.
const (
	SlotSilent = 0
	// SlotEarly is a vote that came before the opening, and has not been marked.
	SlotEarly   = 253
	SlotInvalid = 254
	SlotValid   = 255
)

// CountSlots returns how many of a committee's recorded votes are valid, and how many invalid.
func CountSlots(votes []byte) (valid, invalid int) {
	for _, v := range votes {
		switch v {
		case SlotSilent, SlotEarly:
		case SlotValid:
			valid++
		default:
			invalid++
		}
	}
	return valid, invalid
}
