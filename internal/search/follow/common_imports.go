package follow

import (
	"path"
	"regexp"
	"slices"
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
				declarations, modules := len(s.declarations), len(s.imports)
				readDotted(s, "", i+1+count(s.is(i+1, "static", "function", "const")), 0)
				placeImports(s, i, s.declarations[declarations:], s.imports[modules:])
			}
		}
	}
}

// placeImports keeps what one statement has imported to the braces around it.
func placeImports(s *source, keyword int, names []*declaration, modules []*module) {
	for _, m := range modules {
		m.at = keyword
	}
	for _, d := range names {
		if brace := s.around(keyword); brace != none && d.isAtTop() {
			d.visibility = visibility{brace, brace, s.partner(brace)}
		}
	}
}

// addNamespace notes that a file sees all names under the path between two tokens.
func (s *source) addNamespace(first, end int) {
	m := s.addModule(dottedPath(s, "", first, end))
	m.at = first
	s.addWildcard(m)
}

var declareIncludes = includes(`#\s*(?:include|import)\s*["<]([^">\n]+)`)

// declareCImports reads #include, "using namespace a;" and "using a::B;".
func declareCImports(s *source) {
	declareIncludes(s)
	for i := range s.list {
		if !s.is(i, "using") {
			continue
		}
		if s.is(i+1, "namespace") {
			s.addNamespace(i+2, s.lastPart(i+2)+1)
		} else if last := s.lastPart(i + 1); last > i+1 && s.kind(last+1) == ';' {
			m := s.addModule(dottedPath(s, "", i+1, last))
			placeImports(s, i, []*declaration{s.declareImport(last, m, s.spelling(last))}, []*module{m})
		}
	}
}

func declareSwiftImports(s *source) {
	for i := range s.list {
		if s.isBare(i) && s.is(i, "import") {
			s.addNamespace(i+1, i+2)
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
			s.addNamespace(first, end)
		}
	}
}

// isShared reports whether other files can name a declaration.
func isShared(d *declaration) bool { return d.isAtTop() || d.owner != "" }

// outermost drops members, such as constructors, if some of the targets are at the top of their files.
func outermost(targets []target) []target { return preferring(targets, target.isAtTop) }

// inModule returns the definitions that are declared under the module's path, or else those whose files fit it.
func (c *commonRules) inModule(r *resolver, s *source, m *module, name string) []target {
	isInModule := func(t target) bool { return s.names(m, t.home()) }
	return preferring(c.fittingModule(r, s, m, name), isInModule)
}

// fittingModule asks symbol: for the name in the module's last part, and takes the files whose paths fit the most parts.
func (*commonRules) fittingModule(r *resolver, s *source, m *module, name string) []target {
	if name == "" {
		return nil
	}
	around, q := surroundingsOf(s, []*module{m}), s.queryFor(m.lastPart(), name)
	// Without an owner, only the path shows the module. Rust's crate and super have neither.
	needsFit := q.Owner == "" && m.lastPart() != ""
	score := func(hit Hit) int { return around.fit(hit.File) + count(!needsFit) }
	hits := best(r.searchInModule(q, m), score)
	if len(hits) == 0 && m.lastPart() != "" {
		hits = r.inFirstRepo(best(r.searchInModule(r.elsewhere(q), m), score))
	}
	slices.SortStableFunc(hits, func(a, b Hit) int { return sharedFolders(b.Path, s.Path) - sharedFolders(a.Path, s.Path) })
	return outermost(r.declaredIn(hits, name, func(d *declaration) bool { return d.isAtTop() || d.owner != "" && d.owner == m.lastPart() }))
}

// searchInModule runs a query. If a page doesn't hold all that match, it also asks for the files whose paths spell the module.
func (r *resolver) searchInModule(q Query, m *module) []Hit {
	hits, more := r.trySearch(q)
	if !more {
		return hits
	}
	r.leftOut, q.Paths = true, m.paths()
	return withoutRepeats(append(r.search(q), hits...))
}

// paths returns a regex for the files and folders that are called as the whole module is.
func (m *module) paths() string { return `(^|/)` + literally(strings.Join(m.parts(), "/")) + `[./]` }

