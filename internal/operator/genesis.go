package operator

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
)

// keyWriters is how many host keys are written at once, to share the waits for the disk.
const keyWriters = 64

// Start is the state that a new network starts from.
type Start struct {
	Params *pb.Params
	// Module is the one that Params names, if any.
	Module   []byte
	Accounts []*pb.Account
	// Backups has the IDs of those that are listed from the start. Before rules 7 their keepers list them.
	Backups []uint64
	orders  []*pb.PastOrder
	// formerGrants has what keys spent in the last network.
	formerGrants []*pb.Grant
	// payoutDelayMs and addressKeys are the last network's.
	payoutDelayMs uint64
	addressKeys   []*pb.AddressKey
	// unbonded has the keys that the last network held no bond of. They get none, though they may have weight.
	unbonded map[string]bool
	// rules is the version to begin under, or 0 for the newest.
	rules uint32
	// origin has the units of the weights, if they are known.
	origin  *pb.TableOrigin
	classes []*pb.Class
	shadow  *pb.Shadow
	// MadeKeys counts the hosts that had no key, Funded those that had no
	// balance, and Short those whose balance does not cover a claim.
	MadeKeys, Funded, Short int
}

// FromTable starts from today's hosts. One with no balance is given what it needs to keep
// its weight: that weight's bond, and the stake for an equal claim.
func FromTable(rows []csvfile.Row, params *pb.Params) (*Start, error) {
	if err := checkUnits(rows, params); err != nil {
		return nil, err
	}
	s := &Start{Params: params}
	for _, row := range rows {
		// A lower weight than any score is in other units, and rises to the first score.
		score := max(row.Weight, params.GetMinScore())
		enough := protocol.Bond(params, score) + protocol.Stake(params, score)
		if !row.HasBalance {
			row.Balance = enough
			s.Funded++
		} else if row.Balance < enough {
			s.Short++
		}
		s.Accounts = append(s.Accounts, &pb.Account{Key: row.Key, Name: row.Name, Weight: row.Weight, Balance: row.Balance})
	}
	return s, nil
}

// InShadow starts with no money, and with an account for each of today's hosts. The table starts empty, since few run Assay yet.
func InShadow(rows []csvfile.MarketRow, params *pb.Params) *Start {
	s := &Start{Params: params, shadow: new(pb.Shadow)}
	for _, row := range rows {
		s.Accounts = append(s.Accounts, &pb.Account{Key: row.Key, Name: row.Name})
	}
	return s
}

// checkUnits refuses to fund a host by a weight that is no score, unless all weights are equal.
// Funds limit scores, and weights follow scores, so hosts that are funded alike end up weighted alike.
func checkUnits(rows []csvfile.Row, params *pb.Params) error {
	differs := func(row csvfile.Row) bool { return row.Weight != rows[0].Weight }
	light := slices.IndexFunc(rows, func(row csvfile.Row) bool { return !row.HasBalance && row.Weight < params.GetMinScore() })
	if light < 0 || !slices.ContainsFunc(rows, differs) {
		return nil
	}
	return fmt.Errorf("%q has no balance, and its weight of %d is under the minimum score of %d, so it does not say what the host needs to keep its share. "+
		"Give balances, or give the weights in units of score: `assay host test` shows a machine's", rows[light].Name, rows[light].Weight, params.GetMinScore())
}

