//go:build !linux

package pages

// PreferHuge does nothing, since only Linux takes such advice.
func PreferHuge([]byte) {}

// PreferHugeCode does nothing either.
func PreferHugeCode() {}
