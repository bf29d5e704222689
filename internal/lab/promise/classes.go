package promise

import (
	"bytes"
	"maps"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// splitByClass makes a record for each class. It has that class's summary and hosts, and shares all else.
func (rec *record) splitByClass() {
	rec.classes = map[string]*record{}
	for _, class := range protocol.Classes(rec.summary) {
		own := *rec
		own.class, own.summary, own.hosts = class, protocol.InClass(rec.summary, class), maps.Clone(rec.hosts)
		maps.DeleteFunc(own.hosts, func(_ string, h *pb.HostRecord) bool { return h.GetClass() != class })
		rec.classes[class] = &own
	}
}

// seats returns how many of the record's hosts have weight, and its sum.
func (rec *record) seats() (rows, total uint64) {
	for _, h := range rec.hosts {
		if h.GetSeat() != nil {
			rows, total = rows+1, total+h.GetSeat().GetWeight()
		}
	}
	return rows, total
}

// isSmall works out whether a class has too few established hosts for committees.
func (rec *record) isSmall() bool {
	params, established := rec.summary.GetParams(), uint32(0)
	for _, h := range rec.hosts {
		if h.GetSeat() != nil && h.GetSeat().GetWeight() >= params.GetMinScore()/2 {
			established++
		}
	}
	rows, _ := rec.seats()
	return rows == 0 || established < params.GetSmallBelow()
}

func (rec *record) isTrial() bool { return rec.summary.GetParams().GetTrial() }

// checkParts holds what the seal says of each class against that class's hosts.
func checkParts(r *run, rec *record, result *Result) {
	for class, own := range rec.classes {
		part := protocol.PartOf(rec.summary.GetSeal(), class)
		_, total := own.seats()
		sound := part.Stretch.Weight == total && part.Small == own.isSmall() && bytes.Equal(part.ParamsHash, protocol.ParamsHash(own.summary.GetParams()))
		result.expect(sound, "epoch %d: the seal does not match the settings and weights of class %s", rec.Number, protocol.ClassName(class))
		for _, h := range own.hosts {
			if c := h.GetClaim(); c != nil && (!part.Has(c.GetIndex()) || c.GetVerdict() != nil && c.GetVerdict().GetClass() != class) {
				result.broken(rec.Number, "the claim of %s is not in its class", r.label(h.GetKey()))
			}
		}
	}
}

// endsWeights reports whether a class leaves no weight: it is a trial, or the next epoch lacks it or has it as one.
func (r *run) endsWeights(rec *record) bool {
	next := rec.summary.GetParams()
	switch {
	case rec.class == protocol.MainClass:
	case rec.log != nil:
		next = protocol.FindClass(rec.log.After.GetClasses(), rec.class).GetParams()
	case rec.Number < uint64(len(r.records)) && r.records[rec.Number].unusable == nil:
		next = protocol.ClassParams(r.records[rec.Number].summary, rec.class)
	}
	return next == nil || next.GetTrial() || rec.isTrial()
}
