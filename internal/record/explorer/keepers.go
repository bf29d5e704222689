package explorer

import (
	"context"
	"net/http"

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
		Survey          *pb.NetworkStatus
		Ready, Majority int
	}{Survey: survey}
	view.Majority = protocol.Majority(len(view.Survey.GetKeepers()))
	for _, report := range view.Survey.GetKeepers() {
		if report.GetStatus().GetReady() {
			view.Ready++
		}
	}
	return page{template: "keepers", Title: "Keepers", Section: "Keepers", Data: view, Live: true}, nil
}
