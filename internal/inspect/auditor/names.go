package auditor

import (
	"fmt"
	"regexp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Several roles can give an order under one ID. A row of the bank's must confirm only one of them, or a thief could
// copy a true deposit. So each order has a name of its own in the bank's file, which for the first is its ID.

// orderNames counts the orders that have been named under each ID.
type orderNames map[string]int

var numbered = regexp.MustCompile(` \(order [0-9]+\)$`)

// next returns the name of the next order under an ID. An ID that looks like such a name is numbered too, so no two are alike.
func (n orderNames) next(id string) string {
	n[id]++
	if n[id] == 1 && !numbered.MatchString(id) {
		return id
	}
	return fmt.Sprintf("%s (order %d)", id, n[id])
}

// namesIn returns the names of a checkpoint's orders, and the counts from which later ones go on.
func namesIn(c *pb.Checkpoint) (names []string, counts orderNames) {
	counts = make(orderNames, len(c.GetOrders()))
	for _, o := range c.GetOrders() {
		names = append(names, counts.next(o.GetId()))
	}
	return names, counts
}
