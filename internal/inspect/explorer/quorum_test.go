package explorer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/mend/mendtest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAShownVerdictOutlastsTheQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const page = "/epochs/1/hosts/host-0"
	s := newSite(t, keepertest.Options{Keepers: 3})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the keepers' checks are in", func() bool { return s.Epoch().GetCounts().GetPassed() == 3 })
	s.Until("the verdict is shown", func() bool { return strings.Contains(textOf(s.fetch(page)), "128 valid") })
	_, survivor := s.loseQuorum()
	s.expect(page, http.StatusOK, "No quorum", "✓ passed")
	s.expect("/", http.StatusServiceUnavailable, "No quorum", "Epoch 1", "3 passed")
	s.Stop(survivor)
	s.expect("/epochs/1", http.StatusServiceUnavailable, "No quorum", "Epoch 1", "3 passed")
	s.expectHeld(page, http.StatusOK, "✓ passed", "128 valid")
}

func TestAFinalOutcomeOpensByIndexAndBeforeItsVerdictWithoutAQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const page = "/epochs/1/hosts/host-0"
	s := newSite(t, keepertest.Options{Keepers: 3})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	// With no vote on it, keepers run its samples after the midpoint.
	s.voteAllBut(e, s.Hosts[0], s.Hosts...)
	s.RunPast(e.GetMidpoint())
	s.Until("it is accepted", func() bool { return strings.Contains(textOf(s.fetch(page)), "verdict to come") })
	s.Until("all outcomes are read", func() bool { return strings.Contains(textOf(s.fetch("/")), " 4 accepted") })
	accepted, passed := s.record(1, s.Hosts[0]).GetClaim().GetIndex(), s.record(1, s.Hosts[1]).GetClaim().GetIndex()
	s.loseQuorum()
	s.expect(fmt.Sprint("/epochs/1/claims/", passed), http.StatusOK, "No quorum", "✓ passed", fmt.Sprintf("%x", s.Hosts[1].Public()))
	for _, path := range []string{page, fmt.Sprint("/epochs/1/claims/", accepted), fmt.Sprintf("/epochs/1/hosts/%x", s.Hosts[0].Public())} {
		s.expect(path, http.StatusOK, "No quorum", "✓ accepted, verdict not known", fmt.Sprintf("%x", s.Hosts[0].Public()))
	}
	s.expect("/epochs/1/claims/4", http.StatusServiceUnavailable)
}

// freezer lets connections to some addresses hang, as those of a paused process do.
type freezer struct{ frozen sync.Map }

type frozenConn struct {
	net.Conn
	hangs  func() bool
	closed chan struct{}
	close  func()
}

func (c frozenConn) Write(data []byte) (int, error) {
	if c.hangs() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c frozenConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.hangs() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return n, err
}

func (c frozenConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func (f *freezer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	hangs := func() bool {
		_, frozen := f.frozen.Load(address)
		return frozen
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil && hangs() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return frozenConn{conn, hangs, closed, sync.OnceFunc(func() { close(closed) })}, nil
}

func TestSettledPagesOpenWhileMostKeepersHang(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s, f := newSite(t, keepertest.Options{Keepers: 5}), new(freezer)
	s.Play()
	s.Until("all keepers have the epoch", func() bool {
		return !slices.ContainsFunc(s.Client.Keepers(), func(k *pb.Keeper) bool { return s.Status(k.GetId()).GetEpoch().GetNumber() < 2 })
	})
	c, err := client.New(s.Network, client.Options{Dial: f.dial})
	s.must(c, err)
	defer c.Close()
	s.x = New(t.Context(), c)
	s.expect("/epochs", http.StatusOK, "Epoch 1")
	// The keeper that the explorer reads from is among those that hang.
	home := s.x.record.head().status.GetKeeper()
	for _, k := range c.Keepers() {
		if (k.GetId()+5-home)%5 < 3 {
			f.frozen.Store(k.GetAddress(), true)
			s.Stop(k.GetId())
		}
	}
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "128 valid")
	s.expect("/epochs", http.StatusOK, "No quorum", "Epoch 1 4 4")
	s.expect("/epochs/1", http.StatusOK, "4 passed")
	s.expect(fmt.Sprintf("/hosts/%x", s.Hosts[0].Public()), http.StatusOK, "Epoch 1 ✓ passed")
	s.expect("/search?q=host-0", http.StatusOK, "1 to 1 of 1")
}

// choice returns the address of the keeper that a client with these options asks, if one address is down.
func (s *site) choice(options client.Options, down string) string {
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == down {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c, err := client.New(s.Network, options)
	s.must(c, err)
	defer c.Close()
	status, err := c.GetStatus(s.t.Context(), new(pb.GetStatusRequest))
	s.must(status, err)
	return protocol.FindKeeper(c.Keepers(), status.GetKeeper()).GetAddress()
}

func TestTheOpenEpochIsShownWhileTwoOfFiveKeepersHang(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s, f := newSite(t, keepertest.Options{Keepers: 5}), new(freezer)
	options := client.Options{Patience: patience, Spread: []byte("explorer"), Dial: f.dial}
	first := s.choice(options, "")
	second := s.choice(options, first)
	c, err := client.New(s.Network, options)
	s.must(c, err)
	defer c.Close()
	s.x = New(t.Context(), c)
	s.x.record.client = c
	s.expect("/", http.StatusOK, "Epoch 1")
	// Its own keeper hangs, and so does the one that it would move to.
	f.frozen.Store(first, true)
	f.frozen.Store(second, true)
	s.expect("/", http.StatusOK, "Epoch 1")
	s.expect("/hosts/host-0", http.StatusOK, "held in all")
}

func TestVerdictsOutlastOtherEpochsAndASurveyThatHangs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	for range keptEpochs {
		s.Play()
	}
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	hosts, surveys := fmt.Sprintf("/epochs/%d/hosts", e.GetNumber()), &s.x.record.surveys
	s.Until("the keepers' checks are in", func() bool { return s.Epoch().GetCounts().GetPassed() == 3 })
	s.Until("the verdict is shown", func() bool { return strings.Contains(textOf(s.fetch(hosts)), "host-0 ✓ passed") })
	s.loseQuorum()
	for number := range keptEpochs {
		s.expect(fmt.Sprint("/epochs/", number+1), http.StatusOK, "4 passed")
	}
	// No survey ends from here on.
	surveys.mu.Lock()
	defer surveys.mu.Unlock()
	s.expectHeld(hosts+"/host-0", http.StatusOK, "✓ passed")
	s.expectHeld(hosts+"?q=host-2", http.StatusServiceUnavailable, "host-2 ✓ passed")
}

// siteWithALiar has five keepers, of which the first has forged the verdicts of epoch 1.
func siteWithALiar(t *testing.T) *site {
	s := newSite(t, keepertest.Options{Keepers: 5})
	for range 3 {
		s.Play()
	}
	for item, err := range s.Client.PatientlyAt(1).Export(t.Context(), 3) { // which waits for its archive
		s.must(item, err)
	}
	s.Stop(1)
	archive, err := s.Disk(1).Sub(setup.ArchiveFolder)
	s.must(archive, err)
	s.must(nil, mendtest.Verdicts.Apply(archive, 1))
	s.Start(1)
	return s
}

func TestASilentKeeperLeavesNoPageOnOneKeepersWord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := siteWithALiar(t)
	s.Stop(5)
	s.Until("the liar is level with the leader", func() bool {
		liar := s.Answer(1)
		return liar.GetReady() && liar.GetApplied() >= s.Leader().GetApplied()
	})
	request := &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}
	lie, err := s.Client.PatientlyAt(1).GetVerdict(t.Context(), request)
	s.must(lie, err)
	for range 8 {
		r := newRecord(t.Context(), s.Client)
		r.client = s.Client.Share(client.Options{Patience: time.Minute})
		r.chooseSource()
		said, err := call(t.Context(), r, (*client.Client).GetVerdict, request)
		if err != nil || said.GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_PASSED {
			t.Fatalf("the explorer has %v (%v)", said.GetVerdict().GetOutcome(), err)
		}
	}
}

