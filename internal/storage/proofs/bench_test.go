package proofs

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// slowListener holds all its connections together to a link's speed.
type slowListener struct {
	net.Listener
	link *rate.Limiter
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.link}, err
}

type slowConn struct {
	net.Conn
	link *rate.Limiter
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.link.Burst())])
	time.Sleep(c.link.ReserveN(time.Now(), n).Delay())
	return n, err
}

// startStores runs stores as keepers do: on the machine's disk, over TLS on loopback.
func startStores(tb testing.TB, size int, bytesASecond rate.Limit) (stores []*Store) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var keepers Keepers
	var transports []*peer.Transport
	authority, addresses := must(pki.NewAuthority("test")), map[uint64]string{}
	for id := range uint64(size) {
		keepers.Roster = append(keepers.Roster, id+1)
	}
	for _, id := range keepers.Roster {
		var transport *peer.Transport
		woken := make(chan struct{}, 1)
		store := must(Open(Config{
			ID: id, Dir: must(disk.OS(tb.TempDir())), FirstNonce: rand.Uint64(),
			Send: func(to uint64, data []byte, urgent bool) bool { return transport.SendProofs(to, data, urgent) },
			Wake: func() {
				select {
				case woken <- struct{}{}:
				default:
				}
			},
		}))
		identity := pkitest.Identity(authority, id, pkitest.SigningKey(id))
		transport = peer.New(peer.Config{Identity: identity, KeyOf: pkitest.KeyOf, DeliverProofs: store.Deliver})
		listener := slowListener{must(net.Listen("tcp", "127.0.0.1:0")), rate.NewLimiter(bytesASecond, 1<<20)}
		addresses[id], stores, transports = listener.Addr().String(), append(stores, store), append(transports, transport)
		running.Go(func() { must(0, transport.Serve(ctx, listener)) })
		running.Go(func() { must(0, store.Run(ctx)) })
		running.Go(func() {
			for start := time.Now(); ctx.Err() == nil; {
				select {
				case <-woken:
				case <-time.After(store.Step(time.Since(start), keepers, roundGap)):
				}
			}
		})
	}
	for _, transport := range transports {
		transport.SetMembers(addresses)
	}
	tb.Cleanup(func() {
		cancel()
		running.Wait()
		for _, store := range stores {
			store.Close()
		}
	})
	return stores
}

// saveAll saves proofs at all stores, with at most so many under way at each.
func saveAll(tb testing.TB, stores []*Store, count, size, underWay int) {
	var saving sync.WaitGroup
	for _, store := range stores {
		saving.Go(func() {
			window := make(chan struct{}, underWay)
			for range count / len(stores) {
				proof := make([]byte, size)
				binary.BigEndian.PutUint64(proof, rand.Uint64())
				window <- struct{}{}
				saving.Add(1)
				store.Save(epoch, sha256.Sum256(proof), proof, func(err error) {
					if err != nil {
						tb.Error(err)
					}
					<-window
					saving.Done()
				})
			}
		})
	}
	saving.Wait()
}

func countCopies(stores []*Store) (copies int) {
	for _, store := range stores {
		store.files.mu.RLock()
		copies += len(store.files.epochs[epoch].index)
		store.files.mu.RUnlock()
	}
	return copies
}

func TestStoresSaveOverTheKeepersConnections(t *testing.T) {
	stores := startStores(t, 3, rate.Inf)
	saveAll(t, stores, 3000, 1000, 100)
	if copies := countCopies(stores); copies < 2*3000 {
		t.Errorf("3,000 proofs have %d copies", copies)
	}
}

// BenchmarkBurst saves one epoch's proofs on five keepers that share a disk.
func BenchmarkBurst(b *testing.B) {
	for _, burst := range []struct {
		name        string
		count, size int
		link        rate.Limit
	}{{"loopback", 100_000, 7 << 10, rate.Inf}, {"gigabit", 50_000, 15 << 10, 125e6}} {
		b.Run(burst.name, func(b *testing.B) {
			stores := startStores(b, 5, burst.link)
			saveAll(b, stores, len(stores), burst.size, 1)
			for b.Loop() {
				saveAll(b, stores, burst.count, burst.size, 2000)
			}
			b.ReportMetric(float64(countCopies(stores))/float64(b.N*burst.count), "copies")
		})
	}
}

// BenchmarkLoneProof saves one proof at a time.
func BenchmarkLoneProof(b *testing.B) {
	stores := startStores(b, 5, rate.Inf)
	saveAll(b, stores, len(stores), 7<<10, 1)
	for b.Loop() {
		saveAll(b, stores[:1], 1, 7<<10, 1)
	}
}
