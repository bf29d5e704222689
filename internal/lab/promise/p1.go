package promise

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// sameCommittees checks P1: the seal follows from the table and claims on the
// record, everyone saw that seal, and keepers and hosts all drew from it the
// committees that the checker draws.
func sameCommittees(r *run, result *Result) {
	claims, compared := 0, 0
	for rec := range r.settled(result) {
		checkSeal(r, rec, result)
		checkParts(r, rec, result)
		checkDraw(rec, result)
		checkWeights(r, rec, result)
		checkCheckpointWeights(r, rec, result)
		checkSealsSeen(r, rec, result)
		claims += len(rec.claims)
		compared += checkCommitteesServed(r, rec, result)
	}
	if claims > 0 && compared == 0 && !r.Terms.GetSimulated() {
		result.unproven("no keeper was seen to serve a committee")
	}
}

func checkSeal(r *run, rec *record, result *Result) {
	seal := rec.summary.GetSeal()
	claims := make([]*pb.Claim, len(rec.claims))
	for i, h := range rec.claims {
		claims[i] = &pb.Claim{Host: h.GetKey(), Score: h.GetClaim().GetScore(), Root: h.GetClaim().GetRoot(), Class: h.GetClass()}
	}
	resealed := proto.CloneOf(seal)
	protocol.SealList(resealed, protocol.ClaimsHash(claims))
	for _, hash := range []struct {
		of          string
		sealed, own []byte
	}{
		{"table", seal.GetTableHash(), rec.table.Hash()},
		{"claim list", seal.GetClaimsHash(), resealed.GetClaimsHash()},
		{"settings", seal.GetParamsHash(), protocol.ParamsHash(rec.summary.GetParams())},
		{"snapshot and seed", seal.GetId(), protocol.SealID(r.network, seal)},
	} {
		result.Checked++
		if !bytes.Equal(hash.sealed, hash.own) {
			result.broken(rec.Number, "the seal does not match the %s on the record", hash.of)
		}
	}
}

// naiveDraws bounds how many of an epoch's committees are drawn again the slow way.
const naiveDraws = 4096

// checkDraw holds the draw and the windows, which the checkers take from the product for their speed, to the protocol's text.
func checkDraw(rec *record, result *Result) {
	for _, r := range rec.rounds {
		if r == nil {
			continue
		}
		for slot, window := range rec.naive.Windows(r.Number) {
			if !slices.Equal(window, slices.Collect(r.Checks(uint16(slot), vote.All()).Each())) {
				result.broken(rec.Number, "slot %d of round %d has another window than the protocol gives", slot, r.Number)
			}
		}
		for part := range protocol.Parts(rec.summary.GetSeal()) {
			if !part.Small {
				checkClassDraw(rec, r, part, result)
			}
		}
	}
}

func checkClassDraw(rec *record, r *round, part protocol.Part, result *Result) {
	firstRow, rows, _ := rec.table.Class(part.Class)
	weights := make([]uint64, rows)
	for row := range weights {
		weights[row] = rec.table.Row(firstRow + row).Weight
	}
	draw := rec.naive.Draw(r.Number, uint64(part.FirstClaim), uint64(part.Claims), weights)
	sameRow := func(inClass, inTable uint32) bool { return uint32(firstRow)+inClass == inTable }
	for claim := part.FirstClaim; part.Has(claim); claim += 1 + part.Claims/naiveDraws {
		sat := r.Number == protocol.FirstRound || rec.claims[claim].GetClaim().GetCalledAt() != 0
		if sat && !slices.EqualFunc(draw(uint64(claim-part.FirstClaim)), r.Committee(rec.table, int(claim)), sameRow) {
			result.broken(rec.Number, "claim %d has another committee in round %d than the protocol gives", claim, r.Number)
		}
	}
}

// checkCheckpointWeights requires that the seats are the weights of the epoch's first checkpoint, and the next weights those of its last.
func checkCheckpointWeights(r *run, rec *record, result *Result) {
	if rec.log == nil {
		return
	}
	type change struct{ from, to uint64 }
	stored := map[string]change{}
	for key := range rec.hosts {
		stored[key] = change{}
	}
	for _, a := range rec.log.Before.GetAccounts() {
		stored[string(a.GetKey())] = change{from: a.GetWeight()}
	}
	for _, a := range rec.log.After.GetAccounts() {
		stored[string(a.GetKey())] = change{stored[string(a.GetKey())].from, a.GetWeight()}
	}
	for key, want := range stored {
		if got := (change{rec.hosts[key].GetSeat().GetWeight(), rec.hosts[key].GetPayout().GetNextWeight()}); got != want {
			result.broken(rec.Number, "the weights of %s are %v on the record, and %v in the checkpoints", r.label([]byte(key)), got, want)
		}
	}
}

