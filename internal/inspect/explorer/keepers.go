package explorer

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// keepers shows each keeper's own view, so it works best when it is needed most: without a quorum.
func (x *Explorer) keepers(context.Context, *http.Request) (page, error) {
	survey, err := x.record.survey()
	if err != nil {
		return page{}, err
	}
	view := struct {
		Survey                  *pb.NetworkStatus
		Reports                 []*pb.NetworkStatus_Report
		Awaited                 []uint64
		Ready, Voters, Majority int
	}{Survey: survey, Reports: slices.Concat(survey.GetKeepers(), survey.GetLeaving())}
	furthest := slices.MaxFunc(view.Reports, func(a, b *pb.NetworkStatus_Report) int {
		return cmp.Compare(a.GetStatus().GetApplied(), b.GetStatus().GetApplied())
	}).GetStatus()
	agreed, _ := client.Agreed(survey)
	for _, report := range view.Reports {
		id, leaves := report.GetKeeper(), slices.Contains(survey.GetLeaving(), report)
		if voters := agreed.GetMembers(); len(voters) > 0 && !slices.Contains(voters, id) {
			if !leaves {
				view.Awaited = append(view.Awaited, id)
			}
			continue
		}
		view.Voters++
		// Relays do not reach a keeper that is leaving, so the others' word for it has to do.
		heard := leaves && report.GetStatus() == nil && furthest.GetReady() && slices.Contains(furthest.GetLive(), id)
		if report.GetStatus().GetReady() || heard {
			view.Ready++
		}
	}
	view.Majority = protocol.Majority(view.Voters)
	return page{template: "keepers", Title: "Keepers", Section: "Keepers", Data: view, Live: true}, nil
}
