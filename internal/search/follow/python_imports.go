package follow

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
)

// moduleBetween notes the module whose name is between two tokens. It reads the text, since dots aren't tokens.
func (p *pythonReader) moduleBetween(before, last int) *module {
	start, end := p.at(before).end, p.at(last).end
	if p.is(last, "import") {
		end = p.at(last).start
	}
	return &module{path: strings.TrimSpace(string(p.text[start:min(max(start, end), start+longestName)]))}
}

// declareParts lets each part of a module's name lead to that module.
func (p *pythonReader) declareParts(before, end int) {
	for part := range p.onward(before + 1) {
		if part >= end {
			break
		}
		p.declare(part, imported, visibility{}).module = p.moduleBetween(before, part)
	}
}

// readImport reads "import a.b, c.d as e".
func (p *pythonReader) readImport(keyword int) {
	p.endOfImport = p.find(keyword, ';')
	for first := keyword + 1; first < p.endOfImport; first = p.find(first, ',') + 1 {
		last := p.lastPart(first)
		whole := p.addModule(p.moduleBetween(first-1, last).path)
		if p.is(last+1, "as") {
			p.bind(last+2, imported).module = whole
		} else {
			p.bind(first, imported).module = &module{path: p.spelling(first)}
		}
		p.declareParts(first-1, last+1)
	}
}

// readFromImport reads "from .a import b, c as d".
func (p *pythonReader) readFromImport(from int) {
	p.endOfImport = p.find(from, ';')
	keyword := p.until(from, func(i int) bool { return i >= p.endOfImport || p.is(i, "import") })
	if !p.is(keyword, "import") {
		return
	}
	m := p.addModule(p.moduleBetween(from, keyword).path)
	p.declareParts(from, keyword)
	for name := range p.onward(keyword + 1 + count(p.kind(keyword+1) == '(')) {
		var d *declaration
		original := name
		switch {
		case name >= p.endOfImport:
			return
		case p.kind(name) == '*':
			p.addWildcard(m)
			continue
		case !p.isName(name):
			continue
		case p.is(name+1, "as"):
			d = p.declare(name, imported, visibility{})
		case p.is(name-1, "as"):
			d, original = p.bind(name, imported), name-2
		default:
			d = p.bind(name, imported)
		}
		d.module, d.original = m, p.spelling(original)
	}
}

func (p pythonRules) inPackage(r *resolver, s *source, owner string, u use) []target {
	if owner != "" {
		return nil
	}
	for _, m := range slices.Backward(s.wildcards) {
		if !r.mayStep() {
			break
		}
		if found := p.atTopOf(r, p.filesOf(r, s, m), u.name); len(found) > 0 {
			return found
		}
	}
	return nil
}

// inModule looks among what the module defines and imports, and then among the modules of its package.
func (p pythonRules) inModule(r *resolver, s *source, m *module, name string) []target {
	if name != "" {
		if found := p.atTopOf(r, p.filesOf(r, s, m), name); len(found) > 0 {
			return found
		}
		m = m.child(name)
	}
	var found []target
	for _, file := range p.filesOf(r, s, m) {
		own := "." + strings.TrimSuffix(strings.TrimSuffix(path.Base(file.Path), path.Ext(file.Path)), "__init__")
		found = append(found, file.asModule(own))
	}
	return found
}

func (p pythonRules) atTopOf(r *resolver, files []*source, name string) []target {
	for _, file := range files {
		// A package may import its own module by that name.
		found := file.named(name, func(d *declaration) bool { return d.isAtTop() && (d.role != imported || !r.following[d]) })
		if len(found) == 0 {
			found = p.inPackage(r, file, "", use{name: name})
		}
		if len(found) > 0 {
			return found
		}
	}
	return nil
}

const pythonEndings = `(/__init__)?\.py[ix]?$`

var (
	pythonEnding = regexp.MustCompile(pythonEndings)
	// usualRoot matches the folders that are known to hold top-level packages.
	usualRoot = regexp.MustCompile(usualRoots + `$`)
)

const usualRoots = `(^|(^|/)(src|[lL]ib|site-packages)/)`

// filesOf returns the file of a module, or none.
func (p pythonRules) filesOf(r *resolver, s *source, m *module) []*source {
	name := strings.TrimLeft(m.path, ".")
	file := strings.ReplaceAll(name, ".", "/")
	moduleAt := func(stem string) []Hit {
		return r.firstFile(s.Repo, stem, ".py", "/__init__.py", ".pyx", ".pyi", "/__init__.pyi")
	}
	if dots := len(m.path) - len(name); dots > 0 {
		stem := path.Join("/", folderOf(s.Path), strings.Repeat("../", dots-1), file)
		return r.open(moduleAt(cmp.Or(stem[1:], "__init__")))
	}
	if s.Repo == r.home { // The likeliest roots take no search.
		for _, root := range append(foldersAround(s.Path), "src/", "lib/") {
			if len(r.locate(root+"__init__.py")) > 0 && root != "" {
				continue
			}
			if found := moduleAt(root + file); len(found) > 0 {
				return r.open(found)
			}
		}
	}
	hits := p.underRoots(r, s, file)
	// The source goes before its stub, whose name is longer.
	slices.SortStableFunc(hits, func(a, b Hit) int { return len(path.Ext(a.Path)) - len(path.Ext(b.Path)) })
	return r.open(hits[:min(len(hits), 1)])
}

// underRoots finds a module by its full name: under the nearest folder of this repository that is no package, or else in another repository.
func (pythonRules) underRoots(r *resolver, s *source, file string) []Hit {
	rootOf := func(hit Hit) string { return strings.TrimSuffix(pythonEnding.ReplaceAllString(hit.Path, ""), file) }
	q := Query{Repo: s.Repo, Paths: `(^|/)` + literally(file) + pythonEndings}
	hits, more := r.trySearch(q)
	if more {
		q.Paths = `(` + usualRoots + `|^` + literally(folderOf(s.Path)) + `)` + literally(file) + pythonEndings
		hits = r.search(q)
	}
	var doubtful []string
	for _, hit := range hits {
		if root := rootOf(hit); !usualRoot.MatchString(root) && len(doubtful) < mostModules {
			doubtful = append(doubtful, literally(root))
		}
	}
	var packages []Hit
	if len(doubtful) > 0 {
		packages = r.search(Query{Repo: s.Repo, Paths: `^(` + strings.Join(doubtful, "|") + `)__init__\.py$`})
	}
	hits = best(hits, func(hit Hit) int {
		root := rootOf(hit)
		switch {
		case slices.ContainsFunc(packages, func(init Hit) bool { return folderOf(init.Path) == root }):
			return 0
		case strings.HasPrefix(s.Path, root) || usualRoot.MatchString(root):
			return 2 + sharedFolders(root, s.Path)
		}
		// A lone file in some other folder is likelier to be a namesake, as of a standard module.
		return count(strings.Contains(hit.Path[len(root):], "/"))
	})
	if len(hits) > 0 {
		return hits
	}
	hits = r.search(r.elsewhere(Query{Paths: usualRoots + literally(file) + pythonEndings}))
	return r.inFirstRepo(hits)
}
