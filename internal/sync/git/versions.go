package git

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	// versionMark is the v before a version's number, which projects add and drop over the years.
	versionMark = regexp.MustCompile(`(/)[vV](\d)`)
	// namePart is a number or a word. What lies between them doesn't count.
	namePart = regexp.MustCompile(`\d+|\pL+`)
)

// sortHighestFirst orders refs by version: v1.10, v1.9.1, 1.9, v1.9-rc.2, v1.9-beta.
func sortHighestFirst(refs []Ref) {
	parts := map[string][]string{}
	for _, ref := range refs {
		parts[ref.Name] = partsOf(ref.Name)
	}
	slices.SortFunc(refs, func(a, b Ref) int {
		return cmp.Or(slices.CompareFunc(parts[b.Name], parts[a.Name], compareParts), cmp.Compare(b.Name, a.Name))
	})
}

// partsOf ends with "", which stands for the end of the name.
func partsOf(name string) []string {
	return append(namePart.FindAllString(versionMark.ReplaceAllString(name, "$1$2"), -1), "")
}

// A word after a version marks a pre-release of it, and a further number a later release.
const (
	word = iota
	end
	number
)

func kindOf(part string) int {
	switch {
	case part == "":
		return end
	case '0' <= part[0] && part[0] <= '9':
		return number
	}
	return word
}

func compareParts(a, b string) int {
	if kindOf(a) != number || kindOf(b) != number {
		return cmp.Or(cmp.Compare(kindOf(a), kindOf(b)), cmp.Compare(a, b))
	}
	a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
