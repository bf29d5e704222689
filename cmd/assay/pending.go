package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// pendingSuffix ends the name of a pending file.
const pendingSuffix = ".pending"

// A pending file keeps a signed message that has no ID, such as a withdrawal, until its command has reported the outcome.
// A repeat of the command sends that message again, since the record would take a new one for a second request.
type pending struct {
	path string
	// args are the command's arguments.
	args []string
}

// withOwnFlags adds to a command's arguments those of its own flags that were given.
func withOwnFlags(cmd *cobra.Command, args []string) []string {
	cmd.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			args = append(slices.Clip(args), flag.Name+"="+flag.Value.String())
		}
	})
	return args
}

// keptMessage is what a pending file holds.
type keptMessage struct {
	Args    []string `json:"args"`
	Network []byte   `json:"network"`
	Signed  []byte   `json:"signed"`
}

// errNeverCounted means that a kept message was not carried out, and cannot be any more.
var errNeverCounted = errors.New("the earlier try did not count")

// once calls resend if an earlier run with the same arguments has kept a message, which it reads into signed.
// If there is none, or it never counted, it calls send, which must keep each message that it sends.
func (p pending) once(cmd *cobra.Command, signed proto.Message, resend func(network []byte) error, send func() error) error {
	network, err := p.read(signed)
	if err != nil {
		return err
	}
	if network != nil {
		switch err := resend(network); {
		case err == nil:
			cmd.PrintErrln("That was the earlier try of this command, and nothing new is asked. Another run would be a new request.")
			return p.forget(nil)
		case !errors.Is(err, errNeverCounted):
			return exitError{exitUnavailable, fmt.Errorf("%w\nThat is about the earlier try in %s. Delete that file only to make a new request", err, p.path)}
		}
	}
	err = send()
	if err == nil || exitCode(err) == exitBadInput && pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED {
		return p.forget(err)
	}
	return err
}

// read returns the ID of the kept message's network, or nil if none is kept for these arguments.
func (p pending) read(signed proto.Message) (network []byte, _ error) {
	text, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var kept keptMessage
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	if err == nil {
		err = proto.Unmarshal(kept.Signed, signed)
	}
	if err != nil {
		return nil, exitError{exitUnavailable, fmt.Errorf("%s has an earlier try that may have counted, and cannot be read: %w", p.path, err)}
	}
	if !slices.Equal(kept.Args, p.args) {
		return nil, nil
	}
	return kept.Network, nil
}

func (p pending) keep(network []byte, signed proto.Message) error {
	encoded, err := proto.Marshal(signed)
	if err != nil {
		return err
	}
	text, err := json.Marshal(keptMessage{p.args, network, encoded})
	if err != nil {
		return err
	}
	if err := disk.Replace(p.path, text, 0o600); err != nil {
		return fmt.Errorf("nothing is sent, as it cannot be kept for a repeat: %w", err)
	}
	return nil
}

// forget removes the file once the outcome is known, and returns that outcome.
func (p pending) forget(outcome error) error {
	if err := os.Remove(p.path); outcome == nil && !errors.Is(err, fs.ErrNotExist) {
		return carriedOutBut("is still noted as pending", err)
	}
	return outcome
}
