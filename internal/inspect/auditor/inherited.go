package auditor

import (
	"encoding/hex"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A refounded network inherits credits from a log that the auditor never saw: the dropped epoch, and any that it had not
// reached. The genesis has only their orders' IDs and the sums that accounts hold, so those are matched with the bank instead.
// See journal/theft-and-refounding.md.

// seen is what the auditor keeps of its last checkpoint, to tell what is new in a later genesis.
type seen struct {
	LastOrder string `json:"last_order"`
	// Held is by key, in hex.
	Held map[string][]*pb.Held `json:"held"`
	// Due is the earliest time by which the bank must confirm a later credit.
	Due time.Time `json:"due"`
	// Stamp and PayoutDelayMs are the checkpoint's. Version 5 kept neither, so each hold that it saw may have ended.
	Stamp         int64  `json:"stamp"`
	PayoutDelayMs uint64 `json:"payout_delay_ms"`
}

func seenIn(c *pb.Checkpoint) seen {
	s := seen{Held: map[string][]*pb.Held{}, Due: dueAfter(c.GetStamp(), c.GetPayoutDelayMs()), Stamp: c.GetStamp(), PayoutDelayMs: c.GetPayoutDelayMs()}
	if names, _ := namesIn(c); len(names) > 0 {
		s.LastOrder = names[len(names)-1]
	}
	for _, a := range c.GetAccounts() {
		if held := a.GetPayee().GetHeld(); len(held) > 0 {
			s.Held[hex.EncodeToString(a.GetKey())] = held
		}
	}
	return s
}

// newOrders returns the IDs that follow the last one seen, or all if the genesis lacks that.
func (s seen) newOrders(genesis *pb.Checkpoint) map[string]bool {
	ids := map[string]bool{}
	names, _ := namesIn(genesis)
	for _, name := range slices.Backward(names) {
		if name == s.LastOrder {
			break
		}
		ids[name] = true
	}
	return ids
}

// newCredits returns a credit with no order for each account that holds a sum which was not seen. The old network had ended by the given stamp.
func (s seen) newCredits(genesis *pb.Checkpoint, endedBy int64) (credits []credit) {
	missed := unseenTime{ms: uint64(max(endedBy-s.Stamp, 0)), delayMs: min(s.PayoutDelayMs, genesis.GetPayoutDelayMs())}
	machines := map[string][]string{}
	for _, a := range genesis.GetAccounts() {
		if owner := string(a.GetOwner()); owner != "" {
			machines[owner] = append(machines[owner], hex.EncodeToString(a.GetKey()))
		}
	}
	for _, a := range genesis.GetAccounts() {
		key := hex.EncodeToString(a.GetKey())
		if amount := missed.newlyHeld(s.Held[key], a.GetPayee().GetHeld()); amount > 0 {
			credits = append(credits, credit{deposit: deposit{Key: key, Amount: amount}, Due: s.Due, Machines: machines[string(a.GetKey())]})
		}
	}
	return credits
}

// unseenTime is the longest that the old network can have run unseen, with the payout delay of that time.
type unseenTime struct{ ms, delayMs uint64 }

// shows reports whether a hold proves that an earlier one still stands. A hold's amount only grows, and its wait only
// falls. But so much time may have passed that the earlier one has ended, and a new one has aged to look like it.
func (u unseenTime) shows(h, earlier *pb.Held) bool {
	mayHaveEnded, mayBeNew := min(earlier.GetWaitMs(), u.delayMs) <= u.ms, h.GetWaitMs()+u.ms >= u.delayMs
	return h.GetAmount() >= earlier.GetAmount() && h.GetWaitMs() <= earlier.GetWaitMs() && (!mayHaveEnded || !mayBeNew)
}

// newlyHeld returns what is held beyond the earlier holds that are sure to stand.
func (u unseenTime) newlyHeld(earlier, now []*pb.Held) uint64 {
	sum := protocol.HeldCredits(&pb.Payee{Held: now})
	for _, old := range slices.Backward(earlier) {
		for i, h := range slices.Backward(now) {
			if u.shows(h, old) {
				sum -= min(sum, old.GetAmount())
				now = now[:i]
				break
			}
		}
	}
	return sum
}

// paidUnder returns what the bank got for each key under some IDs.
func paidUnder(ids map[string]bool, confirmed map[deposit]bool) map[string]uint64 {
	paid := map[string]uint64{}
	for d := range confirmed {
		if ids[d.Order] {
			paid[d.Key] += min(d.Amount, ^paid[d.Key])
		}
	}
	return paid
}

// isInheritedAndPaid reports whether a credit has no order, and payments for its account and that one's machines cover it.
func (c credit) isInheritedAndPaid(paid map[string]uint64) bool {
	left := c.Amount - min(c.Amount, paid[c.Key])
	for _, machine := range c.Machines {
		left -= min(left, paid[machine])
	}
	return c.Order == "" && left == 0
}
