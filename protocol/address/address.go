// Package address encrypts payout addresses, so that only a market's payer and the account's holder can read them.
//
// The record knows an address by its tag: a hash of the account, the address and a random salt. The payer and the
// holder each get an encrypted copy of the address and the salt, and believe it only if it gives the tag.
// So they cannot be shown different addresses, nobody can test a guess, and one account's address is void for another.
package address

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"regexp"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	saltSize = 16
	// paddedSize is that of the longest address. All are padded to it with zeros, so that none shows its length.
	paddedSize = 128
	// EncryptedSize is the size of each of an encrypted address's two texts.
	EncryptedSize = saltSize + paddedSize + overhead

	tagPrefix = "private:"
)

var tagPattern = regexp.MustCompile(`^` + tagPrefix + `[0-9A-Za-z_-]{43}$`)

// ErrUnreadable means that an address is not encrypted to a key, or is not what its tag stands for.
var ErrUnreadable = errors.New("the address cannot be read with this key")

// IsTag reports whether a text has the form of a tag.
func IsTag(text string) bool { return tagPattern.MatchString(text) }

// TagOf returns the tag that is made of a hash.
func TagOf(hash []byte) string { return tagPrefix + base64.RawURLEncoding.EncodeToString(hash) }

// Neither of these names the network, since an address outlasts a refounding.
func tagFor(account, plain []byte) string {
	return TagOf(canon.New("address-tag").Bytes(account).Bytes(plain).Sum())
}

func infoFor(account []byte) []byte { return canon.New("address").Bytes(account).Sum() }

// Encrypt returns the tag and the encrypted form of an account's address. The holder is the key that signs for the account.
// Take the address key only from an answer that two keepers have given.
func Encrypt(text string, key *pb.AddressKey, account, holder []byte) (tag string, _ *pb.EncryptedAddress, _ error) {
	if err := protocol.CheckAddress(text); err != nil {
		return "", nil, err
	}
	plain := make([]byte, saltSize+paddedSize)
	rand.Read(plain[:saltSize])
	copy(plain[saltSize:], text)
	forPayer, err := encrypt(key.GetKey(), infoFor(account), plain)
	if err != nil {
		return "", nil, err
	}
	forHolder, err := encrypt(holder, infoFor(account), plain)
	if err != nil {
		return "", nil, err
	}
	return tagFor(account, plain), &pb.EncryptedAddress{KeyNumber: key.GetNumber(), ForPayer: forPayer, ForHolder: forHolder}, nil
}

// ReadOwn returns the address that a tag stands for, to the account's holder. One that is not encrypted stands for itself.
func ReadOwn(holder ed25519.PrivateKey, account []byte, tag string, encrypted *pb.EncryptedAddress) (string, error) {
	if encrypted == nil {
		return tag, nil
	}
	return newDecrypter(holder).address(account, tag, encrypted.GetForHolder())
}

func (d decrypter) address(account []byte, tag string, text []byte) (string, error) {
	plain, err := d.decrypt(infoFor(account), text)
	if err != nil || len(plain) != saltSize+paddedSize || tagFor(account, plain) != tag {
		return "", ErrUnreadable
	}
	// No keeper has seen this text, and it goes on to a bank's program.
	address := string(bytes.TrimRight(plain[saltSize:], "\x00"))
	if protocol.CheckAddress(address) != nil {
		return "", ErrUnreadable
	}
	return address, nil
}
