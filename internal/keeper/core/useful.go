package core

import (
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Useful returns how many bytes of the last applied entry the record needed. It belongs to the goroutine of Apply.
func (c *Core) Useful() int { return c.useful }

// usefulBytes counts the posts, notes and rulings that changed the record, if only by being voided. The rules bound those, but not what else a keeper says.
func usefulBytes(commands []*pb.Command, results []ledger.Result) (bytes int) {
	for i, result := range results {
		command := commands[i]
		_, isKeepers := ledger.Speaker(command)
		isPost := !isKeepers && command.GetHeartbeat() == nil
		if result.NeedsEntry() && (isPost || command.GetRuling() != nil || command.GetNotes() != nil) {
			bytes += proto.Size(command)
		}
	}
	return bytes
}
