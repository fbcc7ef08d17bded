package gitpush

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/limits"
)

const (
	// maxNamePart keeps a name of two parts, with their suffixes, within the server's limit.
	maxNamePart = 80
	// maxName leaves room for the suffix that separates equal names.
	maxName = limits.RepoNameBytes - len("-1a2b3c4d")
)

var oddCharacters = regexp.MustCompile(`[^\w.+@~-]+`)

// Name makes a valid repository name from two or more strings. A part that has to
// be changed gains a hash of what it was, so that different parts stay different.
func Name(parts ...string) string {
	parts = slices.Clone(parts)
	last := len(parts) - 1
	parts[last] = strings.TrimSuffix(parts[last], ".git")
	for i, part := range parts {
		parts[i] = namePart(part)
	}
	name := strings.Join(parts, "/")
	if len(name) > maxName {
		return parts[0] + "/" + parts[last] + suffix(name)
	}
	return name
}

func namePart(part string) string {
	valid := oddCharacters.ReplaceAllString(part, "-")
	if valid == part && len(part) <= maxNamePart && strings.Trim(part, ".") != "" {
		return part
	}
	valid = strings.Trim(valid[:min(len(valid), maxNamePart)], "-.")
	return strings.TrimPrefix(valid+suffix(part), "-")
}

func suffix(of string) string { return fmt.Sprintf("-%.4x", sha256.Sum256([]byte(of))) }

// shortName is the last two parts of a path.
func shortName(path string) string {
	return Name(filepath.Base(filepath.Dir(path)), filepath.Base(path))
}

// ShortNames are the names that the repository at path can have from when names had two parts.
func ShortNames(path string) []string {
	name := shortName(path)
	return []string{name, name + suffix(path)}
}

// nameUnder is the whole path below root. Where that has no owner, it is the short name.
func nameUnder(root, path string) string {
	relative, _ := filepath.Rel(root, path) // Both are absolute.
	parts := strings.Split(relative, string(filepath.Separator))
	if len(parts) < 2 {
		return shortName(path)
	}
	return Name(parts...)
}

// NamesOfPath returns every name that the repository at path can have been given, from whichever
// folder above it.
func NamesOfPath(path string) (names []string) {
	root := filepath.Dir(path)
	for {
		root = filepath.Dir(root)
		name := nameUnder(root, path)
		names = append(names, name, name+suffix(path))
		if root == filepath.Dir(root) {
			return names
		}
	}
}

// separateNames gives a suffix to every source that shares a name. None keeps the plain one, since that
// repository's readers may not be meant to see it. One that has been pushed before finds its name again in Locate.
// The rest of a folder may have no files, so it costs no other source its name.
func separateNames(sources []*Source) {
	byName := map[string][]*Source{}
	for _, source := range sources {
		name := strings.ToLower(source.Name)
		byName[name] = append(byName[name], source)
	}
	for _, source := range sources {
		isRival := func(other *Source) bool { return other != source && (source.IsRest || !other.IsRest) }
		if slices.ContainsFunc(byName[strings.ToLower(source.Name)], isRival) {
			source.Name += suffix(source.Path)
		}
	}
}
