package follow

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

var (
	goVersion = regexp.MustCompile(`[./]v\d+$`)
	// goDecoration is what the last part of an import path often has beside the package's name.
	goDecoration = regexp.MustCompile(`^go-|[.-]go$|-`)
	goReceiver   = regexp.MustCompile(`^func \((?:\w+ )?\*?(\w+)`)
)

func isGoMethod(line Line) bool { return strings.HasPrefix(line.Text, "func (") }

// goReceiverOf returns the type of which a line defines a method, or "".
func goReceiverOf(line Line) string {
	if found := goReceiver.FindStringSubmatch(line.Text); found != nil {
		return found[1]
	}
	return ""
}

// readImport reads `name "path"`. An import with no name is only noted, and goImportsCalled finds it.
func (g *goReader) readImport(first int) {
	switch {
	case g.kind(first) == literal && !g.isFull():
		d := g.declare(first, imported, visibility{})
		d.module = g.addModule(g.unquoted(first))
		g.declarations = append(g.declarations, d)
	case g.kind(first) == '.':
		g.addWildcard(g.addModule(g.unquoted(first + 1)))
	case g.kind(first+1) == literal:
		g.declareImport(first, g.addModule(g.unquoted(first+1)), "")
	}
}

// goImportsCalled returns the imports that give no name, and whose packages are likely to have this one.
func goImportsCalled(s *source, name string) (found []target) {
	for _, d := range s.declarations[:min(len(s.declarations), mostGoImports)] {
		if s.kind(d.name) != literal || !strings.Contains(plainly(d.module.path), plainly(name)) {
			continue
		}
		unversioned := path.Base(goVersion.ReplaceAllString(d.module.path, ""))
		if name == path.Base(d.module.path) || name == goDecoration.ReplaceAllString(unversioned, "") {
			found = append(found, target{s, d})
		}
	}
	return found
}

// mostGoImports bounds the work for each name. Imports come first in a file, and the largest programs' have about 200.
const mostGoImports = 512

func (g goRules) inPackage(r *resolver, s *source, owner string, u use) []target {
	name := u.name
	if found := goImportsCalled(s, name); owner == "" && len(found) > 0 {
		return found
	}
	withTests := strings.HasSuffix(s.Path, "_test.go") || owner != ""
	found := g.inFolder(r, s.queryFor(owner, name), folderOf(s.Path), withTests)
	found = slices.DeleteFunc(found, func(t target) bool { return t.in.packageName != s.packageName })
	for _, m := range s.wildcards {
		if len(found) == 0 && owner == "" && r.mayStep() {
			found = g.inModule(r, s, m, name)
		}
	}
	return found
}

// inFolder runs a query in one package.
func (g goRules) inFolder(r *resolver, q Query, folder string, withTests bool) []target {
	owner := q.Owner
	if owner == "" {
		q.Owner = asOwner(path.Base(folder)) // That leaves out methods, which might fill the page.
	}
	q.Folder = path.Clean(folder)
	hits, more := r.trySearch(q)
	if more {
		r.leftOut, q.Paths = true, r.platform.files()
		hits = withoutRepeats(append(r.search(q), hits...))
	}
	found := r.declaredIn(g.worthReading(r, hits, owner, withTests), q.Name, ownedBy(owner))
	slices.SortStableFunc(found, func(a, b target) int { return count(r.platform.builds(b.in)) - count(r.platform.builds(a.in)) })
	return found
}

// worthReading drops the files that can't have the definition, and puts last those for other platforms.
func (goRules) worthReading(r *resolver, hits []Hit, owner string, withTests bool) []Hit {
	hits = slices.DeleteFunc(hits, func(hit Hit) bool {
		isWanted := func(line Line) bool { return isGoMethod(line) == (owner != "") }
		return !withTests && strings.HasSuffix(hit.Path, "_test.go") || len(hit.Lines) < api.MaxDefinitions && !slices.ContainsFunc(hit.Lines, isWanted)
	})
	slices.SortStableFunc(hits, func(a, b Hit) int {
		return count(r.platform.fitsName(b.Path)) - count(r.platform.fitsName(a.Path))
	})
	return hits
}

