package comet

import (
	"maps"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// absentAfter is how long, in block time, a live validator may go without a part in a block.
	absentAfter = time.Second
	// stallAfter is how old the last block may be before the chain counts as out of reach.
	stallAfter = 5 * time.Second
)

// presence follows which validators take part in blocks.
type presence struct {
	keepers map[string]uint64 // by validator address

	mu     sync.Mutex
	seen   map[uint64]time.Time
	live   []uint64
	latest time.Time
}

func newPresence(keepers []*pb.Keeper) *presence {
	p := &presence{keepers: map[string]uint64{}, seen: map[uint64]time.Time{}}
	for _, k := range keepers {
		p.keepers[string(publicKey(k).Address())] = k.GetId()
	}
	return p
}

func (p *presence) note(block *abci.RequestFinalizeBlock) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seen[p.keepers[string(block.ProposerAddress)]] = block.Time
	for _, vote := range block.DecidedLastCommit.Votes {
		if vote.BlockIdFlag != cmtproto.BlockIDFlagAbsent {
			p.seen[p.keepers[string(vote.Validator.Address)]] = block.Time
		}
	}
	maps.DeleteFunc(p.seen, func(_ uint64, at time.Time) bool { return block.Time.Sub(at) > absentAfter })
	p.live, p.latest = slices.Sorted(maps.Keys(p.seen)), block.Time
}

// Status describes the chain. It has no standing leader, so the live validator
// with the lowest ID gets the title, which keepers and faults need.
func (l *Log) Status() consensus.Status {
	p, applied := l.presence, l.applied.Load()
	s := consensus.Status{ID: l.config.ID, Term: 1, Commit: applied, Applied: applied, Members: l.config.Members}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.Live, s.Working = p.live, p.live
	switch {
	case time.Since(p.latest) > stallAfter:
		s.Waiting = "this validator has no recent block"
	case !slices.Contains(s.Live, s.ID):
		s.Leader, s.Recovering, s.Waiting = s.Live[0], true, "this validator has not voted lately"
	default:
		s.Leader = s.Live[0]
	}
	return s
}
