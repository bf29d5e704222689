package ledger

// Every host wakes when calls are announced, so a larger epoch announces them less often.
const (
	leastAnnouncementGapMs = 100
	claimsWokenAMs         = 50
)

// nextAnnouncement returns when hosts are to be woken for new calls, if there are any.
func (s *state) nextAnnouncement() (stamp int64, wanted bool) {
	gapMs := max(leastAnnouncementGapMs, int64(s.counts().GetClaims())/claimsWokenAMs)
	return s.clock.announcedAt + gapMs, s.counts().GetCalled() > s.clock.announced
}

func (l *Ledger) announceCalls() {
	if stamp, wanted := l.nextAnnouncement(); wanted && l.now >= stamp {
		l.clock.announced, l.clock.announcedAt = l.counts().GetCalled(), l.now
		l.revise()
	}
}
