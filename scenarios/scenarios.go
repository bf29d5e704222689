// Package scenarios holds scenario files. docs/scenarios.md describes them.
package scenarios

import _ "embed" // for Demo

// Demo is the text of the scenario that `assay demo` plays.
//
//go:embed demo.toml
var Demo []byte
