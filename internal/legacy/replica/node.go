package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const (
	heartbeatTicks = 2
	beatTicks      = 4
	liveTicks      = 20 // a keeper heard from within this many ticks is live
	// A keeper halts after this long without a write finishing, which bounds
	// the writes that can pile up.
	deadDiskTicks = 6000

	maxMessageBytes   = 1 << 20
	maxInflightCount  = 1024
	maxInflightBytes  = 32 << 20
	maxApplyingBytes  = 16 << 20
	maxUnappliedBytes = 256 << 20 // past this the leader drops proposals
)

// NodeConfig is what a Node needs.
type NodeConfig struct {
	ID uint64
	// Members are the keepers named outside the data folder. The log decides
	// who votes; these only serve a keeper whose disk may be old or empty.
	Members []uint64
	Keys    consensus.Keys
	Log     *wal.Log
	Clock   recordtime.Clock
	// ProofsStalled, if set, reports whether too few keepers answer for this one to store a proof. It must not block.
	ProofsStalled func() bool
	// LaterVoters, if set, gives those of a roster that the operator has signed and the Machine has yet to reach, or nil. It must not block.
	LaterVoters func() []uint64
	// Attestations are those that the last run stored, if any.
	Attestations []byte
	// Forkers are known to have signed two histories. OnFork, if set, is told of another, with the proof. It must not block.
	Forkers []uint64
	OnFork  func(keeper uint64, proof string)
	// Ended, if set, reports whether the Machine's state is the last that this log makes. It is called as the Machine is.
	Ended func() bool
	// Seed must differ at every start of every keeper.
	Seed   [32]byte
	Logger *slog.Logger
}

// Output is the work that a Node wants done.
type Output struct {
	// Messages are to be sent at once.
	Messages []Message
	// Writes go to Persist, in order, and then to Node.Written.
	Writes []Write
	// Batches are Run, in order, and then go to Node.Applied.
	Batches []Batch
	// Transfer, if any, is Run and then goes to Node.Transferred.
	Transfer *Transfer
	// Attested is set if Node.Attestations have changed, and are to be stored. Nothing waits for that.
	Attested bool
	// Reads up to ReadsFailed have failed, unless they are up to ReadsDone.
	// Neither number ever falls.
	ReadsDone, ReadsFailed uint64
}

// Node is one keeper's part of the replicated log, as a deterministic state
// machine. Its methods are inputs, and Output says what to do about them. It
// is not safe for concurrent use.
type Node struct {
	cfg  NodeConfig
	raft *raft.RawNode
	rand *rand.Rand
	out  Output
	err  error // why the node halted

	ticks int64
	self  *link
	links []*link // sorted by ID, self included; guard: links

	// What Raft last reported.
	hard   *pb.HardState
	role   raft.StateType
	leader uint64

	members []membership // since the last snapshot, oldest first
	// storedChange is the last committed change of members that the log held at the start.
	storedChange uint64
	// attestations has the latest of each other keeper, in the order in which they came.
	attestations []*attestation
	// attestedIndex is the last entry that this node has attested, and unattestedBytes have been applied since.
	attestedIndex   uint64
	unattestedBytes int
	// roster has the voters that the Machine wants, as far as it has applied.
	roster  []uint64
	applied uint64
	stamp   int64 // no earlier than any stamp in the log

	// refilled counts the bytes by which each keeper's ration has been refilled.
	refilled int64

	chain     chain
	following following
	// refusingTick is since when the node has refused stamps and taken none, from any leader, or zero.
	refusingTick int64
	// unforkedTick is when it last knew of no other history.
	unforkedTick int64
	lastSigned   struct{ statement, signature []byte }

	disk   consensus.DiskEnd
	writes writes

	election  election
	tenure    tenure
	relief    relief
	progress  progress
	reach     reach
	intake    intake
	filling   filling
	pleas     []plea // oldest first
	reads     reads
	snapshots snapshots
	ending    ending
	time      *recordtime.Time
	tripMs    int64 // roundTripMs at the last tick
}

