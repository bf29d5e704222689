package owner

import (
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/assay/protocol"
)

// NewKey is a key from a folder that is set up to sign for a machine. Only such a folder can
// take over from the old key: any other would run as a host of its own, with no funds.
type NewKey struct {
	// Machine is the machine's first key.
	Signer, Machine []byte
}

const newKeySeparator = "-for-"

// String returns it as one word. It holds no secret.
func (k NewKey) String() string { return fmt.Sprintf("%x%s%x", k.Signer, newKeySeparator, k.Machine) }

// ParseNewKey reads what String wrote.
func ParseNewKey(text string) (NewKey, error) {
	before, after, _ := strings.Cut(strings.TrimSpace(text), newKeySeparator)
	signer, isSigner := protocol.ParseKey(before)
	machine, isMachine := protocol.ParseKey(after)
	if !isSigner || !isMachine {
		return NewKey{}, errors.New("that is not a machine's new key: run `assay host init --for MACHINE` on the new folder, " +
			"even if it has a key already, and copy the whole line")
	}
	return NewKey{signer[:], machine[:]}, protocol.CheckKey(signer[:])
}
