package history

// What the clients of a market keep to, so that the checkers know what each order must do.
const (
	// Each order whose ID starts with Till, and which does not overdraw, adds 1 to the account Counter.
	// The first also opens the account Source, and the others take the 1 from there.
	Till    = "till-"
	Source  = "till-source"
	Counter = "till-counter"
	// TillFunds is what the two hold together. A debit overdraws its account if, and only if, it is of more.
	TillFunds = 1_000_000_000
	// Stolen starts the ID of each order that is signed by a key that may not give it.
	Stolen = "stolen-"
)
