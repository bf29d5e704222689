//go:build !unix

package payout

import (
	"errors"
	"os"
)

func hold(*os.File) error { return errors.ErrUnsupported }

func release(*os.File) error { return errors.ErrUnsupported }
