package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// wholeDeposit stands for the amount of a withdrawal.
const wholeDeposit = "all"

// instructor makes the instruction that a command's arguments ask for, or none if they ask only how the host is paid.
type instructor func(ctx context.Context, m *machine, account *pb.Account, args []string) (*pb.Instruction, error)

func hostAddressCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "address [ADDRESS | --cancel]", Short: "Sign the address at which the market pays this host, or show it",
		Long: `The address comes into force after the market's delay, during which the running host warns
of it. It is encrypted, so that only this host's key and the market's keys for payouts can read it.
The market says what form it must have.`,
		Args: cobra.MaximumNArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "call off the change that waits; if it was a thief's, run assay host close instead")
	public := publicFlag(cmd)
	return f.instruct(cmd, func(ctx context.Context, m *machine, account *pb.Account, args []string) (*pb.Instruction, error) {
		switch {
		case *cancel && len(args) > 0:
			return nil, errors.New("give either an address or --cancel")
		case *cancel:
			return &pb.Instruction{Address: new("")}, nil
		case len(args) == 0:
			return nil, nil
		}
		tag, encrypted, err := encryptAddress(ctx, m.client, hex.EncodeToString(m.signer.Public()), args[0], *public)
		if err != nil {
			return nil, err
		}
		return m.keepIfGiven(account, args[0], &pb.Instruction{Address: &tag, Encrypted: encrypted}), nil
	})
}

// keepIfGiven returns the instruction for an address that the host has given before under the same address key, or else the fresh one.
// Each encryption has another tag, so a repeated command would otherwise begin the wait again.
func (m *machine) keepIfGiven(account *pb.Account, text string, fresh *pb.Instruction) *pb.Instruction {
	p := account.GetPayee()
	for _, given := range []*pb.Instruction{
		{Address: new(p.GetAddress()), Encrypted: p.GetEncrypted()},
		{Address: new(p.GetNextAddress()), Encrypted: p.GetNextEncrypted()},
	} {
		read, err := address.ReadOwn(m.signer.Key, account.GetKey(), given.GetAddress(), given.GetEncrypted())
		if err == nil && read == text && given.GetEncrypted().GetKeyNumber() == fresh.GetEncrypted().GetKeyNumber() {
			return given
		}
	}
	return fresh
}

func hostWithdrawCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw (AMOUNT | all)", Short: "Ask for some or all of the deposit back",
		Long: `Earnings are paid unasked. This asks for more, in place of any earlier request, so 0 calls
one off. The host no longer stakes that much, and payouts send it as it comes free.
To free the bond too, run "assay host leave" first.

If the outcome is unknown, repeat the command with the same folder. That asks for nothing more.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		request, earlier := pending{filepath.Join(f.dir, "withdrawal"), args, m.signer.Network}, new(pb.Instruction)
		return request.once(cmd, earlier,
			func(network []byte) error { return m.instructAgain(cmd, network, earlier) },
			func() error { return m.withdraw(cmd, args[0], request) })
	}
	return cmd
}

func (m *machine) withdraw(cmd *cobra.Command, text string, request pending) error {
	account, now, err := m.ownAccount(cmd.Context())
	if err != nil {
		return err
	}
	held := protocol.Total(account)
	amount, err := parseWithdrawal(text, held-min(held, account.GetEarnings()), now)
	if err != nil {
		return err
	}
	keep := func(signed *pb.Instruction) error { return request.keep(signed) }
	if err := m.client.KeepAndInstruct(cmd.Context(), m.signer, &pb.Instruction{Withdrawal: &amount}, keep); err != nil {
		return safeToRepeat(err)
	}
	return m.announcePayee(cmd)
}

// instructAgain learns the outcome of an instruction that was signed for some network, which may be an earlier one.
func (m *machine) instructAgain(cmd *cobra.Command, network []byte, signed *pb.Instruction) error {
	_, refusal := m.client.PostInstruction(cmd.Context(), &pb.PostInstructionRequest{Instruction: signed})
	if refusal == nil {
		return m.announcePayee(cmd)
	}
	if client.Retryable(refusal) {
		return safeToRepeat(refusal)
	}
	account, _, err := m.ownAccount(cmd.Context())
	switch last := account.GetPayee().GetLastInstruction(); {
	case err != nil:
		return err
	case bytes.Equal(last, protocol.InstructionID(network, signed)):
		return m.announcePayee(cmd)
	case bytes.Equal(last, signed.GetFollows()):
		return errNeverCounted
	}
	return errors.New("it may have been carried out, and this key has given another instruction since: see `assay account` and `assay statement`")
}

func hostCloseCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "close", Short: "After a theft of the key, fix the address for good and withdraw everything",
		Long: `Call off any change of address, and have all funds paid to the address in force. No one who
