package host

import (
	"errors"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// stage is how far a claim has come for a committee. On the record it never falls.
type stage uint8

const (
	stageNotReady stage = iota
	stageUnopened
	stageOpened
	stageFalse
	stageDone
)

// rank returns how soon a claim at the stage is checked.
func (s stage) rank() rank {
	switch {
	case s < stageOpened:
		return rankUnopened
	case s == stageOpened:
		return rankWaiting
	}
	return rankFalse
}

// briefing is what an answer says of one claim. It has no brief if the claim is done, or not ready.
type briefing struct {
	stage   stage
	brief   *vote.Brief
	finding *pb.Finding
}

var errDamagedBriefs = errors.New("the briefs that arrived are damaged")

// readBriefs returns a briefing for each claim that was asked about.
func readBriefs(request *pb.GetBriefsRequest, response *pb.GetBriefsResponse) ([]briefing, error) {
	briefs, err := vote.ParseBriefs(response.GetBriefs(), request.GetRound())
	if err != nil {
		return nil, errors.Join(errDamagedBriefs, err)
	}
	// Every list in the answer is in the order asked for.
	done, unopened, findings := response.GetDone(), response.GetUnopened(), response.GetFindings()
	briefings := make([]briefing, len(request.GetClaims()))
	for i, claim := range request.GetClaims() {
		switch b := &briefings[i]; {
		case len(done) > 0 && done[0] == claim:
			b.stage, done = stageDone, done[1:]
		case len(briefs) > 0 && briefs[0].Claim == claim && isScore(briefs[0].Score):
			b.stage, b.brief, briefs = stageOpened, &briefs[0], briefs[1:]
			if len(unopened) > 0 && unopened[0] == claim {
				b.stage, unopened = stageUnopened, unopened[1:]
			}
			if len(findings) > 0 && findings[0].GetClaim() == claim && wellFormed(findings[0]) {
				b.stage, b.finding, findings = stageFalse, findings[0], findings[1:]
			}
		}
	}
	if len(briefs)+len(done)+len(unopened)+len(findings) > 0 {
		return nil, errDamagedBriefs
	}
	return briefings, nil
}

func isScore(score uint64) bool { return 0 < score && score <= puzzle.MaxScore }

func wellFormed(f *pb.Finding) bool {
	return f.GetSample() < puzzle.Samples && len(f.GetOpenedOutput()) >= puzzle.ShortSize
}
