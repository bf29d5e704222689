package backup

import (
	"bytes"
	"encoding/json"
	"fmt"

	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	manifestFile = "backup.json"
	// manifestVersion is the newest format of a backup. Version 1 has no checksum.
	manifestVersion = 2
)

// Manifest is written after the epochs, and says what a backup is sure to hold.
type Manifest struct {
	Version uint32 `json:"version"`
	// Epoch is the last of the settled epochs, which start from 1.
	Epoch uint64 `json:"epoch"`
}

// encode returns the manifest's file. Its checksum also covers the network's
// ID, and through that the network file's keys and the genesis.
func (m Manifest) encode(network *pb.Network) []byte {
	fields := fmt.Sprintf(`"version":%d,"epoch":%d`, m.Version, m.Epoch)
	if m.Version == 1 {
		return fmt.Appendf(nil, `{%s}`, fields)
	}
	checksum := disk.Checksum(append([]byte(fields), protocol.NetworkID(network)...))
	return fmt.Appendf(nil, `{%s,"checksum":"%08x"}`, fields, checksum)
}

// parseManifest accepts only what encode writes, apart from white space.
func parseManifest(path string, text []byte, network *pb.Network) (m Manifest, _ error) {
	err := json.Unmarshal(text, &m)
	if m.Version > manifestVersion {
		return m, &disk.VersionError{Path: path, Found: uint64(m.Version), Newest: manifestVersion}
	}
	if err != nil || m.Version == 0 || !bytes.Equal(bytes.Join(bytes.Fields(text), nil), m.encode(network)) {
		return m, &disk.CorruptError{Path: path, Reason: "it, or the network file beside it, fails its checksum"}
	}
	return m, nil
}
