package operator

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// speed is what a host scores in a work phase under some settings.
type speed struct {
	score uint64
	under *pb.Params
}

// measured is how fast hosts have lately worked. A weight is no measure of that:
// it trails the score by several epochs, and at genesis it is in any unit.
type measured struct {
	// efforts is set only for a change of puzzle.
	efforts efforts
	// byKey has each host's newest accepted claim.
	byKey map[string]speed
	// newest are the settings of the last epoch with such a claim, or nil.
	newest *pb.Params
}

// measure reads recent epochs, newest first, until it has a score for each of the accounts.
func (o Operator) measure(ctx context.Context, open *pb.Epoch, accounts []*pb.Account) (measured, error) {
	m := measured{byKey: map[string]speed{}}
	unscored := map[string]bool{}
	for _, a := range accounts {
		unscored[string(a.GetKey())] = true
	}
	oldest := open.GetNumber() - min(open.GetNumber()-1, protocol.RecentEpochs)
	for number := open.GetNumber(); number >= oldest && len(unscored) > 0; number-- {
		summary, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
		if err != nil {
			return m, err
		}
		e := protocol.InClass(summary.GetEpoch(), o.Class)
		if e.GetSeal() == nil {
			continue
		}
		for host, err := range o.Client.Hosts(ctx, number) {
			if err != nil {
				return m, err
			}
			key, claim := string(host.GetKey()), host.GetClaim()
			if !unscored[key] || host.GetClass() != o.Class || !protocol.ClaimAccepted(claim) {
				continue
			}
			delete(unscored, key)
			m.byKey[key] = speed{protocol.ClaimPace(e, claim), e.GetParams()}
			if m.newest == nil {
				m.newest = e.GetParams()
			}
		}
	}
	return m, nil
}
