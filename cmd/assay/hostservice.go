package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/setup/service"
)

// serviceMachine is where a service is installed.
var serviceMachine = service.Machine("/")

// runAsService joins in the service's folder, and then starts the service.
func (j *joining) runAsService(cmd *cobra.Command, args []string) error {
	flags, err := j.serviceFlags(cmd)
	if err != nil {
		return err
	}
	if err := j.useServiceFolder(cmd); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	installation, err := serviceMachine.Prepare(self)
	if err != nil {
		return fmt.Errorf("--service: %w", err)
	}
	if err := j.join(cmd, args); err != nil {
		return err
	}
	// The service reads only its own folder's copy.
	network, err := j.network.read()
	if err != nil {
		return err
	}
	if err := j.keepNetwork(network); err != nil {
		return err
	}
	if err := installation.Start(cmd.Context(), flags); err != nil {
		return fmt.Errorf("the host has joined, but its service has not started, so mend this and repeat the command: %w", err)
	}
	cmd.PrintErrf("systemd has started the host, and will at every boot. `journalctl -u %s` shows its log.\n"+
		"Run its commands as root, with --dir %s.\n", service.Name, j.dir)
	return nil
}

// useServiceFolder fails if the command means a host in another folder, whose funds a new key would not have.
func (j *joining) useServiceFolder(cmd *cobra.Command) error {
	folder := serviceMachine.Folder()
	named, err := filepath.Abs(j.dir)
	if err != nil {
		return err
	}
	switch {
	case named == folder:
	case exists(j.keyPath()):
		return fmt.Errorf("--service runs the host in %[1]s: stop it, run `mv -T %[2]s %[1]s`, and repeat this without --dir", folder, j.dir)
	case cmd.Flags().Changed("dir"):
		return fmt.Errorf("--service runs the host in %s, so leave out --dir", folder)
	}
	j.dir = folder
	j.useJoinedNetwork(cmd)
	return nil
}

// serviceFlags returns the host's flags that this command was given, with whole paths. The service reads a config file itself.
func (j *joining) serviceFlags(cmd *cobra.Command) (flags []string, failure error) {
	if _, _, err := j.hooks.commands(); err != nil {
		return nil, err
	}
	cmd.InheritedFlags().VisitAll(func(f *pflag.Flag) {
		given := config.IsTyped(f) || os.Getenv(config.Variable(f.Name)) != ""
		if !given || f.Name == "dir" || f.Name == "network" {
			return
		}
		value, err := valueForService(f)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("--%s: %w", f.Name, err))
		}
		flags = append(flags, "--"+f.Name+"="+value)
	})
	return flags, failure
}

func valueForService(f *pflag.Flag) (string, error) {
	value := f.Value.String()
	switch kind, _ := pflag.UnquoteUsage(f); {
	case kind == "file" && value != "":
		return usablePath(value, service.Read)
	case kind == "program":
		words, err := programCommand(f.Name, value)
		if words == nil {
			return "", err
		}
		words[0], err = usablePath(words[0], service.Run)
		for _, argument := range words[1:] {
			err = cmp.Or(err, checkArgument(argument))
		}
		return config.JoinWords(words), err
	}
	return value, nil
}

// checkArgument fails if a program's argument names a file that the service would not find, or could not read.
func checkArgument(argument string) error {
	_, value, _ := strings.Cut(argument, "=")
	for _, path := range []string{argument, value} {
		if _, err := os.Stat(path); err != nil {
			continue
		}
		whole, err := usablePath(path, service.Read)
		if !filepath.IsAbs(path) {
			return fmt.Errorf("the service works in another folder, so give %s in place of %s", whole, path)
		}
		return err
	}
	return nil
}

func usablePath(path string, use service.Use) (string, error) {
	path, err := filepath.Abs(path)
	return path, cmp.Or(err, serviceMachine.CheckUsable(path, use))
}
