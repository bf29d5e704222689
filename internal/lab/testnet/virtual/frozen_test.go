package virtual_test

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// Of three relays, one is the home of a third of the hosts, and the second path of another third.
func TestARelayThatFreezesAtTheSealDelaysOnlyTheOpeningsOfItsOwnHosts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := withFault(t, 3, 100*time.Millisecond, `{epoch = 1, action = "pause", target = "relay", at = "seal+50ms", for = "15s"}`)
	s.Hosts.Count = 40
	if opened := play(t, s).Epochs[0].HonestOpenedS; opened.P50 > 2 {
		t.Errorf("claims were opened after %+v s", opened)
	}
}
