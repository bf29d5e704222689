package promise

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// leak is how many outputs of one claim, anywhere in one answer, cannot be chance.
const leak = 3

type output = [puzzle.ShortSize]byte

// checkCallsSecret searches every answer that was recorded whole for the outputs of true claims. Nor may an open epoch be exported.
func checkCallsSecret(r *run, result *Result) {
	if len(r.Calls) == 0 {
		return
	}
	owners := r.outputOwners()
	for _, c := range r.Calls {
		if _, streamed := c.Response.(*pb.Fact); streamed || c.Response == nil {
			continue
		}
		answer, _ := proto.Marshal(c.Response) // it was read from such bytes
		most := mostOfOneClaim(answer, owners)
		result.expect(most < leak, "keeper %d revealed %d outputs of a true claim in a %s", c.GetKeeper(), most, proto.MessageName(c.Response).Name())
		if request, ok := c.Request.(*pb.GetBriefsRequest); ok {
			briefs, _ := c.Response.(*pb.GetBriefsResponse)
			checkFindings(r, request.GetEpoch(), briefs.GetFindings(), result)
		}
	}
	r.epochReads(func(c history.Exchange) uint64 {
		request, _ := c.Request.(*pb.ExportRequest)
		return request.GetEpoch()
	}, func(_ history.Exchange, read *pb.Epoch, exported uint64) {
		result.expect(read.GetNumber() > exported, "epoch %d was exported while it was open", read.GetNumber())
	})
}

// outputOwners returns the claim of each right output that is a secret.
func (r *run) outputOwners() map[output]secret {
	owners := map[output]secret{}
	for rec := range r.settled(new(Result)) {
		for claim, right := range rec.right {
			if rec.openedWrongly(claim) {
				continue
			}
			for one := range slices.Chunk(right, puzzle.ShortSize) {
				owners[output(one)] = secret{rec, claim}
			}
		}
	}
	return owners
}

func mostOfOneClaim(answer []byte, owners map[output]secret) (most int) {
	seen, found := map[output]bool{}, map[secret]int{}
	for i := 0; i+puzzle.ShortSize <= len(answer); i++ {
		one := output(answer[i:])
		if claim, sought := owners[one]; sought && !seen[one] {
			seen[one] = true
			found[claim]++
			most = max(most, found[claim])
		}
	}
	return most
}

// checkFindings requires that each output that was served singly is a wrong one, and stays on the record.
func checkFindings(r *run, epoch uint64, findings []*pb.Finding, result *Result) {
	rec := r.logged(epoch)
	for _, f := range findings {
		if rec == nil {
			result.unproven("epoch %d had findings, and its log was not read back", epoch)
			return
		}
		claim := int(f.GetClaim())
		stays := claim < len(rec.claims) && proto.Equal(f, rec.claims[claim].GetClaim().GetFinding())
		known := stays && rec.opened[claim] != nil && rec.right[claim] != nil
		result.expect(known && !rec.sampleIsRight(claim, int(f.GetSample()%puzzle.Samples)),
			"epoch %d: the finding {%v} was served, and is gone or of a right output", epoch, f)
	}
}
