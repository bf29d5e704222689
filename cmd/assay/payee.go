package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// describePayee says, a line for each thing, how a host or an owner is paid.
func describePayee(a *pb.Account) string {
	var text strings.Builder
	p := a.GetPayee()
	fmt.Fprintf(&text, "address  %s\n", cmp.Or(p.GetAddress(), "none is in force, so nothing is paid"))
	if p.GetNextAddress() != "" {
		fmt.Fprintf(&text, "CHANGES  to %s, %s\n", p.GetNextAddress(), afterWait(p.GetNextWaitMs()))
	}
	if p.GetWithdrawal() > 0 {
		fmt.Fprintf(&text, "asked    %d of the deposit\n", p.GetWithdrawal())
	}
	for _, held := range p.GetHeld() {
		fmt.Fprintf(&text, "held     %d of recent credits, cleared %s\n", held.GetAmount(), afterWait(held.GetWaitMs()))
	}
	if p.GetClosed() {
		text.WriteString("closed   the address cannot change, and all funds are asked for\n")
	}
	if p.GetFrozen() {
		text.WriteString("FROZEN   the operator has stopped its payouts\n")
	}
	fmt.Fprintf(&text, "due      %d at the next payout\n", protocol.Due(a))
	return text.String()
}

func afterWait(ms uint64) string {
	return fmt.Sprintf("at the first settlement that is %v or more after the last one", (time.Duration(ms) * time.Millisecond).Round(time.Second))
}
