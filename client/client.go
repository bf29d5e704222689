// Package client calls an Assay network.
//
// A [Client] holds one connection, and moves to another keeper when its own is down, paused,
// cut off or stays overloaded. It uses the proxy that HTTPS_PROXY names. Every error is a *assayv1.Refusal, or the
// context's error; assayv1.ReasonOf tells refusals apart.
//
// If the network has relays, a client calls those in place of the keepers, and accepts only answers that a keeper
// has signed for the very call. Exports, progress and first-round briefs are the exceptions: see docs/relays.md.
package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/textfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// DefaultPatience is the default of Options.Patience.
const DefaultPatience = 10 * time.Second

// Options adjusts a client. The zero value is ready to use.
type Options struct {
	// Spread fixes the order in which keepers are preferred. Clients with
	// different values, such as hosts' keys, spread evenly over the keepers
	// that are up. The default is random.
	Spread []byte
	// Patience is how long a call goes on trying after its first failure.
	// Then it returns the last refusal.
	Patience time.Duration
	// Observe is told of every attempt on every keeper, from any goroutine.
	Observe func(Attempt)
	// Dial opens TCP connections, for example through a proxy.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// NoProxy ignores the proxy that HTTPS_PROXY names.
	NoProxy bool
	// Direct calls the keepers even if the network has relays, which saves a hop and lets each keeper be told apart.
	// It is off because keepers' ports may be private, and keepers cannot hold all hosts' connections.
	// Turn it on in the operator's tools. journal/relays.md has the reasons.
	Direct bool
	// SealOpenings encrypts openings to the keeper even without a relay, so that nothing in between can read their outputs.
	// It is off because TLS does that already, and the further key exchange costs the keeper 0.05 to 0.08 ms an opening.
	// Turn it on behind a proxy that ends TLS. journal/relays.md has the costs.
	SealOpenings bool
	// DebitKeepers is how many keepers must have a debit before PostOrder returns. The default is protocol.DebitKeepers: four of six.
	// Lower it to pay while more keepers are down. A leader that signs two histories could then have the same funds paid twice.
	DebitKeepers int
	// Unconfirmed is told if a look-up, a hold or a release rests on one keeper's word, since no other could be reached.
	Unconfirmed func(keeper uint64)
}

// Attempt is one request to one keeper, or one message of a stream.
type Attempt struct {
	// Keeper is 0 if the request went to a relay.
	Keeper uint64
	// Response is nil if Err is set. An observer must change neither message.
	Request, Response proto.Message
	Err               error
	Start, End        time.Time
}

// Client calls the keepers of one network. It is safe for concurrent use.
type Client struct {
	cluster *cluster
	options Options
	route   *route
	signed  *signedState
	// only is the one keeper that is asked, or 0 for any. It is asked once, unless patient is set.
	only    uint64
	patient bool
	// named is the one keeper that relays are to ask, or 0 for any.
	named uint64
	// byFile is set if that one keeper may be any of the network file's, whatever the roster says.
	byFile bool
	// pinned, if set, is that one keeper's endpoint.
	pinned *endpoint
	// fetchesWitness is set if that one keeper is to bring another's answer to Watch.
	fetchesWitness bool
	// wary is set by Wary, and fileOnly by OfTheFile.
	wary, fileOnly bool
}

// Open returns a client for the network file at path.
func Open(path string, options Options) (*Client, error) {
	network, err := ReadNetwork(path)
	if err != nil {
		return nil, err
	}
	return New(network, options)
}

// ReadNetwork reads a network file.
func ReadNetwork(path string) (*pb.Network, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the network file: %w", err)
	}
	network, err := protocol.ParseNetwork(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// New returns a client with connections of its own, which it opens when it
// first needs them. It knows each keeper and relay by the key that the operator lists for it.
// The certificate authority and the machine's date play no part.
func New(network *pb.Network, options Options) (*Client, error) {
	if err := protocol.CheckKeepers(network.GetKeepers()); err != nil {
		return nil, err
	}
	return newCluster(network, options).client(options), nil
}

// Share returns a client with other options that uses c's connections, so
// options.Dial and options.Direct have no effect. It costs next to nothing.
func (c *Client) Share(options Options) *Client { return c.cluster.client(options) }

func (c *cluster) client(options Options) *Client {
	if len(options.Spread) == 0 {
		options.Spread = []byte(rand.Text())
	}
	if options.Patience <= 0 {
		options.Patience = DefaultPatience
	}
	return &Client{cluster: c, options: options, route: newRoute(c, options.Spread, nil), signed: new(signedState)}
}

// At returns a client that shares c's connections and makes each call once,
// to the given keeper alone, and never through a relay. A keeper that is being
// replaced can be named once a status or the settings have shown it.
func (c *Client) At(keeper uint64) *Client {
	at := &Client{cluster: c.cluster, options: c.options, route: c.route, signed: c.signed, only: keeper}
	if c.fileOnly {
		at.pinned = c.cluster.listed.find(keeper)
	}
	return at
}

// PatientlyAt is At, but tries that keeper again for as long as Options.Patience says.
func (c *Client) PatientlyAt(keeper uint64) *Client {
	at := c.At(keeper)
	at.patient = true
	return at
}

// Network returns the network that the client was made for.
func (c *Client) Network() *pb.Network { return c.cluster.network }

// Keepers returns the keepers of the newest signed roster that the client
// has been shown, and until then the network file's, at the addresses that it dials.
func (c *Client) Keepers() []*pb.Keeper { return c.cluster.members.Load().roster.GetKeepers() }

// Close drops the connections of c and of all that share them, each once its calls have ended. It ends the search
// for another keeper that goes on after a call's context has ended.
func (c *Client) Close() {
	c.cluster.closed.Store(true)
	c.cluster.onClose.Fire()
	for _, e := range slices.Concat(c.cluster.members.Load().all(), c.cluster.leaving.members().all(), c.cluster.listed.all()) {
		e.use()
		e.release() // which hangs up, now that the client is closed
	}
}
