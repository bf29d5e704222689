package enrol

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/bucket"
)

// Home says where a keeper has its files, and where it listens.
type Home struct {
	// Dir holds the config file and the key folder.
	Dir string
	// Public holds the network file and the genesis file.
	Public setup.Layout
	Data   string
	// Listen and PeerListen are empty unless they differ from the roster's addresses.
	Listen, PeerListen string
	// Backup is the folder or the bucket's URL that it feeds, if any.
	Backup string
}

// Keys returns the key folder.
func (h Home) Keys() keys.Folder { return keys.Folder(filepath.Join(h.Dir, "keys")) }

// FindPublic returns the folder of the network file that the keeper's config names, and otherwise Dir.
// Keepers that were founded on one machine share that file.
func (h Home) FindPublic() (setup.Layout, error) {
	named, err := config.Path(h.ConfigFile(), "network")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if public := setup.Layout(filepath.Dir(named)); named != "" && public.Network() == filepath.Clean(named) {
		return public, nil
	}
	return setup.Layout(h.Dir), nil
}

// CheckKeys refuses keys that have served a network whose file is gone. In a new
// network, the old one's clients would take this keeper for theirs.
func (h Home) CheckKeys() error {
	if _, err := os.Stat(h.Public.Network()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	served, err := h.Keys().HasServed()
	if served {
		return fmt.Errorf("the keys in %s have served a network: to stay its keeper, copy its network file to %s; "+
			"for a new keeper, use an empty folder", h.Keys(), h.Public.Network())
	}
	return err
}

// ConfigFile returns the path of the file for `assay keeper --config`.
func (h Home) ConfigFile() string { return filepath.Join(h.Dir, "keeper.toml") }

// WriteConfig writes the config file, unless there is one.
func (h Home) WriteConfig() error {
	paths := map[string]string{"network": h.Public.Network(), "keys": string(h.Keys()), "data": h.Data}
	values := map[string]string{"listen": h.Listen, "peer-listen": h.PeerListen}
	if h.Backup == "" || bucket.IsURL(h.Backup) {
		values["backup"] = h.Backup
	} else {
		paths["backup"] = h.Backup
	}
	return config.Create(h.ConfigFile(), paths, values)
}
