//go:build !unix

package disk

import (
	"errors"
	"io/fs"
	"os"
)

func ownerOf(fs.FileInfo) user { return user{} }

func hold(*os.File) error { return errors.ErrUnsupported }
