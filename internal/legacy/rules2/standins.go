package rules2

import (
	"encoding/binary"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// blank stands in for the outputs of a pruned opening.
var blank = make([]byte, puzzle.Samples*puzzle.OutputSize)

// StandIns lets rules 1 and 2 recount an epoch whose openings are pruned. They need
// a claim's outputs only for the hash of its brief, which the results state. So
// each opening gets blank outputs, and the ledger gets those hashes, by claim.
type StandIns map[uint32]BriefHash

// LacksOutputs reports whether a command is a pruned opening.
func LacksOutputs(command *pb.Command) bool {
	o := command.GetOpening()
	return o != nil && len(o.GetOutputs())+len(o.GetProof()) == 0
}

// Note takes the hash of a claim's brief, if the claim was opened.
func (s StandIns) Note(c *pb.ClaimRecord) {
	if s == nil || c.GetOpenedAt() == 0 {
		return
	}
	var hash BriefHash
	binary.BigEndian.PutUint32(hash[:], c.GetCheck()) // all that rules 1 kept of it
	copy(hash[:], c.GetBriefHash())
	s[c.GetIndex()] = hash
}

// Rewrite changes a command whose signature has been checked.
func (s StandIns) Rewrite(command *pb.Command) {
	if o := command.GetOpening(); o != nil && s != nil {
		o.Outputs = blank
	}
}
