package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// describePayee says, a line for each thing, how a host or an owner is paid. The holder is its key, or nil.
func describePayee(a *pb.Account, holder ed25519.PrivateKey) string {
	var text strings.Builder
	p := a.GetPayee()
	fmt.Fprintf(&text, "address  %s\n", cmp.Or(showAddress(a, p.GetAddress(), p.GetEncrypted(), holder), "none is in force, so nothing is paid"))
	if p.GetNextAddress() != "" {
		fmt.Fprintf(&text, "CHANGES  to %s, %s\n", showAddress(a, p.GetNextAddress(), p.GetNextEncrypted(), holder), afterWait(p.GetNextWaitMs()))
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

// showAddress returns an address as the holder's key reads it, or its tag if there is no key.
func showAddress(a *pb.Account, tag string, encrypted *pb.EncryptedAddress, holder ed25519.PrivateKey) string {
	if holder == nil {
		return tag
	}
	text, err := address.ReadOwn(holder, a.GetKey(), tag, encrypted)
	if err != nil {
		return tag + ", which this key CANNOT READ"
	}
	return text
}

// publicFlag adds the flag with which a network of older rules takes an address.
func publicFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("public", false, "on a network that has not activated rules 7, put the address where anyone can read it, for good")
}

// encryptAddress returns the parts of a message that give an account an address.
func encryptAddress(ctx context.Context, c *client.Client, account, text string, mayBePublic bool) (string, *pb.EncryptedAddress, error) {
	if err := protocol.CheckAddress(text); err != nil {
		return "", nil, err
	}
	tag, encrypted, err := c.EncryptAddress(ctx, account, text)
	switch {
	case !errors.Is(err, client.ErrPublicAddresses):
		return tag, encrypted, err
	case mayBePublic:
		return text, nil, nil
	}
	return "", nil, fmt.Errorf("%w: wait for that, or give --public to let anyone read it for good", err)
}

func afterWait(ms uint64) string {
	return fmt.Sprintf("at the first settlement that is %v or more after the last one", (time.Duration(ms) * time.Millisecond).Round(time.Second))
}
