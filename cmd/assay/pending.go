package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
// Each request has its own file in each network, so that no other displaces it.
type pending struct {
	// stem begins the path of each file.
	stem string
	// words tell the request from others: the command's arguments, and whom it is for.
	words []string
	// network is the ID of the one that the command calls.
	network []byte
}

// prefix begins the paths of this request's files in all networks.
func (p pending) prefix() string {
	return fmt.Sprintf("%s.%.8x.", p.stem, sha256.Sum256(fmt.Appendf(nil, "%+q", p.words)))
}

func (p pending) path() string { return fmt.Sprintf("%s%.8x%s", p.prefix(), p.network, pendingSuffix) }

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
	Network []byte `json:"network"`
	Signed  []byte `json:"signed"`
	// KnownIn lists the other networks in which its outcome has been learnt.
	KnownIn [][]byte `json:"known_in,omitempty"`
}

// errNeverCounted means that a kept message was not carried out, and cannot be any more.
var errNeverCounted = errors.New("the earlier try did not count")

// once calls resend for each message that an earlier run with the same words has kept, which it reads into signed.
// If none has counted, it calls send, which must keep each message that it sends.
func (p pending) once(cmd *cobra.Command, signed proto.Message, resend func(network []byte) error, send func() error) error {
	paths, err := p.earlierTries()
	if err != nil {
		return exitError{exitUnavailable, fmt.Errorf("cannot look for an earlier try, which may have counted: %w", err)}
	}
	for _, path := range paths {
		kept, err := readKept(path, signed)
		if err != nil {
			return exitError{exitUnavailable, fmt.Errorf("%s has an earlier try that may have counted, and cannot be read: %w", path, err)}
		}
		if slices.ContainsFunc(kept.KnownIn, func(id []byte) bool { return bytes.Equal(id, p.network) }) {
			continue
		}
		switch err := resend(kept.Network); {
		case err == nil:
			cmd.PrintErrln("That was the earlier try of this command, and nothing new is asked. Another run would be a new request.")
			return carriedOutBut("is still noted as pending", p.forget(path, kept))
		case !errors.Is(err, errNeverCounted):
			return p.inDoubt(path, err)
		}
		if err := p.forget(path, kept); err != nil {
			return err
		}
	}
	switch err = send(); {
	case err == nil:
		return carriedOutBut("is still noted as pending", p.remove())
	case exitCode(err) == exitBadInput && pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED:
		return errors.Join(err, p.remove())
	}
	return err
}

// earlierTries returns this network's file or, if there is none, those of others: this one may have been founded from their backup.
func (p pending) earlierTries() (paths []string, _ error) {
	dir, prefix := filepath.Split(p.prefix())
	entries, err := os.ReadDir(cmp.Or(dir, "."))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && strings.HasSuffix(name, pendingSuffix) {
			paths = append(paths, dir+name)
		}
	}
	if slices.Contains(paths, p.path()) {
		return []string{p.path()}, nil
	}
	return paths, err
}

func (p pending) inDoubt(path string, err error) error {
	advice := "Delete that file only to make a new request"
	if path != p.path() {
		advice = "It was for another network: if that still runs, repeat the command there first. " + advice
	}
	return exitError{exitUnavailable, fmt.Errorf("%w\nThat is about the earlier try in %s. %s", err, path, advice)}
}

func readKept(path string, signed proto.Message) (kept keptMessage, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return kept, err
	}
	if err := json.Unmarshal(text, &kept); err != nil {
		return kept, err
	}
	return kept, proto.Unmarshal(kept.Signed, signed)
}

func (k keptMessage) write(path string) error {
	text, err := json.Marshal(k)
	if err != nil {
		return err
	}
	return disk.Replace(path, text, 0o600)
}

func (p pending) keep(signed proto.Message) error {
	encoded, err := proto.Marshal(signed)
	if err != nil {
		return err
	}
	if err := (keptMessage{Network: p.network, Signed: encoded}).write(p.path()); err != nil {
		return fmt.Errorf("nothing is sent, as it cannot be kept for a repeat: %w", err)
	}
	return nil
}

// forget ends a try whose outcome in this network is known. Another network's stays for a repeat there.
func (p pending) forget(path string, kept keptMessage) error {
	if path == p.path() {
		return p.remove()
	}
	kept.KnownIn = append(kept.KnownIn, p.network)
	return kept.write(path)
}

func (p pending) remove() error {
	if err := os.Remove(p.path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
