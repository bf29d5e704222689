package main

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func listKeysCommand(network *networkFile) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the public keys that may give orders", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		settings, err := c.GetSettings(cmd.Context(), &pb.GetSettingsRequest{WithAddressKeys: true})
		if err != nil {
			return err
		}
		now := time.Now().UnixMilli()
		list := keyList{settings, protocol.OperatorKey(c.Network().GetOperatorKey(), c.Successions()), len(c.Successions()), now, address.RightsIn(c.Network(), settings, now)}
		if *asJSON {
			return printJSON(cmd, list.object())
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), list.text())
		return err
	}
	return cmd
}

type keyList struct {
	*pb.GetSettingsResponse
	operatorKey  []byte
	replacements int
	now          int64
	rights       address.Rights
}

func (l keyList) text() string {
	text := fmt.Sprintf("operator  %x (replacements so far: %d)\npayments  %s%s\n%s", l.operatorKey, l.replacements,
		cmp.Or(hex.EncodeToString(l.GetPaymentsKey()), "none"), l.quotaText(l.GetPaymentsKey()), recoveryText(l.GetRecovery()))
	for _, g := range l.GetGrants() {
		text += fmt.Sprintf("granted   %x %s", g.GetKey(), signing.DescribeGrant(g))
		if protocol.GrantEnded(g, l.now) {
			text += "; ENDED"
		} else if g.GetLimit() > 0 {
			text += fmt.Sprintf("; has moved %d", protocol.Spent(g, l.now))
		}
		text += l.quotaText(g.GetKey()) + "\n"
	}
	return text + l.readersText()
}

// readersText has a line for each key that can read the payout addresses.
func (l keyList) readersText() (text string) {
	key := address.InForce(l.GetAddressKeys())
	spare, _ := address.SpareOf(key)
	for _, reader := range address.Readers(key) {
		isReader := func(other []byte) bool { return bytes.Equal(other, reader) }
		text += fmt.Sprintf("reader    %x", reader)
		if isReader(spare.Key) {
			text += ", the spare"
		}
		if slices.ContainsFunc(l.rights.FormerReaders(key), isReader) {
			text += "; HAS NO RIGHT, so no address is taken before `assay payouts rekey`"
		}
		text += "\n"
	}
	return text
}

// quotaText is empty for a key that has used under a hundredth of its quota.
func (l keyList) quotaText(key []byte) string {
	percent := protocol.MulDiv(protocol.QuotaUsed(l.GetUsage(), key, l.now), 100, protocol.Quota(protocol.FindGrant(l.GetGrants(), nil, key)))
	if percent == 0 {
		return ""
	}
	return fmt.Sprintf("; has used %d%% of its quota of rows", percent)
}

func (l keyList) object() map[string]any {
	grants := []map[string]any{}
	for _, g := range l.GetGrants() {
		grants = append(grants, map[string]any{
			"key": hex.EncodeToString(g.GetKey()), "rights": protocol.RightNames(g.GetRights()),
			"limit": g.GetLimit(), "spent": protocol.Spent(g, l.now), "until": g.GetUntil(), "quota": protocol.Quota(g),
		})
	}
	r := l.GetRecovery()
	return map[string]any{
		"operator_key": hex.EncodeToString(l.operatorKey), "replacements": l.replacements,
		"payments_key": hex.EncodeToString(l.GetPaymentsKey()), "grants": grants,
		"recovery_key": hex.EncodeToString(r.GetKey().GetKey()), "recovery_delay_ms": r.GetKey().GetDelayMs(), "takeover_at": r.GetTakeoverAt(),
		"next_recovery_key": hex.EncodeToString(r.GetNext().GetKey()), "next_recovery_at": r.GetNextAt(),
	}
}
