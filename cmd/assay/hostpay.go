package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// wholeDeposit stands for the amount of a withdrawal.
const wholeDeposit = "all"

// instructor makes the instruction that a command's arguments ask for, given the host's account.
type instructor func(account *pb.Account, args []string) (*pb.Instruction, error)

func hostAddressCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "address (ADDRESS | --cancel)", Short: "Sign the address at which the market pays this host",
		Long: `The address comes into force after the market's delay, during which the running host warns
of it. Anyone can read it on the record. The market says what form it must have.`,
		Args: cobra.MaximumNArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "call off the change that waits; if it was a thief's, run assay host close instead")
	return f.instruct(cmd, func(_ *pb.Account, args []string) (*pb.Instruction, error) {
		switch {
		case *cancel == (len(args) > 0):
			return nil, errors.New("give either an address or --cancel")
		case *cancel:
			return &pb.Instruction{Address: new("")}, nil
		}
		return &pb.Instruction{Address: &args[0]}, protocol.CheckAddress(args[0])
	})
}

func hostWithdrawCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw (AMOUNT | all)", Short: "Ask for some or all of the deposit back",
		Long: `Earnings are paid unasked. This asks for more, in place of any earlier request, so 0 calls
one off. The host no longer stakes that much, and payouts send it as it comes free.
To free the bond too, run "assay host leave" first.`,
		Args: cobra.ExactArgs(1),
	}
	return f.instruct(cmd, func(account *pb.Account, args []string) (*pb.Instruction, error) {
		held := protocol.Total(account)
		amount, err := parseWithdrawal(args[0], held-min(held, account.GetEarnings()))
		return &pb.Instruction{Withdrawal: &amount}, err
	})
}

func hostCloseCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "close", Short: "After a theft of the key, fix the address for good and withdraw everything",
		Long: `Call off any change of address, and have all funds paid to the address in force. No one who
has this key can undo that. Then run "assay host leave", and join with a new key.
If no address is in force yet, only the market's operator can pay the funds out.`,
		Args: cobra.NoArgs,
	}
	return f.instruct(cmd, func(*pb.Account, []string) (*pb.Instruction, error) { return &pb.Instruction{Close: true}, nil })
}

func parseWithdrawal(text string, deposit uint64) (uint64, error) {
	if text == wholeDeposit {
		return deposit, nil
	}
	amount, err := parseAllowance(text)
	if err == nil && amount > deposit {
		err = fmt.Errorf("the deposit is %d, which is less than %d; earnings are paid unasked", deposit, amount)
	}
	return amount, err
}

// instruct makes a command give an instruction, and say how the host is paid afterwards.
func (f *hostFlags) instruct(cmd *cobra.Command, draft instructor) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		account, err := m.ownAccount(cmd.Context())
		if err != nil {
			return err
		}
		instruction, err := draft(account, args)
		if err != nil {
			return err
		}
		if err := m.client.Instruct(cmd.Context(), m.signer, instruction); err != nil {
			return err
		}
		account, err = m.ownAccount(cmd.Context())
		if err != nil {
			return fmt.Errorf("it is carried out, but the account cannot be read: %w", err)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), describePayee(account))
		return err
	}
	return cmd
}

// ownAccount returns the account of a host that is paid in its own right.
func (m *machine) ownAccount(ctx context.Context) (*pb.Account, error) {
	// The network file may list keepers that have gone.
	if _, err := m.client.GetSettings(ctx, new(pb.GetSettingsRequest)); client.Retryable(err) {
		return nil, err
	}
	answer, err := m.client.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(m.signer.Public())})
	account := answer.GetAccount()
	switch {
	case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
		return nil, fmt.Errorf("key %x has no account until the market has credited its deposit", m.signer.Public())
	case len(account.GetOwner()) > 0:
		return nil, fmt.Errorf("this host is a machine, whose funds are paid to its owner %x", account.GetOwner())
	}
	return account, err
}
