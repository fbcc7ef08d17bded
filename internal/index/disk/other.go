//go:build !linux

package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func flushing(file *os.File) WriteFile { return file }

func local(file vfs.File) ReadFile { return FromVFS(file) }
