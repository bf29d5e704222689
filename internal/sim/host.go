package sim

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const pollInterval = 200 * time.Millisecond

// manner is how a host behaves. All but fake claim and check honestly.
type manner int

const (
	prompt manner = iota
	tardy         // votes within moments of the deadline, before or after
	rogue         // also contradicts its votes, and votes on claims that do not exist
	silent
	fake // has no weight and does no work
)

// host asks the next keeper at every poll, and does whatever that keeper's
// state, however stale, says is left to do.
type host struct {
	w      *world
	name   string
	key    ed25519.PrivateKey
	manner manner
	score  uint64
	next   int // the keeper to ask
	// lateMs is when a tardy host votes, counted from the deadline.
	lateMs int64

	trees  map[string]*puzzle.Tree // by challenge
	signed map[string]ledger.Verified
}

func (w *world) populate() (accounts []*pb.Account) {
	for i, manner := range []manner{prompt, prompt, rogue, tardy, pick(w, prompt, silent), fake} {
		h := &host{
			w: w, name: fmt.Sprint("host-", i), manner: manner, score: 128 + w.rand.Uint64N(256),
			next: i, lateMs: w.rand.Int64N(1200) - 800,
			trees: map[string]*puzzle.Tree{}, signed: map[string]ledger.Verified{},
		}
		h.key = ledgertest.Key(h.name)
		account := &pb.Account{Key: h.public(), Name: h.name, Balance: 1 << 30}
		if manner != fake {
			account.Weight = h.score
		}
		w.hosts, accounts = append(w.hosts, h), append(accounts, account)
	}
	return accounts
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
		var commands []ledger.Verified
		p.core.Read(func(l *ledger.Ledger) { commands = h.plan(l) })
		for _, command := range commands {
			p.post(command, func(result ledger.Result) { h.w.auditor.answered(command.Command(), result) })
		}
	})
}

func (h *host) plan(l *ledger.Ledger) (commands []ledger.Verified) {
	standing := l.Standing(h.public())
	switch l.Open().Phase() {
	case pb.Phase_PHASE_WORK:
		if standing.GetScore() == 0 {
			commands = append(commands, h.claim(l.Open().Summary()))
		}
	case pb.Phase_PHASE_VALIDATION, pb.Phase_PHASE_ESCALATION:
		epoch := l.Open().Summary()
		if standing.GetScore() > 0 && !standing.GetOpened() {
			commands = append(commands, h.opening(epoch))
		}
		waits := h.manner == tardy && h.w.trueMs() < epoch.GetDeadline()+h.lateMs
		if standing.GetSeat() == nil || h.manner == silent || waits {
			break
		}
		for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
			if ballot := h.ballot(l.Open(), epoch, round, standing.GetSeat()); ballot != nil {
				commands = append(commands, h.once(fmt.Sprint(epoch.GetNumber(), round, ballot.GetClaims()), func() *pb.Command {
					return &pb.Command{Kind: &pb.Command_Ballot{Ballot: h.signer().Ballot(ballot)}}
				}))
			}
		}
	}
	return commands
}

// once signs and verifies a command only the first time that it is posted.
func (h *host) once(name string, build func() *pb.Command) ledger.Verified {
	command, known := h.signed[name]
	if !known {
		var err error
		if command, err = ledger.Verify(h.w.network, build()); err != nil {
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

func (h *host) claim(epoch *pb.Epoch) ledger.Verified {
	return h.once("claim"+string(epoch.GetChallenge()), func() *pb.Command {
		outputs := make([]byte, h.score*puzzle.OutputSize)
		if work, job := h.puzzle(epoch, h.public()); h.manner != fake {
			for i := range h.score {
				output := work.Unit(job, i)
				copy(outputs[i*puzzle.OutputSize:], output[:])
			}
		}
		tree := puzzle.NewTree(outputs)
		h.trees[string(epoch.GetChallenge())] = tree
		claim := &pb.Claim{Epoch: epoch.GetNumber(), Challenge: epoch.GetChallenge(), Score: h.score, Root: tree.Root()}
		return &pb.Command{Kind: &pb.Command_Claim{Claim: h.signer().Claim(claim)}}
	})
}

func (h *host) opening(epoch *pb.Epoch) ledger.Verified {
	return h.once("opening"+string(epoch.GetSeal().GetId()), func() *pb.Command {
		tree := h.trees[string(epoch.GetChallenge())]
		opening := &pb.Opening{Epoch: epoch.GetNumber(), SealId: epoch.GetSeal().GetId(), Score: h.score, Root: tree.Root()}
		opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(opening.GetSealId(), h.public(), h.score))
		return &pb.Command{Kind: &pb.Command_Opening{Opening: h.signer().Opening(opening)}}
	})
}

// ballot returns the votes that the host has yet to cast in a round, or nil.
func (h *host) ballot(open *ledger.Epoch, epoch *pb.Epoch, round uint32, seat *pb.Seat) *pb.Ballot {
	if round == protocol.SecondRound && epoch.GetCounts().GetCalled() == 0 {
		return nil
	}
	var claims []uint32
	for _, duty := range protocol.NewDraw(epoch.GetSeal(), epoch.GetParams(), round).Duties(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}) {
		claims = append(claims, duty.Claim)
	}
	briefs, _, _, err := open.Briefs(round, h.public(), claims)
	if err != nil {
		h.w.fail("fairness", "%s got no briefs: %v", h.name, err)
	}
	if len(briefs) == 0 {
		return nil
	}
	var votes []protocol.Vote
	for data := range slices.Chunk(briefs, protocol.BriefSize) {
		brief := (*protocol.Brief)(data)
		vote := brief.Vote(h.check(open, epoch, brief))
		votes = append(votes, vote)
		if h.manner == rogue {
			noSuchClaim := protocol.Vote{Claim: uint64(epoch.GetSeal().GetClaims()), Choice: vote.Choice}
			votes = append(votes, brief.Vote(protocol.Accuse(0)), noSuchClaim)
		}
	}
	return protocol.SetVotes(&pb.Ballot{Epoch: epoch.GetNumber(), Round: round, SealId: epoch.GetSeal().GetId(), Seat: seat}, votes...)
}

// check knows who did the work, so it recomputes only a fake's samples.
func (h *host) check(open *ledger.Epoch, epoch *pb.Epoch, brief *protocol.Brief) uint64 {
	if h.w.hostOf(brief.Host()).manner != fake {
		return protocol.ChoiceValid
	}
	outputs, err := open.Outputs(brief.Claim())
	if err != nil {
		h.w.fail("fairness", "%s got no outputs: %v", h.name, err)
		return protocol.ChoiceValid
	}
	work, job := h.puzzle(epoch, brief.Host())
	picks := puzzle.Pick(epoch.GetSeal().GetId(), brief.Host(), brief.Score())
	sample, _, _ := puzzle.FirstWrong(work, job, picks, outputs, 0, puzzle.Samples)
	return protocol.Accuse(sample)
}

func (w *world) hostOf(key []byte) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return bytes.Equal(h.public(), key) })]
}
