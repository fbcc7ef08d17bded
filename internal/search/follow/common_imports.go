package follow

import (
	"path"
	"regexp"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// includes returns a reader of imports that give a file all of another's names, as #include does. The regex captures the path.
func includes(pattern string) func(*source) {
	const head = 16 << 10 // They come first in a file.
	include := regexp.MustCompile(pattern)
	return func(s *source) {
		for _, found := range include.FindAllSubmatch(s.text[:min(len(s.text), head)], -1) {
			file := string(found[1])
			s.addWildcard(s.addModule(strings.TrimSuffix(file, path.Ext(file))))
		}
	}
}

// dottedImports returns a reader of the imports that follow a keyword: a.b.C, a.b.*, a\b\C as D, a::{b, c::D} and a.{B => C}.
func dottedImports(keyword string) func(*source) {
	return func(s *source) {
		for i := range s.list {
			// In a class of PHP, use names a trait. After a closure's parameters, it names variables.
			isOtherUse := s.kind(i+1) == '(' || s.around(i) != none && s.isAny(i+2, ';', ',')
			if s.isBare(i) && s.is(i, keyword) && !isOtherUse {
				readDotted(s, "", i+1+count(s.is(i+1, "static", "function", "const")), 0)
			}
		}
	}
}

// readDotted reads one import, whose path continues a prefix, within so many braces.
func readDotted(s *source, prefix string, first, depth int) {
	const deepest = 4
	if s.is(first, "*", "_") {
		s.addWildcard(s.addModule(prefix))
	}
	if s.kind(first) != word || depth > deepest {
		return
	}
	last := s.lastPart(first)
	parent := dottedPath(s, prefix, first, last)
	whole := parent + "." + s.spelling(last)
	switch {
	case s.isAny(last+1, '.', '\\', symbols.ScopeToken) && s.kind(last+2) == '{':
		for item := range s.items(last + 2) {
			readDotted(s, whole, item, depth+1)
		}
	case s.isAny(last+1, '.', symbols.ScopeToken):
		s.addWildcard(s.addModule(whole))
	case s.is(last, "self"):
		s.addModule(parent)
	case s.is(last, "_"):
		s.addWildcard(s.addModule(parent))
	case s.is(last+1, "as", "=>"):
		m := s.addModule(parent)
		s.declareImport(last, m, s.spelling(last)).visibility = visibility{}
		s.declareImport(last+2, m, s.spelling(last))
	default:
		s.declareImport(last, s.addModule(parent), s.spelling(last))
	}
}

// dottedPath adds to a prefix the names from one token up to another.
func dottedPath(s *source, prefix string, first, end int) string {
	for i := first; i < end && len(prefix) < longestName; i++ {
		prefix += "." + s.spelling(i)
	}
	return prefix
}

// declareUsings reads C#'s "using A.B;" and "using C = A.B.D;".
func declareUsings(s *source) {
	for i := range s.list {
		if !s.is(i, "using") {
			continue
		}
		first := i + 1 + count(s.is(i+1, "static"))
		if s.kind(first+1) == '=' {
			last := s.lastPart(first + 2)
			s.declareImport(first, s.addModule(dottedPath(s, "", first+2, last)), s.spelling(last))
		} else if end := s.lastPart(first) + 1; s.kind(end) == ';' {
			s.addWildcard(s.addModule(dottedPath(s, "", first, end)))
		}
	}
}

func isAllCapitals(name string) bool { return name == strings.ToUpper(name) }

// isShared reports whether other files can name a declaration.
func isShared(d *declaration) bool { return d.isAtTop() || d.owner != "" }

// outermost drops members, such as constructors, if some of the targets are at the top of their files.
func outermost(targets []target) []target { return preferring(targets, target.isAtTop) }

// inModule asks symbol: for the name in the module's last part, and takes the files whose paths fit the most parts.
func (c *commonRules) inModule(r *resolver, s *source, m *module, name string) []target {
	if c.modulesAreFiles && strings.HasPrefix(m.path, ".") {
		return inJavaScriptFile(r, s, m, name)
	}
	if name == "" {
		return nil
	}
	around, q := surroundingsOf(s, []*module{m}), s.queryFor(m.lastPart(), name)
	// Without an owner, only the path shows the module. Rust's crate and super have neither.
	needsFit := q.Owner == "" && m.lastPart() != ""
	score := func(hit Hit) int {
		const mostFolders = 64
		fit := around.fit(hit.File)
		if needsFit && fit == 0 {
			return 0
		}
		return 1 + fit*mostFolders + sharedFolders(hit.Path, s.Path)*count(hit.Repo == s.Repo)
	}
	isOfModule := func(d *declaration) bool { return d.isAtTop() || d.owner != "" && d.owner == m.lastPart() }
	hits, _ := around.search(r.search, q)
	hits = best(hits, score)
	if len(hits) == 0 && m.lastPart() != "" {
		hits, _ = r.search(r.elsewhere(q))
		hits = r.inFirstRepo(best(hits, score))
	}
	// The last part alone may be that of another module.
	r.isDoubtful = r.isDoubtful || len(hits) > 0 && around.fit(hits[0].File) < min(2, len(m.parts()))
	return outermost(r.declaredIn(hits, name, isOfModule))
}

// inPackage takes the nearest definitions that the language lets a file see.
func (c *commonRules) inPackage(r *resolver, s *source, owner, name string) []target {
	if owner != "" && !s.reopensTypes || s.sees == thisFile {
		return nil
	}
	around := surroundingsOf(s, s.wildcards)
	hits, _ := around.search(r.search, s.queryFor(owner, name))
	if owner != "" {
		hits = best(hits, func(hit Hit) int { return 1 + sharedFolders(hit.Path, s.Path) })
		return r.declaredIn(hits, name, ownedBy(owner))
	}
	// A function that is a member needs its type. Nested types and the members of enumerations often don't.
	isSeen := func(d *declaration) bool {
		return d.isAtTop() || s.sees == thisRepo && isShared(d) && d.role != function && d.end != none
	}
	for ring := thisFile; ring >= s.sees; ring-- {
		inRing := best(hits, func(hit Hit) int { return count(around.ringOf(hit.File) == ring) })
		keep := isSeen
		if ring == importedFile && s.sees == importedFile {
			keep = isShared // as by "import static a.B.*"
		}
		if found := r.declaredIn(inRing, name, keep); len(found) > 0 {
			found = outermost(found)
			isImported := ring == importedFile && !c.importsWholeModules
			r.isDoubtful = r.isDoubtful || !found[0].isAtTop() && !isImported && !isAllCapitals(name)
			return found
		}
	}
	return nil
}
