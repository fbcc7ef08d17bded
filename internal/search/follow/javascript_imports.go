package follow

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// declareJavaScriptImports reads import, export and require.
func declareJavaScriptImports(s *source) {
	for i := range s.list {
		switch {
		case s.is(i, "exports") && s.is(i-1, "module") && s.kind(i+1) == '=', s.is(i, "export") && s.is(i+1, "default"):
			s.defaultExport = s.until(i+2, func(j int) bool { return !s.is(j, "async", "function", "abstract", "class") })
		case !s.isBare(i):
		case s.is(i, "import", "export"):
			from := s.until(i+1, func(j int) bool { return s.is(j, "from", ";", "=", "(", "import", "export") || s.kind(j) == literal })
			if s.is(from, "from") && s.kind(from+1) == literal {
				readImportClause(s, i+1, from, s.addModule(s.unquoted(from+1)))
			}
		case s.is(i, "require") && s.kind(i-1) == '=' && s.kind(i+2) == literal && s.kind(i+3) == ')':
			readRequire(s, i)
		}
	}
}

// readRequire reads "a = require(…)", "{a, b: c} = require(…)" and "a = require(…).b".
func readRequire(s *source, require int) {
	m, last := s.addModule(s.unquoted(require+2)), require-2
	switch after := require + 4; {
	case s.kind(after) == '(':
	case s.kind(last) == '}':
		readImportClause(s, s.partner(last), last, m)
	case s.isMember(last):
	case s.isMember(after):
		s.declareImport(last, m, s.spelling(after))
	default:
		s.declareImport(last, m, "")
	}
}

// readImportClause reads "a, * as b, {c, d as e}" between two tokens.
func readImportClause(s *source, first, end int, m *module) {
	for i := range s.onward(first) {
		switch {
		case i >= end:
			return
		case s.kind(i) == '*' && !s.is(i+1, "as"):
			s.addWildcard(m)
		case s.kind(i) == '{':
			for item := range s.items(i) {
				name := item + count(s.is(item, "type") && s.kind(item+1) == word && !s.is(item+1, "as"))
				original := s.spelling(name)
				if original == "default" {
					original = ""
				}
				d := s.declareImport(name, m, original)
				if s.is(name+1, "as", ":") {
					d.visibility = visibility{}
					s.declareImport(name+2, m, original)
				}
			}
		case !s.is(i, "as", "type"):
			s.declareImport(i, m, "")
		}
	}
}

// javaScriptEndings are what an import may leave out of a path, in the order in which they are tried.
var javaScriptEndings = strings.Fields(".ts .tsx .js .jsx .mts .mjs .cts .cjs .vue .svelte .d.ts /index.ts /index.tsx /index.js /index.jsx /index.d.ts")

// inJavaScriptFile finds a name in the file that a relative import names. The module itself stands for its default export.
func inJavaScriptFile(r *resolver, s *source, m *module, name string) []target {
	stem, endings := cmp.Or(path.Join("/", folderOf(s.Path), m.path)[1:], "index"), javaScriptEndings
	if given := path.Ext(stem); slices.Contains(endings, given) { // TypeScript imports a.ts as a.js.
		stem, endings = strings.TrimSuffix(stem, given), append([]string{given}, endings...)
	}
	files := r.open(r.firstFile(s.Repo, stem, endings...))
	if len(files) == 0 {
		return nil
	}
	return exportedBy(r, files[0], name)
}

func exportedBy(r *resolver, file *source, name string) []target {
	if name == "" {
		if found := r.bindings(file, file.defaultExport); len(found) > 0 {
			return found
		}
		return []target{file.asModule("./" + path.Base(file.Path))}
	}
	return firstFound(
		func() []target { return file.named(name, (*declaration).isAtTop) },
		func() []target { return r.member(r.valueOf(file, file.defaultExport, 0), name) },
		func() []target {
			// One search finds which of many "export *" has the name.
			if len(file.wildcards) == 0 {
				return nil
			}
			around := surroundingsOf(file, file.wildcards)
			hits, _ := around.search(r.search, file.queryFor("", name))
			hits = best(hits, func(hit Hit) int { return min(1, around.fit(hit.File)) * (1 + sharedFolders(hit.Path, file.Path)) })
			return r.declaredIn(hits, name, (*declaration).isAtTop)
		})
}
