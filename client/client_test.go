package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

func claim(t *testing.T, c *Client) error {
	_, err := c.PostClaim(t.Context(), new(pb.PostClaimRequest))
	return err
}

func TestCallLeavesAKeeperThatIsLostAndStaysAway(t *testing.T) {
	for name, lose := range map[string]func(*mock){
		"dead":    (*mock).stop,
		"paused":  func(m *mock) { m.paused.Store(true) },
		"cut off": func(m *mock) { m.cutOff.Store(true) },
		"behind and holding the call": func(m *mock) {
			m.behind.Store(true)
			m.onClaim = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		},
		"cut off and holding the call": func(m *mock) {
			m.cutOff.Store(true)
			m.onClaim = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 3)
				var tried []uint64
				c, preferred := newClient(t, network, mocks, Options{Observe: func(a Attempt) { tried = append(tried, a.Keeper) }})
				lose(preferred[0])
				err := errors.Join(claim(t, c), claim(t, c))
				if want := []uint64{preferred[0].id, preferred[1].id, preferred[1].id}; err != nil || !slices.Equal(tried, want) {
					t.Errorf("tried keepers %v, want %v: %v", tried, want, err)
				}
			})
		})
	}
}

func TestClientsSpreadEvenlyOverTheKeepersThatAreUp(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, _ := newClient(t, network, mocks, Options{})
		lost := c.cluster.members.Load().find(1)
		load := map[uint64]int{}
		for i := range 4000 {
			route := c.Share(Options{Spread: fmt.Append(nil, i)}).route
			route.fault(lost)
			load[route.current().id]++
		}
		for id := uint64(2); id <= 5; id++ {
			if load[id] < 900 || load[id] > 1100 {
				t.Errorf("clients by keeper: %v", load)
			}
		}
	})
}

func TestFinalRefusalIsTypedAndNotRepeated(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].onClaim = func(context.Context) error {
			return refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNFUNDED, Message: "no funds"})
		}
		err := claim(t, c)
		if pb.ReasonOf(err) != pb.Reason_REASON_UNFUNDED || err.Error() != "no funds" || Retryable(err) || preferred[1].claims.Load() > 0 {
			t.Errorf("got %v", err)
		}
	})
}

func TestNetworkWithoutAQuorumIsUnavailableOncePatienceEnds(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, _ := newClient(t, network, mocks, Options{Patience: 100 * time.Millisecond})
		mocks[0].cutOff.Store(true)
		mocks[1].stop()
		if err := claim(t, c); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE || mocks[0].claims.Load() == 0 {
			t.Errorf("got %v", err)
		}
		before := mocks[0].claims.Load()
		if err := claim(t, c.At(1)); !Retryable(err) || mocks[0].claims.Load() != before+1 {
			t.Errorf("a client of one keeper made %d attempts: %v", mocks[0].claims.Load()-before, err)
		}
	})
}

func TestServerWithoutTheListedKeyGetsNoRequestWhateverItsAuthority(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		network.Keepers[0].Key = pkitest.KeyOf(1)
		c, _ := newClient(t, network, mocks, Options{})
		if err := claim(t, c.At(1)); err == nil || mocks[0].claims.Load() > 0 {
			t.Errorf("a keeper gave %v", err)
		}

		network, mocks = startRelays(t, 1)
		relay := network.GetRelays().GetRelays()[0]
		c, _ = newClient(t, network, mocks, Options{})
		if _, err := c.ProbeRelay(t.Context(), relay); err != nil {
			t.Fatal(err)
		}
		relay.TlsKeyHash[0]++
		if _, err := c.ProbeRelay(t.Context(), relay); err == nil {
			t.Error("a relay with another key was called")
		}
	})
}

func TestReceiptThatProvesNothingIsNotReturned(t *testing.T) {
	for name, spoil := range map[string]func(*mock, *pb.Receipt){
		"changed fate":   func(_ *mock, r *pb.Receipt) { r.Fates[0] = pb.Fate_FATE_LATE },
		"unknown keeper": func(m *mock, r *pb.Receipt) { m.signer.Receipt(9, r) },
		"other ballot":   func(m *mock, r *pb.Receipt) { r.BallotHash[0]++; m.signer.Receipt(m.id, r) },
		"no fates":       func(m *mock, r *pb.Receipt) { r.Fates = nil; m.signer.Receipt(m.id, r) },
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startMocks(t, 2)
				c, preferred := newClient(t, network, mocks, Options{})
				preferred[0].onReceipt = func(r *pb.Receipt) { spoil(preferred[0], r) }
				response, err := c.PostBallot(t.Context(), &pb.PostBallotRequest{Ballot: &pb.Ballot{Votes: make([]byte, vote.Size)}})
				if err != nil || response.GetReceipt().GetKeeper() != preferred[1].id {
					t.Errorf("got %v, %v", response, err)
				}
			})
		})
	}
}

