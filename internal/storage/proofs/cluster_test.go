package proofs

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const (
	epoch = 7
	// hop is the virtual time that a message, or a sync, takes.
	hop = time.Millisecond
	// roundGap is the least that a keeper gives.
	roundGap = 20 * time.Millisecond
)

// cluster runs stores in virtual time, on one goroutine.
type cluster struct {
	t       *testing.T
	rand    *rand.Rand
	now     time.Duration
	keepers Keepers
	// machines is by ID, from 1.
	machines []*machine
	// loss is the chance that a message vanishes.
	loss float64
	// saved holds the proofs whose Save has succeeded, and refusals the results of the rest.
	saved    map[Digest][]byte
	logged   []Digest
	refusals []error
	unsaved  int
}

type machine struct {
	id      uint64
	disk    *memdisk.Disk
	archive *archive.Archive
	// store is nil while the machine is down.
	store  *Store
	paused bool
	inbox  []func()
	// unreached holds the keepers to which its messages are lost.
	unreached []uint64
	// readsHang stops only its answers to fetches.
	readsHang bool
}

func newCluster(t *testing.T, size int) *cluster {
	c := &cluster{t: t, rand: rand.New(rand.NewPCG(1, 2)), saved: map[Digest][]byte{}}
	for range size {
		c.keepers.Roster = append(c.keepers.Roster, c.add().id)
	}
	return c
}

func (c *cluster) add() *machine {
	m := &machine{id: uint64(len(c.machines) + 1), disk: memdisk.New()}
	c.machines = append(c.machines, m)
	c.keepers.Listings = append(c.keepers.Listings, &pb.Keeper{Id: m.id, Key: signerOf(m.id).Public()})
	c.start(m)
	return m
}

func (c *cluster) start(m *machine) {
	m.archive, m.inbox = must(archive.Open(must(m.disk.Sub("archive")))), nil
	m.store = must(Open(Config{
		ID: m.id, Dir: must(m.disk.Sub("openings")), Archive: m.archive, Wake: func() {}, FirstNonce: c.rand.Uint64(),
		Signer: signerOf(m.id), VerifyOpenings: verifyOpenings,
		Send: func(id uint64, data []byte, _ bool) bool {
			to := c.machines[id-1]
			if to.store != nil && c.rand.Float64() >= c.loss && !slices.Contains(m.unreached, id) {
				to.inbox = append(to.inbox, func() { to.store.Deliver(m.id, slices.Clone(data)) })
			}
			return to.store != nil
		},
	}))
	m.store.Logged(epoch, c.logged)
}

// until runs the cluster until something is true, and returns how long that took.
func (c *cluster) until(what string, done func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for ; !done(); c.now += hop {
		if c.now > start+time.Minute {
			c.t.Fatalf("it never happened that %s", what)
		}
		for _, m := range c.machines {
			if m.store != nil && !m.paused {
				c.step(m)
			}
		}
	}
	return c.now - start
}

func (c *cluster) step(m *machine) {
	inbox := m.inbox
	m.inbox = nil
	for _, deliver := range inbox {
		deliver()
	}
	if !m.readsHang {
		must(0, m.store.Read())
	}
	must(0, m.store.Write())
	m.store.Step(c.now, c.keepers, roundGap)
}

func (c *cluster) wait(d time.Duration) {
	end := c.now + d
	c.until("time passed", func() bool { return c.now >= end })
}

// begin starts to save a new proof at a keeper. It is logged once it is saved.
func (c *cluster) begin(at *machine, size int) {
	proof := make([]byte, size)
	for i := range min(size, 64) {
		proof[i] = byte(c.rand.Uint32())
	}
	digest := sha256.Sum256(proof)
	c.unsaved++
	at.store.Save(epoch, digest, proof, func(err error) {
		c.unsaved--
		if err != nil {
			c.refusals = append(c.refusals, err)
			return
		}
		c.saved[digest], c.logged = proof, append(c.logged, digest)
		for _, m := range c.machines {
			if m.store != nil {
				m.store.Logged(epoch, []Digest{digest})
			}
		}
	})
}

func (c *cluster) finish() time.Duration {
	c.t.Helper()
	return c.until("all saves ended", func() bool { return c.unsaved == 0 })
}

// save saves proofs in bursts, at each of some keepers in turn.
func (c *cluster) save(count int, at ...*machine) {
	c.t.Helper()
	for i := range count {
		c.begin(at[i%len(at)], 1000)
		if c.rand.IntN(8) == 0 {
			c.wait(hop)
		}
	}
	c.finish()
}

// holds counts the saved proofs that a machine can read from its own files.
func (c *cluster) holds(m *machine) (count int) {
	for digest := range c.saved {
		if c.has(m, digest) {
			count++
		}
	}
	return count
}

func (c *cluster) has(m *machine, digest Digest) bool {
	_, found := m.store.files.read(epoch, digest)
	return found
}

// cutPower restarts all machines with nothing that was not synced.
func (c *cluster) cutPower(rng *rand.Rand) {
	for _, m := range c.machines {
		m.disk.Crash(rng)
		c.start(m)
		must(0, m.store.Read())
	}
	c.unsaved = 0
}

func (c *cluster) expectCopies(least, most int) {
	c.t.Helper()
	for digest := range c.saved {
		copies := 0
		for _, id := range c.keepers.Roster {
			if c.has(c.machines[id-1], digest) {
				copies++
			}
		}
		if copies < least || copies > most {
			c.t.Fatalf("a proof has %d copies, want %d to %d", copies, least, most)
		}
	}
}

func (c *cluster) refill(m *machine) {
	c.t.Helper()
	m.store.Refill(epoch)
	c.until("the refill ended", func() bool { return m.store.Progress() == Progress{} })
}

// tryArchive reports whether the machine has the epoch's proofs in its archive, after a try at that.
func (m *machine) tryArchive() bool {
	must(0, m.store.Archive(epoch))
	return must(m.archive.Exists(archive.File{Epoch: epoch, Part: archive.Proofs}))
}

// gather archives the epoch's proofs on a machine, checks them, and drops its other copies.
func (c *cluster) gather(m *machine) {
	c.t.Helper()
	m.store.Gather(epoch, c.logged)
	c.until("the proofs were archived", m.tryArchive)
	m.store.Forget(epoch, epoch)
	c.wait(hop)
	table := must(m.archive.Table(archive.File{Epoch: epoch, Part: archive.Proofs}))
	defer table.Close()
	for row, err := range table.Scan(nil) {
		if !slices.Equal(must(row, err).Value, c.saved[Digest(row.Key)]) {
			c.t.Fatalf("keeper %d archived a wrong proof", m.id)
		}
	}
	if left := must(must(m.disk.Sub("openings")).List()); table.Len() != uint64(len(c.saved)) || len(left) > 0 {
		c.t.Fatalf("keeper %d archived %d of %d proofs, and keeps %v", m.id, table.Len(), len(c.saved), left)
	}
}
