package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The first connection to a keeper speaks frames if it can, and the operator's calls and streams then take a second.
func TestACallLeavesAStuckConnectionBesideOneThatWorks(t *testing.T) {
	post := func(ctx context.Context, c *Client) error {
		_, err := c.PostClaim(ctx, new(pb.PostClaimRequest))
		return err
	}
	settings := func(ctx context.Context, c *Client) error {
		_, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
		return err
	}
	facts := func(ctx context.Context, c *Client) error {
		for _, err := range c.Facts(ctx, 0) {
			return err
		}
		return nil
	}
	for _, test := range []struct {
		name       string
		call, busy func(context.Context, *Client) error
		second     bool
	}{
		{"an operator's call", settings, nil, true},
		{"an operator's call among posts", settings, post, true},
		{"a stream among posts", facts, post, true},
		{"a post among an operator's calls", post, settings, false},
	} {
		for _, warm := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, connected %v", test.name, warm), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, mocks := startMocks(t, 3)
					c, preferred := newClient(t, network, mocks, Options{})
					home := preferred[0]
					must[any](t)(nil, post(t.Context(), c))
					if warm || !test.second {
						must[any](t)(nil, settings(t.Context(), c))
					}
					home.stuck.Store(1)
					if test.second && home.speaksFrames() {
						home.stuck.Store(2)
					}
					go func() {
						for test.busy != nil && t.Context().Err() == nil {
							_ = test.busy(t.Context(), c)
							sleep(t.Context(), time.Second/4)
						}
					}()
					start := time.Now()
					if err := test.call(t.Context(), c); err != nil || time.Since(start) > 3*time.Second {
						t.Errorf("after %v of virtual time: %v", time.Since(start), err)
					}
				})
			})
		}
	}
}

func TestAnExportGoesOnBesideAStuckConnection(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 2)
		c, preferred := newClient(t, network, mocks, Options{})
		home := preferred[0]
		if !home.speaksFrames() {
			return // there is only one connection
		}
		home.bytesPerSecond, home.padding = 100_000, 100_000
		must[any](t)(nil, claim(t, c))
		claimed := make(chan error)
		time.AfterFunc(time.Second, func() {
			home.stuck.Store(1)
			claimed <- claim(t, c)
		})
		if items := must[int](t)(countExport(t, c)); items != 10 || preferred[1].claims.Load() != 1 {
			t.Errorf("the export had %d items, and the other keeper got %d posts meanwhile", items, preferred[1].claims.Load())
		}
		must[any](t)(nil, <-claimed)
	})
}
