package metrics

import "kestrelgrid.example/assay/protocol"

func rulesGauges(s *Sources) []gauge {
	return []gauge{
		{"rules", "The version of the rules in force.", func() float64 { return float64(protocol.RulesOf(s.Latest.State().Epoch)) }},
		{"newest_rules", "The version of the newest rules that this program knows.", func() float64 { return protocol.Version }},
		{"upgrade_epoch", "The epoch from which the next rules are ordered, or 0.", func() float64 { return float64(s.Latest.State().Epoch.GetUpgradeEpoch()) }},
	}
}
