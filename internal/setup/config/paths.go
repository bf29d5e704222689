package config

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

// urlStart also matches a URL whose two slashes a script has cleaned to one.
var urlStart = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]+:/`)

// CheckPath refuses a URL, which the system would take for a local folder named after its scheme.
func CheckPath(path string) error {
	scheme := urlStart.FindString(path)
	if scheme == "" {
		return nil
	}
	// The rest is left out, since it may hold a password.
	return fmt.Errorf("%s/... is a URL, and only a path on this machine will do: mount or download it, and give that path", scheme)
}

// CheckPaths is CheckPath for each flag whose help says that it takes a file or a folder.
func CheckPaths(flags *pflag.FlagSet) (failure error) {
	flags.VisitAll(func(f *pflag.Flag) {
		kind, usage := pflag.UnquoteUsage(f)
		if kind != "file" && kind != "folder" && !strings.Contains(usage, "FILE") {
			return
		}
		paths := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			paths = list.GetSlice()
		}
		for _, path := range paths {
			if err := CheckPath(path); err != nil {
				failure = cmp.Or(failure, fmt.Errorf("--%s: %w", f.Name, err))
			}
		}
	})
	return failure
}
