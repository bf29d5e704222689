package main

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestWeightsAreShownProvenAndVerified(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	expectOn(t, c, weightsCommand(), exitBadInput, "epoch 1 is not settled")
	formula, idle := c.NewHost("=1+1"), c.NewHost("idle")
	funding := &pb.Order{Id: "fund", Epoch: 1, Transfers: []*pb.Transfer{
		{Host: formula.Public(), Name: formula.Name, Credit: 1e12}, {Host: idle.Public(), Name: idle.Name, Credit: 1},
	}}
	_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(funding)})
	noError(t, err)
	c.Hosts = append(c.Hosts, formula)
	c.Play()

	var sum uint64
	rows := decodeAll[results.Weight](t, expectOn(t, c, weightsCommand(), 0, `"puzzle":"sha256-chain"`, "--json"))
	for _, row := range rows {
		sum += row.Weight
	}
	if len(rows) != 5 || sum != rows[0].TotalWeight {
		t.Errorf("the rows are %+v", rows)
	}
	expectOn(t, c, weightsCommand(), 0, fmt.Sprintf("Class main has a weight of %d in epoch 2", sum), "--epoch", "1")
	expectOn(t, c, weightsCommand(), 0, ",'=1+1,", "--csv")
	expectOn(t, c, weightsCommand(), 0, fmt.Sprintf("\n1,%x,,,,,0,0,0,,", idle.Public()), "--csv", "--host", "idle")
	expectOn(t, c, weightsCommand(), exitBadInput, "has no account", "--host", "nobody")
	expectOn(t, c, weightsCommand(), exitBadInput, "give a host's name", "--host", "")
	expectOn(t, c, weightsCommand(), exitBadInput, "epoch 9 is not settled", "--epoch", "9")

	for says, args := range map[string][]string{
		"host-1  ": {"--host", "host-1"},
		fmt.Sprintf("Key %x has no weight in epoch 2", idle.Public()): {"--host", "idle"},
		"host-3  ": nil,
	} {
		proof := expectOn(t, c, weightsCommand(), 0, "", append(args, "--proof")...)
		expectOn(t, c, verifyCommand(), 0, says, fileHolding(t, proof))
		altered := strings.Replace(proof, `"weight": "`, `"weight": "1`, 1)
		expectOn(t, c, verifyCommand(), exitBadAnswer, "the proof is not valid", fileHolding(t, altered))
	}
}
