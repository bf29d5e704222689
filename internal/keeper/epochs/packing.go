package epochs

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/basis"
	"kestrelgrid.example/assay/internal/storage/columns"
	"kestrelgrid.example/assay/protocol"
)

// packings says how an epoch's files are packed. Those of earlier rules stay plain, so that the releases of those rules can read them.
func (s *Store) packings(epoch ledger.Record) (map[archive.Part]*archive.Packing, error) {
	view, isView := epoch.(*ledger.View)
	if !isView || protocol.RulesOf(epoch.Summary()) < protocol.Version5 {
		return nil, nil
	}
	keys := make(columns.Keys, 0, view.Hosts()*columns.KeySize)
	for position := range view.Hosts() {
		keys = append(keys, view.Key(position)...)
	}
	encoded, err := s.basisOf(view).Encode()
	return map[archive.Part]*archive.Packing{archive.Index: {Keys: keys}, archive.Record: {Keys: keys, Basis: encoded}}, err
}

func (s *Store) basisOf(view *ledger.View) basis.Epoch {
	seats, claims, sealed := make([]committee.Seat, view.Hosts()), make([]basis.Claim, view.Hosts()), 0
	for position := range view.Hosts() {
		host := view.Host(position)
		seats[position] = committee.Seat{Offset: host.GetSeat().GetOffset(), Weight: host.GetSeat().GetWeight()}
		c := host.GetClaim()
		if c == nil {
			continue
		}
		sealed++
		claims[c.GetIndex()] = basis.Claim{Host: position, Score: c.GetScore(), Root: c.GetRoot(), Listed: c.GetListed()}
		if c.GetOpenedAt() != 0 {
			_, outputs := view.Opened(c.GetIndex())
			claims[c.GetIndex()].Outputs = outputs[:]
		}
	}
	return basis.Epoch{Network: s.network, Summary: view.Summary(), Seats: seats, Claims: claims[:sealed]}
}
