package epochs

import (
	"errors"

	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errNoBallot = errors.New("no such ballot")

// LoggedBallot returns what a stored epoch knows of the ballot with a hash, or nil if it has none.
func (s *Store) LoggedBallot(number uint64, hash [32]byte) (court.LoggedBallot, error) {
	epoch, err := s.Epoch(number)
	if err != nil {
		return nil, err
	}
	logged := new(pb.Receipt)
	err = epoch.(stored).read(func(i index) error { return i.get(textKey(sectionBallots, hash[:]), logged, errNoBallot) })
	if errors.Is(err, errNoBallot) {
		return nil, nil
	}
	return logged, err
}
