// Package release says which version of Spur this binary is, and which formats it knows.
package release

import "cmp"

// Number is the version that this tree is released as. The chart, the Compose file, the Dockerfile and the changelog repeat it.
const Number = "0.8.0"

// linked is set by the linker, to tell a snapshot or a test's build from the release.
var linked string

// Version returns this binary's version.
func Version() string { return cmp.Or(linked, Number) }
