package comet

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxChecks bounds the checks that are remembered. One that is forgotten is made again.
const maxChecks = 1 << 14

// signaturesAtOnce is how many commands one core takes. Their signatures cost about half as much together.
const signaturesAtOnce = 32

// verifier checks each transaction once, on all cores, from the moment that it
// is first seen. The checks therefore overlap gossip and voting.
type verifier struct {
	network  *pb.Network
	id       []byte
	commands ledger.Verifier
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
	return &verifier{
		network: network, id: protocol.NetworkID(network), commands: ledger.NewVerifier(network),
		trust: trust, checks: map[string]*check{},
	}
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
	for commands := range slices.Chunk(batch.GetCommands(), signaturesAtOnce) {
		group.Go(func() error { return v.verifyCommands(t.keeper(), commands) })
	}
	return group.Wait()
}

// verifyCommands checks all but openings' proofs, which are not in the log.
func (v *verifier) verifyCommands(keeper uint64, commands []*pb.Command) error {
	if err := errors.Join(v.commands.VerifyAllSigned(commands)...); err != nil {
		return err
	}
	for _, command := range commands {
		if author, named := authorOf(command); named && author != keeper {
			return fmt.Errorf("keeper %d signed a ruling, call or share of keeper %d", keeper, author)
		}
		if command.GetOrder() == nil {
			continue
		}
		if _, err := v.commands.Verify(command); err != nil {
			return err
		}
	}
	return nil
}

// authorOf returns the keeper that a command names, if it has no signature but the transaction's.
func authorOf(command *pb.Command) (keeper uint64, named bool) {
	switch kind := command.GetKind().(type) {
	case *pb.Command_Ruling:
		return kind.Ruling.GetKeeper(), true
	case *pb.Command_Call:
		return kind.Call.GetKeeper(), true
	case *pb.Command_Join:
		return kind.Join.GetKeeper(), true
	case *pb.Command_Backlog:
		return kind.Backlog.GetKeeper(), true
	case *pb.Command_Share:
		return kind.Share.GetKeeper(), true
	}
	return 0, false
}
