package pki

import (
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACertificateFromAFastClockGivesWayToOneThatExpiresSooner(t *testing.T) {
	for name, test := range map[string]struct {
		// old and next are how far ahead of the keeper's clock each certificate was made.
		old, next time.Duration
		renewed   bool
	}{
		"a year fast":            {365 * day, 0, true},
		"a day fast":             {day, 0, true},
		"right, then an old one": {0, -day, false},
		"fast, then expired":     {365 * day, -900 * day, false},
		"fast, then still fast":  {365 * day, 100 * day, false},
	} {
		t.Run(name, func(t *testing.T) {
			const now = 1000 * day
			// Each bubble's clock starts at the same date.
			at := func(ahead time.Duration, do func() error) (err error) {
				synctest.Test(t, func(*testing.T) {
					time.Sleep(now + ahead)
					err = do()
				})
				return err
			}
			var authority *Authority
			var old, key, next []byte
			err := errors.Join(
				at(test.old, func() (err error) { authority, err = NewAuthority("test"); return err }),
				at(test.old, func() (err error) { old, key, err = authority.Issue(1, nil); return err }),
				at(test.next, func() (err error) { next, err = authority.Renew(old, KeeperName(1), nil); return err }))
			identity, loadErr := LoadIdentity(old, key, signing)
			if err := errors.Join(err, loadErr); err != nil {
				t.Fatal(err)
			}
			err = at(0, func() error {
				if err := identity.Renew(next, func([]byte) error { return nil }); err != nil {
					return err
				}
				roots := x509.NewCertPool()
				roots.AddCert(authority.pair.Leaf)
				_, err := identity.pair.Load().Leaf.Verify(x509.VerifyOptions{Roots: roots})
				return err
			})
			if test.renewed && err != nil || !test.renewed && !errors.Is(err, ErrNotRenewal) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnotherAuthorityTakesOverWithItsOwnHostNames(t *testing.T) {
	old, next := must(NewAuthority("test")), must(NewAuthority("test"))
	keeper := enrol(old, 1, "claimed.example")
	server := serve(t, keeper.APIConfig())
	accepted := func(ca *Authority, host string) bool {
		config := must(ClientConfig(ca.CertPEM))
		config.ServerName = host
		return connects(server, config)
	}
	renew := func(ca *Authority, host string) {
		fresh := must(ca.Renew(keeper.CertPEM(), KeeperName(1), []string{host}))
		must(0, keeper.Renew(fresh, func([]byte) error { return nil }))
	}
	renew(next, "listed.example")
	if !accepted(next, "listed.example") || accepted(next, "claimed.example") || accepted(old, "claimed.example") {
		t.Error("the certificate must be the new authority's, and only for the host that it was told")
	}
	renew(next, "proxy.example")
	if !accepted(next, "listed.example") || !connects(server, KeeperConfig(1, public)) {
		t.Error("a renewal lost the host name or the endorsement")
	}
	if _, err := next.Renew(keeper.CertPEM(), KeeperName(2), nil); err == nil {
		t.Error("keeper 1's key was certified as keeper 2's")
	}
}
