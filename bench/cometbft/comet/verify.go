package comet

import (
	"bytes"
	"fmt"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxChecks bounds the checks that are remembered. One that is forgotten is made again.
const maxChecks = 1 << 14

// verifier checks each transaction's signature once, from the moment that it is
// first seen. The ledger checks the batch inside, as it does under Raft.
type verifier struct {
	network *pb.Network
	id      []byte

	mu     sync.Mutex
	checks map[string]*check // by signature
}

// check is the outcome for one transaction. Result waits for it.
type check struct {
	tx     tx
	result func() error
}

func newVerifier(network *pb.Network) *verifier {
	return &verifier{network: network, id: protocol.NetworkID(network), checks: map[string]*check{}}
}

// own notes a transaction of this keeper's, which needs no check.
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
	return protocol.CheckKeeperSignature(keeper.GetKey(), t.hash(v.id), t.signature())
}
