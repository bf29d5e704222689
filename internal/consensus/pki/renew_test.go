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
				at(test.next, func() (err error) { next, err = authority.Renew(old, 1); return err }))
			identity, loadErr := LoadIdentity(authority.CertPEM, old, key)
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
