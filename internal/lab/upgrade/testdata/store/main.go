// Command store serves buckets from memory at a loopback address. When it is stopped, it writes their files to a folder.
//
//	store HOST:PORT FOLDER
package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

func main() {
	stopped, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	store := new(buckettest.Server)
	go func() { log.Fatal(http.ListenAndServe(os.Args[1], store)) }()
	<-stopped.Done()
	for _, name := range store.Paths() {
		path := filepath.Join(os.Args[2], name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			log.Fatal(err)
		}
		if err := os.WriteFile(path, store.Get(name), 0o600); err != nil {
			log.Fatal(err)
		}
	}
}
