package observer

import (
	"crypto/ed25519"
	"math/rand/v2"
	"sync"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	watchedHosts = 16
	keptTargets  = 1024
)

// target is one claim to ask about.
type target struct {
	epoch uint64
	host  []byte
	// claim is its index, if a fact has given that.
	claim uint32
}

// targets chooses the claims on which a broken promise is likeliest to show.
type targets struct {
	watched [][]byte

	mu     sync.Mutex
	random *rand.Rand
	open   uint64
	latest target
	// earlier is an even sample of the claims in all the facts so far.
	earlier []target
	facts   int
}

func newTargets(s *scenario.Scenario, p *scenario.Population) *targets {
	t := &targets{random: s.Random("observer", 0), open: 1}
	for i := range watchedHosts {
		index := t.random.IntN(p.Len())
		if !p.Host(index).Funded {
			index = i % p.Targets() // hosts with weight come first
		}
		t.watched = append(t.watched, p.Host(index).Key().Public().(ed25519.PublicKey))
	}
	return t
}

func (t *targets) sawEpoch(open uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = max(t.open, open)
}

func (t *targets) sawFact(f *pb.Fact) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = target{f.GetEpoch(), f.GetHost(), f.GetClaim()}
	if t.facts++; len(t.earlier) < keptTargets {
		t.earlier = append(t.earlier, t.latest)
	} else if i := t.random.IntN(t.facts); i < keptTargets {
		t.earlier[i] = t.latest
	}
}

// newest returns the claim in the newest fact, if there has been one.
func (t *targets) newest() (target, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest, t.facts > 0
}

// pick returns, equally often, a watched host in the open epoch, whose claim is
// read from before its seal to after its verdict; the claim in the newest fact,
// which a lagging keeper lacks; and an earlier one, which a lost disk would take.
func (t *targets) pick() target {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch kind := t.random.IntN(3); {
	case kind == 0 || t.facts == 0:
		return target{epoch: t.open, host: t.watched[t.random.IntN(len(t.watched))]}
	case kind == 1:
		return t.latest
	}
	return t.earlier[t.random.IntN(len(t.earlier))]
}
