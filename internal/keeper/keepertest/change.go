package keepertest

import (
	"cmp"
	"context"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// AsOperator returns the network's operator.
func (c *Cluster) AsOperator() operator.Operator {
	return operator.Operator{Client: c.Client, Signer: c.Operator}
}

// Invite has a new keeper, which is to get the given ID, wait for the
// operator. The function that it returns waits until that keeper is set up.
func (c *Cluster) Invite(id uint64) (enrol.Invitation, func()) {
	c.t.Helper()
	home := enrol.Home{Dir: c.Layout.Keeper(id), Public: setup.Layout(c.Layout.Keeper(id)), Data: c.Layout.Data(id)}
	candidate, err := enrol.NewCandidate(home, c.Reserve(id))
	c.must(err)
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	listener, ended := c.listen(c.members[id].api), make(chan error, 1)
	go func() {
		_, err := candidate.Wait(ctx, listener)
		ended <- err
	}()
	return candidate.Invitation, func() {
		c.t.Helper()
		c.must(<-ended)
		c.members[id].network, err = client.ReadNetwork(home.Public.Network())
		c.must(err)
		c.turnAway(c.members[id])
	}
}

// Change has the operator take one keeper out of the roster and put one in.
// Either may be 0. It starts and stops none.
func (c *Cluster) Change(leave, join uint64) {
	c.t.Helper()
	change, await := operator.Change{Leave: leave, Authority: c.Authority, Genesis: c.Genesis}, func() {}
	if join != 0 {
		change.Join = new(enrol.Invitation)
		*change.Join, await = c.Invite(join)
	}
	_, joined, err := c.AsOperator().ChangeKeepers(c.t.Context(), change)
	c.must(err)
	await()
	if joined != join {
		c.t.Fatalf("the new keeper has ID %d, not %d", joined, join)
	}
}

// Ordered returns the last roster that one keeper knows to be ordered.
func (c *Cluster) Ordered(id uint64) *pb.Roster {
	status := c.Answer(id)
	return cmp.Or(status.GetOrdered(), status.GetRoster())
}
