// Package enrol sets up a keeper on its own machine. The keeper makes its
// secrets, prints an invitation and waits. The operator, who is told the
// invitation, collects the public halves and delivers the network's files.
package enrol

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	dialTimeout = 10 * time.Second
	// callTimeout allows for the genesis of a million hosts on a slow link.
	callTimeout = 5 * time.Minute

	retryPatience = 30 * time.Second
	retryPause    = 50 * time.Millisecond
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
	}}, "https://"+i.Address, connect.WithInterceptors(connect.UnaryInterceptorFunc(retryDropped))), nil
}

// retryDropped repeats a call whose connection was dropped. A new keeper often has
// the address of a former one, whose hosts may call it faster than it can turn them away.
func retryDropped(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		giveUp := time.Now().Add(retryPatience)
		for {
			answer, err := call(ctx, request)
			if !wasDropped(err) || time.Now().After(giveUp) {
				return answer, err
			}
			time.Sleep(retryPause)
		}
	}
}

// wasDropped tells a broken connection from a port that is closed or has another code.
func wasDropped(err error) bool {
	socket, ok := errors.AsType[*net.OpError](err)
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || ok && (socket.Op == "read" || socket.Op == "write")
}
