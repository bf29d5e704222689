package client_test

import (
	"context"
	"fmt"
	"log"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Look up how one host's claim fared.
func Example() {
	c, err := client.Open("network.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	answer, err := c.GetVerdict(context.Background(), &pb.GetVerdictRequest{Epoch: 12, Host: "rack-7"})
	switch {
	case client.Retryable(err):
		fmt.Println("the network is unavailable, so there may be a verdict")
	case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
		fmt.Println("no such claim")
	case err != nil:
		fmt.Println("refused:", err)
	case answer.GetVerdict() == nil:
		fmt.Println("no verdict yet")
	case answer.GetResolution() != nil:
		fmt.Println("undecided, and then", answer.GetResolution().GetOutcome())
	default:
		fmt.Println(answer.GetVerdict().GetOutcome())
	}
}

// Follow accepted claims as they are decided. A program that stores the cursor
// with its own results can stop at any point and miss nothing.
func ExampleClient_Facts() {
	c, err := client.Open("network.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	var cursor uint64
	for fact, err := range c.Facts(context.Background(), cursor) {
		if err != nil {
			log.Fatalf("stopped before fact %d: %v", cursor, err)
		}
		if protocol.Accepted(fact.GetOutcome()) {
			fmt.Printf("epoch %d: %x scored %d\n", fact.GetEpoch(), fact.GetHost(), fact.GetScore())
		}
		cursor = fact.GetSeq() + 1
	}
}

// List the payouts of a settled epoch.
func ExampleClient_Hosts() {
	c, err := client.Open("network.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	for host, err := range c.Hosts(context.Background(), 12) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(host.GetName(), host.GetPayout().GetReward(), host.GetPayout().GetNextWeight())
	}
}

// Pay all earnings. Two keepers agree on the list, and four of five have the debit before any money leaves.
// A real program stores the order first, and after an error posts the same one again.
func ExampleClient_PostOrder() {
	ctx := context.Background()
	c, err := client.Open("network.json", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	earners, err := c.Accounts(ctx, &pb.ListAccountsRequest{WithEarnings: true})
	if err != nil {
		log.Fatal(err)
	}
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		log.Fatal(err)
	}
	order := &pb.Order{Id: "payout-12", Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Earnings: true, SkipShort: true}
	for _, a := range earners {
		if amount := protocol.Payable(a); amount > 0 && len(a.GetOwner()) == 0 {
			order.Transfers = append(order.Transfers, &pb.Transfer{Host: a.GetKey(), Debit: amount})
		}
	}
	var operator protocol.Signer // with the network's ID and the operator's key
	answer, err := c.PostOrder(ctx, &pb.PostOrderRequest{Order: operator.Order(order)})
	if err != nil {
		log.Fatal(err)
	}
	for row, t := range order.GetTransfers() {
		if !slices.Contains(answer.GetShort(), uint32(row)) {
			fmt.Printf("pay %d to %x\n", t.GetDebit(), t.GetHost())
		}
	}
}
