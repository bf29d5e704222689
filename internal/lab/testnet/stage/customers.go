package stage

import (
	"context"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/customers"
	"kestrelgrid.example/assay/internal/setup"
)

// StartCustomers plays any crowd and staff that the scenario wants, until ctx ends.
func (st *Stage) StartCustomers(ctx context.Context, c *client.Client) error {
	if !st.Scenario.Customers && !st.Scenario.Grants {
		return nil
	}
	operator, err := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
	if err != nil {
		return err
	}
	if st.Scenario.Customers {
		go customers.New(operator, uint64(st.Scenario.Seed)).Play(ctx, c)
	}
	if st.Scenario.Grants {
		go customers.NewStaff(operator, uint64(st.Scenario.Seed)).Play(ctx, c)
	}
	return nil
}
