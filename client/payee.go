package client

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// PostInstruction says how a host is paid. Two keepers have given its answer or refusal.
func (c *Client) PostInstruction(ctx context.Context, r *pb.PostInstructionRequest) (*pb.PostInstructionResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.PostInstruction)
}

// PostEnrolment makes a new host a machine. Two keepers have given its answer or refusal.
func (c *Client) PostEnrolment(ctx context.Context, r *pb.PostEnrolmentRequest) (*pb.PostEnrolmentResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.PostEnrolment)
}

// Instruct dates and signs a host's instruction, and has it carried out once. It rests on no one keeper's word.
func (c *Client) Instruct(ctx context.Context, host protocol.Signer, parts *pb.Instruction) error {
	return c.KeepAndInstruct(ctx, host, parts, func(*pb.Instruction) error { return nil })
}

// KeepAndInstruct is Instruct, but hands each signed try to keep before it sends it. If the outcome of a withdrawal is
// unknown, post the last try again. Another call would be another request, and a payout may have served the first.
func (c *Client) KeepAndInstruct(ctx context.Context, host protocol.Signer, parts *pb.Instruction, keep func(*pb.Instruction) error) error {
	before, err := c.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(host.Public())})
	if err != nil {
		return err
	}
	for {
		now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
		if err != nil {
			return err
		}
		// Under rules 5, a try that was signed could count once there is a delay.
		if now.GetPayoutDelayMs() == 0 && parts.GetAddress() != "" {
			return errNoPayoutDelay
		}
		instruction := proto.CloneOf(parts)
		instruction.Epoch, instruction.Follows = now.GetEpoch().GetNumber(), before.GetAccount().GetPayee().GetLastInstruction()
		if protocol.RulesOf(now.GetEpoch()) >= protocol.Version6 {
			instruction.SeenIndex = now.GetIndex()
		}
		if err := keep(host.Instruction(instruction)); err != nil {
			return err
		}
		_, refusal := c.PostInstruction(ctx, &pb.PostInstructionRequest{Instruction: instruction})
		// The epoch may have just settled. Every try follows the same instruction, so only one of them can count.
		if pb.ReasonOf(refusal) != pb.Reason_REASON_TOO_LATE {
			return refusal
		}
	}
}

// AddressKeys returns the keys that payout addresses are encrypted to, of which the last is in force. Two keepers have given the same.
func (c *Client) AddressKeys(ctx context.Context) ([]*pb.AddressKey, error) {
	now, err := c.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
	return now.GetAddressKeys(), err
}

// EncryptAddress returns the two parts of an instruction or an owner's order that give an account a payout address.
// The account is a name or a key. Two keepers agree on both keys that can read the address.
// It is refused while a reader of the address key in force has lost its right.
func (c *Client) EncryptAddress(ctx context.Context, account, text string) (tag string, _ *pb.EncryptedAddress, _ error) {
	confirmed, err := c.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: account})
	if err != nil {
		return "", nil, err
	}
	now, err := c.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
	key := address.InForce(now.GetAddressKeys())
	switch {
	case err != nil:
		return "", nil, err
	case protocol.RulesOf(now.GetEpoch()) < protocol.Version7:
		return "", nil, ErrPublicAddresses
	case key == nil && now.GetPayoutDelayMs() == 0:
		return "", nil, errNoPayoutDelay
	case key == nil:
		return "", nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this network takes no payout address until its operator has run `assay payouts rekey`")
	}
	if err := address.RightsIn(c.Network(), now, time.Now().UnixMilli()).CheckReaders(key); err != nil {
		return "", nil, err
	}
	a := confirmed.GetAccount()
	return address.Encrypt(text, key, a.GetKey(), protocol.SigningKey(a.GetKey(), a.GetSigner()))
}

// ErrPublicAddresses means that a network's rules are too old for encrypted addresses.
var ErrPublicAddresses = errors.New("this network cannot keep a payout address private until its operator has activated rules 7")

var errNoPayoutDelay = pb.Refuse(pb.Reason_REASON_LIMIT, "this network takes no payout address until its operator has run `assay payouts delay`")
