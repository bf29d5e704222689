package operator

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A new network has none of its predecessor's log, so its founder writes down what commands would have read there. Each note
// is a past order of the genesis, which every release keeps, serves and passes on to the next refounding. Its ID has the
// form of a key, which the rules refuse in an order, so nobody can forge one. journal/founding-notes.md has the reasons.
var (
	// firstNetworkNote has the ID of the first of all predecessors as its content_hash.
	firstNetworkNote = noteID("first network")
	// grantNote is there once for each key that has had a right. Its content_hash is the key, and short has the last rights.
	grantNote = noteID("grant")
)

func noteID(subject string) string {
	return hex.EncodeToString(canon.New("founding note").Text(subject).Sum())
}

// WithoutNotes returns those of a checkpoint's past orders that were really given.
func WithoutNotes(orders []*pb.PastOrder) []*pb.PastOrder {
	return slices.DeleteFunc(slices.Clone(orders), func(o *pb.PastOrder) bool { return o.GetId() == firstNetworkNote || o.GetId() == grantNote })
}

// AddNotes prepares the last books of a network for Succeeding. granting has that network's orders on grants, from the first.
func AddNotes(books *pb.Checkpoint, networkID []byte, granting []*pb.Order) {
	first := &pb.PastOrder{Id: firstNetworkNote, ContentHash: networkID}
	last := lastGrants{}
	for _, o := range books.GetOrders() {
		switch o.GetId() {
		case firstNetworkNote:
			first = o
		case grantNote:
			last.addNoted(o)
		}
	}
	for _, o := range granting {
		last.add(o.GetGrants(), o.GetPaymentsKey())
	}
	last.add(books.GetGrants(), books.GetPaymentsKey())

	notes := []*pb.PastOrder{first}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		note := &pb.PastOrder{Id: grantNote, ContentHash: []byte(key), Role: last[key].GetRole()}
		for _, right := range last[key].GetRights() {
			note.Short = append(note.Short, uint32(right))
		}
		notes = append(notes, note)
	}
	books.Orders = slices.Concat(notes, WithoutNotes(books.GetOrders()))
}

func (last lastGrants) addNoted(note *pb.PastOrder) {
	g := &pb.Grant{Key: note.GetContentHash(), Role: note.GetRole()}
	for _, right := range note.GetShort() {
		g.Rights = append(g.Rights, pb.Right(right))
	}
	last.add([]*pb.Grant{g}, nil)
}

func (o Operator) readNotes(ctx context.Context, id string) ([]*pb.PastOrder, error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	return ordersIn(now), err
}

// FirstNetwork returns the ID that this network shares with all that it was founded from or will found, and with no other.
func (o Operator) FirstNetwork(ctx context.Context) ([]byte, error) {
	notes, err := o.readNotes(ctx, firstNetworkNote)
	if len(notes) == 0 {
		return protocol.NetworkID(o.Client.Network()), err
	}
	return notes[0].GetContentHash(), err
}
