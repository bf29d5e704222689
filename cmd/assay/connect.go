package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// networkFile is the value of a command's --network flag.
type networkFile struct{ path string }

// networkFlag gives a command and its subcommands the --network flag.
func networkFlag(cmd *cobra.Command) *networkFile {
	n := new(networkFile)
	cmd.PersistentFlags().StringVar(&n.path, "network", cmp.Or(os.Getenv("ASSAY_NETWORK"), "network.json"),
		"the network `file` (environment: ASSAY_NETWORK)")
	return n
}

// read returns the network that the file describes.
func (n *networkFile) read() (*pb.Network, error) { return client.ReadNetwork(n.path) }

// connect returns a client of the network. Its errors may be returned as they
// are: main gives those of an unavailable network their exit code.
func (n *networkFile) connect() (*client.Client, error) { return client.Open(n.path, client.Options{}) }
