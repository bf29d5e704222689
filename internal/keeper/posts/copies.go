package posts

import (
	"crypto/ed25519"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
)

// copies lets the copies of a ballot or an opening that are under way together share one place in the log.
// Anyone who has seen a post can send them. The zero value is ready to use.
type copies struct {
	mu      sync.Mutex
	waiting map[signedPost][]func(ledger.Result)
}

// signedPost names a post whose signature has been checked.
type signedPost struct {
	key       protocol.Key
	signature [ed25519.SignatureSize]byte
}

// join has done called with the result of a verified post. If no copy of it is under way, the caller must get that result and give it to answerAll.
func (c *copies) join(p *post, done func(ledger.Result)) (answerAll func(ledger.Result), isFirst bool) {
	name := signedPost{key: p.signer}
	switch {
	case p.command.GetBallot() != nil:
		copy(name.signature[:], p.command.GetBallot().GetSignature())
	case p.command.GetOpening() != nil:
		copy(name.signature[:], p.command.GetOpening().GetSignature())
	default:
		return done, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if later, isUnderWay := c.waiting[name]; isUnderWay {
		c.waiting[name] = append(later, done)
		return nil, false
	}
	if c.waiting == nil {
		c.waiting = map[signedPost][]func(ledger.Result){}
	}
	c.waiting[name] = nil
	return func(result ledger.Result) {
		for _, later := range c.remove(name) {
			// A copy changes nothing, so it does not make its sender known.
			later(ledger.Result{Err: result.Err, Receipt: proto.CloneOf(result.Receipt)})
		}
		done(result)
	}, true
}

func (c *copies) remove(name signedPost) (later []func(ledger.Result)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	later = c.waiting[name]
	delete(c.waiting, name)
	return later
}
