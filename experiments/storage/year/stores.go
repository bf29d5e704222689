//go:build linux

package main

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"kestrelgrid.example/assay/experiments/storage/gauge"
	"kestrelgrid.example/assay/experiments/storage/lsm"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// store writes each epoch atomically and durably.
type store interface {
	write(epoch int)
	get(epoch int, key []byte) []byte
	close()
}

type files struct{ *archive.Archive }

func openFiles(dir string) store { return files{gauge.Must(archive.Open(gauge.Must(disk.OS(dir))))} }

func (s files) write(epoch int) {
	w := gauge.Must(s.Begin(uint64(epoch)))
	defer w.Discard()
	for host := range *hosts {
		gauge.Check(w.Put(row(epoch, host)))
	}
	gauge.Check(w.Commit())
}

func (s files) get(epoch int, key []byte) []byte {
	value, _, err := s.Get(uint64(epoch), key)
	return gauge.Must(value, err)
}

func (files) close() {}

type oneStore struct{ *pebble.DB }

func openPebble(dir string) store { return oneStore{lsm.Open(dir, false)} }

func epochKey(epoch int, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 40), uint64(epoch)), key...)
}

func (s oneStore) write(epoch int) {
	batch := s.NewBatch()
	defer batch.Close()
	for host := range *hosts {
		key, value := row(epoch, host)
		gauge.Check(batch.Set(epochKey(epoch, key), value, nil))
	}
	gauge.Check(batch.Commit(pebble.Sync))
}

func (s oneStore) get(epoch int, key []byte) []byte {
	value, closer, err := s.Get(epochKey(epoch, key))
	gauge.Check(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (s oneStore) close() { gauge.Check(s.Close()) }
