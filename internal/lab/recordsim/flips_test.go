package recordsim

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// flip flips any bit of an encoded message. It favours both ends, where the fields are.
func (c *cluster) flip(m engine.Message) (engine.Message, error) {
	data := m.Encode()
	near := c.rand.IntN(min(len(data), 200))
	data[pick(c.world, near, len(data)-1-near/4, c.rand.IntN(len(data)))] ^= 1 << c.rand.IntN(8)
	return engine.DecodeMessage(m.From, m.To, data)
}

// signAnew makes a flip one that happened in the liar's memory, before it signed.
func (c *cluster) signAnew(m engine.Message) {
	g := c.generationOf(c.at(1))
	sign := func(votes []voting.Vote) {
		for i, v := range votes {
			if g != nil && v.Keeper == 1 {
				votes[i] = c.liar.sign(g, v.Statement)
			}
		}
	}
	switch body := m.Body.(type) {
	case *engine.Beat:
		sign(body.Votes)
	case *engine.Votes:
		sign(body.Votes)
	case *engine.Offer:
		votes := []voting.Vote{body.Vote}
		votes[0].Block = body.Parent
		for _, link := range body.Links {
			votes[0].Block = link.After(votes[0].Block)
		}
		sign(votes)
		body.Vote = votes[0]
		c.witness.blocks[body.Vote.Block] = &block{body.Parent, body.Links}
	}
}

// exercise has one keeper do something that makes messages of another kind.
func (c *cluster) exercise(round int) {
	id := pick(c.world, c.ids...)
	isRecovering := func(id uint64) bool { return c.status(id).Recovering }
	switch c.rand.IntN(12) {
	case 0:
		if !slices.ContainsFunc(c.ids, isRecovering) {
			c.elect(pick(c.world, id, 1))
		}
	case 1:
		if !slices.ContainsFunc(c.ids, isRecovering) && id != 1 {
			c.wipe(id)
		}
	case 2, 3, 4:
		c.read(c.at(id))
	case 5, 6:
		c.propose(id, large(fmt.Sprint("large ", round))[:32<<10])
	default:
		c.propose(id, fmt.Sprint("small ", round))
	}
	c.run(30)
}

// The cluster fails the test if a sound keeper halts or is accused.
func TestFlippedBitsHaltNobodyAndForkNothing(t *testing.T) {
	testmode.Full(t)
	const seeds, kinds = 60, 13
	flips := map[string]int{}
	for seed := range uint64(seeds) {
		c := newCluster(t, Setting{Keepers: 5 + int(seed/2%2), Liar: true}, seed)
		c.history.epochMs = 2 * second
		c.settle()
		c.lose(func(m engine.Message) bool {
			isFrequent := is[*engine.Beat](m) || is[*engine.Probe](m)
			if m.From != 1 || !c.chance(1.0/3) || isFrequent && !c.chance(1.0/5) {
				return false
			}
			flips[fmt.Sprintf("%T", m.Body)]++
			if flipped, err := c.flip(m); err == nil {
				if seed%2 == 1 {
					c.signAnew(flipped)
				}
				c.deliverAfter(1, flipped)
			}
			return true
		})
		for round := range 200 {
			c.exercise(round)
		}
		c.lose(nil)
		for _, id := range c.ids[1:] {
			c.commit(id)
		}
		c.want(!c.forked, "seed %d has forked", seed)
	}
	if len(flips) != kinds {
		t.Errorf("bits were flipped in %d kinds of message, not %d: %v", len(flips), kinds, flips)
	}
}
