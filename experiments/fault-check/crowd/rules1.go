//go:build rules1

package main

import (
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// baseConfig is for a build inside the first release, whose hosts do not verify seals.
func baseConfig(*pb.Network) host.Config { return host.Config{} }
