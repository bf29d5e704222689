package pki

import (
	"testing"
	"time"
)

func TestACertificateThatLastsForEverDoesNotPreventRenewals(t *testing.T) {
	endless, fresh := newTemplate("keeper-1", authorityLife), newTemplate("keeper-1", keeperLife)
	if isStepBack(endless, fresh, time.Now().Add(time.Second)) {
		t.Error("a fresh certificate is refused")
	}
}
