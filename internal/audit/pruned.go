package audit

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// blank stands in for the outputs of a pruned opening.
var blank = make([]byte, puzzle.Samples*puzzle.OutputSize)

// standIns lets the rules recount an epoch whose openings are pruned. They need
// a claim's outputs only for the check value that votes must carry. So each
// opening gets blank outputs, and each vote's check is shifted to match the
// blank's exactly if it matched the real one. The map holds each claim's shift.
type standIns map[uint64]uint32

func pruned(o *pb.Opening) bool { return o != nil && len(o.GetOutputs())+len(o.GetProof()) == 0 }

// findStandIns takes the check values that an export states. It returns nil if the export has its openings.
func findStandIns(x export) (standIns, error) {
	in, _, err := x.start()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	var found standIns
	for {
		item, err := in.next()
		if item == nil {
			return found, err
		}
		if found == nil && slices.ContainsFunc(item.GetEntry().GetBatch().GetCommands(), func(c *pb.Command) bool { return pruned(c.GetOpening()) }) {
			found = standIns{}
		}
		if host, c := item.GetHost().GetKey(), item.GetHost().GetClaim(); found != nil && c.GetOpenedAt() != 0 && len(host) == len(protocol.Key{}) {
			found[uint64(c.GetIndex())] = c.GetCheck() ^ protocol.NewBrief(c.GetIndex(), protocol.Key(host), c.GetScore(), blank).Check()
		}
	}
}

// rewrite changes a command whose signature has been checked.
func (s standIns) rewrite(command *pb.Command) {
	if s == nil {
		return
	}
	if o := command.GetOpening(); o != nil {
		o.Outputs = blank
	}
	for i, claim := range command.GetBallot().GetClaims() {
		command.GetBallot().Checks[i] ^= s[claim]
	}
}

// restore takes the shift out of a recomputed record.
func (s standIns) restore(host *pb.HostRecord) {
	if c := host.GetClaim(); c.GetOpenedAt() != 0 {
		c.Check ^= s[uint64(c.GetIndex())]
	}
}
