//go:build linux

package main

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	payoutRows = 4000
	machines   = 1000
	ownerName  = "acme"
)

func keyFor(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(canon.New("timing").Text(name).Sum())
}

// payoutCommands times what the operator and hosts do about the earnings of epoch 1.
func (m *market) payoutCommands() {
	m.timeCommand("`statement`", "reward", "statement", m.heaviest.name)
	m.repeat("`earnings`", func(int) {
		rows := bytes.Count(m.command("earnings"), []byte("\n")) - 1
		expect(rows == len(m.hosts), rows)
	})
	payout, rows := []byte("key,amount\n"), min(payoutRows, len(m.hosts))
	for i := range rows {
		payout = fmt.Appendf(payout, "%x,1\n", m.pick(i).Public())
	}
	check(os.WriteFile(m.path("payout.csv"), payout, 0o600))
	m.once(fmt.Sprintf("`debit --csv`, at most %d rows", payoutRows), func() {
		m.says(fmt.Sprint(rows, " debited now"), "debit", "--id", "payout", "--csv", m.path("payout.csv"))
	})
}

// ownerCommands adds an owner with new machines to the market.
func (m *market) ownerCommands() {
	network := m.heaviest.Network
	owner, allowance := protocol.Signer{Network: network, Key: protocol.DeriveKey([]byte(ownerName), true)}, uint64(1)
	m.says("1 credited now", "credit", "--id", ownerName, "--name", ownerName, fmt.Sprintf("%x", owner.Public()), fmt.Sprint(funds))
	seen := must(m.client.GetSettings(ctx, new(pb.GetSettingsRequest))).GetIndex()
	m.times("PostOrder, an owner adopts a machine", machines, func(i int) {
		name := fmt.Sprint(ownerName, "/", i)
		machine := protocol.Signer{Network: network, Key: keyFor(name)}
		must(m.client.CarryOut(ctx, &pb.PostOrderRequest{OwnerOrder: owner.OwnerOrder(&pb.OwnerOrder{
			Nonce: uint64(i + 1), Epoch: 2, SeenIndex: seen, Machine: machine.Public(), Name: name, Allowance: &allowance,
			Consent: machine.Consent(&pb.Consent{Epoch: 2, Owner: owner.Public()}),
		})}))
	})
	m.timeCommand(fmt.Sprintf("`owner show`, %d machines", machines), fmt.Sprint("all ", machines), "owner", "show", ownerName)
}
