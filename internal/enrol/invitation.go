// Package enrol sets up a keeper on its own machine. The keeper makes its
// secrets, prints an invitation and waits. The operator, who is told the
// invitation, collects the public halves and delivers the network's files.
package enrol

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/pki"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	dialTimeout = 10 * time.Second
	// callTimeout allows for the genesis of a million hosts on a slow link.
	callTimeout = 5 * time.Minute
)

// Invitation lets its holder set up one waiting keeper, once.
type Invitation struct {
	// Code is random, and is the secret by which both ends know each other.
	Code    string
	Address string
}

// String returns the invitation as CODE@HOST:PORT.
func (i Invitation) String() string { return i.Code + "@" + i.Address }

var codeShape = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// ParseInvitation is the inverse of Invitation.String.
func ParseInvitation(text string) (Invitation, error) {
	code, address, _ := strings.Cut(strings.TrimSpace(text), "@")
	if _, _, err := net.SplitHostPort(address); err != nil || !codeShape.MatchString(code) {
		return Invitation{}, fmt.Errorf("%.100q is not an invitation: give the CODE@HOST:PORT that `assay keeper init` prints", text)
	}
	return Invitation{Code: code, Address: address}, nil
}

// Client returns a client of the waiting keeper.
func (i Invitation) Client() (assayv1connect.EnrolServiceClient, error) {
	secure, err := pki.SharedConfig(i.Code)
	if err != nil {
		return nil, err
	}
	return assayv1connect.NewEnrolServiceClient(&http.Client{Timeout: callTimeout, Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, TLSClientConfig: secure, TLSHandshakeTimeout: dialTimeout, DisableKeepAlives: true,
	}}, "https://"+i.Address), nil
}
