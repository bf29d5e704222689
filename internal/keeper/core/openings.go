package core

import (
	"math"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// leastRoundBytes of proofs go together over thin links, so that several openings share the cost of a log entry.
const leastRoundBytes = 64 << 10

// openings holds submitted openings until the links between keepers have room for their proofs.
// A host that waits takes its opening to other keepers too. All but one then find it logged when its turn comes, and send nothing.
type openings struct {
	// underWay counts those that have had their turn, and have no result yet.
	underWay atomic.Int64
	// paced is set from when the links prove thin until none waits, and roundBytes is then the size of the last round. Both belong to Step.
	paced      bool
	roundBytes int

	waitingPosts
}

// nextRound returns how many bytes of proofs may start now. Over thin links that is a second's work,
// once the last is in the log, which needs the same links.
func (all *openings) nextRound(room proofs.Room) (bytes int) {
	all.paced = (all.paced || room.Thin) && !room.Ample
	switch {
	case room.BackedUp:
		return 0
	case !all.paced:
		all.roundBytes = 0
		return math.MaxInt
	case all.underWay.Load() > 0:
		return 0
	case room.Thin:
		all.roundBytes = max(leastRoundBytes, room.BytesASecond)
	default:
		// The links may have mended, and a slow disk would keep the pace of small rounds low.
		all.roundBytes = max(leastRoundBytes, room.BytesASecond, 2*all.roundBytes)
	}
	return all.roundBytes
}

// admitOpenings starts to save those for which there is room.
func (c *Core) admitOpenings(room proofs.Room) {
	all := &c.openings
	for left := all.nextRound(room); left > 0; {
		o, found := all.takeOldest()
		if !found {
			all.paced = room.Thin
			return
		}
		if result, overtaken := c.overtaken(o.command.Command()); overtaken {
			o.done(result)
			continue
		}
		left -= len(o.command.Proof())
		all.underWay.Add(1)
		c.saveOpening(o.command, o.saved, func(result ledger.Result) {
			all.underWay.Add(-1)
			o.done(result)
		})
	}
}

// overtaken reports whether the log has got an opening while it waited for thin links, and returns the answer to it.
func (c *Core) overtaken(opening *pb.Command) (ledger.Result, bool) {
	if !c.openings.paced {
		return ledger.Result{}, false
	}
	result := c.View().Preview(opening)
	return result, result.Err == nil && !result.NeedsEntry()
}

// saveOpening proposes an opening only once its proof is durable on a majority, and another keeper has signed for it.
// If the keepers change before it is logged, their handover may miss it, so it is saved again before it is acknowledged.
func (c *Core) saveOpening(command ledger.Verified, saved func(), done func(ledger.Result)) {
	logged := command.Command()
	opening, generation := logged.GetOpening(), c.View().Roster().GetGeneration()
	save := func(then func(*pb.Witness)) {
		c.config.Proofs.SaveOpening(opening, command.Proof(), func(witness *pb.Witness, err error) {
			if err != nil {
				done(ledger.Result{Err: err})
				return
			}
			then(witness)
		})
	}
	landed := func(result ledger.Result) {
		if result.Err != nil || c.View().Roster().GetGeneration() == generation {
			done(result)
			return
		}
		save(func(*pb.Witness) { done(result) })
	}
	save(func(witness *pb.Witness) {
		saved()
		if result, overtaken := c.overtaken(logged); overtaken {
			landed(result)
			return
		}
		c.outbox.addWitnessed(logged, witness, landed)
	})
}
