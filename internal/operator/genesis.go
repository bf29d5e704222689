package operator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/rules4"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// keyWriters is how many host keys are written at once, to share the waits for the disk.
const keyWriters = 64

// Start is the state that a new network starts from.
type Start struct {
	Params *pb.Params
	// Module is the one that Params names, if any.
	Module   []byte
	Accounts []*pb.Account
	// PaymentsKey may debit from the start, if it is set.
	PaymentsKey []byte
	// BackPay lists what rules 2 had left unpaid, which the accounts now hold.
	BackPay []weights.Amount
	// UncoveredFees lists the fees of rules 1 and 2 that no reward had covered. They come out of back pay, also of any that is made good.
	UncoveredFees []weights.Amount
	// BackPayFees lists how much of those the debit of BackPay takes from earlier earnings, which must then get it back.
	BackPayFees []weights.Amount
	// InheritsBackPay is set if the last network was founded with back pay, and settled no epoch. Its lists hold for this one.
	InheritsBackPay bool
	orders          []*pb.PastOrder
	// unbonded has the keys that the last network held no bond of. They get none, though they may have weight.
	unbonded map[string]bool
	// origin has the units of the weights, if they are known.
	origin *pb.TableOrigin
	// MadeKeys counts the hosts that had no key, Funded those that had no
	// balance, and Short those whose balance does not cover a claim.
	MadeKeys, Funded, Short int
}

// FromTable starts from today's hosts. One with no balance is given what it
// needs to keep its weight: that weight's bond, and the stake for an equal claim.
func FromTable(rows []weights.Row, params *pb.Params) *Start {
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
	return s
}

// Succeeding starts from another network's checkpoint: its funds, bonds, owners, weights and
// settings, and the IDs of its orders, so that none is carried out twice.
// What rules 2 had left unpaid is paid, as in an upgrade.
func Succeeding(last *pb.Checkpoint) *Start {
	s := &Start{Params: last.GetParams(), Module: last.GetModule(), origin: proto.CloneOf(rules4.OriginOf(last)), unbonded: map[string]bool{}}
	if last.GetVersion() < protocol.Version2 {
		// As in an upgrade: under rules 2 an unopened fake loses only its fee.
		s.Params.Fee = max(s.Params.GetFee(), protocol.DefaultFee(s.Params))
	}
	for _, a := range last.GetAccounts() {
		if a.GetUnpaid() > 0 {
			s.BackPay = append(s.BackPay, weights.Amount{Key: a.GetKey(), Amount: a.GetUnpaid()})
		}
		s.unbonded[string(a.GetKey())] = a.GetBond() == 0
		a = proto.CloneOf(a)
		a.Balance, a.Unpaid = a.GetBalance()+a.GetUnpaid(), 0
		s.Accounts = append(s.Accounts, a)
	}
	mark := backPayMark()
	for _, o := range last.GetOrders() {
		// The mark is of no more use once epoch 1 has settled.
		if isMark := proto.Equal(o, mark); last.GetEpoch() == 1 || !isMark {
			s.orders, s.InheritsBackPay = append(s.orders, inherited(o)), s.InheritsBackPay || isMark
		}
	}
	if len(s.BackPay) > 0 {
		s.orders = append(s.orders, mark)
	}
	return s
}

// EndWeight does to a host what an offence does, but for the burn. It leaves the weight table, which frees its
// bond, and a machine's funds return to its owner. It is given by name or key.
func (s *Start) EndWeight(host string) error {
	text := protocol.CanonicalHost(host)
	key, isKey := protocol.ParseKey(text)
	for _, a := range s.Accounts {
		if isKey && bytes.Equal(a.GetKey(), key[:]) || !isKey && text != "" && a.GetName() == text {
			a.Weight = 0
			s.returnFunds(a)
			return nil
		}
	}
	return fmt.Errorf("the backup has no account %q", host)
}

func (s *Start) returnFunds(machine *pb.Account) {
	for _, owner := range s.Accounts {
		if len(machine.GetOwner()) > 0 && bytes.Equal(owner.GetKey(), machine.GetOwner()) {
			owner.Balance += protocol.Total(machine)
			machine.Balance, machine.Bond, machine.Allowance = 0, 0, 0
		}
	}
}

// inherited returns another network's order as a new one keeps it. None of its own epochs has the order, so its epoch is 0.
func inherited(o *pb.PastOrder) *pb.PastOrder {
	return &pb.PastOrder{Id: o.GetId(), ContentHash: o.GetContentHash(), Short: o.GetShort()}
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
	genesis, err := ledger.Genesis(s.Params, roster, s.Accounts, 1)
	if err != nil {
		return nil, err
	}
	for _, a := range genesis.GetAccounts() {
		if s.unbonded[string(a.GetKey())] {
			a.Balance, a.Bond = protocol.Total(a), 0
		}
	}
	genesis.Orders, genesis.Module, genesis.TableOrigin = s.orders, s.Module, s.origin
	genesis.PaymentsKey = s.PaymentsKey
	return genesis, nil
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
