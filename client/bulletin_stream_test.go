package client

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEarlyNewsAreNotSpentOnAnOlderBulletin(t *testing.T) {
	t.Parallel()
	s, early := &subscription{newest: Bulletin{Index: 2}}, new(pb.News)
	s.offerEarly(early)
	if s.earlyBeside(Bulletin{Index: 1}) != nil || s.earlyBeside(s.newest) != early || s.earlyBeside(s.newest) != nil {
		t.Error("the early news did not come once, beside the newest bulletin")
	}
}