func TestWithoutAQuorumTheExplorerShowsNoWordThatAnotherKeeperGainsays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := siteWithALiar(t)
	request := &pb.GetVerdictRequest{Epoch: 1, Host: "host-0"}
	for id := range uint64(2) {
		s.must(s.Client.PatientlyAt(id+1).GetVerdict(t.Context(), request))
	}
	for id := range uint64(3) {
		s.Stop(id + 3)
	}
	r := newRecord(t.Context(), s.Client)
	// The liar says that it has more of the record than keeper 2. No other survey ends.
	r.source.Store(newSource(sourceFor(&pb.NetworkStatus{Keepers: []*pb.NetworkStatus_Report{
		{Keeper: 2, Status: &pb.GetStatusResponse{Applied: 1}}, {Keeper: 1, Status: &pb.GetStatusResponse{Applied: 2}},
	}})))
	r.surveys.mu.Lock()
	defer r.surveys.mu.Unlock()
	said, err := call(t.Context(), r, (*client.Client).GetVerdict, request)
	outcome := said.GetVerdict().GetOutcome()
	if err == nil && outcome != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("keeper 2 says that the claim passed, and the explorer has %v", outcome)
	}
	// Both agree on the summary, so the verdicts are read.
	e, err := r.settledEpoch(t.Context(), 1)
	s.must(e, err)
	facts, _ := r.facts(t.Context(), e)
	if slices.ContainsFunc(facts, func(f fact) bool { return !protocol.Accepted(f.Outcome) }) {
		t.Errorf("keeper 2 says that all claims passed, and the explorer has %v", facts)
	}
	e, err = r.settledEpoch(t.Context(), 2)
	s.must(e, err)
	if facts, err = r.facts(t.Context(), e); len(facts) == 0 {
		t.Errorf("both keepers agree on epoch 2, and the explorer has %v", err)
	}
}

func TestWithoutAQuorumOneFalseStatusDoesNotMoveTheOpenEpoch(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 6})
	s.Play()
	for id := range uint64(3) {
		s.Stop(id + 4)
	}
	s.Until("no keeper serves", func() bool {
		return !slices.ContainsFunc([]uint64{1, 2, 3}, func(id uint64) bool { return client.Serves(s.Answer(id)) })
	})
	r := newRecord(t.Context(), s.Client)
	r.client = s.Client.Share(client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if status, _ := a.Response.(*pb.GetStatusResponse); status.GetKeeper() == 1 {
			status.Applied, status.Epoch.Number = 1_000_000, 1_000_000
		}
	}})
	s.Until("the explorer holds an open epoch", func() bool {
		r.chooseSource()
		r.readHead()
		return r.heldHead.Load().open != nil
	})
	if open, settled := r.heldHead.Load().open.GetNumber(), r.settled.Load(); open != 2 || settled != 1 {
		t.Errorf("it has epoch %d open, and %d settled", open, settled)
	}
}

func TestOneFalseStatusSpoilsNoPageBesideAQuorum(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.x.record.client = s.Client.Share(client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if status, _ := a.Response.(*pb.GetStatusResponse); status.GetEpoch() != nil {
			status.Epoch.Number = 1_000_000
		}
	}})
	s.expect("/", http.StatusOK, "Epoch 2")
	s.expect("/epochs", http.StatusOK, "Epoch 1 4 4")
	s.expect("/books", http.StatusOK)
}
