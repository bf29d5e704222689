package basis

import (
	"bytes"
	"crypto/sha256"
	"iter"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

const hashSize = sha256.Size

// Editor has the working memory for one block of a record. It is for one goroutine.
type Editor struct {
	*Basis
	derived map[string]derived

	tagger             vote.Tagger
	drawn              []committee.Place
	amongOwn, amongAll []uint32
	kinds              []uint64
	inputs             []byte
	unopened           vote.Outputs
}

// NewEditor returns one that has seen no block.
func (b *Basis) NewEditor() *Editor { return &Editor{Basis: b, derived: map[string]derived{}} }

// Strip returns rows of a record, each an ExportResponse with an entry, without what follows from the basis.
// Restore undoes that for any entry that the rules accept. The caller must try it before it drops the rows.
func (e *Editor) Strip(rows []columns.Row) ([]columns.Row, error) {
	return edit(rows, func(batches []*pb.Batch) error {
		e.stripWitnesses(batches)
		for command := range commandsOf(batches) {
			e.swapSealed(command)
			if ballot := command.GetBallot(); ballot != nil {
				e.strip(ballot)
			}
		}
		return nil
	})
}

// Restore undoes Strip. It fails once fits refuses the bytes that it has put back.
func (e *Editor) Restore(rows []columns.Row, fits func(bytes int) bool) ([]columns.Row, error) {
	return edit(rows, func(batches []*pb.Batch) error {
		size := 0
		for command := range commandsOf(batches) {
			e.swapSealed(command)
			if ballot := command.GetBallot(); ballot != nil && !e.restore(ballot) {
				return ErrMalformed
			}
			size += len(command.GetBallot().GetVotes()) + len(command.GetOpening().GetOutputs())
			if size > columns.MaxBytes || !fits(size) {
				return ErrMalformed
			}
		}
		return e.restoreWitnesses(batches)
	})
}

// edit returns the rows after a change to their batches. It drops unknown fields, so that an entry with one
// fails the caller's trial: a later release that knows the field would encode it in another place.
func edit(rows []columns.Row, change func([]*pb.Batch) error) (edited []columns.Row, err error) {
	items, batches := make([]pb.ExportResponse, len(rows)), make([]*pb.Batch, len(rows))
	for i, row := range rows {
		if bounded.OfRow(row.Value).UnmarshalKnown(row.Value, &items[i]) != nil {
			return nil, ErrMalformed
		}
		batches[i] = items[i].GetEntry().GetBatch()
	}
	// The draw panics at seats that no table has.
	if panics.Catch(func() error { return change(batches) }) != nil {
		return nil, ErrMalformed
	}
	edited = make([]columns.Row, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		edited[i].Key = rows[i].Key
		edited[i].Value, err = proto.Marshal(&items[i])
	}
	return edited, err
}

// entryTag is the first byte of an item that is an entry.
var entryTag = func() byte {
	encoded, _ := proto.Marshal(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: new(pb.Entry)}}) // an empty one cannot fail
	return encoded[0]
}()

// IsEntry reports whether an item of a record is one for Strip.
func IsEntry(item []byte) bool { return len(item) > 0 && item[0] == entryTag }

func commandsOf(batches []*pb.Batch) iter.Seq[*pb.Command] {
	return func(yield func(*pb.Command) bool) {
		for _, batch := range batches {
			for _, command := range batch.GetCommands() {
				if !yield(command) {
					return
				}
			}
		}
	}
}

// swap empties a field that has the expected value, and gives that value to one that is empty. So it undoes itself.
func swap(field *[]byte, expected []byte) {
	switch {
	case len(*field) == 0:
		*field = expected
	case bytes.Equal(*field, expected):
		*field = nil
	}
}

// swapSealed swaps the fields that a claim, a note or an opening shares with its host's sealed claim.
func (b *Basis) swapSealed(command *pb.Command) {
	if c := command.GetClaim(); c != nil {
		b.swapClaim(c)
	}
	for _, c := range command.GetNotes().GetClaims() {
		b.swapClaim(c)
	}
	if o := command.GetOpening(); o != nil {
		sealed := b.sealedBy(o.GetHost())
		o.Score ^= sealed.Score
		swap(&o.Root, sealed.Root)
		swap(&o.Outputs, sealed.Outputs)
	}
}

func (b *Basis) swapClaim(c *pb.Claim) {
	sealed := b.sealedBy(c.GetHost())
	c.Score ^= sealed.Score
	swap(&c.Root, sealed.Root)
}

// sealedBy returns the zero Claim for a host that has none.
func (b *Basis) sealedBy(key []byte) Claim {
	host, found := b.keys.Find(key)
	if !found || b.claimOf[host] == nil {
		return Claim{}
	}
	return *b.claimOf[host]
}
