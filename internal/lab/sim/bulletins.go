package sim

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkBulletin requires every keeper to have the same to sign for an entry, whether it has run on, replayed its log or restored a snapshot.
func (p *process) checkBulletin(entry *pb.Entry, results []ledger.Result, after *ledger.View) {
	if after.Rules() < protocol.Version7 {
		return
	}
	content, err := proto.MarshalOptions{Deterministic: true}.Marshal(after.News())
	for i, command := range entry.GetBatch().GetCommands() {
		if results[i].Err == nil {
			content = append(content, protocol.AcceptedHash(p.w.id, command, results[i].Receipt)...)
		}
	}
	own := bulletin{entry.GetStamp(), after.Roster().GetGeneration(), sha256.Sum256(content)}
	if p.w.bulletins == nil {
		p.w.bulletins = map[uint64]bulletin{}
	}
	first, signed := p.w.bulletins[entry.GetIndex()]
	if err != nil || signed && first != own {
		p.w.fail("bulletins", "keeper %d would sign another bulletin for entry %d than the first to apply it: %v", p.id, entry.GetIndex(), err)
	}
	p.w.bulletins[entry.GetIndex()] = own
}

// bulletin stands for what keepers sign.
type bulletin struct {
	stamp      int64
	generation uint64
	content    [sha256.Size]byte
}
