package stage

import (
	"context"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderClasses adds and retires the scenario's classes, each as soon as the epoch before is open.
func (st *Stage) orderClasses(ctx context.Context, c *client.Client, status *monitor.Monitor) error {
	for epoch := uint64(2); epoch <= st.Scenario.Epochs; epoch++ {
		for _, order := range st.classOrders(epoch) {
			if err := awaitEpochBefore(ctx, status, epoch); err != nil {
				return err
			}
			if err := st.order(ctx, c, order); err != nil {
				return err
			}
		}
	}
	return nil
}

// classOrders returns the orders that give an epoch its classes.
func (st *Stage) classOrders(epoch uint64) (orders []*pb.Order) {
	for _, c := range st.Scenario.Classes {
		switch was, is := c.Exists(epoch-1), c.Exists(epoch); {
		case is && !was:
			added := protocol.FindClass(st.Scenario.ClassesIn(epoch), c.Name)
			orders = append(orders, &pb.Order{Id: "add-" + c.Name, Class: c.Name, Params: added.GetParams(), Module: added.GetModule()})
		case was && !is:
			orders = append(orders, &pb.Order{Id: "retire-" + c.Name, Class: c.Name, RetireClass: true})
		}
	}
	return orders
}
