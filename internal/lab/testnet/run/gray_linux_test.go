package run_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// Most of these faults are never undone, so the epoch must settle in spite of them.
func TestAStuckLeaderAndFailingLogsCostNoHonestClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for name, faults := range map[string]string{
		"blocked logs and stuck loops": `
			{epoch = 1, at = "work", action = "block_log", target = "all"},
			{epoch = 1, at = "work", action = "block_log", target = "hosts:100%"},
			{epoch = 1, at = "seal-500ms", action = "hang_loop", target = "leader"},
			{epoch = 1, at = "seal-500ms", action = "hang_loop", target = "hosts:50%", for = "1s"}`,
		"closed logs and hung disks": `
			{epoch = 1, at = "work", action = "close_log", target = "all"},
			{epoch = 1, at = "work", action = "close_log", target = "hosts:100%"},
			{epoch = 1, at = "seal-500ms", action = "hang_disk", target = "leader"},
			{epoch = 1, at = "work-1s", action = "hang_disk", target = "hosts:100%", for = "2s"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := mustPlay(t, network+"fault = ["+faults+"]").Epochs[0]
			if accepted(e) != 30 {
				t.Errorf("of 30 claims: %+v", e.Honest)
			}
			if e.KeepersReadBack == 5 {
				t.Error("the stuck keeper saw the epoch settle")
			}
		})
	}
}

// The cut comes 100 ms after the seed, with which the windows begin. One before the seed would take no time from them.
func TestStarvingAndAnOutagePastBothWindowsCostNoHonestClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	r := mustPlay(t, network+`fault = [
		{epoch = 1, at = "seal-500ms", action = "starve", target = "follower", rate = 0.017},
		{epoch = 1, at = "seal-500ms", action = "starve", target = "hosts:50%", rate = 0.03, for = "2s"},
		{epoch = 1, at = "deadline-5900ms", action = "isolate", target = "all", for = "17s"},
	]`)
	e := r.Epochs[0]
	if accepted(e) != 30 {
		t.Errorf("of 30 claims: %+v", e.Honest)
	}
	if e.OutageS == 0 && e.Attempts == 1 {
		t.Error("the record noticed no outage")
	}
}
