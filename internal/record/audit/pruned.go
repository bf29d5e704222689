package audit

import (
	"encoding/binary"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// blank stands in for the outputs of a pruned opening.
var blank = make([]byte, puzzle.Samples*puzzle.OutputSize)

// standIns lets rules 1 and 2 recount an epoch whose openings are pruned. They need
// a claim's outputs only for the hash of its brief, which the export states. So
// each opening gets blank outputs, and the ledger gets those hashes, by claim.
type standIns map[uint32]rules2.BriefHash

func lacksOutputs(o *pb.Opening) bool { return o != nil && len(o.GetOutputs())+len(o.GetProof()) == 0 }

// findStandIns takes the briefs' hashes that an export states. It returns nil if the export has its openings.
func findStandIns(x export) (standIns, error) {
	in, _, err := x.start()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	in.readAhead(func([]item) {})
	var found standIns
	for {
		item, err := in.next()
		if item == nil {
			return found, err
		}
		if found == nil && slices.ContainsFunc(item.GetEntry().GetBatch().GetCommands(), func(c *pb.Command) bool { return lacksOutputs(c.GetOpening()) }) {
			found = standIns{}
		}
		if c := item.GetHost().GetClaim(); found != nil && c.GetOpenedAt() != 0 {
			var hash rules2.BriefHash
			binary.BigEndian.PutUint32(hash[:], c.GetCheck()) // all that rules 1 kept of it
			copy(hash[:], c.GetBriefHash())
			found[c.GetIndex()] = hash
		}
	}
}

// rewrite changes a command whose signature has been checked.
func (s standIns) rewrite(command *pb.Command) {
	if o := command.GetOpening(); o != nil && s != nil {
		o.Outputs = blank
	}
}
