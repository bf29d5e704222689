//go:build external

package buckettest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Seaweed is a real S3 server, with one bucket named assay.
type Seaweed struct {
	tb      testing.TB
	address string
	dir     string
}

// StartSeaweed runs SeaweedFS's program weed on loopback until the test ends. Each user may
// read all, and write under the given prefixes. reserve returns a free loopback address.
func StartSeaweed(tb testing.TB, writable map[string][]string, reserve func() (string, io.Closer, error)) *Seaweed {
	tb.Helper()
	dir := tb.TempDir()
	s := &Seaweed{tb: tb, dir: dir}
	s.must(os.WriteFile(filepath.Join(dir, "users.json"), s.users(writable), 0o600))
	args := strings.Fields(`server -dir . -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.peers none
		-master.volumeSizeLimitMB 64 -volume.max 32 -volume.minFreeSpace 0 -filer.localSocket filer.sock
		-s3 -s3.config users.json -s3.localSocket s3.sock -s3.port.iceberg 0`)
	// The last address is that of S3.
	for _, server := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{".port.grpc", ".port"} {
			address, reservation, err := reserve()
			s.must(err)
			_, port, _ := net.SplitHostPort(address)
			tb.Cleanup(func() {
				_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", server, port)) // weed leaves one for each gRPC port
				s.must(reservation.Close())
			})
			s.address, args = address, append(args, "-"+server+flag, port)
		}
	}
	var log bytes.Buffer
	weed := exec.CommandContext(tb.Context(), "weed", append([]string{"-logtostderr"}, args...)...)
	weed.Dir, weed.Stderr = dir, &log
	s.must(weed.Start())
	tb.Cleanup(func() {
		_ = weed.Wait() // it has been killed
		if tb.Failed() {
			tb.Log(&log)
		}
	})
	s.makeBucket()
	return s
}

func (s *Seaweed) must(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatal(err)
	}
}

func (s *Seaweed) users(writable map[string][]string) []byte {
	user := func(name string, actions ...string) any {
		return map[string]any{"name": name, "actions": actions, "credentials": []any{map[string]string{"accessKey": name, "secretKey": name}}}
	}
	users := []any{user("admin", "Admin")}
	for name, prefixes := range writable {
		actions := []string{"Read:assay", "List:assay"}
		for _, prefix := range prefixes {
			actions = append(actions, fmt.Sprintf("Write:assay/%s/*", prefix))
		}
		users = append(users, user(name, actions...))
	}
	text, err := json.Marshal(map[string]any{"identities": users})
	s.must(err)
	return text
}

// makeBucket also waits until the server takes files.
func (s *Seaweed) makeBucket() {
	const patience, poll = 2 * time.Minute, 100 * time.Millisecond
	admin, err := minio.New(s.address, &minio.Options{Creds: credentials.NewStaticV4("admin", "admin", ""), Region: "us-east-1", MaxRetries: 1})
	s.must(err)
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(poll) {
		_ = admin.MakeBucket(s.tb.Context(), "assay", minio.MakeBucketOptions{}) // the write shows whether it exists
		if _, err = admin.PutObject(s.tb.Context(), "assay", "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{}); err == nil {
			return
		}
	}
	s.must(err)
}

// Place returns a place in the bucket, as a user reaches it.
func (s *Seaweed) Place(user, prefix string) string {
	place, err := placeOf(user, s.tb.TempDir(), "http://"+s.address, "assay/"+prefix)
	s.must(err)
	return place
}

// FlipBit changes one bit of the given content where it lies on the server's disk.
func (s *Seaweed) FlipBit(content []byte) {
	volumes, err := filepath.Glob(filepath.Join(s.dir, "*.dat"))
	s.must(err)
	for _, path := range volumes {
		stored, err := os.ReadFile(path)
		s.must(err)
		if at := bytes.Index(stored, content); at >= 0 {
			volume, err := os.OpenFile(path, os.O_WRONLY, 0)
			s.must(err)
			_, err = volume.WriteAt([]byte{content[0] ^ 1}, int64(at))
			s.must(errors.Join(err, volume.Close()))
		}
	}
}
