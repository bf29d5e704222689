package stage

import (
	"context"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/customers"
	"kestrelgrid.example/assay/internal/setup"
)

// StartCustomers has a crowd deposit, withdraw and enrol machines until ctx ends, if the scenario wants one.
func (st *Stage) StartCustomers(ctx context.Context, c *client.Client) error {
	if !st.Scenario.Customers {
		return nil
	}
	operator, err := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
	if err != nil {
		return err
	}
	go customers.New(operator, uint64(st.Scenario.Seed)).Play(ctx, c)
	return nil
}
