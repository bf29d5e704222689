package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"
)

// maxReason is how much of a node's reason for not being ready is shown.
const maxReason = 1 << 10

func init() { root.AddCommand(healthCommand()) }

func healthCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "health URL...",
		Short: "Ask a keeper, relay or host whether it is ready, as a container's health check does",
		Long: `Ask a keeper, relay or host whether it is ready, as a container's health check does.

The exit code is 0 if any of the URLs answers with status 200, and otherwise 1. It is meant
for a node on the same machine: it uses no proxy, and checks no certificate.`,
		Example: "  assay health https://127.0.0.1:7400/readyz http://127.0.0.1:9464/readyz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, urls []string) error {
			var troubles []error
			for _, url := range urls {
				trouble := probeURL(cmd.Context(), url)
				if trouble == nil {
					_, err := fmt.Fprintln(cmd.OutOrStdout(), "ok")
					return err
				}
				troubles = append(troubles, trouble)
			}
			return exitError{exitBadAnswer, errors.Join(troubles...)}
		},
	}
}

func probeURL(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	// The probe sends no secret, and must work whatever the authority and the date.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: statusTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReason)) // the status says enough without it
	return fmt.Errorf("%s answers %d: %q", url, response.StatusCode, reason)
}