// checkWeights compares the table with the one that the settlement before it announced.
func checkWeights(r *run, rec *record, result *Result) {
	if rec.Number == 1 || r.records[rec.Number-2].unusable != nil {
		return
	}
	before := r.records[rec.Number-2].hosts
	for _, hosts := range []map[string]*pb.HostRecord{before, rec.hosts} {
		for key, h := range hosts {
			announced, sealed := before[key].GetPayout().GetNextWeight(), rec.hosts[key].GetSeat().GetWeight()
			if announced != sealed {
				result.broken(rec.Number, "%s was given weight %d and sealed with %d", r.label(h.GetKey()), announced, sealed)
			}
		}
	}
}

func checkSealsSeen(r *run, rec *record, result *Result) {
	seal := rec.summary.GetSeal()
	for _, e := range rec.Seats {
		result.Checked++
		key, seen := r.Roles[e.GetHost()].GetKey(), e.GetSeated()
		var own pb.Seat
		if row, ok := rec.table.Find(key); ok {
			own.Offset, own.Weight = rec.table.Seat(row).Offset, rec.table.Seat(row).Weight
		}
		sameSeat := seen.GetSeat().GetWeight() == own.Weight && (own.Weight == 0 || seen.GetSeat().GetOffset() == own.Offset)
		if !sameSeat || !bytes.Equal(seen.GetSealId(), seal.GetId()) {
			result.broken(rec.Number, "%s was told seal %.8x and seat {%v}, not seal %.8x and seat {%v}",
				r.label(key), seen.GetSealId(), seen.GetSeat(), seal.GetId(), &own)
		}
	}
	for _, o := range rec.Observers {
		for _, e := range o.EpochReads {
			if seen := e.GetEpochRead().GetSummary().GetSeal(); seen != nil {
				result.Checked++
				if !proto.Equal(seen, seal) {
					result.broken(rec.Number, "keeper %d showed seal %.8x, not %.8x", e.GetKeeper(), seen.GetId(), seal.GetId())
				}
			}
		}
	}
}

// checkDuties finds votes on which a host or a keeper disagreed with the checker's draw.
func checkDuties(r *run, h *hearing, result *Result) {
	for _, s := range h.sittings {
		result.Checked += len(s.votes)
		for i := range s.votes {
			switch v := &s.votes[i]; {
			case !v.holder && v.flaw == history.Flaw_FLAW_UNSPECIFIED:
				result.broken(h.Number, "%v: %s took it for a duty, but does not hold slot %d", s, r.voter(v), v.Slot)
			case v.holder && v.fate == pb.Fate_FATE_NOT_IN_COMMITTEE && !s.Checks(v.Slot, s.listed).Empty():
				result.broken(h.Number, "%v: a keeper denied the slots of %s", s, r.voter(v))
			}
		}
	}
}

func checkCommitteesServed(r *run, rec *record, result *Result) (compared int) {
	for _, o := range rec.Observers {
		for _, e := range o.CommitteeReads {
			read := e.GetCommitteeRead()
			// An answer under another seal is for P6 to report.
			if !e.OK() || !bytes.Equal(read.GetSealId(), rec.summary.GetSeal().GetId()) {
				continue
			}
			compared++
			if !bytes.Equal(read.GetMembers(), rec.members(read)) {
				result.broken(rec.Number, "keeper %d served a round %d committee for %s that the seal does not yield",
					e.GetKeeper(), read.GetRound(), r.label(read.GetClaimant()))
			}
		}
	}
	result.Checked += compared
	return compared
}

// members returns the right answer to a read, or nil if there is no such committee.
func (rec *record) members(read *history.CommitteeRead) []byte {
	claim, round := rec.hosts[string(read.GetClaimant())].GetClaim(), rec.round(read.GetRound())
	if claim == nil || round == nil {
		return nil
	}
	var keys [][]byte
	for _, row := range round.Committee(rec.table, int(claim.GetIndex())) {
		keys = append(keys, rec.table.Row(int(row)).ID)
	}
	return history.MembersHash(keys)
}
