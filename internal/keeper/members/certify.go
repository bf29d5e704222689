package members

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/shallow"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Clients follow a roster only with the group key's word that it is in force. Each keeper gathers that from the others,
// outside the log, so it needs no change of the rules. The signature is the same whoever gathers it.

const (
	// inForcePath gives a keeper's word on its roster in force: the whole signature if it has that, and otherwise its part.
	inForcePath = "/in-force/1"
	// certifiedFile lets a keeper that starts with no majority still show clients the way.
	certifiedFile = "roster"
	// firstCertifyPause is about how much later than this keeper the others apply an entry.
	firstCertifyPause = 10 * time.Millisecond
	// certifyWait is how long AwaitCertified waits.
	certifyWait = time.Second
)

var errNotUpToDate = errors.New("this keeper is not up to date")

// Followed returns the roster that clients should follow: the last that was certified, or else the first.
// Under earlier rules too few keepers may be able to certify, so it is then the one in force, which clients of version 6 take.
func (g *Group) Followed() *pb.Roster {
	certified, last := g.certified.Load(), g.Latest.State()
	if certified == nil && protocol.RulesOf(last.Epoch) < protocol.Version7 {
		return last.Roster
	}
	return cmp.Or(certified, g.FirstRoster)
}

// Ordered returns the last roster that was ordered, or nil if clients follow it already.
func (g *Group) Ordered() *pb.Roster {
	if ordered := g.Latest.State().Ordered(); protocol.LaterRoster(ordered, g.Followed()) {
		return ordered
	}
	return nil
}

// AwaitCertified waits a moment for the certificate of a change that has just been applied, so that a caller who hears of it can follow it.
func (g *Group) AwaitCertified(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, certifyWait)
	defer cancel()
	for ctx.Err() == nil {
		certified := g.onCertified.Wait()
		if !g.lacksCertificate(g.Latest.State()) {
			return
		}
		wake.Sleep(ctx, certifyWait, certified)
	}
}

// lacksCertificate is false until the first change, since every network file then lists the roster in force.
func (g *Group) lacksCertificate(last *latest.State) bool {
	return protocol.Supersedes(withWord(last, nil), cmp.Or(g.certified.Load(), g.FirstRoster))
}

// withWord returns the roster in force with a signature of the keepers'.
func withWord(last *latest.State, signature []byte) *pb.Roster {
	r := shallow.Copy(last.Roster)
	r.InForce = &pb.InForce{NextGeneration: last.Next.GetGeneration(), Signature: signature}
	return r
}

func (g *Group) inForceHash(last *latest.State) []byte {
	return protocol.InForceHash(protocol.NetworkID(g.Network), last.Roster, last.Next.GetGeneration())
}

// loadCertified takes nothing from a damaged file. The other keepers will give the certificate again.
func (g *Group) loadCertified() {
	data, err := disk.ReadFile(g.Data, certifiedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	stored := new(pb.Roster)
	if err := cmp.Or(err, proto.Unmarshal(data, stored), protocol.CheckRoster(g.Network, stored)); err != nil {
		g.Logger.Warn("cannot read the certified roster", "reason", err)
		return
	}
	g.certified.Store(stored)
}

func (g *Group) certifyRosters(ctx context.Context) {
	pauses := retry.Doubling(firstCertifyPause, askInterval)
	for ctx.Err() == nil {
		changed, last := g.Latest.OnRoster.Wait(), g.Latest.State()
		if g.lacksCertificate(last) && !g.certify(ctx, last) {
			wake.Sleep(ctx, pauses.NextBackOff(), changed)
			continue
		}
		pauses.Reset()
		wake.Sleep(ctx, time.Hour, changed)
	}
}

// certify reports whether it has got the certificate of a state's roster.
func (g *Group) certify(ctx context.Context, last *latest.State) bool {
	signature := g.gatherSignature(ctx, last)
	if signature == nil {
		return false
	}
	certified := withWord(last, signature)
	g.certified.Store(certified)
	g.onCertified.Fire()
	data, err := proto.Marshal(certified)
	if err == nil {
		err = disk.WriteFile(g.Data, certifiedFile, data)
	}
	if err != nil {
		g.Logger.Warn("cannot store the certified roster", "reason", err)
	}
	return true
}

// keepersWord is what one keeper has said at inForcePath. It is empty if the keeper said nothing.
type keepersWord struct {
	keeper    uint64
	signature []byte
}

// gatherSignature returns the group's signature as soon as the words that have come give it, or nil.
func (g *Group) gatherSignature(ctx context.Context, last *latest.State) []byte {
	keepers, hash := last.Roster.GetKeepers(), g.inForceHash(last)
	words := make(chan keepersWord, len(keepers))
	for _, k := range keepers {
		// The slower ones may finish, since to cancel a request between keepers closes its connection.
		go func() { words <- keepersWord{k.GetId(), g.askForWord(ctx, k.GetId(), hash)} }()
	}
	partials := map[uint64][]byte{}
	for range keepers {
		word := <-words
		if word.signature == nil {
			continue
		}
		if protocol.CheckGroupSignature(g.Network, hash, word.signature) == nil {
			return word.signature
		}
		partials[word.keeper] = word.signature
		if whole, err := (beacon.Group{Commits: last.Roster.GetCommits()}).Combine(hash, partials); err == nil {
			return whole
		}
	}
	return nil
}

// askForWord returns nil unless a keeper has a word on the roster with a hash.
func (g *Group) askForWord(ctx context.Context, keeper uint64, hash []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, askInterval)
	defer cancel()
	theirs := new(pb.Roster)
	var err error
	if keeper == g.ID {
		theirs, err = g.ownWord()
	} else {
		err = peer.Get(ctx, g.Peers.Client(), keeper, inForcePath, theirs)
	}
	word := theirs.GetInForce()
	if err != nil || !bytes.Equal(protocol.InForceHash(protocol.NetworkID(g.Network), theirs, word.GetNextGeneration()), hash) {
		return nil
	}
	return word.GetSignature()
}

func (g *Group) ownWord() (*pb.Roster, error) {
	// Until it is up to date, a keeper may be replaying rosters whose shares it has destroyed.
	upToDate, last := g.Health.UpToDate(), g.Latest.State()
	if !g.lacksCertificate(last) {
		return g.Followed(), nil
	}
	if !upToDate {
		return nil, errNotUpToDate
	}
	partial, err := g.Shares.Sign(last.Roster, g.inForceHash(last))
	return withWord(last, partial), err
}

func (g *Group) serveOwnWord(w http.ResponseWriter, _ *http.Request) {
	word, err := g.ownWord()
	peer.Answer(w, word, err)
}
