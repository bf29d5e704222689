package backup

import (
	"errors"
	"io/fs"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"
)

// stamp is what a volume or store says of a file without reading it. Any write changes it.
type stamp struct {
	exists         bool
	size, modified int64
	etag           string
}

var missing stamp

// stamper returns the stamp of a file in one folder. Several goroutines may call it.
type stamper func(name string) (stamp, error)

// stampedPlace is a place that a keeper feeds.
type stampedPlace interface {
	place
	// stamper serves a folder's names from the given one on. Its stamps may be as old as this call.
	stamper(folder, from string) (stamper, error)
}

// changed returns the names whose stamps are no longer the given ones.
func (stampOf stamper) changed(stamps map[string]stamp) (names []string, _ error) {
	var mu sync.Mutex
	var looks errgroup.Group
	looks.SetLimit(parallelReads)
	for name, was := range stamps {
		looks.Go(func() error {
			is, err := stampOf(name)
			mu.Lock()
			defer mu.Unlock()
			if is != was {
				names = append(names, name)
			}
			return err
		})
	}
	err := looks.Wait()
	return names, err
}

func (p inPinned) stamper(folder, _ string) (stamper, error) {
	return func(name string) (stamp, error) {
		in, within := p.find(path.Join(folder, name))
		info, err := in.Stat(within)
		if errors.Is(err, fs.ErrNotExist) {
			return missing, nil
		} else if err != nil {
			return missing, err
		}
		return stamp{exists: true, size: info.Size(), modified: info.ModTime().UnixNano()}, nil
	}, nil
}

func (b inBucket) stamper(folder, from string) (stamper, error) {
	in := b.Bucket
	if folder != "" {
		in = b.Within(folder)
	}
	objects, err := in.ListFrom(from)
	return func(name string) (stamp, error) {
		o, exists := objects[name]
		return stamp{exists: exists, size: o.Size, etag: o.ETag}, nil
	}, err
}