has this key can undo that. Then run "assay host leave", and join with a new key.
If no address is in force yet, only the market's operator can pay the funds out.`,
		Args: cobra.NoArgs,
	}
	return f.instruct(cmd, func(context.Context, *machine, *pb.Account, []string) (*pb.Instruction, error) {
		return &pb.Instruction{Close: true}, nil
	})
}

// parseWithdrawal refuses a request that no payout would serve, since it would only keep funds from work.
func parseWithdrawal(text string, deposit uint64, now *pb.GetSettingsResponse) (amount uint64, err error) {
	amount = deposit
	if text != wholeDeposit {
		amount, err = parseAllowance(text)
	}
	switch {
	case err != nil:
		return 0, err
	case amount > deposit:
		return 0, fmt.Errorf("the deposit is %d, which is less than %d; earnings are paid unasked", deposit, amount)
	case amount > 0 && now.GetPayoutDelayMs() == 0:
		return 0, errors.New("this network's payouts serve no withdrawal until its operator has run `assay payouts delay`: ask the operator for your deposit")
	}
	return amount, nil
}

// instruct makes a command give an instruction, and say how the host is paid afterwards.
func (f *hostFlags) instruct(cmd *cobra.Command, draft instructor) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		account, _, err := m.ownAccount(cmd.Context())
		if err != nil {
			return err
		}
		instruction, err := draft(cmd.Context(), m, account, args)
		if err != nil {
			return err
		}
		if instruction == nil {
			_, err := fmt.Fprint(cmd.OutOrStdout(), describePayee(account, m.signer.Key))
			return err
		}
		if err := m.client.Instruct(cmd.Context(), m.signer, instruction); err != nil {
			return safeToRepeat(err)
		}
		return m.announcePayee(cmd)
	}
	return cmd
}

// announcePayee tells the running host that its instruction is carried out, and says how it is paid.
func (m *machine) announcePayee(cmd *cobra.Command) error {
	if err := host.AccountChanged.Give(m.dir); err != nil {
		cmd.PrintErrf("A running host may learn of this only after an epoch, unless you restart it: %v\n", err)
	}
	account, _, err := m.ownAccount(cmd.Context())
	if err == nil {
		_, err = fmt.Fprint(cmd.OutOrStdout(), describePayee(account, m.signer.Key))
	}
	return carriedOutBut("the account cannot be shown", err)
}

// ownAccount returns the account of a host that is paid in its own right, and the network's settings.
func (m *machine) ownAccount(ctx context.Context) (*pb.Account, *pb.GetSettingsResponse, error) {
	// These come first, as the network file may list keepers that have gone.
	now, err := m.client.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		return nil, nil, err
	}
	answer, err := m.client.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(m.signer.Public())})
	account := answer.GetAccount()
	switch {
	case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
		return nil, nil, fmt.Errorf("key %x has no account until the market has credited its deposit, and none once all is paid out", m.signer.Public())
	case len(account.GetOwner()) > 0:
		return nil, nil, fmt.Errorf("this host is a machine, whose funds are paid to its owner %x", account.GetOwner())
	}
	return account, now, err
}
