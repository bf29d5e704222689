package ledger

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A roster with a new keeper waits until that keeper has caught up. Until then the roster
// in force makes seeds, rules and holds proofs, so the network bears as many faults as before.

// NextRoster returns the roster that waits for its new keeper, what is left of a cancelled one, or nil.
func (v *View) NextRoster() *pb.Roster { return v.nextRoster }

// OrderedRoster returns the next roster if it waits, and otherwise the one in force.
func (v *View) OrderedRoster() *pb.Roster { return protocol.OrderedRoster(v.roster, v.nextRoster) }

// WantedJoin returns the command that the next roster waits for from a keeper, or nil.
func (v *View) WantedJoin(keeper uint64) *pb.Join {
	if !v.isNewcomer(keeper) {
		return nil
	}
	return &pb.Join{Keeper: keeper, Generation: v.nextRoster.GetGeneration()}
}

func (s *state) isNewcomer(keeper uint64) bool {
	return protocol.FindKeeper(s.nextRoster.GetKeepers(), keeper) != nil && !s.isKeeper(keeper)
}

// checkRoster refuses new keepers whose shares would not make the same seeds, and a change of more keepers than one join speaks for.
func (s *state) checkRoster(r *pb.Roster) error {
	switch generation := protocol.NextGeneration(s.roster, s.nextRoster); {
	case r == nil:
	case !protocol.Extends(r.GetSuccessions(), s.roster.GetSuccessions()):
		return wrongKey("the roster is signed by a key that is no longer the operator's")
	case len(r.GetSuccessions()) > len(s.roster.GetSuccessions()):
		return s.checkSuccession(r)
	case r.GetGeneration() != generation:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", generation, r.GetGeneration())
	case !protocol.IsProposal(r):
		return cmp.Or(checkShares(r, s.roster), protocol.CheckChange(s.roster.GetKeepers(), r.GetKeepers()))
	}
	return nil
}

func checkShares(r, inForce *pb.Roster) error {
	switch majority := protocol.Majority(len(r.GetKeepers())); {
	case len(r.GetCommits()) != majority:
		return malformed("the seed shares of %d keepers need a threshold of %d, not %d", len(r.GetKeepers()), majority, len(r.GetCommits()))
	case !bytes.Equal(beacon.Group{Commits: r.GetCommits()}.Key(), beacon.Group{Commits: inForce.GetCommits()}.Key()):
		return malformed("the roster's shares are of another group key")
	}
	return nil
}

// orderRoster carries out an order's roster, which checkRoster has passed.
func (l *Ledger) orderRoster(r *pb.Roster, dealing *pb.Dealing) {
	addsKeeper := len(protocol.KeepersNotIn(r.GetKeepers(), l.roster.GetKeepers())) > 0
	switch {
	case protocol.IsProposal(r): // it is on the record, and that is all
	case r.GetGeneration() == l.roster.GetGeneration():
		l.replaceOperator(r)
	case addsKeeper: // guard: await-newcomer
		l.nextRoster, l.nextDealing = r, dealing
		l.revise()
	default:
		l.putInForce(r, dealing)
	}
}

// replaceOperator cancels a change that the old key ordered. Its generation stays used, since keepers' IDs follow from it.
func (l *Ledger) replaceOperator(r *pb.Roster) {
	l.roster = r
	l.bankWriter().NoteOperator()
	if l.nextRoster != nil {
		l.nextRoster, l.nextDealing = &pb.Roster{Generation: l.nextRoster.GetGeneration()}, nil
	}
}

func (l *Ledger) putInForce(r *pb.Roster, dealing *pb.Dealing) {
	l.bankWriter().NoteKeepers(r)
	l.roster, l.nextRoster = r, nil
	l.dealing, l.nextDealing = dealing, nil
	l.readiness.keepers = listedIn(r, l.readiness.keepers)
	l.backups.keepWordsOf(r)
	// Shares of two generations do not combine, so any signing starts again.
	l.signing = signing{}
	if l.court != nil {
		l.courtView().RestartDisputes()
	}
	l.revise()
}

func (s *state) planJoin(j *pb.Join) (change, error) {
	if !s.isNewcomer(j.GetKeeper()) || j.GetGeneration() != s.nextRoster.GetGeneration() {
		return nil, nil
	}
	// A checkpoint's hash covers the successions only of the roster in force, which are the same.
	next := proto.CloneOf(s.nextRoster)
	next.Successions = s.roster.GetSuccessions()
	return func(l *Ledger) {
		l.putInForce(next, l.nextDealing)
		l.bankWriter().CutOff(bank.KeepersSubject)
	}, nil
}

// checkNextRoster refuses a checkpoint's next roster that the rules could not have made.
func checkNextRoster(c *pb.Checkpoint) error {
	next := c.GetNextRoster()
	switch {
	case next == nil:
		return nil
	case next.GetGeneration() <= c.GetRoster().GetGeneration():
		return malformed("it cannot have a next roster of generation %d", next.GetGeneration())
	case !protocol.IsWaiting(next):
		return nil
	}
	return cmp.Or(protocol.CheckKeepers(next.GetKeepers()), checkShares(next, c.GetRoster()))
}

// checkSuccession refuses a roster that names a new operator's key, unless it changes nothing else.
func (s *state) checkSuccession(r *pb.Roster) error {
	if len(r.GetSuccessions()) != len(s.roster.GetSuccessions())+1 || !bytes.Equal(protocol.RosterHash(r), protocol.RosterHash(s.roster)) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator's key is replaced by ordering the roster in force with one more succession")
	}
	return nil
}
