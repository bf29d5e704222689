package client_test

import (
	"context"
	"fmt"
	"log"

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
