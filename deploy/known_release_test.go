//go:build external

package deploy

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueArchiveLacksChangelog(t *testing.T) {
	out := t.TempDir()
	runIn(t, ".", nil, "./release", "v1.2.3", out)
	listed := strings.Contains(runIn(t, out, nil, "tar", "tzf", "assay-v1.2.3-linux-amd64.tar.gz"), "/CHANGELOG.md")
	knownbug.Want(t, listed, "the archive has the changelog, with its steps for an upgrade: %t", listed)
}
