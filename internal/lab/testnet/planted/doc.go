// Package planted tests the promise checkers on real runs: one of the keeper
// as it is, with every misbehaving host, and one for each bug planted in it.
//
// A bug is a change to the source that go build applies as an overlay, so the
// product has no switch for it. Those tests need the build tag "external".
package planted
