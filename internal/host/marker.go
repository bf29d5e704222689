package host

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// A marker is a file in a host's folder that says something about its key on one network.
// One folder may serve a market's trial and then its real network, so the file's name ends with the network's.
type marker string

const (
	// leavingMarker is there for as long as the owner wants the key to stay out.
	leavingMarker marker = "leaving"
	// limitedMarker is there while the last sealed score is limited by funds, so that a restart clears no alert.
	limitedMarker marker = "limited"

	// lastNetworkFile holds the ID of the network that the host was last started on.
	lastNetworkFile = "network.id"
)

var markers = []marker{leavingMarker, limitedMarker}

// NetworkTag is how the names of a host's files tell networks apart.
func NetworkTag(network []byte) string { return fmt.Sprintf("%.8x", network) }

func (m marker) on(network []byte) string { return string(m) + "-" + NetworkTag(network) }

// untagged is the only name that formats up to 6 know. It stands for the last network, or for any if the folder names none.
func (m marker) untagged() string { return string(m) }

// find returns the marker's files for a network. Their names are enough, so they may belong to another user.
func (m marker) find(dir disk.FS, network []byte) ([]string, error) {
	// This is read first: NoteNetwork tags the markers before it changes the last network.
	last := LastNetwork(dir)
	names, err := dir.List()
	return slices.DeleteFunc(names, func(name string) bool {
		inherited := name == m.untagged() && (last == nil || slices.Equal(last, network))
		return name != m.on(network) && !inherited
	}), err
}

func (m marker) remove(dir disk.FS, network []byte) error {
	names, err := m.find(dir, network)
	return errors.Join(err, removeFiles(dir, names...))
}

func (m marker) removeEverywhere(dir disk.FS) error {
	names, err := dir.List()
	names = slices.DeleteFunc(names, func(name string) bool {
		kind, _, _ := strings.Cut(name, "-")
		return marker(kind) != m
	})
	return errors.Join(err, removeFiles(dir, names...))
}

func removeFiles(dir disk.FS, names ...string) error {
	for _, name := range names {
		if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return dir.Sync()
}

// LastNetwork returns the ID of the network that the host of a folder was last started on, or nil if the folder does not say.
func LastNetwork(dir disk.FS) []byte {
	text, _ := disk.ReadFile(dir, lastNetworkFile)
	network, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(network) == 0 {
		return nil
	}
	return network
}

// NoteNetwork records that the host of a folder has started on a network. If it was last on another, untagged markers get that one's tag.
func NoteNetwork(dir disk.FS, network []byte) error {
	if last := LastNetwork(dir); last != nil && !slices.Equal(last, network) {
		if err := tagMarkers(dir, last); err != nil {
			return err
		}
	}
	return disk.WriteFile(dir, lastNetworkFile, fmt.Appendf(nil, "%x\n", network))
}

func tagMarkers(dir disk.FS, network []byte) error {
	for _, m := range markers {
		if err := dir.Rename(m.untagged(), m.on(network)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return dir.Sync()
}

// ForgetKey removes what a folder says about its last key, so that none of it is held against a new one.
func ForgetKey(dir disk.FS) error {
	err := removeFiles(dir, begunFile)
	for _, m := range markers {
		err = errors.Join(err, m.removeEverywhere(dir))
	}
	return err
}
