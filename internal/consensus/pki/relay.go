package pki

import (
	"fmt"
	"strconv"
)

const relayPrefix = "relay-"

// RelayName is the common name in a relay's certificate. No keeper takes it for a peer's.
func RelayName(id uint64) string { return relayPrefix + strconv.FormatUint(id, 10) }

// IssueRelay makes a relay's TLS key, and certifies it as a server's at the given hosts.
func (a *Authority) IssueRelay(id uint64, hosts []string) (certPEM, keyPEM []byte, err error) {
	keyPEM, publicPEM, err := NewKey()
	if err != nil {
		return nil, nil, err
	}
	certPEM, err = a.certify(publicPEM, RelayName(id), hosts)
	return certPEM, keyPEM, err
}

// LoadRelay returns a relay's identity. It refuses a certificate that is not a relay's, or does not match the key.
func LoadRelay(certPEM, keyPEM []byte) (*Identity, error) {
	identity, err := load(certPEM, keyPEM, relayPrefix)
	if err != nil {
		return nil, fmt.Errorf("load the relay's certificate: %w", err)
	}
	return identity, nil
}
