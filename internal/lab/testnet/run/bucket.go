package run

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

const bucketRoundTrip = 30 * time.Millisecond

// startBucket serves a store until ctx ends, if the scenario has one.
func (c *cluster) startBucket(ctx context.Context) error {
	if !c.Scenario.Bucket {
		return nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.bucket = &buckettest.Server{RoundTrip: bucketRoundTrip}
	server := &http.Server{Handler: c.bucket, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { c.fail(server.Serve(listener)) }()

	kept := strconv.Itoa(scenario.BucketKeepsEpochs)
	c.bucketArgs = []string{"--keep-epochs", kept, "--keep-openings", kept}
	for _, flag := range []string{"bucket", "backup"} {
		place, err := buckettest.Place(string(c.Folder), "http://"+listener.Addr().String(), "assay/"+flag)
		if err != nil {
			return err
		}
		c.bucketArgs = append(c.bucketArgs, "--"+flag, place)
	}
	return nil
}
