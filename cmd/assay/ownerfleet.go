package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// fleetCommands are those of an owner's orders that are about no one machine.
func (f *ownerFlags) fleetCommands() []*cobra.Command {
	return []*cobra.Command{
		ownerTokenCommand(f),
		f.giveOrder(&cobra.Command{
			Use: "revoke TOKEN-KEY", Short: "End a token, by the key that 'assay owner show' lists", Args: cobra.ExactArgs(1),
		}, func(_ context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
			order, err := d.Revoke(args[0])
			if errors.Is(err, owner.ErrOtherTokens) {
				err = exitError{exitBadAnswer, err}
			}
			return order, err
		}),
		ownerApplyCommand(f),
		ownerAddressCommand(f),
		f.giveOrderOnce(&cobra.Command{
			Use: "withdraw (AMOUNT | all)", Short: "Ask for some or all of the deposit back", Args: cobra.ExactArgs(1),
			Long: `Earnings are paid unasked. This asks for more, in place of any earlier request, so 0 calls
one off. What machines hold is paid once it has returned to the owner.

If the outcome is unknown, the order is kept beside the key's file. A repeat then asks for nothing more.`,
		}, withdrawForOwner, func([]string) string { return f.keyFile + ".withdrawal" }),
	}
}

func ownerTokenCommand(f *ownerFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "token FILE MACHINES ALLOWANCE", Short: "Make a token with which so many new machines enrol themselves",
		Long: `Write a new token to FILE, for "assay host join --token". Each machine that enrols costs the
fee of one claim, and gets ALLOWANCE from the owner's balance. So keep the file secret:
a thief can burn that much, though it cannot be paid any of it.`,
		Args: cobra.ExactArgs(3),
	}
	lasts := cmd.Flags().Duration("lasts", 7*24*time.Hour, "how long the token counts")
	return f.giveOrderOnce(cmd, func(_ context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
		machines, err := strconv.ParseUint(args[1], 10, 32)
		if err != nil || machines == 0 || machines > protocol.MaxMachines {
			return nil, fmt.Errorf("a token enrols from 1 to %d machines, not %q", protocol.MaxMachines, args[1])
		}
		if *lasts <= 0 {
			return nil, errors.New("--lasts must be above 0")
		}
		allowance, err := parseAllowance(args[2])
		if err != nil {
			return nil, err
		}
		order := d.Fleet()
		order.Token = &pb.Token{Machines: uint32(machines), Allowance: allowance, Until: uint64(time.Now().Add(*lasts).UnixMilli())}
		order.Token.Key, err = writeToken(args[0], d.Owner(), fmt.Sprint(machines, allowance, *lasts))
		return order, err
	}, func(args []string) string { return args[0] })
}

// writeToken returns the key of a new token. It never takes up an old one, which may have leaked or been used up.
// The secret begins with a checksum of its terms, by which a repeat knows it: the record has only what is left of them.
func writeToken(path string, account *pb.Account, terms string) ([]byte, error) {
	seed, mark := make([]byte, ed25519.SeedSize), binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(terms)))
	rand.Read(seed[copy(seed, mark):])
	token := owner.Token{Owner: account.GetKey(), Secret: ed25519.NewKeyFromSeed(seed)}
	err := keys.WriteSecret(path, token.Text())
	if errors.Is(err, fs.ErrExist) {
		return nil, errTokenExists(path, account, mark)
	}
	return token.Key(), err
}

func errTokenExists(path string, account *pb.Account, mark []byte) error {
	text, unread := os.ReadFile(path)
	token, malformed := owner.ParseToken(text)
	for _, t := range account.GetTokens() {
		if cmp.Or(unread, malformed) != nil || !bytes.Equal(t.GetKey(), token.Key()) {
			continue
		}
		inForce := fmt.Errorf("%s has a token already, which can %s", path, owner.DescribeToken(t))
		if bytes.HasPrefix(token.Secret.Seed(), mark) {
			return alreadyDone{inForce}
		}
		return inForce
	}
	taken := fmt.Errorf("%s exists, and has no token that is in force: give a new file", path)
	if cmp.Or(unread, malformed) == nil && bytes.Equal(token.Owner, account.GetKey()) && bytes.HasPrefix(token.Secret.Seed(), mark) {
		return exitError{exitBadAnswer, fmt.Errorf("%w. An earlier try wrote it, whose token may have ended, or may yet count", taken)}
	}
	return taken
}

func ownerApplyCommand(f *ownerFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "apply FILE", Short: "Set many machines' allowances, or replace their keys, with one order", Args: cobra.ExactArgs(1),
		Long: `FILE is a CSV file with the columns machine, and allowance or new_key or both. They are as in
"fund" and "replace", and an empty cell changes nothing. All of it happens, or none.
It costs the fee of one claim for each 128 rows.`,
	}
	totals := csvfile.Totals{}
	totalFlag(cmd, totals, csvfile.TotalFlag, "allowances")
	return f.giveOrder(cmd, func(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
		rows, ignored, err := csvfile.ReadFleetFile(args[0], totals)
		if err != nil {
			return nil, err
		}
		printIgnored(cmd, args[0], ignored)
		return applyChanges(ctx, d, args[0], rows)
	})
}

func applyChanges(ctx context.Context, d owner.Drafter, path string, rows []csvfile.FleetRow) (*pb.OwnerOrder, error) {
	changes := make([]owner.Change, len(rows))
	for i, row := range rows {
		changes[i] = owner.Change{Machine: row.Machine, Allowance: row.Allowance}
		if row.NewKey == "" {
			continue
		}
		key, err := owner.ParseNewKey(row.NewKey)
		if err != nil {
			return nil, fmt.Errorf("%s, machine %q: %w", path, row.Machine, err)
		}
		changes[i].NewKey = &key
	}
	return d.Apply(ctx, changes)
}

func ownerAddressCommand(f *ownerFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "address ADDRESS", Short: "Sign the address at which the market pays this owner, from now on", Args: cobra.ExactArgs(1),
		Long: `The address is encrypted, so that only the owner's key and the market's keys for payouts can read it.
"assay owner show" with no argument shows it, and so does "assay owner sign".`,
	}
	public := publicFlag(cmd)
	return f.giveOrder(cmd, func(ctx context.Context, d owner.Drafter, args []string) (_ *pb.OwnerOrder, err error) {
		order := d.Fleet()
		order.Address, order.Encrypted, err = encryptAddress(ctx, d.Client(), d.Who(), args[0], *public)
		return order, err
	})
}

func withdrawForOwner(ctx context.Context, d owner.Drafter, args []string) (*pb.OwnerOrder, error) {
	deposit, err := d.Deposit(ctx)
	if err != nil {
		return nil, err
	}
	amount, err := parseWithdrawal(args[0], deposit, d.Settings())
	order := d.Fleet()
	order.Withdrawal = &amount
	return order, err
}
