package sim

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	maxKeepers = 7
	// startMs is true time, in Unix milliseconds, when a schedule starts.
	startMs = 1_800_000_000_000
	phase   = 4 * time.Second
	// clockSlackMs is how far a right clock may be from true time.
	clockSlackMs = 20
)

// charter is what is fixed when a network is founded.
type charter struct {
	network      *pb.Network
	id           []byte
	genesis      *pb.Checkpoint
	founders     []uint64
	verifier     ledger.Verifier
	keepOpenings uint64
	// size, if set, is the number of founders.
	size uint64
	// jobTime is the longest that a keeper takes over a job. Slow keepers call second committees.
	jobTime time.Duration
}

func (w *world) trueMs() int64 { return startMs + w.now.Milliseconds() }

// addition adds hosts to a network that is being founded, and returns their accounts and classes.
type addition func(*world, *pb.Params) ([]*pb.Account, []*pb.Class)

// found draws a network and starts its keepers and clients.
func (w *world) found(window time.Duration, additions []addition) (err error) {
	for id := range cmp.Or(w.size, pick[uint64](w, 1, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5, 5, 7)) {
		w.founders = append(w.founders, id+1)
	}
	params := protocol.DefaultParams()
	params.Cost, params.MinScore = 1, 128
	params.Fee = protocol.DefaultFee(params)
	params.WorkMs, params.ValidationMs, params.EscalationMs = window.Milliseconds(), window.Milliseconds(), window.Milliseconds()
	roster := newRoster(1, w.founders)
	accounts := w.populate()
	var classes []*pb.Class
	for _, add := range additions {
		moreAccounts, moreClasses := add(w, params)
		accounts, classes = append(accounts, moreAccounts...), append(classes, moreClasses...)
	}
	shadow := w.launch.found(params, accounts)
	if w.genesis, err = ledger.Genesis(params, roster, accounts, 0, classes...); err != nil {
		return err
	}
	w.genesis.Shadow = shadow
	w.planRollout()
	w.operator = operator{key: ledgertest.Key("operator"), members: w.founders, smallest: len(w.founders)}
	w.network = &pb.Network{
		Version: protocol.Version, Name: "sim", Keepers: roster.GetKeepers(),
		OperatorKey: w.operator.key.Public().(ed25519.PublicKey), GenesisHash: protocol.CheckpointHash(w.genesis),
	}
	w.id, w.verifier = protocol.NetworkID(w.network), ledger.NewVerifier(w.network)
	w.keepOpenings = pick[uint64](w, 1, 10, 10)
	w.jobTime = pick(w, 20*time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)
	if w.auditor, err = newAuditor(w); err != nil {
		return err
	}
	w.net.delay = pick(w, 200*time.Microsecond, time.Millisecond, 10*time.Millisecond, 75*time.Millisecond)
	for id := range uint64(maxKeepers) {
		k, err := w.newKeeper(id + 1)
		if err != nil {
			return err
		}
		w.keepers = append(w.keepers, k)
		w.after(w.between(0, 100*time.Millisecond), k.start)
	}
	for _, h := range w.hosts {
		w.every(max(pollInterval, window/mostPollsAWindow), h.poll)
	}
	w.every(readInterval, w.read)
	w.every(pollInterval, w.operate)
	w.startBackup()
	w.note("founded", len(w.founders), "keepers, delay", w.net.delay)
	return nil
}

func newRoster(generation uint64, ids []uint64) *pb.Roster {
	roster := ledgertest.Roster(generation, len(ids))
	all := ledgertest.Roster(generation, maxKeepers).GetKeepers()
	for i, id := range ids {
		roster.Keepers[i] = all[id-1]
	}
	return roster
}

// sign stands in for threshold BLS, as ledgertest.Combine does. Its pairings
// would cost more than all the rest of a schedule.
func sign(*pb.Roster, []byte) ([]byte, error) { return []byte("share"), nil }