// inModule looks in this repository's modules and its vendor folder, in the repository that the path names, and then in all.
func (g goRules) inModule(r *resolver, s *source, m *module, name string) []target {
	if name == "" {
		return nil
	}
	q := s.queryFor("", name)
	if folder, isOwn := g.ownFolder(r, s, m.path); isOwn {
		return g.inFolder(r, q, folder, false)
	}
	// The standard library is in src, and a vendored package has its whole path too.
	return firstFound(
		func() []target {
			root, modulePath := goModuleOf(r, s)
			if modulePath == "std" || modulePath == "cmd" {
				return g.inFolder(r, q, "src/"+m.path, false)
			}
			if isStandard(m.path) {
				return nil
			}
			return g.inFolder(r, q, root+"vendor/"+m.path, false)
		},
		func() []target {
			repo, folder := goRepoOf(m.path)
			if own, _ := api.SplitLongName(r.home); isStandard(m.path) || limits.CheckRepoName(repo) != nil || strings.EqualFold(repo, own) {
				return nil
			}
			named := q
			named.Repo = repo
			return g.inFolder(r, named, folder, false)
		},
		func() []target {
			q.Paths = `^(src|vendor)/` + literally(m.path) + `/[^/]+$`
			hits := r.search(r.elsewhere(q))
			return r.declaredIn(r.inFirstRepo(g.worthReading(r, hits, "", false)), name, ownedBy(""))
		})
}

// isStandard reports whether an import path names no host.
func isStandard(importPath string) bool {
	host, _, _ := strings.Cut(importPath, "/")
	return !strings.Contains(host, ".")
}

var goModuleLine = regexp.MustCompile(`(?m)^module\s+"?([^\s"]+)`)

// modulePathIn returns the path that a go.mod file, or a line of one, gives its module, or "".
func modulePathIn(text []byte) string {
	const head = 4096
	if found := goModuleLine.FindSubmatch(text[:min(len(text), head)]); found != nil {
		return string(found[1])
	}
	return ""
}

// goModuleOf returns the folder and the path of the module that a file is in. Both are empty if it has none.
func goModuleOf(r *resolver, s *source) (root, modulePath string) {
	if s.Repo != r.home {
		around := best(goModules(r, s.Repo), func(hit Hit) int { return len(hit.Path) * count(strings.HasPrefix(s.Path, folderOf(hit.Path))) })
		if len(around) == 0 {
			return "", ""
		}
		return folderOf(around[0].Path), modulePathIn([]byte(around[0].Lines[0].Text))
	}
	for _, folder := range foldersAround(s.Path) {
		if found := r.locate(folder + "go.mod"); len(found) > 0 {
			return folder, modulePathIn(r.read(found[0].File))
		}
	}
	return "", ""
}

// goModules returns a repository's go.mod files, each with its module's line.
func goModules(r *resolver, repo string) []Hit {
	hits := r.search(Query{Repo: repo, Paths: `(^|/)go\.mod$`, Lines: `^module\s`})
	return slices.DeleteFunc(hits, func(hit Hit) bool { return len(hit.Lines) == 0 })
}

// goRepoOf splits host/owner/name/v2/folder into the repository and the folder.
func goRepoOf(importPath string) (repo, folder string) {
	parts := strings.Split(importPath, "/")
	if len(parts) < 3 {
		return "", ""
	}
	rest := parts[3:]
	if len(rest) > 0 && goVersion.MatchString("/"+rest[0]) {
		rest = rest[1:]
	}
	return parts[1] + "/" + parts[2], folderOf(path.Join(append(rest, "file")...))
}

// ownFolder returns the folder of an import path that is in the file's own repository, by its go.mod files or else by its name.
func (goRules) ownFolder(r *resolver, s *source, importPath string) (folder string, isOwn bool) {
	root, ownPath := goModuleOf(r, s)
	if rest, isWithin := strings.CutPrefix(importPath+"/", ownPath+"/"); isWithin {
		return root + rest, true
	}
	if isStandard(importPath) {
		return "", false
	}
	longest, nearest := 0, 0
	for _, hit := range goModules(r, s.Repo) {
		modulePath := modulePathIn([]byte(hit.Lines[0].Text))
		rest, isWithin := strings.CutPrefix(importPath+"/", modulePath+"/")
		nearness := sharedFolders(hit.Path, s.Path)
		if isWithin && (len(modulePath) > longest || len(modulePath) == longest && nearness > nearest) {
			folder, longest, nearest = folderOf(hit.Path)+rest, len(modulePath), nearness
		}
	}
	if longest > 0 {
		return folder, true
	}
	own, _ := api.SplitLongName(s.Repo)
	repo, folder := goRepoOf(importPath)
	return folder, strings.EqualFold(repo, own)
}
