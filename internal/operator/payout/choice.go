package payout

import (
	"slices"
	"strconv"
	"strings"
)

// Choice is the operator's list of some payments. Each item is the ID of a payment or of a payout, a payout's number, or FIRST-LAST for several.
type Choice []string

func (c Choice) has(p *payout, m *payment) bool {
	return c.hasPayout(p.heading) || c.hasID(m)
}

func (c Choice) hasID(m *payment) bool {
	return slices.ContainsFunc(c, func(item string) bool { return plainID(item) == plainID(m.ID) })
}

func (c Choice) hasPayout(h heading) bool {
	return slices.ContainsFunc(c, func(item string) bool { return item == h.ID || h.Number > 0 && spans(item, h.Number) })
}

func spans(item string, number uint64) bool {
	first, last, isSpan := spanOf(item)
	return isSpan && first <= number && number <= last
}

func spanOf(item string) (first, last uint64, isSpan bool) {
	from, to, isRange := strings.Cut(item, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.ParseUint(from, 10, 64)
	last, badLast := strconv.ParseUint(to, 10, 64)
	return first, last, badFirst == nil && badLast == nil
}
