package rules4

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A roster with a new keeper waits until that keeper has caught up. Until then the roster
// in force makes seeds, rules and holds proofs, so the network bears as many faults as before.

func (s *Epoch) isNewcomer(keeper uint64) bool {
	return protocol.FindKeeper(s.nextRoster.GetKeepers(), keeper) != nil && !s.isKeeper(keeper)
}

// checkRoster refuses new keepers whose shares would not make the same seeds, and a change of more keepers than one join speaks for.
func (s *Epoch) checkRoster(r *pb.Roster) error {
	switch generation := protocol.NextGeneration(s.roster, s.nextRoster); {
	case r == nil:
	case !protocol.Extends(r.GetSuccessions(), s.roster.GetSuccessions()):
		return wrongKey("the roster is signed by a key that is no longer the operator's")
	case len(r.GetSuccessions()) > len(s.roster.GetSuccessions()):
		return s.checkSuccession(r)
	case r.GetGeneration() != generation:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", generation, r.GetGeneration())
	case s.rules() < protocol.Version4:
		return checkShares(r, s.roster)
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
func (l *Ledger) orderRoster(r *pb.Roster) {
	addsKeeper := len(protocol.KeepersNotIn(r.GetKeepers(), l.roster.GetKeepers())) > 0
	switch {
	case protocol.IsProposal(r): // it is on the record, and that is all
	case r.GetGeneration() == l.roster.GetGeneration():
		l.replaceOperator(r)
	case addsKeeper && l.rules() >= protocol.Version4:
		l.nextRoster = r
		l.revise()
	default:
		l.putInForce(r)
	}
}

// replaceOperator cancels a change that the old key ordered. Its generation stays used, since keepers' IDs follow from it.
func (l *Ledger) replaceOperator(r *pb.Roster) {
	l.roster = r
	if l.nextRoster != nil {
		l.nextRoster = &pb.Roster{Generation: l.nextRoster.GetGeneration()}
	}
}

func (l *Ledger) putInForce(r *pb.Roster) {
	l.roster, l.nextRoster = r, nil
	// Shares of two generations do not combine, so any signing starts again.
	l.signing = signing{}
	l.restartDisputes()
	l.revise()
}

func (s *Epoch) planJoin(j *pb.Join) (change, error) {
	if !s.isNewcomer(j.GetKeeper()) || j.GetGeneration() != s.nextRoster.GetGeneration() {
		return nil, nil
	}
	// A checkpoint's hash covers the successions only of the roster in force, which are the same.
	next := proto.CloneOf(s.nextRoster)
	next.Successions = s.roster.GetSuccessions()
	return func(l *Ledger) {
		l.putInForce(next)
		l.cutOff(keepersSubject)
	}, nil
}

// checkNextRoster refuses a checkpoint's next roster that the rules could not have made.
func checkNextRoster(c *pb.Checkpoint) error {
	next := c.GetNextRoster()
	switch {
	case next == nil:
		return nil
	case c.GetVersion() < protocol.Version4 || next.GetGeneration() <= c.GetRoster().GetGeneration():
		return malformed("it cannot have a next roster of generation %d", next.GetGeneration())
	case !protocol.IsWaiting(next):
		return nil
	}
	return cmp.Or(protocol.CheckKeepers(next.GetKeepers()), checkShares(next, c.GetRoster()))
}

// checkPredatesJoins refuses a command that the version of its batch does not have.
func checkPredatesJoins(version uint32, cmd *pb.Command) error {
	// Rules 1 sign no roster, so they take a proposal for one whose threshold is wrong.
	proposes := version > protocol.Version1 && protocol.IsProposal(cmd.GetOrder().GetRoster())
	if version < protocol.Version4 && (cmd.GetJoin() != nil || proposes) {
		return malformed("rules %d have neither joins nor proposals", version)
	}
	return nil
}
