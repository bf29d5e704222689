package main

import (
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// leak is how many outputs of one claim in one answer cannot be chance: an output has only 4 bytes.
const leak = 3

// judgeSecrecy searches every answer that a reader got for the outputs of true claims. Exports are not among them.
func (j *judge) judgeSecrecy() {
	owners := map[[shortSize]byte]*claim{}
	for _, e := range j.epochs {
		for _, c := range e.claims {
			if e.countsTags() && !c.untrue() {
				for _, output := range c.right {
					owners[output] = c
				}
			}
		}
	}
	for _, call := range j.calls {
		if _, streamed := call.Response.(*pb.Fact); streamed || call.Response == nil {
			continue
		}
		data, _ := proto.Marshal(call.Response) // it was read from these bytes
		seen, found, most := map[[shortSize]byte]bool{}, map[*claim]int{}, 0
		for i := shortSize; i <= len(data); i++ {
			output := [shortSize]byte(data[i-shortSize:])
			if c := owners[output]; c != nil && !seen[output] {
				seen[output] = true
				found[c]++
				most = max(most, found[c])
			}
		}
		j.expect("secret", most < leak, "keeper %d showed %d outputs of a true claim in a %T",
			call.Keeper, most, call.Response)
		if briefs, ok := call.Response.(*pb.GetBriefsResponse); ok {
			j.judgeFindings(j.epochs[call.Request.(*pb.GetBriefsRequest).GetEpoch()], briefs.GetFindings())
		}
	}
}

// judgeFindings checks that each output that was served singly is a wrong one.
func (j *judge) judgeFindings(e *epoch, findings []*pb.Finding) {
	for _, f := range findings {
		if !j.expect("P4", e != nil && int(f.GetClaim()) < len(e.claims), "the claim of the finding %v is gone", f) {
			continue
		}
		c := e.claims[f.GetClaim()]
		j.expect("secret", c.opened[f.GetSample()] != c.right[f.GetSample()] && proto.Equal(f, c.GetFinding()),
			"epoch %d: the finding %v was served", e.GetNumber(), f)
	}
}
