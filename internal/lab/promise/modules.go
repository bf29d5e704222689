package promise

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// modulesStayAndHarmNobody checks that each epoch runs on the last settings and module that were
// ordered before it, and that a unit on which a module fails passes no claim and burns no honest bond.
func modulesStayAndHarmNobody(r *run, result *Result) {
	checkOrders(r, result)
	checkSettingsRead(r, result)
	for rec := range r.withLogs() {
		checkLastOrderHolds(r, rec, result)
		module := rec.log.Before.GetModule()
		if module == nil {
			continue
		}
		result.expect(rec.summary.GetParams().GetPuzzle() == fmt.Sprintf("wasm:%x", sha256.Sum256(module)),
			"epoch %d did not run on the module of its checkpoint", rec.Number)
		for i, h := range rec.claims {
			if failedSamples(rec.right[i]) == 0 {
				continue
			}
			mayBurn := rec.openedWrongly(i) || r.roles[string(h.GetKey())].Cheats(rec.Number)
			result.expect(!history.Accepted(h.GetClaim()) && (h.GetPayout().GetBurnt() == 0 || mayBurn),
				"epoch %d: the claim of %s has a failed sample, has %v and cost %d",
				rec.Number, r.label(h.GetKey()), history.Closing(h.GetClaim()).GetOutcome(), h.GetPayout().GetBurnt())
		}
	}
}

func checkLastOrderHolds(r *run, rec *record, result *Result) {
	var last *pb.Order
	for _, o := range r.carriedOut(rec) {
		if o.GetParams() != nil && o.GetClass() == protocol.MainClass {
			last = o
		}
	}
	if after := rec.log.After; last != nil {
		// An order that keeps the puzzle need not bring its module again.
		sameModule := bytes.Equal(after.GetModule(), last.GetModule()) ||
			last.GetModule() == nil && last.GetParams().GetPuzzle() == fmt.Sprintf("wasm:%x", sha256.Sum256(after.GetModule()))
		result.expect(proto.Equal(after.GetParams(), last.GetParams()) && sameModule,
			"epoch %d does not end with the settings and module of order %s", rec.Number, last.GetId())
	}
}

// checkSettingsRead requires that the next settings are never shown as they were before an order of others was confirmed.
// The checkpoints show only each epoch's last such order.
func checkSettingsRead(r *run, result *Result) {
	changes := slices.DeleteFunc(slices.Collect(maps.Values(r.orders)), func(o *order) bool { return o.GetParams() == nil || o.GetClass() != protocol.MainClass })
	for _, c := range r.Calls {
		answer, ok := c.Response.(*pb.GetSettingsResponse)
		if !ok {
			continue
		}
		// An order has been overtaken if it was confirmed before this.
		var lastSent int64
		for _, o := range changes {
			if o.confirmed < c.GetAtUs() {
				lastSent = max(lastSent, o.sent)
			}
		}
		mayHold := func(o *order) bool {
			return o.confirmed >= lastSent && o.sent <= c.EndUs() && proto.Equal(o.GetParams(), answer.GetNextParams())
		}
		if lastSent != 0 {
			result.expect(slices.ContainsFunc(changes, mayHold), "at %d keeper %d showed other settings than were last ordered", c.GetAtUs(), c.GetKeeper())
		}
	}
}
