package follow

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// declareJavaScriptImports reads import, export and require.
func declareJavaScriptImports(s *source) {
	for i := range s.list {
		switch {
		case s.is(i, "exports") && s.is(i-1, "module") && s.kind(i+1) == '=', s.is(i, "export") && s.is(i+1, "default", "="):
			s.defaultExport = s.until(i+2, func(j int) bool { return !s.is(j, "async", "function", "abstract", "class", "interface", "*") })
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
	case s.kind(after) == '(', s.isMember(after) && (s.kind(after+1) == '(' || s.isMember(after+1) || s.kind(last) == '}'):
	case s.kind(last) == '}':
		readImportClause(s, s.partner(last), last, m)
	case s.isMember(last):
	case s.isMember(after):
		s.declareImport(last, m, s.spelling(after))
	default:
		s.declareImport(last, m, "")
	}
}

// readImportClause reads "a, * as b, {c, d as e}" between two tokens. What a file only passes on, it doesn't see itself.
func readImportClause(s *source, first, end int, m *module) {
	declare := func(name int, original string) *declaration {
		d := s.declareImport(name, m, original)
		if s.is(first-1, "export") {
			d.visibility = visibility{}
		}
		return d
	}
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
				d := declare(name, original)
				if s.is(name+1, "as", ":") {
					d.visibility = visibility{}
					declare(name+2, original)
				}
			}
		case !s.is(i, "as", "type"):
			declare(i, "")
		}
	}
}

// javaScriptEndings are what an import may leave out of a path, in the order in which they are tried.
var javaScriptEndings = strings.Fields(".ts .tsx .js .jsx .mts .mjs .cts .cjs .vue .svelte .d.ts /index.ts /index.tsx /index.js /index.jsx /index.d.ts")

// inModule follows a relative import to its file. Where any other leads is up to a build's settings, so it goes by paths.
func (j *javaScriptRules) inModule(r *resolver, s *source, m *module, name string) []target {
	if !strings.HasPrefix(m.path, ".") {
		return j.fittingModule(r, s, m, name)
	}
	files := r.open(javaScriptFile(r, s, m))
	if len(files) == 0 {
		return nil
	}
	return exportedBy(r, files[0], name)
}

// javaScriptFile returns the file that a relative import names, or none.
func javaScriptFile(r *resolver, s *source, m *module) []Hit {
	stem, endings := cmp.Or(path.Join("/", folderOf(s.Path), m.path)[1:], "index"), javaScriptEndings
	if given := path.Ext(stem); slices.Contains(endings, given) { // TypeScript imports a.ts as a.js.
		stem, endings = strings.TrimSuffix(stem, given), append([]string{given, given + ".ts", given + ".js"}, endings...)
	}
	if namesFolder := strings.HasSuffix(m.path, "/") || strings.HasSuffix(m.path, "."); namesFolder && stem != "index" {
		stem += "/index"
	}
	return r.firstFile(s.Repo, stem, endings...)
}

// exportedBy finds a name in a module. The module itself stands for its default export.
func exportedBy(r *resolver, file *source, name string) []target {
	if name == "" {
		at := file.defaultExport
		if isOneName := file.declaredAt(at) != nil || file.endOfExpression(at) == at+1; isOneName {
			if found := r.bindings(file, at); len(found) > 0 {
				return found
			}
		}
		return []target{file.asModule("./" + path.Base(file.Path))}
	}
	if found := exportedByName(r, file, name); len(found) > 0 {
		return found
	}
	return firstFound(
		func() []target { return r.member(r.valueOf(file, file.defaultExport, 0), use{name: name}) },
		func() []target { return file.named(name, (*declaration).isAtTop) })
}

// exportedByName finds a name among a file's own exports, and then behind each "export *".
func exportedByName(r *resolver, file *source, name string) (found []target) {
	for i := range file.list {
		if file.is(i, name) && file.kind(i) == word && len(found) < mostNamesakes {
			found = append(found, exportAt(r, file, i)...)
		}
	}
	if len(found) > 0 || len(file.wildcards) == 0 || !r.mayStep() {
		return slices.Compact(found)
	}
	for _, hit := range passedOn(r, file, name) {
		for _, other := range r.open([]Hit{hit}) {
			if found := exportedByName(r, other, name); len(found) > 0 {
				return found
			}
		}
	}
	return nil
}

// passedOn returns the files of a module's "export *", those first that are nearest to a definition of the name.
func passedOn(r *resolver, file *source, name string) (files []Hit) {
	defining, _ := r.trySearch(file.queryFor("", name))
	nearness := func(m *module) (most int) {
		stem := path.Join(folderOf(file.Path), strings.TrimSuffix(m.path, path.Ext(path.Base(m.path)))) + "/"
		for _, hit := range defining {
			most = max(most, sharedFolders(strings.TrimSuffix(hit.Path, path.Ext(hit.Path))+"/", stem))
		}
		return most
	}
	modules := slices.Clone(file.wildcards[:min(len(file.wildcards), mostPaths)])
	slices.SortStableFunc(modules, func(a, b *module) int { return nearness(b) - nearness(a) })
	for _, m := range modules[:min(len(modules), mostFiles)] {
		if strings.HasPrefix(m.path, ".") {
			files = append(files, javaScriptFile(r, file, m)...)
		}
	}
	return files
}

// exportAt returns what a file exports by the name at a token, if that is the name of an export.
func exportAt(r *resolver, s *source, at int) []target {
	brace, value := s.around(at), at
	beginsItem := s.isAny(at-1, '{', ',')
	switch {
	case s.isMember(at) && s.is(at-1, "exports") && s.kind(at+1) == '=', brace == s.defaultExport && s.is(brace-2, "exports") && (beginsItem || s.is(at-1, "async")):
		if s.isAny(at+1, '=', ':') {
			value = at + 2
		}
		if s.is(value, "void", "exports") { // A compiler's output clears each export first.
			return nil
		}
		if !s.isName(value) || s.endOfExpression(value) != value+1 {
			return []target{{s, cmp.Or(s.declaredAt(at), newDeclaration(at, variable, visibility{}))}}
		}
	case s.kind(brace) == '{' && s.is(brace-1-count(s.is(brace-1, "type")), "export") && s.isAny(at+1, ',', '}') && s.around(brace) == none:
		if s.is(at-1, "as") && s.declaredAt(at) == nil {
			value = at - 2
		}
	case !s.followsExport(at):
		return nil
	}
	return r.bindings(s, value)
}

// isCommonJSExport reports the a of "exports.a = b" and of "module.exports = { a: b }", which exportAt follows to b.
func (s *syntax) isCommonJSExport(name int) bool {
	return s.grammar == symbols.JavaScript && (s.isMember(name) && s.is(name-1, "exports") || s.is(s.around(name)-2, "exports"))
}

// followsExport reports the a of "export async function a" and of "export const { a }".
func (s *syntax) followsExport(name int) bool {
	if s.is(s.around(name)-1, "const", "let", "var") && s.kind(name+1) != ':' && s.kind(name-1) != '=' {
		name = s.around(name)
	}
	const mostKeywords = 4
	keyword := name - 1
	for name-keyword <= mostKeywords && declaringWords[s.spelling(keyword)] {
		keyword--
	}
	return s.is(keyword, "export") && s.around(keyword) == none && !s.isMember(name)
}

var declaringWords = wordsOf("* abstract as async class const declare enum function interface let namespace type var")
