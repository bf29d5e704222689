package history

import (
	"iter"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Settled returns the epoch's summary and host records as they were first read
// back after its settlement. The summary is nil if they never were.
func (e *Epoch) Settled() (*pb.Epoch, []*pb.HostRecord) {
	for _, o := range e.Observers {
		for _, event := range o.Readbacks {
			if !event.OK() {
				continue
			}
			var hosts []*pb.HostRecord
			for _, digest := range event.GetReadback().GetDigests() {
				hosts = append(hosts, o.Results[string(digest)].GetHosts()...)
			}
			return event.GetReadback().GetSummary(), hosts
		}
	}
	return nil, nil
}

// Lengthened reports whether a settled epoch has a seal or deadlines that only its log can justify.
func Lengthened(e *pb.Epoch) bool {
	p := e.GetParams()
	usualDeadline := e.GetSeedAt() + p.GetValidationMs()
	return e.GetSealAt()-e.GetWorkAt() > p.GetWorkMs() || e.GetDeadline() > usualDeadline || e.GetSecondDeadline() > usualDeadline+p.GetEscalationMs()/2
}

// Facts yields each fact from the stream, with the time at which it arrived.
func (o *Observed) Facts() iter.Seq2[*pb.Fact, int64] {
	return func(yield func(*pb.Fact, int64) bool) {
		for _, e := range o.Streamed {
			for _, f := range e.GetStreamed().GetFacts() {
				if !yield(f, e.GetAtUs()) {
					return
				}
			}
		}
	}
}

// RolesByKey indexes the roles by host key.
func (h *History) RolesByKey() map[string]*Role {
	roles := make(map[string]*Role, len(h.Roles))
	for _, role := range h.Roles {
		roles[string(role.GetKey())] = role
	}
	return roles
}

// Closing returns the fact that closed a claim: its resolution if it was
// undecided, or else its verdict. It is nil while the claim is open.
func Closing(c *pb.ClaimRecord) *pb.Fact {
	if c.GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_UNDECIDED {
		return c.GetResolution()
	}
	return c.GetVerdict()
}

// Accepted reports whether a claim was passed or upheld.
func Accepted(c *pb.ClaimRecord) bool { return protocol.Accepted(Closing(c).GetOutcome()) }

// KeepersReadBack returns how many keepers showed the epoch settled.
func (e *Epoch) KeepersReadBack() int {
	keepers := map[uint64]bool{}
	for _, o := range e.Observers {
		for _, event := range o.Readbacks {
			if event.OK() && event.GetKeeper() != 0 {
				keepers[event.GetKeeper()] = true
			}
		}
	}
	return len(keepers)
}
