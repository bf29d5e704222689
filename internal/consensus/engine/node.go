// Package engine is the replicated log: a chain of entries on which keepers agree by two rounds of
// signed votes. Among four or six keepers, one that lies cannot fork it. It knows nothing of claims.
// docs/protocol-record.md states the protocol, and package voting holds its rules.
//
// Keepers send their batches to all (pool.go). The leader orders them into blocks (lead.go), which the
// others check (follow.go) and vote on (votes.go). They replace a leader that fails them (views.go),
// pull what they lack (fetch.go, snapshot.go), and change or rejoin by closing a generation (closing.go).
// None goes back to a roster before the latest that it has known (floor.go).
//
// A [Node] holds all the logic and has no goroutine, clock or socket, so it
// runs unchanged in a simulation. A [Runner] drives one in a real process.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/pace"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const second = consensus.TicksASecond

// maxUnwrittenBytes bounds the entries that wait for the disk.
const maxUnwrittenBytes = 256 << 20

// NodeConfig is what a Node needs.
type NodeConfig struct {
	ID uint64
	// Members are the keepers named outside the data folder. The log decides
	// who votes; these only serve a keeper whose disk may be old or empty.
	Members []uint64
	Keys    consensus.Keys
	Log     *wal.Log
	Clock   recordtime.Clock
	// Data and Floor are as in consensus.Config.
	Data  disk.FS
	Floor consensus.File
	// Busy and Thin are as in consensus.Config.
	Busy func(to uint64) bool
	Thin func() bool
	// ProofsStalled, if set, reports whether too few keepers answer for this one to store a proof. It must not block.
	ProofsStalled func() bool
	// LaterVoters, if set, gives those of a roster that the operator has signed and the Machine has yet to reach, or nil. It must not block.
	LaterVoters func() []uint64
	// Forkers are known to have signed two histories. OnFork, if set, is told of another, with the proof. It must not block.
	Forkers []uint64
	OnFork  func(keeper uint64, proof string)
	// Bequest is set if Raft keeps the record so far, and the Log is Raft's or empty. It must not block.
	Bequest func() consensus.Bequest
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
	// Tasks are Run, in order, and then go to Node.Applied.
	Tasks []Task
	// Transfer, if any, is Run and then goes to Node.Transferred.
	Transfer *Transfer
	// Reads up to ReadsFailed have failed, unless they are up to ReadsDone.
	// Neither number ever falls.
	ReadsDone, ReadsFailed uint64
}

// Node is one keeper's part of the replicated log, as a deterministic state
// machine. Its methods are inputs, and Output says what to do about them. It
// is not safe for concurrent use.
type Node struct {
	cfg  NodeConfig
	rand *rand.Rand
	out  Output
	err  error // why the node halted
	// One that has met two histories still sends beats until lastBeatTick, so that the others halt too.
	lastBeatTick int64

	ticks int64
	self  *link
	links []*link // sorted by ID, self included
	// isThin is what Thin said at the last tick.
	isThin bool
	// beatsDue has the next Output tell every keeper of a change.
	beatsDue bool
	time     *recordtime.Time
	// readings are those of the last few seconds, oldest first.
	readings [lateSeconds]recordtime.Reading
	pace     *pace.Monitor

	// state is as the latest write will leave it, and owed is what the latest durable one lets the keeper sign.
	state voting.State
	owed  []voting.Statement
	// whole is as Whole in Meta.
	whole bool
	// floor is as the latest write will leave it.
	floor floor
	// eras has each generation from the chain's base on.
	eras  []era
	chain chain
	// The chain is committed up to the index committed. held is the generation's latest commit that it is known to hold.
	committed, storedCommitted uint64
	held                       voting.Head
	heldBy                     voting.Certificate

	// writes counts those handed out, and written those that are durable.
	writes, written uint64
	unwrittenBytes  int
	disk            consensus.DiskEnd
	endNote         endNote

	ballots   ballots
	view      view
	patience  patience
	pool      pool
	refills   refills
	fetching  fetching
	closings  closings
	applying  applying
	snapshots snapshots
	reads     reads

	succession succession
	// heardTerm is the latest that two other keepers have said they are in.
	heardTerm uint64
	// trustedStamp is set once the node has raised its ceiling to a certified stamp.
	trustedStamp bool
}

