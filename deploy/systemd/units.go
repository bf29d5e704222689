// Package systemd gives the program the unit that `assay host join --service` installs.
package systemd

import _ "embed"

// HostUnit is assay-host.service.
//
//go:embed assay-host.service
var HostUnit []byte
