package assayv1

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// largestMessage is what gRPC clients take by default.
const largestMessage = 4 << 20

// partItems is the most accounts, past orders or cutoffs that one message of an export's stream holds.
// With the longest names that is about a quarter of largestMessage.
const partItems = 4096

// SplitExportItem returns the messages that carry an item in an export's stream.
// Only a checkpoint that would not fit one is split.
func SplitExportItem(item *ExportResponse) (messages []*ExportResponse) {
	whole := item.checkpoint()
	if whole == nil || proto.Size(item) <= largestMessage {
		return []*ExportResponse{item}
	}
	add := func(part *CheckpointPart) {
		messages = append(messages, &ExportResponse{Item: &ExportResponse_Part{Part: part}})
	}
	for accounts := range slices.Chunk(whole.GetAccounts(), partItems) {
		add(&CheckpointPart{Accounts: accounts})
	}
	for orders := range slices.Chunk(whole.GetOrders(), partItems) {
		add(&CheckpointPart{Orders: orders})
	}
	// Each class may have a module of a quarter of largestMessage.
	for class := range slices.Chunk(whole.GetClasses(), 1) {
		add(&CheckpointPart{Classes: class})
	}
	// A shallow copy, since the lists that it leaves out are nearly all of the checkpoint.
	rest := new(Checkpoint)
	for field, value := range whole.ProtoReflect().Range {
		rest.ProtoReflect().Set(field, value)
	}
	rest.ProtoReflect().SetUnknown(whole.ProtoReflect().GetUnknown())
	rest.Accounts, rest.Orders, rest.Classes = nil, nil, nil
	if len(rest.GetCutoffs()) > partItems {
		for cutoffs := range slices.Chunk(rest.GetCutoffs(), partItems) {
			add(&CheckpointPart{Cutoffs: cutoffs})
		}
		rest.Cutoffs = nil
	}
	if item.GetBefore() != nil {
		return append(messages, &ExportResponse{Item: &ExportResponse_Before{Before: rest}})
	}
	return append(messages, &ExportResponse{Item: &ExportResponse_After{After: rest}})
}

// ExportJoiner turns the messages of one export's stream back into items. Its zero value is ready.
type ExportJoiner struct {
	accounts []*Account
	orders   []*PastOrder
	cutoffs  []*Cutoff
	classes  []*Class
}

// Add takes the next message, and returns the item that it completes, or nil for a part.
func (j *ExportJoiner) Add(message *ExportResponse) *ExportResponse {
	if part := message.GetPart(); part != nil {
		j.accounts = append(j.accounts, part.GetAccounts()...)
		j.orders = append(j.orders, part.GetOrders()...)
		j.classes = append(j.classes, part.GetClasses()...)
		j.cutoffs = append(j.cutoffs, part.GetCutoffs()...)
		return nil
	}
	if checkpoint := message.checkpoint(); checkpoint != nil {
		checkpoint.Accounts = slices.Concat(j.accounts, checkpoint.GetAccounts())
		checkpoint.Orders = slices.Concat(j.orders, checkpoint.GetOrders())
		checkpoint.Cutoffs = slices.Concat(j.cutoffs, checkpoint.GetCutoffs())
		checkpoint.Classes = slices.Concat(j.classes, checkpoint.GetClasses())
		*j = ExportJoiner{}
	}
	return message
}

// checkpoint returns nil if the item is not one.
func (x *ExportResponse) checkpoint() *Checkpoint {
	if x.GetBefore() != nil {
		return x.GetBefore()
	}
	return x.GetAfter()
}

// ExportPieceSize is the bytes in each piece of a message but its last.
const ExportPieceSize = 4096