// inPackage takes the definitions that the language lets a file see. If it sees none, it takes the nearest.
func (*commonRules) inPackage(r *resolver, s *source, owner string, u use) []target {
	if owner != "" && !s.reopensTypes || s.sees == thisFile {
		return nil
	}
	around := surroundingsOf(s, s.wildcards)
	if owner != "" {
		return r.declaredIn(r.search(s.queryFor(owner, u.name)), u.name, ownedBy(owner))
	}
	hits, whole := r.searchNear(around, s.queryFor("", u.name))
	nearness := func(file File) []int {
		return []int{int(around.ringOf(file)), around.fit(file), sharedFolders(file.Path, s.Path)}
	}
	slices.SortStableFunc(hits, func(a, b Hit) int { return slices.Compare(nearness(b.File), nearness(a.File)) })
	// A function that is a member needs its type, unless an import names that.
	mayBeSeen := func(t target) bool {
		return u.admits(t) && (t.isAtTop() || t.role != function && t.end != none && s.sees == thisRepo || s.reach(u.at, t.home()) > 0)
	}
	var unseen []target
	for ring := thisFile; ring >= thisRepo; ring-- {
		// In Java, a package's own names hide all that wildcards give. Elsewhere, a further file may have a nearer namespace.
		inRing := best(hits, func(hit Hit) int { return count(around.ringOf(hit.File) == ring) })
		if s.grammar != symbols.Java && len(hits) <= filesPerName {
			inRing, ring = hits, thisRepo
		}
		found := best(r.declaredIn(inRing, u.name, isShared), func(t target) int { return count(mayBeSeen(t)) })
		found = found[:min(len(found), mostNamesakes)]
		if seen := best(found, func(t target) int { return r.reach(u, t) }); len(seen) > 0 {
			r.leftOut = r.leftOut || ring < whole
			return seen
		}
		unseen = append(unseen, found...)
	}
	return outermost(preferring(unseen, func(t target) bool { return !t.isPrivate() }))
}

// reach says how directly a bare name can mean a definition that its own scopes don't have. It is zero without proof that it can.
func (r *resolver) reach(u use, t target) int {
	s, home := u.in, t.home()
	switch s.grammar {
	case symbols.C:
		if t.isPlainEnumerator() {
			home = parentPath(home)
		}
		if s.reach(u.at, home) == 0 || t.in != s && !r.seesInC(u, t) {
			return 0
		}
	case symbols.PHP:
		if t.role != class && home == "" { // A function or a constant falls back on the global one.
			return 1
		}
	case symbols.Shell:
		return count(surroundingsOf(s, s.wildcards).fit(t.in.File) > 0)
	default:
		if t.in != s && t.isPrivate() {
			return 0
		}
		if s.grammar == symbols.CSharp && t.isAtTop() && s.reach(u.at, home) == 0 {
			return count(r.hasGlobalUsing(s, home))
		}
	}
	return s.reach(u.at, home)
}

// hasGlobalUsing reports whether a file in a folder around one of C# gives a namespace to its whole project.
func (r *resolver) hasGlobalUsing(s *source, namespace string) bool {
	q := s.queryFor("", "")
	q.Lines = `global using ` + literally(strings.TrimPrefix(namespace, ".")) + `;`
	hits, _ := r.trySearch(q)
	return slices.ContainsFunc(hits, func(hit Hit) bool {
		return strings.HasPrefix(s.Path, strings.TrimSuffix(folderOf(hit.Path), "Properties/"))
	})
}

// isPrivate reports whether only a definition's own file can use it.
func (t target) isPrivate() bool {
	if t.in.grammar != symbols.C {
		return t.hasModifier("private", "fileprivate") || t.in.grammar == symbols.CSharp && t.hasModifier("file")
	}
	isUnnamed := t.in.is(t.in.around(t.name)-1, "namespace")
	return !isHeader(t.in.Path) && (t.isMacro || t.role == class || t.owner != "" || isUnnamed || t.hasModifier("static"))
}

// isPlainEnumerator reports a member of one of C's enumerations, which is seen beside that.
func (t target) isPlainEnumerator() bool {
	header := target{t.in, &declaration{name: t.in.around(t.name)}}
	return t.owner != "" && header.hasModifier("enum") && !header.hasModifier("class", "struct")
}
