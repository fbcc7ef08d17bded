package follow

import (
	"path"
	"slices"
	"strings"
)

// ring says how near another file is to one. Nearer is greater.
type ring int

const (
	otherRepo ring = iota
	thisRepo
	importedFile
	thisPackage
	thisFile
)

// mostModules is how many of a file's imports count toward nearness. Each makes a query longer.
const mostModules = 32

// surroundings says how near other files are to one, given some of its imports.
type surroundings struct {
	*source
	// modules has the parts of each import, as partsOf gives them.
	modules [][]string
}

func surroundingsOf(s *source, imports []*module) surroundings {
	around := surroundings{source: s}
	// A file's own project usually comes last among its imports.
	for _, m := range imports[max(0, len(imports)-mostModules):] {
		if parts := partsOf(strings.Join(m.parts(), "/")); len(parts) > 0 {
			around.modules = append(around.modules, parts)
		}
	}
	return around
}

// partsOf splits a path into names that compare equal however a language spells them: active_record is ActiveRecord.
func partsOf(path string) []string {
	return strings.FieldsFunc(plainly(path), func(c rune) bool { return c == '/' || c == '.' })
}

var withoutJoiners = strings.NewReplacer("_", "", "-", "", "$", "")

func plainly(name string) string { return withoutJoiners.Replace(strings.ToLower(name)) }

// fit counts the parts of the best-fitting import that a file's repository and path have, in order. It is zero without the last part.
func (a surroundings) fit(file File) (most int) {
	names := partsOf(file.repoName() + "/" + strings.TrimSuffix(file.Path, path.Ext(file.Path)))
	for _, parts := range a.modules {
		count, before := 0, len(names)
		for _, part := range slices.Backward(parts) {
			before--
			for before >= 0 && names[before] != part {
				before--
			}
			if before < 0 {
				break
			}
			count++
		}
		most = max(most, count)
	}
	return most
}

func (a surroundings) ringOf(file File) ring {
	switch {
	case file.Repo != a.Repo:
		return otherRepo
	case file.Path == a.Path:
		return thisFile
	case packageFolder(file.Path) == packageFolder(a.Path):
		return thisPackage
	case a.fit(file) > 0:
		return importedFile
	}
	return thisRepo
}

// sourceSets makes one folder of those in which a package's Java, Kotlin, Scala and tests are kept apart.
var sourceSets = strings.NewReplacer("src/test/", "src/main/", "kotlin/", "java/", "scala/", "java/")

func packageFolder(file string) string {
	if !strings.Contains(file, "src/") {
		return folderOf(file)
	}
	return sourceSets.Replace(folderOf(file))
}

// search runs a query in the file's repository. If a page doesn't hold all that match, it also asks for those
// in the file's package and its imports. So a common name doesn't lose its nearest definitions to the limit.
func (a surroundings) search(run func(Query) ([]Hit, bool), q Query) (hits []Hit, more bool) {
	hits, more = run(q)
	if !more {
		return hits, false
	}
	q.Folder = path.Dir(a.Path)
	near, _ := run(q)
	if len(a.modules) > 0 {
		q.Folder, q.Paths = "", a.importedPaths()
		imported, _ := run(q)
		near = append(near, imported...)
	}
	return withoutRepeats(append(near, hits...)), true
}

func withoutRepeats(hits []Hit) []Hit {
	seen := map[File]bool{}
	return slices.DeleteFunc(hits, func(hit Hit) bool {
		isRepeat := seen[hit.File]
		seen[hit.File] = true
		return isRepeat
	})
}

// importedPaths returns a regex for the files that are called as an import is, or are directly in such a folder.
func (a surroundings) importedPaths() string {
	var names []string
	for _, m := range a.imports[max(0, len(a.imports)-mostModules):] {
		if name := asOwner(m.lastPart()); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return `(^|/)(` + strings.Join(names, "|") + `)[./][^/]+$`
}

// searchNear is surroundings.search for a resolver. It returns the furthest ring of which it has every hit.
func (r *resolver) searchNear(around surroundings, q Query) (hits []Hit, whole ring) {
	whole = thisRepo
	hits, _ = around.search(func(q Query) ([]Hit, bool) {
		hits, more := r.trySearch(q)
		switch {
		case !more:
		case q.Folder != "":
			whole = thisFile
		case q.Paths != "":
			whole = max(whole, thisPackage)
		default:
			whole = importedFile
		}
		return hits, more
	}, q)
	return hits, whole
}
