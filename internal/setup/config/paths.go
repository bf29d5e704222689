package config

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/internal/storage/bucket"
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

// IsBucket reports whether a value is a bucket's URL, and its kind of setting takes one. A place is a folder or a bucket.
func IsBucket(kind, value string) bool { return kind == "place" && bucket.IsURL(value) }

func isPath(kind, value string) bool {
	return kind == "file" || kind == "folder" || kind == "place" && !IsBucket(kind, value)
}

// CheckPaths is CheckPath for each flag whose help says that it takes a file or a folder.
func CheckPaths(flags *pflag.FlagSet) (failure error) {
	flags.VisitAll(func(f *pflag.Flag) {
		kind, usage := pflag.UnquoteUsage(f)
		paths := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			paths = list.GetSlice()
		}
		for _, path := range paths {
			if !isPath(kind, path) && !strings.Contains(usage, "FILE") {
				continue
			}
			if err := CheckPath(path); err != nil {
				failure = cmp.Or(failure, fmt.Errorf("--%s: %w", f.Name, err))
			}
		}
	})
	return failure
}
