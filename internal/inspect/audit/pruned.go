package audit

import (
	"slices"

	"kestrelgrid.example/assay/internal/legacy/rules2"
)

// findStandIns takes the briefs' hashes that an export states. It returns nil if the export has its openings.
func findStandIns(x export) (rules2.StandIns, error) {
	in, _, err := x.start()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	in.readAhead(func([]item) {})
	var found rules2.StandIns
	for {
		item, err := in.next()
		if item == nil {
			return found, err
		}
		if found == nil && slices.ContainsFunc(item.GetEntry().GetBatch().GetCommands(), rules2.LacksOutputs) {
			found = rules2.StandIns{}
		}
		found.Note(item.GetHost().GetClaim())
	}
}
