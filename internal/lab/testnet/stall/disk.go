package stall

import "kestrelgrid.example/assay/internal/storage/disk"

// Folder returns a folder that calls wait before it touches dir or a file in it.
func Folder(dir disk.FS, wait func()) disk.FS { return folder{dir, wait} }

type folder struct {
	disk.FS
	wait func()
}

func (d folder) Create(name string) (disk.File, error) { return d.open(d.FS.Create, name) }

func (d folder) Open(name string) (disk.File, error) { return d.open(d.FS.Open, name) }

func (d folder) Edit(name string) (disk.File, error) { return d.open(d.FS.Edit, name) }

func (d folder) open(how func(string) (disk.File, error), name string) (disk.File, error) {
	d.wait()
	f, err := how(name)
	if err != nil {
		return nil, err
	}
	return file{f, d.wait}, nil
}

func (d folder) Rename(from, to string) error {
	d.wait()
	return d.FS.Rename(from, to)
}

func (d folder) Remove(name string) error {
	d.wait()
	return d.FS.Remove(name)
}

func (d folder) List() ([]string, error) {
	d.wait()
	return d.FS.List()
}

func (d folder) Sync() error {
	d.wait()
	return d.FS.Sync()
}

func (d folder) Sub(name string) (disk.FS, error) {
	d.wait()
	sub, err := d.FS.Sub(name)
	if err != nil {
		return nil, err
	}
	return folder{sub, d.wait}, nil
}

type file struct {
	disk.File
	wait func()
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	f.wait()
	return f.File.ReadAt(p, offset)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	f.wait()
	return f.File.WriteAt(p, offset)
}

func (f file) Truncate(size int64) error {
	f.wait()
	return f.File.Truncate(size)
}

func (f file) Sync() error {
	f.wait()
	return f.File.Sync()
}
