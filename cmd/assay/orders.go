package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(ordersCommand()) }

func ordersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "orders",
		Short: "List the operator's past orders",
		Long: `List the orders that were carried out, oldest first and through the open epoch, with what each did and which key signed it.
With --json each comes whole, but for its transfers, modules and long lists. assay follow and assay statement have the transfers.`,
		Args: cobra.NoArgs,
	}
	network, format, span := networkFlag(cmd), listFlags(cmd), spanFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		if err := span.resolve(cmd, c); err != nil {
			return err
		}
		orders := c.Orders(cmd.Context(), span.first, span.last)
		flatten := func(s *pb.OrderSummary) results.Order { return results.NewOrder(c.Network(), s) }
		if *format.asJSON {
			whole := func(s *pb.OrderSummary) wholeOrder { return wholeOrder{flatten(s), orderJSON{s.GetOrder()}} }
			return listing[*pb.OrderSummary, wholeOrder]{flatten: whole}.print(cmd, format, orders)
		}
		const header = "EPOCH\tTIME\tID\tDOES\tTRANSFERS\tCREDITED\tDEBITED\tSIGNER"
		return listing[*pb.OrderSummary, results.Order]{flatten, header, orderRow}.print(cmd, format, orders)
	}
	return cmd
}

func orderRow(o results.Order) string {
	return fmt.Sprintf("%d\t%s\t%s\t%s\t%d\t%s\t%s\t%.16s", o.Epoch, o.Time, o.ID, o.Does, o.Transfers, o.Credited, o.Debited, o.Signer)
}

type wholeOrder struct {
	results.Order
	Whole orderJSON `json:"order"`
}

type orderJSON struct{ *pb.Order }

func (o orderJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(o.Order)
}
