//go:build !rules1

package main

import (
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func baseConfig(network *pb.Network) host.Config { return host.Config{Seals: host.NewSeals(network)} }
