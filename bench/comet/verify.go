package comet

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxChecks bounds the checks that are remembered. One that is forgotten is made again.
const maxChecks = 1 << 14

// verifier checks each transaction once, on all cores, from the moment that it
// is first seen. The checks therefore overlap gossip and voting.
type verifier struct {
	network *pb.Network
	id      []byte
	// trust leaves out the checks of hosts' commands; see App.TrustKeepers.
	trust bool

	mu     sync.Mutex
	checks map[string]*check // by signature
}

// check is the outcome for one transaction. Result waits for it.
type check struct {
	tx     tx
	result func() error
}

func newVerifier(network *pb.Network, trust bool) *verifier {
	return &verifier{network: network, id: protocol.NetworkID(network), trust: trust, checks: map[string]*check{}}
}

// own notes a transaction of this keeper's, whose commands it verified when they were posted.
func (v *verifier) own(t tx) { v.remember(t, func() error { return nil }) }

// begin starts the check of a transaction, unless it has been started.
func (v *verifier) begin(t tx) *check {
	c, isNew := v.remember(t, sync.OnceValue(func() error { return v.verify(t) }))
	if isNew {
		go func() { _ = c.result() }()
	}
	return c
}

func (v *verifier) remember(t tx, result func() error) (c *check, isNew bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if c = v.checks[string(t.signature())]; c != nil && bytes.Equal(c.tx, t) {
		return c, false
	}
	if len(v.checks) >= maxChecks {
		clear(v.checks)
	}
	c = &check{t, result}
	v.checks[string(t.signature())] = c
	return c, true
}

func (v *verifier) forget(t tx) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.checks, string(t.signature()))
}

// verify needs no state, so every validator comes to the same result.
func (v *verifier) verify(t tx) error {
	keeper := protocol.FindKeeper(v.network.GetKeepers(), t.keeper())
	if keeper == nil {
		return fmt.Errorf("the network has no keeper %d", t.keeper())
	}
	if err := protocol.CheckSignature(keeper.GetKey(), t.hash(v.id), t.signature()); err != nil {
		return err
	}
	if t.format() == formatBarrier || v.trust {
		return nil
	}
	batch := new(pb.Batch)
	if err := proto.Unmarshal(t.payload(), batch); err != nil {
		return err
	}
	if batch.GetVersion() != protocol.Version || batch.GetKeeper() != t.keeper() {
		return fmt.Errorf("keeper %d signed a batch of keeper %d in version %d", t.keeper(), batch.GetKeeper(), batch.GetVersion())
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, command := range batch.GetCommands() {
		group.Go(func() error { return v.verifyCommand(t.keeper(), command) })
	}
	return group.Wait()
}

// verifyCommand also keeps one keeper from speaking for another, since rulings
// and shares have no signature but the transaction's.
func (v *verifier) verifyCommand(keeper uint64, command *pb.Command) error {
	ruling, share := command.GetRuling(), command.GetShare()
	if ruling != nil && ruling.GetKeeper() != keeper || share != nil && share.GetKeeper() != keeper {
		return fmt.Errorf("keeper %d signed another keeper's ruling or share", keeper)
	}
	_, err := ledger.Verify(v.network, command)
	return err
}
