package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// settings are those of each class in the open and the next epoch.
type settings struct{ open, next map[string]*pb.Params }

func (s *state) settings() settings {
	all := settings{map[string]*pb.Params{}, map[string]*pb.Params{protocol.MainClass: s.priced(s.nextParams)}}
	for _, class := range protocol.Classes(s.summary) {
		all.open[class] = s.paramsOf(class)
	}
	for _, class := range s.nextClasses {
		all.next[class.GetName()] = s.priced(class.GetParams())
	}
	return all
}

// notifyOfSettings tells of each class whose settings an order has changed, or the end of shadow. One on the main class can change the timetables of all.
func (l *Ledger) notifyOfSettings(orderID string, was settings) {
	now := l.settings()
	tell := func(epoch uint64, was, now map[string]*pb.Params) {
		classes := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))
		slices.Sort(classes)
		for _, class := range slices.Compact(classes) {
			if !proto.Equal(was[class], now[class]) {
				l.bankWriter().Notify(orderID, &pb.Notice{Kind: &pb.Notice_Settings{Settings: &pb.ClassSettings{Class: class, FromEpoch: epoch, Params: now[class]}}})
			}
		}
	}
	tell(l.number(), was.open, now.open)
	tell(l.number()+1, was.next, now.next)
}
