package replica

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var flipSeeds = flag.Uint64("flips", testmode.Pick[uint64](2, 60), "how many seeds the test of flipped bits runs")

// flipOnTheWire flips any bit of an encoded message. It favours both ends, where the fields are.
func flipOnTheWire(r *rand.Rand, _ *Node, m Message) []byte {
	data := bytes.Clone(must(m.Encode()))
	near := r.IntN(min(len(data), 200))
	data[[]int{near, len(data) - 1 - near/4, r.IntN(len(data))}[r.IntN(3)]] ^= 1 << r.IntN(8)
	return data
}

// flipInMemory flips a bit of a number or a length in one of Raft's messages, before its sender signs it.
func flipInMemory(r *rand.Rand, sender *Node, m Message) []byte {
	if m.kind != kindRaft {
		return flipOnTheWire(r, sender, m)
	}
	flipped := proto.CloneOf(m.raft)
	numbers := []**uint64{&flipped.Term, &flipped.LogTerm, &flipped.Index, &flipped.Commit, &flipped.RejectHint}
	fields := []*[]byte{&flipped.Context}
	for _, e := range flipped.GetEntries() {
		numbers, fields = append(numbers, &e.Index, &e.Term), append(fields, &e.Data)
	}
	if s := flipped.GetSnapshot(); s != nil {
		numbers, fields = append(numbers, &s.Metadata.Index, &s.Metadata.Term), append(fields, &s.Data)
	}
	switch at := r.IntN(len(numbers) + len(fields) + 1); {
	case at < len(numbers):
		value := uint64(1) << r.IntN([]int{3, 8, 64}[r.IntN(3)])
		if *numbers[at] != nil {
			value ^= **numbers[at]
		}
		*numbers[at] = &value
	case at < len(numbers)+len(fields):
		field := fields[at-len(numbers)]
		*field = append(*field, make([]byte, 16)...)[:len(*field)^1<<r.IntN(5)]
	default:
		flipped.Type = new(flipped.GetType() ^ 1<<r.IntN(5))
	}
	return must(sender.address(m.To, sender.withProof(flipped)).Encode())
}

func sortOf(m Message) string {
	if m.kind == kindRaft {
		return m.raft.GetType().String()
	}
	return fmt.Sprint("kind ", m.kind)
}

// exercise has one keeper do something that makes messages of another sort.
func (c *cluster) exercise(faulty uint64, round int) {
	id := c.ids[c.rand.IntN(len(c.ids))]
	k := c.keepers[id]
	recovering := slices.ContainsFunc(c.ids, func(id uint64) bool { return c.keepers[id].self.standing < current })
	switch c.rand.IntN(12) {
	case 0:
		c.campaign([]uint64{id, faulty}[c.rand.IntN(2)])
	case 1:
		if c.leads(id) {
			k.input(k.handOver)
		}
	case 2:
		c.compact(k.journal.snapshot())
	case 3:
		if !recovering && id != faulty {
			c.wipe(id)
		}
	case 4, 5:
		_, _ = k.Read()
	case 6, 7:
		c.propose(id, large(fmt.Sprint("large ", round))[:2*maxSmallBytes])
	default:
		c.propose(id, fmt.Sprint("small ", round))
	}
	c.run(30 * time.Millisecond)
}

// The cluster fails the test if any keeper halts.
func TestOneFaultyKeepersFlippedBitsHaltNobodyAndForkNothing(t *testing.T) {
	testmode.Full(t)
	flips := map[string]int{}
	for seed := range *flipSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newCluster(t, 5, seed)
			c.settle()
			faulty, flip := seed%5+1, []func(*rand.Rand, *Node, Message) []byte{flipOnTheWire, flipInMemory}[seed%2]
			c.divert = func(m Message) bool {
				frequent := m.kind == kindBeat || m.kind == kindProbe
				if m.From != faulty || c.rand.IntN(3) > 0 || frequent && c.rand.IntN(5) > 0 {
					return false
				}
				flips[sortOf(m)]++
				if flipped, err := DecodeMessage(m.From, m.To, flip(c.rand, c.keepers[faulty].Node, m)); err == nil {
					c.flying = append(c.flying, flight{flipped, c.nowMs})
				}
				return true
			}
			for round := range 200 {
				c.exercise(faulty, round)
			}
			c.divert = nil
			c.settle()
			for _, id := range c.ids {
				c.commit(id)
				if accused := c.keepers[id].Status().Faulty; slices.ContainsFunc(accused, func(id uint64) bool { return id != faulty }) {
					t.Errorf("keeper %d accuses keepers %v", id, accused)
				}
			}
		})
	}
	const sorts = 20 // beats, probes, copies, pleas, attestations, two about extents, and the 13 of Raft's that keepers send
	if t.Log(flips); len(flips) != sorts {
		t.Errorf("bits were flipped in %d sorts of message, not %d", len(flips), sorts)
	}
}
