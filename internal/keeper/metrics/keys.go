package metrics

import (
	"fmt"
	"hash/crc32"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func keyGauges(s *Sources) []gauge {
	of := func(read func(*ledger.View) float64) func() float64 {
		return func() float64 { return read(s.Core.View()) }
	}
	return []gauge{
		{"keys_checksum", "Changes with the operator's key, its recovery key, any grant, and the keepers.", of(keysChecksum)},
		{"recovery_due_seconds", "When the recovery key takes over or is replaced, or 0.", of(func(view *ledger.View) float64 {
			return seconds(max(view.Recovery().GetTakeoverAt(), view.Recovery().GetNextAt()))
		})},
		{"grant_used_ratio", "The largest share of its daily limit or quota that a key has used.", of(mostOfALimit)},
		{"grant_expiry_seconds", "When the first grant ends, or 0.", of(firstExpiry)},
		{"former_address_readers", "Keys that have lost their right to read payout addresses. No address is taken while there are any.", of(func(view *ledger.View) float64 {
			return float64(len(view.Rights(s.Posts.Network, view.Now()).FormerReaders(address.InForce(view.AddressKeys()))))
		})},
	}
}

func keysChecksum(view *ledger.View) float64 {
	text := fmt.Append(nil, len(view.Roster().GetSuccessions()), view.OrderedRoster().GetGeneration(), view.PaymentsKey(), view.Recovery().GetKey().GetKey())
	for _, g := range view.Grants() {
		text = fmt.Append(text, g.GetKey(), g.GetRights(), g.GetLimit(), g.GetUntil())
		if g.GetQuota() > 0 { // so that an upgrade changes no checksum
			text = fmt.Append(text, " ", g.GetQuota())
		}
	}
	return float64(crc32.ChecksumIEEE(text))
}

func mostOfALimit(view *ledger.View) float64 {
	ofQuota := func(key []byte) float64 {
		return float64(protocol.QuotaUsed(view.Usage(), key, view.Now())) / float64(protocol.Quota(protocol.FindGrant(view.Grants(), nil, key)))
	}
	most := ofQuota(view.PaymentsKey())
	for _, g := range view.Grants() {
		most = max(most, ofQuota(g.GetKey()))
		if g.GetLimit() > 0 {
			most = max(most, float64(protocol.Spent(g, view.Now()))/float64(g.GetLimit()))
		}
	}
	return most
}

func firstExpiry(view *ledger.View) float64 {
	var first int64
	for _, g := range view.Grants() {
		if g.GetUntil() != 0 && (first == 0 || g.GetUntil() < first) {
			first = g.GetUntil()
		}
	}
	return seconds(first)
}
