package sim

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	pollInterval     = 200 * time.Millisecond
	mostPollsAWindow = 200
)

// manner is how a host behaves. All but fake claim and check honestly.
type manner int

const (
	prompt manner = iota
	tardy         // votes within moments of the deadline, before or after
	rogue         // also contradicts its votes, and votes on slots that it lacks and claims that do not exist
	silent
	fake  // has no weight and does no work
	mover // leaves the class of its weight for its own
)

// host asks the next keeper at every poll, and does whatever that keeper's
// state, however stale, says is left to do.
type host struct {
	w      *world
	name   string
	key    ed25519.PrivateKey
	manner manner
	class  string
	score  uint64
	next   int // the keeper to ask
	// lateMs is when a tardy host votes, counted from the deadline.
	lateMs int64
	// joinsLive is set if it claims nothing while the network is in shadow.
	joinsLive bool
	// rested lists the epochs in which it has held back a claim, as it was excused.
	rested []uint64

	// notedFor is the last seal_at for which it has planned notes.
	notedFor int64

	trees  map[string]*puzzle.Tree // by root
	signed map[string]ledger.Verified
}

func (w *world) populate() (accounts []*pb.Account) {
	for _, manner := range []manner{prompt, prompt, rogue, tardy, pick(w, prompt, silent), fake} {
		_, account := w.addHost(manner)
		accounts = append(accounts, account)
	}
	return accounts
}

func (w *world) addHost(manner manner) (*host, *pb.Account) {
	h := &host{
		w: w, name: fmt.Sprint("host-", len(w.hosts)), manner: manner, score: 128 + w.rand.Uint64N(256),
		next: len(w.hosts), lateMs: w.rand.Int64N(1200) - 800,
		trees: map[string]*puzzle.Tree{}, signed: map[string]ledger.Verified{},
	}
	h.key = ledgertest.Key(h.name)
	account := &pb.Account{Key: h.public(), Name: h.name, Balance: 1 << 30}
	if manner != fake {
		account.Weight = h.score
	}
	w.hosts = append(w.hosts, h)
	return h, account
}

func (h *host) public() []byte { return h.key[ed25519.SeedSize:] }

func (h *host) signer() protocol.Signer { return protocol.Signer{Network: h.w.id, Key: h.key} }

func (h *host) poll() {
	running := h.w.running()
	if len(running) == 0 {
		return
	}
	h.next++
	p := running[h.next%len(running)]
	p.do(func() {
		h.planNotes(p.core.View(), p.node.Now())
		for _, command := range h.plan(p.core.View()) {
			p.post(command, func(result ledger.Result) { h.w.recordAnswer(p.id, command.Command(), result) })
		}
	})
}

func (h *host) plan(view *ledger.View) (commands []ledger.Verified) {
	standing := view.Standing(h.public())
	switch view.Phase() {
	case pb.Phase_PHASE_WORK:
		if standing.GetScore() == 0 && !h.rests(standing, view.Summary()) {
			commands = append(commands, h.claim(view.Summary(), h.classIn(view.Summary(), standing.GetAccount())))
		}
	case pb.Phase_PHASE_VALIDATION, pb.Phase_PHASE_ESCALATION:
		epoch := view.Summary()
		if standing.GetScore() > 0 && !standing.GetOpened() {
			commands = append(commands, h.opening(epoch, standing.GetRoot()))
		}
		if h.manner == mover && standing.GetAccount().GetClass() != h.class && !standing.GetLeaving() {
			commands = append(commands, h.move(epoch.GetNumber()))
		}
		waits := h.manner == tardy && h.w.trueMs() < epoch.GetDeadline()+h.lateMs
		if standing.GetSeat() == nil || h.manner == silent || waits {
			break
		}
		for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
			commands = append(commands, h.ballots(view, round, standing.GetSeat())...)
		}
	}
	return commands
}

// once signs and verifies a command only the first time that it is posted.
func (h *host) once(name string, build func() *pb.Command) ledger.Verified {
	command, known := h.signed[name]
	if !known {
		var err error
		if command, err = h.w.verifier.Verify(build()); err != nil {
			h.w.fail("fairness", "a command of %s was refused: %v", h.name, err)
		}
		h.signed[name] = command
	}
	return command
}

func (h *host) puzzle(epoch *pb.Epoch, owner []byte) (puzzle.Puzzle, puzzle.Job) {
	work, err := puzzle.New(epoch.GetParams().GetPuzzle(), epoch.GetParams().GetCost())
	if err != nil {
		panic(err) // the ledger accepted these parameters
	}
	return work, puzzle.NewJob(h.w.id, epoch.GetNumber(), epoch.GetChallenge(), owner)
}

func (h *host) claim(epoch *pb.Epoch, class string) ledger.Verified {
	return h.once("claim"+string(epoch.GetChallenge()), func() *pb.Command {
		return &pb.Command{Kind: &pb.Command_Claim{Claim: h.claimTo(h.score, epoch, class)}}
	})
}

// claimTo does the work for a score, and signs it.
func (h *host) claimTo(score uint64, epoch *pb.Epoch, class string) *pb.Claim {
	outputs := make([]byte, score*puzzle.OutputSize)
	if work, job := h.puzzle(protocol.InClass(epoch, class), h.public()); h.manner != fake {
		for i := range score {
			output := work.Unit(job, i)
			copy(outputs[i*puzzle.OutputSize:], output[:])
		}
	}
	tree := protocol.Layout(epoch).NewTree(puzzle.NewSalt(h.w.id, epoch.GetNumber(), h.public()), outputs)
	h.trees[string(tree.Root())] = tree
	return h.signer().Claim(&pb.Claim{Epoch: epoch.GetNumber(), Challenge: epoch.GetChallenge(), Score: score, Root: tree.Root(), Class: class})
}

func (h *host) opening(epoch *pb.Epoch, root []byte) ledger.Verified {
	return h.once("opening"+string(epoch.GetSeal().GetId()), func() *pb.Command {
		tree := h.trees[string(root)]
		opening := &pb.Opening{Epoch: epoch.GetNumber(), SealId: epoch.GetSeal().GetId(), Score: tree.Score(), Root: root}
		opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(opening.GetSealId(), h.public(), tree.Score()))
		return &pb.Command{Kind: &pb.Command_Opening{Opening: h.signer().Opening(opening)}}
	})
}
