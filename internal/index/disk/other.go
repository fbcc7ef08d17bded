//go:build !linux

package disk

import "os"

func flushing(file *os.File) WriteFile { return file }
