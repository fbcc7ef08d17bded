// Package release says which version of Spur this binary is, and which formats it knows.
package release

import (
	"runtime/debug"
	"sync"
)

// linked is set by the linker in a release.
var linked string

// Version returns the release's version, or else the one that Go derives from the module or the checkout.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && linked == "" {
		return build.Main.Version
	}
	return linked
})
