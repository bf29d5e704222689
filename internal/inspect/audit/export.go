package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// export is a file that starts as an export does.
type export struct {
	name    string
	open    func() (io.ReadCloser, error)
	network *pb.Network
	epoch   uint64
}

// list returns the export at path, or those in the folder there in order of epoch.
func list(path string) ([]export, error) {
	names, err := fileNames(path)
	if err != nil {
		return nil, err
	}
	exports := make([]export, len(names))
	for i, name := range names {
		if exports[i], err = identify(name, func() (io.ReadCloser, error) { return os.Open(name) }); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(exports, func(a, b export) int { return cmp.Compare(a.epoch, b.epoch) })
	for i, x := range exports[1:] {
		if x.epoch == exports[i].epoch {
			return nil, fmt.Errorf("%s and %s are both of epoch %d", exports[i].name, x.name, x.epoch)
		}
	}
	return exports, nil
}

func fileNames(path string) (names []string, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		return []string{path}, nil
	case !info.IsDir():
		return nil, fmt.Errorf("%s is neither a regular file nor a folder", path)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, filepath.Join(path, entry.Name()))
		}
	}
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s holds no export", path)
	}
	return names, err
}

// identify reads which network and epoch a file is an export of.
func identify(name string, open func() (io.ReadCloser, error)) (export, error) {
	x := export{name: name, open: open}
	r, before, err := x.start()
	if err != nil {
		return x, err
	}
	x.network, x.epoch = r.network, before.GetEpoch()
	return x, r.Close()
}

// start opens the export, and reads up to its entries.
func (x export) start() (*reader, *pb.Checkpoint, error) {
	file, err := x.open()
	if err != nil {
		return nil, nil, err
	}
	r := newReader(file)
	first, _ := r.next()
	r.network = first.GetNetwork()
	if r.network == nil {
		return nil, nil, errors.Join(x.notAnExport(), file.Close())
	}
	// A later version may go on in any way.
	if err := protocol.CheckVersion(x.name, r.network.GetVersion()); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	second, _ := r.next()
	if second.GetBefore() == nil {
		return nil, nil, errors.Join(x.notAnExport(), file.Close())
	}
	return r, second.GetBefore(), nil
}

func (x export) notAnExport() error {
	return fmt.Errorf("%s is not an export: it does not start with a network and a checkpoint", x.name)
}
