package epochs

import (
	"crypto/sha256"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// From rules 5 on, the index knows a ballot by shortHashSize bytes of a salted hash. The salt is the hash of all the
// epoch's ballots, so nobody can prepare two ballots that pass for each other. Finding one later takes over 2^70 tries.
const shortHashSize = 12

// ballotKey returns the key of a ballot's row. Under rules 4 there is no salt.
func ballotKey(salt, hash []byte) []byte {
	if salt == nil {
		return textKey(sectionBallots, hash)
	}
	salted := sha256.Sum256(slices.Concat(salt, hash))
	return textKey(sectionBallots, salted[:shortHashSize])
}

func (w *writer) putBallots(epoch ledger.Details) {
	var rows []archive.Row
	all := sha256.New()
	for hash, logged := range epoch.LoggedBallots() {
		all.Write(hash)
		rows = append(rows, archive.Row{Key: hash, Value: w.encode(logged)})
	}
	var salt []byte
	if protocol.RulesOf(epoch.Summary()) >= protocol.Version5 {
		salt = all.Sum(nil)
		w.note(w.putRow([]byte{sectionBallots}, salt))
	}
	for i := range rows {
		rows[i].Key = ballotKey(salt, rows[i].Key)
	}
	slices.SortFunc(rows, func(a, b archive.Row) int { return slices.Compare(a.Key, b.Key) })
	for _, r := range rows {
		w.note(w.putRow(r.Key, r.Value))
	}
}

var errNoBallot = errors.New("no such ballot")

// LoggedBallot returns what a stored epoch knows of the ballot with a hash, or nil if it has none.
func (s *Store) LoggedBallot(number uint64, hash [32]byte) (court.LoggedBallot, error) {
	epoch, err := s.Epoch(number)
	if err != nil {
		return nil, err
	}
	logged := new(pb.Receipt)
	err = epoch.(stored).read(func(i index) error {
		salt, _, err := i.table.Get([]byte{sectionBallots})
		if err != nil {
			return err
		}
		return i.get(ballotKey(salt, hash[:]), logged, errNoBallot)
	})
	if errors.Is(err, errNoBallot) {
		return nil, nil
	}
	return logged, err
}
