package proofs

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/peer"
	"kestrelgrid.example/assay/internal/pki"
)

// startStores runs stores as keepers do: on the machine's disk, over TLS on loopback.
func startStores(tb testing.TB, size int) (stores []*Store) {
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
		cert, key, err := authority.Issue(id, nil)
		identity := must(pki.LoadIdentity(authority.CertPEM, cert, must(key, err)))
		transport = peer.New(peer.Config{Identity: identity, DeliverProofs: store.Deliver})
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		addresses[id], stores, transports = listener.Addr().String(), append(stores, store), append(transports, transport)
		running.Go(func() { must(0, transport.Serve(ctx, listener)) })
		running.Go(func() { must(0, store.Run(ctx)) })
		running.Go(func() {
			for start := time.Now(); ctx.Err() == nil; {
				select {
				case <-woken:
				case <-time.After(store.Step(time.Since(start), keepers)):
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
	proof := make([]byte, size)
	for _, store := range stores {
		saving.Go(func() {
			window := make(chan struct{}, underWay)
			for range count / len(stores) {
				var digest Digest
				binary.BigEndian.PutUint64(digest[:], rand.Uint64())
				window <- struct{}{}
				saving.Add(1)
				store.Save(epoch, digest, proof, func(err error) {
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

func TestStoresSaveOverTheKeepersConnections(t *testing.T) {
	stores := startStores(t, 3)
	saveAll(t, stores, 3000, 1000, 100)
	copies := 0
	for _, store := range stores {
		store.files.mu.RLock()
		copies += len(store.files.epochs[epoch].index)
		store.files.mu.RUnlock()
	}
	if copies < 2*3000 {
		t.Errorf("3,000 proofs have %d copies", copies)
	}
}

// BenchmarkBurst saves one epoch's proofs on five keepers that share a disk.
func BenchmarkBurst(b *testing.B) {
	for _, burst := range []struct{ count, size int }{{100_000, 7 << 10}, {50_000, 15 << 10}} {
		b.Run(fmt.Sprint(burst.count, "x", burst.size), func(b *testing.B) {
			stores := startStores(b, 5)
			saveAll(b, stores, len(stores), burst.size, 1)
			for b.Loop() {
				saveAll(b, stores, burst.count, burst.size, 2000)
			}
		})
	}
}

// BenchmarkLoneProof saves one proof at a time.
func BenchmarkLoneProof(b *testing.B) {
	stores := startStores(b, 5)
	saveAll(b, stores, len(stores), 7<<10, 1)
	for b.Loop() {
		saveAll(b, stores[:1], 1, 7<<10, 1)
	}
}