// Succeeding starts from another network's books: its rules, or at least version 5, its funds, bonds, owners,
// weights and settings, and the IDs of its orders, so that none is carried out twice.
func Succeeding(last *pb.Checkpoint) *Start {
	s := &Start{Params: last.GetParams(), Module: last.GetModule(), origin: proto.CloneOf(last.GetTableOrigin()), unbonded: map[string]bool{}}
	s.rules = max(last.GetVersion(), protocol.Version5)
	s.classes, s.shadow = last.GetClasses(), proto.CloneOf(last.GetShadow())
	if s.shadow.GetLiveEpoch() > 0 {
		s.shadow.LiveEpoch = 1
	}
	s.payoutDelayMs, s.addressKeys = last.GetPayoutDelayMs(), last.GetAddressKeys()
	if s.rules >= protocol.Version6 {
		s.formerGrants = bank.FormerGrants(slices.Concat(last.GetGrants(), last.GetFormerGrants()), nil)
	}
	for _, a := range bank.WithBansInForce(last.GetAccounts()) {
		s.unbonded[string(a.GetKey())] = a.GetBond() == 0
		a = proto.CloneOf(a)
		a.Absence = renumbered(a.GetAbsence(), last.GetEpoch())
		a.Recovery = protocol.RefoundedRecovery(a.GetRecovery(), time.Now().UnixMilli())
		s.Accounts = append(s.Accounts, a)
	}
	for _, o := range last.GetOrders() {
		s.orders = append(s.orders, inherited(o))
	}
	hasWeight := func(a *pb.Account) bool { return a.GetWeight() > 0 }
	if s.Params.GetSmallBelow() == 0 && !slices.ContainsFunc(s.Accounts, hasWeight) {
		s.Params = proto.CloneOf(s.Params)
		s.Params.SmallBelow = protocol.DefaultSmallBelow // as for any network that starts empty
	}
	return s
}

// renumbered returns an absence for a network whose epoch 1 takes the place of another's open epoch.
func renumbered(absence *pb.Absence, open uint64) *pb.Absence {
	return protocol.EditAbsence(absence, func(a *pb.Absence) {
		for _, epoch := range []*uint64{&a.LeasedUntil, &a.PausedUntil, &a.NextPause, &a.AwaitedUntil} {
			*epoch -= min(*epoch, open-1)
		}
	})
}

// inherited returns another network's order as a new one keeps it. None of its own epochs has the order, so its epoch is 0.
func inherited(o *pb.PastOrder) *pb.PastOrder {
	o = proto.CloneOf(o)
	o.Epoch = 0
	return o
}

// Genesis returns the first checkpoint, and makes a host's folder under dir
// for each account with no key. Epoch 1 is held, since a host that misses it
// loses pay and weight.
func (s *Start) Genesis(roster *pb.Roster, dir string) (*pb.Checkpoint, error) {
	var writers errgroup.Group
	writers.SetLimit(keyWriters)
	for _, a := range s.Accounts {
		if a.GetKey() == nil {
			s.MadeKeys++
			writers.Go(func() (err error) {
				a.Key, err = hostKey(filepath.Join(dir, folderName(a.GetName()), keys.HostFile))
				return err
			})
		}
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	genesis, err := ledger.Genesis(s.Params, roster, s.Accounts, 1, s.classes...)
	if err != nil {
		return nil, err
	}
	for _, a := range genesis.GetAccounts() {
		if s.unbonded[string(a.GetKey())] {
			a.Balance, a.Bond = protocol.Total(a), 0
		}
	}
	genesis.Orders, genesis.Module, genesis.TableOrigin = s.orders, s.Module, s.origin
	genesis.PayoutDelayMs, genesis.AddressKeys, genesis.FormerGrants = s.payoutDelayMs, s.addressKeys, s.formerGrants
	genesis.Shadow = s.shadow
	genesis.Version = cmp.Or(s.rules, protocol.Version)
	if genesis.GetVersion() >= protocol.Version7 {
		for _, id := range slices.Sorted(slices.Values(s.Backups)) {
			genesis.ListedBackups = append(genesis.ListedBackups, &pb.ListedBackup{Id: id})
		}
	}
	return genesis, cmp.Or(protocol.CheckVersion("the backup", genesis.GetVersion()), load.CheckRules(s.Module, genesis.GetVersion()))
}

// hostKey returns the public half of the key at path, which it makes if need be.
func hostKey(path string) ([]byte, error) {
	key, err := keys.Generate(path)
	if errors.Is(err, fs.ErrExist) {
		key, err = keys.Load(path)
	}
	if err != nil {
		return nil, err
	}
	return keys.Public(key), nil
}

var unsafeInName = regexp.MustCompile(`[^a-z0-9_-]+`)

// folderName returns a name that is safe in a path, and unique even where case is ignored.
func folderName(host string) string {
	safe := unsafeInName.ReplaceAllString(strings.ToLower(host), "_")
	if safe == host {
		return host
	}
	return fmt.Sprintf("%s.%.8x", safe, sha256.Sum256([]byte(host)))
}
