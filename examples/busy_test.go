//go:build external

package examples_test

import (
	"crypto/ed25519"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// busyKeepers makes keepers act as if they had no time for one claim. With a cheap
// puzzle they would run every sample themselves, and never call a second committee.
type busyKeepers struct {
	// claim has the epoch and the index of that claim, if there is one yet.
	claim atomic.Pointer[pb.Fact]
	// unfunded has the next claim of that score refused, as if a debit had come just before it.
	unfunded atomic.Uint64
	// hostKey signs that claim again once its score is raised.
	hostKey ed25519.PrivateKey
}

func (b *busyKeepers) configure(_ uint64, config *keeper.Config) {
	config.NewReplica = func(settings consensus.Config) (keeper.Replica, error) {
		runner, err := keeper.NewReplica(settings)
		signer := protocol.Signer{Network: protocol.NetworkID(config.Network), Key: get(config.Keys.Identity()).Signing}
		return busyLog{runner, b, signer}, err
	}
}

type busyLog struct {
	keeper.Replica
	*busyKeepers
	signer protocol.Signer
}

// Propose cuts a ruling on the claim down to the samples that only keepers cover. Once those are done, it calls instead.
func (l busyLog) Propose(data []byte) error {
	batch, claim := new(pb.Batch), l.claim.Load()
	get(0, proto.Unmarshal(data, batch))
	for _, command := range batch.GetCommands() {
		if c := command.GetClaim(); c != nil && l.unfunded.CompareAndSwap(c.GetScore(), 0) {
			c.Score = puzzle.MaxScore
			protocol.Signer{Network: l.signer.Network, Key: l.hostKey}.Claim(c)
		}
		r := command.GetRuling()
		if r == nil || r.GetEpoch() != claim.GetEpoch() || r.GetClaim() != claim.GetClaim() {
			continue
		}
		spot := vote.ParseSamples(r.GetClean()).Within(vote.Spot())
		r.Clean = spot.Append(nil)
		if spot.Empty() {
			command.Kind = &pb.Command_Call{Call: &pb.Call{Epoch: r.GetEpoch(), Keeper: r.GetKeeper(), Claims: []uint32{r.GetClaim()}}}
		}
	}
	get(0, l.signer.SignBatch(batch))
	return l.Replica.Propose(get(proto.Marshal(batch)))
}
