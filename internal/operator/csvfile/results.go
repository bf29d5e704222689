package csvfile

import (
	"slices"
	"strings"
)

// resultsHeader begins the results that every release exports.
const resultsHeader = "epoch,host,name,settled,weight,score,verdict,valid_slots,invalid_slots,resolution,offence," +
	"slots_owed,slots_done,fee,reward,burnt,next_weight,balance,bond"

// laterResults are the titles that later releases export after those.
var laterResults = []string{"earned", "unpaid", "left", "accepted", "pace", "scaled_weight", "back_pay", "class"}

// isResults reports whether a header is that of exported results, of which a few titles may have been changed or deleted.
func (h header) isResults() bool {
	const edits = 4
	lost := slices.DeleteFunc(strings.Split(resultsHeader, ","), func(title string) bool { return slices.Contains(h, title) })
	return len(lost) <= edits
}

// exportedCells returns how many of the first cells in a row of results no comma can have split, as a later one is still in its column.
func (h header) exportedCells(cells []string) int {
	left := slices.Index(h, "left")
	if unpaid := slices.Index(h, "unpaid"); left < 0 && unpaid >= 0 {
		left = unpaid + 1
	}
	end := max(left, slices.Index(h, "bond")) + 1
	for _, title := range laterResults {
		end = max(end, slices.Index(h, title)+1)
	}
	switch {
	case left >= 0 && left < len(cells) && (strings.EqualFold(cells[left], "true") || strings.EqualFold(cells[left], "false")):
		return end
	case left < 0 && end == len(cells):
		// The first results have no such column. A split would push their last cell out.
		return end
	}
	return 0
}
