package metrics

// backupGauges describe the backups that the record lists, whichever keeper feeds them, and this keeper's own.
func backupGauges(s *Sources) []gauge {
	return []gauge{
		{"backups", "Backups that the record lists.", func() float64 { return float64(len(s.Core.View().ListedBackups())) }},
		{"backup_failing", "Whether this keeper cannot write its own backup, or that does not count.", func() float64 { return one(s.BackupTrouble() != "") }},
		{"backup_age_seconds", "How long before the last entry the log of the oldest backup ends.", func() (age float64) {
			view := s.Core.View()
			for _, b := range view.ListedBackups() {
				age = max(age, seconds(view.Now()-b.GetStamp()))
			}
			return age
		}},
		{"backup_lacks_epochs", "The most settled epochs that a backup has not copied.", func() (lacked float64) {
			view := s.Core.View()
			for _, b := range view.ListedBackups() {
				lacked = max(lacked, float64(view.Number()-1)-float64(b.GetEpoch()))
			}
			return lacked
		}},
	}
}