func TestFactsResumeInTheMiddleOf14000WithNoGap(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[1].cutOff.Store(true)
		next := uint64(7)
		for fact, err := range c.Facts(t.Context(), next) {
			if err != nil || fact.GetSeq() != next {
				t.Fatalf("want fact %d, got %v, %v", next, fact, err)
			}
			if next++; next == mockFacts {
				return
			}
		}
		t.Errorf("the stream ended at %d", next)
	})
}

func TestExportGoesOnFromAnotherKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].cutOff.Store(true)
		var got []uint64
		for item, err := range c.Export(t.Context(), 1) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, item.GetEntry().GetIndex())
		}
		if !slices.Equal(got, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
			t.Errorf("got entries %v", got)
		}
	})
}

func TestHostsYieldsEveryPage(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		var names []string
		for record, err := range c.Hosts(t.Context(), 1) {
			if err != nil {
				t.Fatal(err)
			}
			names = append(names, record.GetName())
		}
		if !slices.Equal(names, []string{"", "b", "c"}) {
			t.Errorf("got %q", names)
		}
	})
}

func TestHostsOfTheOpenEpochAreAllOfOneEpoch(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		var epochs []uint64
		for record, err := range c.Hosts(t.Context(), 0) {
			epochs = append(epochs, must[*pb.HostRecord](t)(record, err).GetEpoch())
		}
		if !slices.Equal(epochs, []uint64{1, 1, 1}) {
			t.Errorf("the pages are of epochs %v", epochs)
		}
	})
}

func TestManyCallsShareFewConnections(t *testing.T) {
	const calls = 600 // a mock allows 250 a connection
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		var arrived, group sync.WaitGroup
		arrived.Add(calls)
		var once atomic.Int32
		mocks[0].onClaim = func(context.Context) error {
			if once.Add(1) <= calls {
				arrived.Done()
			}
			arrived.Wait()
			return nil
		}
		for range calls {
			group.Go(func() {
				if err := claim(t, c.Share(Options{})); err != nil {
					t.Error(err)
				}
			})
		}
		if group.Wait(); mocks[0].dials.Load() > calls/10 {
			t.Errorf("%d calls at once made %d connections", calls, mocks[0].dials.Load())
		}
	})
}

func TestUnknownCallIsAFinalError(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		attempts := 0
		c, _ := newClient(t, network, mocks, Options{Observe: func(Attempt) { attempts++ }})
		_, err := c.GetEpoch(t.Context(), new(pb.GetEpochRequest))
		if pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED || attempts != secondOpinion {
			t.Errorf("after %d attempts: %v", attempts, err)
		}
	})
}

func TestExportFindsTheKeeperThatHoldsTheOpenings(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 4)
		c, preferred := newClient(t, network, mocks, Options{})
		preferred[0].pruned, preferred[2].pruned = true, true
		preferred[1].stop()
		if items, err := countExport(t, c); items != 10 || err != nil {
			t.Errorf("got %d items: %v", items, err)
		}
		preferred[3].pruned = true
		_, err := countExport(t, c)
		if pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND || !strings.Contains(err.Error(), preferred[1].address()) {
			t.Errorf("with the openings on no keeper that is up: %v", err)
		}
	})
}

func TestAnExportGetsPastAllKeepersThatHang(t *testing.T) {
	virtual(t, func(t *testing.T) {
		for _, hung := range []int{3, 4, 5} {
			network, mocks := startMocks(t, 5)
			_, preferred := newClient(t, network, mocks, Options{})
			c, _ := newClient(t, network, mocks, Options{Patience: time.Second, Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
				if slices.ContainsFunc(preferred[:hung], func(m *mock) bool { return m.address() == address }) {
					silent, _ := net.Pipe() // the port of a paused process still accepts
					return silent, nil
				}
				return dialMocks(mocks)(ctx, kind, address)
			}})
			if items, err := countExport(t, c); (items == 10) != (hung < 5) || Retryable(err) != (hung == 5) {
				t.Errorf("with %d hung, the export has %d items (%v)", hung, items, err)
			}
		}
	})
}

func countExport(t *testing.T, c *Client) (items int, _ error) {
	for _, err := range c.Export(t.Context(), 1) {
		if err != nil {
			return items, err
		}
		items++
	}
	return items, nil
}

func TestAReaderThatCancelsAnExportAndStopsGetsNothingMore(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		items := 0
		c.Export(ctx, 1)(func(*pb.ExportResponse, error) bool {
			items++
			cancel()
			time.Sleep(time.Minute)
			return false
		})
		if items != 1 {
			t.Errorf("it got %d items", items)
		}
	})
}
