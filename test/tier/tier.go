// Package tier keeps slow tests out of a plain `go test ./...`.
//
// The build tags "integration" and "stress" each add a tier of tests. A package whose tests all
// belong to one tier has that tag on its files. This package serves the rest: a slow test that
// stands among quick ones, and shares their helpers.
package tier

import "testing"

// Each is set by the file that has its build tag.
var integration, stress bool

// Integration skips the calling test unless the integration tier runs.
// It is for a test that takes over a second or so.
func Integration(t testing.TB) {
	t.Helper()
	if !integration {
		t.Skip("it runs with -tags integration")
	}
}

// Stress reports whether the stress tier runs, in which a random test tries all of its seeds.
func Stress() bool { return stress }

// Size returns a test's full size in the integration tier, and a small one otherwise. It is also
// small under -short, which is for the race detector.
func Size[T any](full, small T) T {
	if !integration || testing.Short() {
		return small
	}
	return full
}
