package admit

import (
	"math"
	"time"
)

const (
	// strangersShares is how many addresses' shares of the cores all strangers have together.
	strangersShares = 2
	// Each address's share is halved for every halvingDebt by which strangers are over theirs.
	halvingDebt = 250 * time.Millisecond
)

// chargeStranger counts an address's work against it, and against all strangers.
func (m *Memory) chargeStranger(a *address, work time.Duration) {
	a.throttle.charge(work, m.strangerCores())
	m.strangers.charge(work, strangersShares*m.cores)
	m.strangersWork.Add(int64(work))
}

// refundStranger takes back work that an idle core has paid for.
func (m *Memory) refundStranger(a *address, work time.Duration) {
	a.throttle.refund(work)
	m.strangers.refund(work)
}

// StrangersWork returns all the work that strangers have been charged for.
func (m *Memory) StrangersWork() time.Duration { return time.Duration(m.strangersWork.Load()) }

// strangerCores returns what each address may use now. It falls until those that use all of it fit the strangers'
// share, and so an address that needs little waits for no other. An equal split always fits, so it falls no further.
func (m *Memory) strangerCores() float64 {
	debt := m.strangers.debt()
	if debt <= 0 {
		return m.cores
	}
	equalSplit := strangersShares / float64(max(m.addressCount.Load(), strangersShares))
	return m.cores * max(math.Exp2(-float64(debt)/float64(halvingDebt)), equalSplit)
}