// NewNode starts a node on a log, which is empty if the keeper is new or has lost its disk.
func NewNode(cfg NodeConfig) (*Node, error) {
	if !slices.Contains(cfg.Members, cfg.ID) {
		return nil, fmt.Errorf("keeper %d is not one of the keepers %v", cfg.ID, cfg.Members)
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n := &Node{cfg: cfg, rand: rand.New(rand.NewChaCha8(cfg.Seed)), chain: newChain(voting.Point{}, 0), pace: pace.New(cfg.ID, cfg.Logger)}
	for _, id := range cfg.Forkers {
		n.link(id).signedTwoHistories = true
	}
	n.self = n.link(cfg.ID)
	n.self.run = n.rand.Uint64() | 1 // guard: run-is-new
	if err := n.open(); err != nil {
		return nil, err
	}
	n.time = recordtime.New(cfg.ID, cfg.Clock, n.timeRecord, cfg.Logger)
	n.enterGeneration()
	if n.isFilled() {
		n.owed = n.state.Owed() // the state is from the disk
	}
	return n, nil
}

func (n *Node) timeRecord() recordtime.Record {
	return recordtime.Record{Voters: n.latestGeneration().Roster, Stamp: n.chain.last().Stamp, Term: n.term(), Leader: n.viewLeader(), HeardTerm: n.heardTerm}
}

// Now is the best estimate of record time, in Unix milliseconds. It may be a little before the last stamp: if
// it followed every stamp that passes the checks, a lying leader could have keepers report the seal early.
func (n *Node) Now() int64 {
	now, _ := n.time.Read()
	return max(now, n.time.Now()-recordtime.StampToleranceMs)
}

func (n *Node) roster() []uint64 { return n.state.Generation.Roster }

// isFilled is false until an empty disk has been given a snapshot.
func (n *Node) isFilled() bool { return len(n.roster()) > 0 }

// isVoter reports whether this keeper takes part in its generation's votes.
func (n *Node) isVoter() bool {
	return n.state.Generation.Has(n.cfg.ID) && !n.isBelowFloor() && n.self.standing > Empty // guard: empty-signs-nothing
}

// halt stops the node for good, unless the reason is nil.
func (n *Node) halt(reason error) {
	if n.err == nil && errors.Is(reason, ErrForked) {
		n.lastBeatTick = n.ticks + recentTicks
	}
	n.err = cmp.Or(n.err, reason)
}

// Output does all that the inputs since the last call allow, and returns the work that results.
// After an error the node has halted and must not be used.
func (n *Node) Output() (Output, error) { // guard: node-output
	if n.err == nil && n.isFilled() {
		n.traceFloor()
		n.castVotes()
		n.catchUp()
		n.beginView()
		n.takeBlocks()
		n.queueCommitted()
		n.finishReads()
	}
	if n.beatsDue && !n.isDormant() {
		n.sendBeats()
	}
	if n.err == nil && n.isFilled() {
		n.offerBlocks()
		n.askAgainIfEager()
	}
	if n.err != nil && n.ticks >= n.lastBeatTick {
		return Output{}, n.err
	}
	out := n.out
	if n.err != nil {
		out = Output{Messages: out.Messages}
	}
	n.out = Output{} // guard: hand-out
	out.ReadsDone, out.ReadsFailed = n.reads.done, n.reads.failed
	return out, nil
}

// Tick tells the node that consensus.TickInterval has passed.
func (n *Node) Tick() {
	n.inherit()
	if n.isDormant() {
		return
	}
	n.ticks++
	n.self.heardTick = n.ticks
	n.isThin = n.cfg.Thin != nil && n.cfg.Thin()
	n.refills.tick()
	n.pool.changed = true // a batch may have waited for the refill
	if n.ticks%second == 0 {
		n.time.FollowLeader()
		copy(n.readings[:], n.readings[1:])
		n.readings[lateSeconds-1] = n.time.LastReading()
	}
	n.time.Tick()
	n.tickPace()
	n.beatsDue = n.beatsDue || n.ticks%beatTicks == 1
	n.tickSnapshots()
	if !n.isFilled() {
		return
	}
	n.listRuns()
	n.askToRejoin()
	n.tickPatience()
	n.tickSpread()
	n.remind()
	n.judgeLeader()
	n.tickFetching()
	n.tickReads()
	if n.ticks%second == 0 && n.storedCommitted < n.committed && n.written == n.writes {
		n.persist(Write{}) // so that a backup of an idle log sees its end
	}
}

// Step takes a message from another keeper.
func (n *Node) Step(m Message) { // guard: node-step
	from := n.link(m.From)
	if beat, is := m.Body.(*Beat); is && n.err != nil {
		from.beat = *beat
		n.compareHistories(from) // a commit may yet show who is to blame
	}
	if from == n.self || n.err != nil {
		return
	}
	n.succession.awake = true
	n.inherit()
	n.hear(from, m)
	switch body := m.Body.(type) {
	case *Beat:
		n.takeBeat(from, body)
	case *Snapshot:
		n.takeSnapshot(from, body)
	}
	if !n.isFilled() {
		return
	}
	switch body := m.Body.(type) {
	case *Votes:
		n.takeVotes(from, body)
	case *Offer:
		n.takeOffer(from, body)
	case *Submit:
		n.takeSubmit(from, body)
	case *Remind:
		n.takeRemind(from, body)
	case *Holds:
		n.takeHolds(from, body)
	case *Ask:
		n.takeAsk(from, body)
	case *Answer:
		n.takeAnswer(from, body)
	case *Inquiry:
		n.send(from, n.extent(from, body.Round))
	case *Extent:
		n.takeExtent(from, m.Standing, body)
	case *Proof:
		n.takeProof(body)
	}
}
