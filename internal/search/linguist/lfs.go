package linguist

import "regexp"

// lfsPointer is what git holds in place of a file in Git LFS. The lines between its first and the object's id name extensions.
var lfsPointer = regexp.MustCompile(`\Aversion https://git-lfs\.github\.com/spec/v1\n(?:ext-.*\n)*oid sha256:[0-9a-f]{64}\nsize [0-9]+\n?\z`)

// A pointer's three lines take the first size, and the second leaves room for four extensions.
const leastLFSPointerBytes, mostLFSPointerBytes = 125, 512

// MayBeLFSPointer reports whether a file of this size can be a pointer to Git LFS.
func MayBeLFSPointer(size int) bool {
	return leastLFSPointerBytes <= size && size <= mostLFSPointerBytes
}

// IsLFSPointer reports whether a text is a pointer to Git LFS.
func IsLFSPointer(text []byte) bool { return MayBeLFSPointer(len(text)) && lfsPointer.Match(text) }
