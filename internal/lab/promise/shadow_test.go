package promise_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// goLive has the epoch end a shadow with one row, an honest host's, and returns the account that it leaves that host.
func (p patient) goLive(weight uint64) (after *pb.Account) {
	log, key := p.Log(), p.honest().GetKey()
	log.Before.Shadow = &pb.Shadow{Length: 1, Rows: []*pb.ImportRow{{Host: key, Weight: weight}}}
	log.After.Shadow = &pb.Shadow{Length: 1, LiveEpoch: p.Number + 1}
	for _, a := range log.After.GetAccounts() {
		if string(a.GetKey()) == string(key) {
			after = a
		}
	}
	return after
}

func TestImportedWeightsAreBounded(t *testing.T) {
	testmode.Full(t)
	const tooMuch = "has an excused weight of 1000000"
	excess := &pb.Absence{ExcusedWeight: 1_000_000}
	expectOf(t, newLoggedPatient, "shadow", []ailment{
		{"more than a row is worth", tooMuch, func(p patient) { p.goLive(5).Absence = excess }},
		{"a row with no weight", tooMuch, func(p patient) { p.goLive(0).Absence = excess }},
		{"a class on trial", tooMuch, func(p patient) {
			a := p.goLive(5)
			a.Class, a.Absence = "trial", excess
			p.Log().After.Classes = []*pb.Class{{Name: "trial", Params: &pb.Params{Trial: true}}}
		}},
		{"a class with no scale", tooMuch, func(p patient) {
			a := p.goLive(1_000_000)
			a.Weight, a.Absence = 0, excess
		}},
		{"a wait for a row with no weight", "is waited for until epoch 9", func(p patient) { p.goLive(0).Absence = &pb.Absence{AwaitedUntil: 9} }},
		{"a whole list that does not go live", "has a whole list", func(p patient) {
			p.goLive(5)
			p.Log().After.Shadow.LiveEpoch = 0
		}},
	})
}
