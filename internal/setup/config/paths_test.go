package config

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestEachOfSeveralPlacesMayBeABucket(t *testing.T) {
	for _, c := range []struct {
		args    []string
		refused bool
	}{
		{[]string{"--backup=s3://assay/a"}, false},
		{[]string{"--backup=a", "--backup=s3://assay/b"}, false},
		{[]string{"--backup=s3://assay/a", "--backup=nfs://server/b"}, true},
		{[]string{"--survivor=s3://assay/a"}, true},
	} {
		flags := pflag.NewFlagSet("init", pflag.ContinueOnError)
		flags.StringArray("backup", nil, "a `place`")
		flags.StringArray("survivor", nil, "a `folder`")
		if err := flags.Parse(c.args); err != nil {
			t.Fatal(err)
		}
		if err := CheckPaths(flags); (err != nil) != c.refused {
			t.Errorf("%v gives %v", c.args, err)
		}
	}
}
