package admit

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// coreShare is the part of all cores that one address may keep busy, and so may each known key.
const coreShare = 1.0 / 8

// Client is one connection. It is a stranger's until a known key has signed a post on it.
type Client struct {
	memory  *Memory
	address *address
	hangUp  func()
	// throttle takes the place of the address's once the client is known.
	throttle *throttle
	// usage is its part of the work that its address has been charged.
	usage usage
	// asStranger is the work that it has caused as a stranger.
	asStranger tab
	// known is how many keys have it as their latest connection.
	known atomic.Int64
	// relay is set on a relay's connection, whose share does not depend on the keys that post through it.
	relay atomic.Bool

	// The memory's lock guards the rest.
	shares map[Key]*share
	held   [pools]int64
	closed bool
}

// address is what the connections from one address share.
type address struct {
	name     string
	throttle *throttle
	// users counts its connections and holds.
	users int
	held  [pools]int64
	// largest is its hold with the most in Shared, or nil if that is not known.
	largest *Hold
}

// Connect returns the client of a new connection, which the caller must Close. hangUp must break the connection.
func (m *Memory) Connect(from string, hangUp func()) *Client {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.addresses[from] == nil {
		m.addresses[from] = &address{name: from, throttle: new(throttle)}
		m.addressCount.Add(1)
	}
	a := m.addresses[from]
	a.users++
	return &Client{memory: m, address: a, hangUp: hangUp, throttle: new(throttle)}
}

// Close says that the connection has ended. Further calls do nothing.
func (c *Client) Close() {
	m := c.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if c.closed {
		return
	}
	for _, s := range c.shares {
		m.disconnect(s)
	}
	c.closed, c.shares = true, nil
	m.leave(c.address)
}

// leave forgets an address that has no user left, once its work is paid for and its burst saved up again.
// Otherwise it could clear its debt by dialling again.
func (m *Memory) leave(a *address) {
	debt := a.throttle.debt() + burstTime
	if a.users == 1 && debt > 0 {
		time.AfterFunc(debt, func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.leave(a)
		})
		return
	}
	a.users--
	if a.users == 0 {
		delete(m.addresses, a.name)
		m.addressCount.Add(-1)
	}
}

// Charge counts work that the server has done for the client.
func (c *Client) Charge(work time.Duration) {
	if keys := c.known.Load(); keys > 0 {
		c.throttle.charge(work, float64(keys)*c.memory.cores)
		return
	}
	c.asStranger.add(work)
	c.address.throttle.turns.add(&c.usage, work)
	c.memory.chargeStranger(c.address, work)
}

// Wait returns once the client is within its share of the cores. A new stranger may also go on if a core is idle.
func (c *Client) Wait(ctx context.Context) error {
	if c.Known() {
		return c.waitForShare(ctx)
	}
	unpaid := c.asStranger.takeUnpaid()
	if !c.asStranger.isNew() || !c.InDebt() {
		return c.waitForShare(ctx)
	}
	return c.waitForShareOrIdleCore(ctx, unpaid)
}

func (c *Client) waitForShare(ctx context.Context) error {
	return c.pacer().wait(ctx, &c.usage, c.Charge)
}

// InDebt reports whether Wait would wait.
func (c *Client) InDebt() bool { return c.pacer().debt() > 0 }

func (c *Client) pacer() *throttle {
	if c.Known() {
		return c.throttle
	}
	return c.address.throttle
}

func coresOfOneAddress() float64 { return coreShare * float64(runtime.GOMAXPROCS(0)) }