// NewNode starts a node on a log, which is empty if the keeper is new or has
// lost its disk.
func NewNode(cfg NodeConfig) (n *Node, err error) {
	if !slices.Contains(cfg.Members, cfg.ID) {
		return nil, fmt.Errorf("keeper %d is not one of the keepers %v", cfg.ID, cfg.Members)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Ended == nil {
		cfg.Ended = func() bool { return false }
	}
	n = &Node{cfg: cfg, rand: rand.New(rand.NewChaCha8(cfg.Seed)), attestations: decodeAttestations(cfg.Attestations)}
	for _, id := range cfg.Members {
		n.link(id)
	}
	for _, id := range cfg.Forkers {
		n.link(id).reputation.signedTwoHistories = true
	}
	n.self = n.link(cfg.ID)
	n.self.incarnation = n.rand.Uint64() | 1
	if err := n.load(); err != nil {
		return nil, err
	}
	n.election = election{idle: electionTicks - hurryTicks}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:      cfg.ID,
		Storage: chainedLog{cfg.Log, &n.chain},
		Applied: n.members[0].index, // the log may keep entries from before its snapshot; guard: skip-applied
		Logger:  raftLogger{},
		// Raft's clock runs only on a leader, where it sends heartbeats and
		// times a handover. Elections are timed in election.go.
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              electionTicks,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes,
	})
	return n, err
}

func (n *Node) load() error {
	log := n.cfg.Log
	switch meta := string(log.Meta()); meta {
	case "": // guard: empty-disk
	case metaWhole: // guard: whole-disk
		n.self.standing = restarted // guard: distrust-restarted-disk
	default:
		return fmt.Errorf("the log has the unknown mark %q", meta)
	}
	snapshot, err := log.Snapshot()
	if err != nil {
		return err
	}
	if n.hard, _, err = log.InitialState(); err != nil {
		return err
	}
	n.resetMembers(snapshot)
	n.queueBatch(Batch{snapshot: snapshot})
	if n.disk, err = readDiskEnd(log, snapshot); err != nil {
		return err
	}
	n.stamp = n.disk.Stamp
	n.time = recordtime.New(n.cfg.ID, n.cfg.Clock, n.timeRecord, n.cfg.Logger)
	n.startChain(snapshot)
	return n.chain.readLog(log, n.disk.Index, func(e *pb.Entry) {
		if _, isChange := memberChangeOf(e); isChange && e.GetIndex() <= n.hard.GetCommit() {
			n.storedChange = e.GetIndex()
		}
	})
}

// Output returns the work that has gathered since the last call. After an
// error the node has halted and must not be used.
func (n *Node) Output() (Output, error) {
	out := n.out
	n.out = Output{}
	out.ReadsDone, out.ReadsFailed = n.reads.done, n.reads.failed
	return out, n.err
}

// Tick tells the node that TickInterval has passed.
func (n *Node) Tick() {
	n.input(func() {
		n.ticks++
		n.refilled += refillBytes
		n.self.heardTick = n.ticks
		if n.writes.tick(n.ticks); n.ticks-n.writes.writtenTick > deadDiskTicks {
			n.err = fmt.Errorf("the disk has finished no write for %v", deadDiskTicks*consensus.TickInterval)
		}
		if n.ticks%ticksASecond == 0 {
			n.time.FollowLeader()
		}
		n.time.Tick()
		n.tripMs = n.roundTripMs()
		if n.leader != raft.None {
			n.election.settledTick = n.ticks
		}
		n.tickReach()
		n.tickTenure()
		n.tickProgress()
		if n.ticks%beatTicks == 1 {
			n.sendBeats()
		}
		if n.ticks%probeTicks == 0 {
			n.sendProbes()
		}
		if n.role == raft.StateLeader {
			n.raft.Tick()
			n.proposeRejoins()
			n.retrySnapshots() // guard: retry-snapshots
			n.checkLeadership()
		} else {
			n.tickElection()
		}
		n.tickOffers()
		n.tickPleas()
		n.tickDropped()
		n.leaveIfOpposed()
		n.haltIfForked()
		n.fadeSlack()
		n.tickCopies()
		n.tickAttesting()
		n.tickReads()
	})
}

