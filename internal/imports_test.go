// Package internal_test holds the module to the layout that CONTRIBUTING.md describes.
package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// layers are the groups of packages, lowest first. A group is one or more folders with all that is
// beneath them. A package may import its own group and lower layers, but no other group of its layer.
var layers = [][]string{
	{"internal/support"},
	{"beacon committee deploy/systemd odds proof proto protocol puzzle scenarios vectors vote"},
	{"internal/ledger internal/legacy", "internal/storage", "internal/wire", "internal/consensus/pki", "internal/inspect/results", "internal/operator/csvfile"},
	{"internal/consensus internal/legacy/handover internal/legacy/replica", "client"},
	{"internal/setup", "internal/serve", "internal/owner"},
	{"internal/keeper internal/legacy/migrate", "internal/relay", "internal/host"},
	{"internal/operator", "internal/inspect"},
	{"cmd"},
	{"internal/lab"},
	{"bench deploy docs examples experiments"},
}

// labCommands are the files of the program that play test networks, and so may import the lab.
var labCommands = regexp.MustCompile(`^cmd/assay/(check|demo|observe|run|serverfaults|soak|stage|swarm)\.go$`)

// usesLegacy lists all that may import internal/legacy, but for the lab.
var usesLegacy = regexp.MustCompile("^(" + strings.Join([]string{
	// The handover from Raft, and the upgrade from rules 1 to 4.
	`internal/(keeper/(replica|keeper|upgrade|core/core)|setup/log|ledger/(upgrade|ledger|state|digest))`, `cmd/assay/keeperupgrade`,
	// Stored epochs of earlier rules, and their audits.
	`internal/keeper/epochs/(store|replay|lines_old|openings)`, `internal/operator/backup/(read|replay)`, `internal/inspect/audit/\w+`,
	// Errors that all versions of the rules share.
	`internal/ledger/(beacon|court/ballot)`,
	`internal/legacy/.*`,
}, "|") + `)\.go$`)

// servesTests reports whether a package is a helper of tests, as ledger/ledgertest is.
func servesTests(pkg string) bool {
	parent, name := path.Split(pkg)
	return name == path.Base(parent)+"test" || name == "memdisk" || name == "knownbug" || name == "testmode"
}

// groupOf returns the group that names a package most closely, and its layer.
func groupOf(pkg string) (group string, layer int) {
	for ; pkg != "."; pkg = path.Dir(pkg) {
		for layer, groups := range layers {
			for _, group := range groups {
				if slices.Contains(strings.Fields(group), pkg) {
					return group, layer
				}
			}
		}
	}
	return "", 0
}

// objection says why a file that is no test may not import a package. It is empty if the file may.
func objection(file, pkg string) string {
	from, fromLayer := groupOf(path.Dir(file))
	to, toLayer := groupOf(pkg)
	_, labLayer := groupOf("internal/lab")
	switch {
	case from == "" || to == "":
		return "one of them is in no layer"
	case servesTests(path.Dir(file)), to == "internal/lab" && labCommands.MatchString(file):
		return ""
	case strings.HasPrefix(pkg, "internal/legacy/") && fromLayer < labLayer && !usesLegacy.MatchString(file):
		return "that package serves only upgrades, stored epochs and audits"
	case servesTests(pkg) && fromLayer < labLayer:
		return "that package is for tests"
	case to != from && toLayer >= fromLayer:
		return "that package is not in a lower layer"
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	err := fs.WalkDir(os.DirFS(".."), ".", func(file string, _ fs.DirEntry, err error) error {
		if file == "verifier" {
			return fs.SkipDir // its build makes and removes many files, and its only Go is a test's
		}
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path.Join("..", file), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range parsed.Imports {
			pkg, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "kestrelgrid.example/assay/")
			if why := objection(file, pkg); ours && why != "" {
				t.Errorf("%s imports %s: %s", file, pkg, why)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestForbiddenImportsAreRefused(t *testing.T) {
	for file, pkg := range map[string]string{
		"internal/ledger/pay.go":       "internal/storage/disk",
		"internal/keeper/keeper.go":    "internal/operator/enrol",
		"internal/relay/relay.go":      "internal/keeper/core",
		"internal/host/host.go":        "internal/lab/testnet/behaviour",
		"internal/keeper/core/core.go": "internal/ledger/ledgertest",
		"cmd/assay/host.go":            "internal/lab/flood",
		"client/client.go":             "internal/legacy/replica",
		"internal/ledger/settle.go":    "internal/legacy/rules4",
		"internal/consensus/rounds.go": "internal/legacy/replica",
		"internal/misc/misc.go":        "protocol",
	} {
		if objection(file, pkg) == "" {
			t.Errorf("%s may import %s", file, pkg)
		}
	}
}
