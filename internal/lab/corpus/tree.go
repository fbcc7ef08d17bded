package corpus

import "strconv"

// File is a path and its content.
type File struct {
	Path string
	Blob Blob
	// Shared says that the content first appears somewhere else.
	Shared bool
	// Deleted says that a push removes the path.
	Deleted bool
}

// fileSizes has a median of 2.5 KB and a mean of about meanFileSize, like public code hosts.
var fileSizes = quantiles{
	{0, 20}, {50_000, 200}, {100_000, 350}, {250_000, 890}, {500_000, 2500}, {750_000, 6500}, {900_000, 16_000},
	{950_000, 27_000}, {980_000, 50_000}, {990_000, 75_000}, {999_000, 200_000}, {999_900, 600_000}, {1_000_000, 2_000_000},
}

const (
	meanFileSize    = 8000
	filesPerFolder  = 12
	filesPerPackage = 48
)

var topFolders = []string{"src", "src", "src", "lib", "internal", "pkg", "app", "cmd", "tools", "test"}

// tree is an endless sequence of files. A repository or a library is the start of one.
type tree struct {
	seed     uint64
	language uint8
	files    int
}

// file returns a tree's file. Its number is in its name, so that Repo.Find needn't search.
func (m *Model) file(t tree, number int) File {
	s := newStream(t.seed, labelFile, number)
	b := Blob{
		Size: s.draw(fileSizes), kind: blobCode, language: t.language,
		key: uint64(newStream(t.seed, labelText, number/filesPerPackage)), seed: s.next(),
	}
	suffix := languages[t.language].extension
	switch choice := s.below(1000); {
	case choice < 15:
		b = Blob{}
	case choice < 30:
		b.kind, suffix = blobBinary, ".png"
	case choice < 35:
		b.kind, suffix = blobMinified, ".min.js"
	case choice < 55:
		b.kind, suffix = blobGenerated, ".pb.go"
	case choice < 115:
		b.kind, suffix = blobData, ".json"
	case choice < 175:
		b.kind, suffix = blobProse, ".md"
	case choice < 325:
		suffix = "_test" + suffix
	}
	name := m.name(&s)
	if s.percent(50) {
		name += "_" + m.name(&s)
	}
	return File{Path: m.folder(t, number/filesPerFolder) + name + strconv.Itoa(number) + suffix, Blob: b}
}

// folder returns the path of a tree's folder. Neighbours share their parents.
func (m *Model) folder(t tree, number int) string {
	if number == 0 {
		return ""
	}
	path := ""
	for ; number > 0; number /= 8 {
		s := newStream(t.seed, labelFolder, number)
		path = m.name(&s) + "/" + path
		if number < 8 {
			path = pick(&s, topFolders) + "/" + path
		}
	}
	return path
}