// Step takes a message from another keeper.
func (n *Node) Step(m Message) {
	n.input(func() {
		from := n.link(m.From)
		if from == n.self {
			return
		}
		n.hear(from, m)
		if m.kind == kindCopy { // it is meant for any run of any keeper
			n.takeCopy(from, m.copy)
			return
		}
		if m.receiver != n.self.incarnation { // guard: other-run
			return
		}
		switch m.kind {
		case kindBeat:
			n.takeBeat(from, m.beat)
		case kindProbe:
			from.path.probeTick = max(from.path.probeTick, m.probeTick)
			from.path.returnedTick = min(m.echoTick, n.ticks)
		case kindAttestation:
			n.takeAttestation(from, m.attestation)
		case kindPlea:
			n.takePlea(from, m)
		case kindAskExtent:
			n.send(from.id, Message{kind: kindExtent, extent: n.extent(m.extent.round)})
		case kindExtent:
			n.takeExtent(from, m.extent)
			n.finishReads()
			n.inquire()
		case kindRaft:
			if n.admit(from, m) {
				n.route(from, m)
			}
		}
	})
}

// Propose offers data for the log, through the leader. Success promises
// nothing: the caller sees its data applied, or proposes it again.
func (n *Node) Propose(data []byte) error {
	proposal, err := newProposal(data)
	if err != nil {
		return err
	}
	if n.leader == raft.None {
		return consensus.ErrNoLeader
	}
	n.propose([]*pb.Entry{proposal})
	return nil
}

func (n *Node) propose(proposals []*pb.Entry) {
	if n.leader == raft.None || n.hasEnded() {
		return
	}
	n.input(func() {
		if n.leader == n.cfg.ID {
			n.holdOwn(proposals)
		} else {
			n.offer(proposals)
		}
	})
}

// Written reports that writes are durable.
func (n *Node) Written(writes []Write) {
	for _, w := range writes {
		n.input(func() {
			n.writes.end(w, n.ticks)
			w.extend(&n.disk)
			if w.install != nil {
				n.snapshots.installing--
				n.queueBatch(Batch{snapshot: w.install})
			}
			if w.whole {
				n.becomeCurrent()
			}
			for _, m := range w.local {
				n.step(m)
			}
		})
		for _, reply := range w.replies {
			if reply.To == n.cfg.ID {
				n.input(func() { n.route(n.self, reply) })
			} else {
				n.out.Messages = append(n.out.Messages, reply)
			}
		}
	}
}

// Applied reports that the Machine has taken a batch.
func (n *Node) Applied(b Batch) {
	n.input(func() {
		n.applied, n.progress.appliedTick = b.lastIndex(), n.ticks
		n.refilled += usefulRefill * int64(b.result.useful)
		n.unattestedBytes += len(b.entry.GetData())
		if !b.result.isVoid { // guard: void-counts-for-nothing
			n.applyMembers(b)
			n.noteEnd(b)
		}
		for _, m := range b.local {
			n.step(m)
		}
		n.finishReads()
		n.compactIfSigned()
	})
}

// input runs one input and then drains Raft, so that the next input sees
// current state and every message is addressed at the moment it is made.
// Raft reports a failed read or a broken invariant by panicking; that halts
// the node with the reason.
func (n *Node) input(act func()) {
	if n.err != nil {
		return
	}
	defer func() {
		if r := recover(); r != nil {
			cause, ok := r.(error)
			if !ok {
				cause = errors.New(fmt.Sprint(r))
			}
			n.err = fmt.Errorf("the replicated log halted: %w", cause)
		}
	}()
	act()
	n.drain()
	n.stampHeld()
}

