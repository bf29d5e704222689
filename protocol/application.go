package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/assay/internal/support/canon"
)

// An application shows a market that whoever asks for an account under a name holds its key. It is no part of the record.

func applicationHash(network, key []byte, name string) []byte {
	return canon.New("application").Bytes(network).Bytes(key).Text(name).Sum()
}

// CheckApplicantsName refuses a name that a stranger may not choose.
func CheckApplicantsName(name string) error {
	if strings.Contains(name, "/") {
		return malformed("%.140q has a slash, as only the name of an owner's machine does", name)
	}
	if err := CheckName(name); err != nil {
		return err
	}
	return CheckNewName(name)
}

// Application returns the signer's key and its signature of a name, as one word. It holds no secret.
func (s Signer) Application(name string) string {
	return fmt.Sprintf("%x-%x", s.SigningKey(), s.Sign(applicationHash(s.Network, s.SigningKey(), name)))
}

// Applicant returns the key that made an application, if it made it for this network and name.
func Applicant(network []byte, name, application string) ([]byte, error) {
	if err := CheckApplicantsName(name); err != nil {
		return nil, err
	}
	before, after, _ := strings.Cut(strings.TrimSpace(application), "-")
	key, isKey := ParseKey(before)
	signature, err := hex.DecodeString(after)
	if !isKey || err != nil || after == "" {
		return nil, errors.New("that is not an application: copy the whole line that `assay host join --name` prints")
	}
	if CheckKey(key[:]) != nil || CheckSignature(key[:], applicationHash(network, key[:], name), signature) != nil {
		return nil, fmt.Errorf("key %x has not applied to this network as %q", key, name)
	}
	return key[:], nil
}
