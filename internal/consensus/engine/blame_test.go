package engine

import (
	"slices"
	"testing"
)

// A block cannot commit without one follower, which gets its offer once the stamp is too old to store.
func TestAnOfferThatCameLateDeposesNoLeader(t *testing.T) {
	for name, fate := range map[string]func(m *Message) (isLost, isHeld bool){
		"it is lost and sent again": func(m *Message) (bool, bool) {
			_, isOffer := m.Body.(*Offer)
			return isOffer, false
		},
		"its link is jammed": func(*Message) (bool, bool) { return false, true },
	} {
		t.Run(name, func(t *testing.T) {
			c := started(t, 4)
			leader, late := c.leader(), c.followers()[0]
			c.crash(c.followers()[2].id)
			c.run(4000)
			for _, k := range c.up() {
				k.patience.doublings, k.patience.changedTick = 3, k.ticks // so that the view outlasts the delay
			}
			var held []Message
			c.filter = func(m *Message) bool {
				if m.From != leader.id || m.To != late.id {
					return true
				}
				isLost, isHeld := fate(m)
				if isHeld {
					held = append(held, *m)
				}
				return !isLost && !isHeld
			}
			c.propose(leader, "late")
			c.run(5000)
			c.filter = nil
			for _, m := range held {
				c.send(m)
			}
			c.await("it refuses the offer", 1000, func() bool { return late.view.refusal != "" })
			c.awaitAll("late", 20_000)
			c.run(200)
			if deposed := late.Status().Deposed; len(deposed) > 0 {
				t.Errorf("it has deposed %v", deposed)
			}
		})
	}
}

func TestALeaderThatPromptlyOffersAnOldStampIsDeposed(t *testing.T) {
	c := started(t, 6)
	c.commit(c.at(1), 500)
	c.run(6000)
	liar, others := c.leader(), c.followers()
	c.forge(liar, liar.Status().Disk.Stamp, NewItem(Batch, []byte("old")), others...)
	c.await("it is deposed", 1000, func() bool {
		return slices.ContainsFunc(others, func(k *keeper) bool { return slices.Contains(k.Status().Deposed, liar.id) })
	})
}