// step passes a message to Raft. Raft refuses only what the network might as
// well have lost.
func (n *Node) step(m *pb.Message) {
	if err := n.raft.Step(m); err != nil {
		n.cfg.Logger.Debug("dropped a message", "type", m.GetType(), "from", m.GetFrom(), "reason", err)
	}
}

func (n *Node) drain() {
	for n.err == nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		before := n.hard
		if ready.HardState != nil {
			n.hard = ready.HardState
		}
		newTerm := n.hard.GetTerm() != before.GetTerm()
		if newTerm {
			n.election.settledTick = n.ticks
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			n.acceptSnapshot(ready.Snapshot)
		}
		n.chainOwn(ready.Entries)
		if ready.SoftState != nil {
			n.changeRole(ready.RaftState, ready.Lead)
		}
		if n.role == raft.StateLeader && len(ready.Entries) > 0 {
			n.noteAppended(ready.Entries[len(ready.Entries)-1])
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				n.queueAppend(m, newTerm || n.hard.GetVote() != before.GetVote())
			case pb.MsgStorageApply:
				n.queueApply(m)
			case pb.MsgVote, pb.MsgPreVote:
				n.sendRaft(m)
				n.askThird(m)
			default:
				n.sendRaft(m)
			}
		}
		for _, read := range ready.ReadStates {
			n.confirmRead(read)
		}
	}
}

func (n *Node) queueAppend(m *pb.Message, promise bool) {
	w := Write{promise: promise, install: m.GetSnapshot(), entries: m.GetEntries()}
	for _, e := range w.entries {
		if entry, ok := proposalOf(e); ok {
			n.stamp = entry.Stamp // it can be earlier than that of an entry which it replaces
		}
	}
	for _, r := range m.GetResponses() {
		if r.GetType() == pb.MsgStorageAppendResp {
			w.local = append(w.local, r)
		} else {
			w.replies = append(w.replies, n.address(r.GetTo(), n.withProof(r)))
		}
	}
	if promise || len(w.local)+len(w.replies) > 0 {
		n.queueWrite(w)
	}
}

func (n *Node) queueWrite(w Write) {
	w.hard = n.hard
	n.writes.begin(w)
	n.out.Writes = append(n.out.Writes, w)
}

// queueApply acts on the entries that concern the log itself before the
// Machine sees the rest. All of them are committed and durable here.
func (n *Node) queueApply(m *pb.Message) {
	for _, e := range m.GetEntries() {
		n.err = cmp.Or(n.err, checkFormat(e))
		n.endPleas(e)
		if incarnation, ok := rejoinOf(e); ok && incarnation == n.self.incarnation { // guard: own-rejoin
			n.rejoin()
		}
	}
	// One entry a batch, so that keepers which are busy with the same entry report the same progress.
	for _, e := range m.GetEntries() {
		n.queueBatch(Batch{entry: e})
	}
	n.out.Batches[len(n.out.Batches)-1].local = m.GetResponses()
}

func (n *Node) queueBatch(b Batch) {
	b.ended, b.result = n.cfg.Ended, new(result)
	n.out.Batches = append(n.out.Batches, b)
}

// raftLogger is silent, as the node logs what matters itself. Its fatal
// reports panic, which halts the node.
type raftLogger struct{}

func (raftLogger) Debug(...any)              {}
func (raftLogger) Debugf(string, ...any)     {}
func (raftLogger) Info(...any)               {}
func (raftLogger) Infof(string, ...any)      {}
func (raftLogger) Warning(...any)            {}
func (raftLogger) Warningf(string, ...any)   {}
func (raftLogger) Error(...any)              {}
func (raftLogger) Errorf(string, ...any)     {}
func (raftLogger) Fatal(v ...any)            { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)            { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
