package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/support/textfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func ownerSignCommand(f *ownerFlags) *cobra.Command {
	return &cobra.Command{
		Use: "sign FILE", Short: "Sign an order that --draft-for has printed, with no connection", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, err := readOwnerOrder(args[0])
			if err != nil {
				return err
			}
			network, err := f.network.read()
			if err != nil {
				return err
			}
			signer, err := f.signer(network)
			if err != nil {
				return err
			}
			if err := f.sign(order, signer); err != nil {
				return err
			}
			description, err := owner.Describe(order, signer.Key)
			if err != nil {
				return err
			}
			cmd.PrintErr(description, "If that is right, give the output to `assay owner send`.\n")
			return printJSON(cmd, order)
		},
	}
}

func ownerSendCommand(f *ownerFlags) *cobra.Command {
	return &cobra.Command{
		Use: "send FILE", Short: "Send an order that 'assay owner sign' has printed", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, err := readOwnerOrder(args[0])
			if err != nil {
				return err
			}
			c, err := f.network.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			return sendOwnerOrder(cmd, c, order)
		},
	}
}

func readOwnerOrder(path string) (*pb.OwnerOrder, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	order := new(pb.OwnerOrder)
	if err := protojson.Unmarshal(text, order); err != nil {
		return nil, fmt.Errorf("%s is not an owner's order: %w", path, err)
	}
	return order, nil
}
