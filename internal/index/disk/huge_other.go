//go:build !linux

package disk

func preferHugePages([]byte) {}
