//go:build !linux

package pages

// PreferHuge does nothing, since only Linux takes such advice.
func PreferHuge([]byte) {}

// PreferHugeCode does nothing either.
func PreferHugeCode() {}

// Discard does nothing, since only on Linux does a process learn that memory is short.
func Discard([]byte) {}
