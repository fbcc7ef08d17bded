//go:build !linux

package disk

import "os"

func preferHugePages([]byte) {}

func flushing(file *os.File) WriteFile { return file }
