package follow

import (
	"path"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
)

// click is what a guess knows of a name.
type click struct {
	name string
	// isMember says that the name has a qualifier, or is a key. qualifier is the word before it, if there is one.
	isMember  bool
	qualifier string
	// from is the module that the name is known to be in, though it wasn't found there. importedBy is set if an import names it.
	from       *module
	importedBy *declaration
	// isResolved says that a best match has been found, so only its namesakes in this repository are wanted.
	// isLocal says that no other file can name that match, so only those in this file are.
	isResolved, isLocal bool
	// keys are those of its name in the objects that its qualifier is made of, in JavaScript.
	keys []Definition
}

// describe adds what a file's scopes say of the name at a token.
func (r *resolver) describe(c *click, s *source, at int) {
	r.steps = 0
	if c.isMember {
		if !r.leftOut { // Otherwise an import that wasn't followed may pass for a module.
			c.from = r.valueOf(s, at-1, 0).module
		}
		if s.closes(at - 1) { // as in cart().total
			c.qualifier = s.spelling(s.partner(at-1) - 1)
		}
		if s.grammar == symbols.JavaScript {
			c.keys = definitionsOf(r.keysBehind(s, at-1, c.name, 0))
		}
		return
	}
	_, c.isMember = s.key(r, s, at)
	for _, t := range r.bindings(s, at) {
		if t.role == imported && t.in == s {
			c.name, c.from, c.importedBy = t.original, t.module, t.declaration
		}
	}
}

// namesPackage reports whether a token is a part of an import's path before the last, or of a package's name. Those have no definitions.
func (s *syntax) namesPackage(at int) bool {
	first := s.firstPart(at)
	keyword := first - 1 - count(s.is(first-1, "static"))
	return s.is(keyword, "package", "namespace") || s.is(keyword, "import", "use", "using") && s.isMember(at+1)
}

// candidate is a definition of a name that the click may mean.
type candidate struct {
	Definition
	// owner is its type, if its file was read.
	owner string
}

// guess ranks the definitions of a name. It searches other repositories unless this one fills the answer or has the best match.
func (r *resolver) guess(s *source, c click) (ranked []Definition, more bool) {
	if c.isResolved && c.name == "" { // a whole module
		return nil, false
	}
	var candidates []candidate
	own := s.named(c.name, func(d *declaration) bool { return d.role != imported && (isShared(d) || d.end != none) })
	for _, t := range own {
		isRepeat := func(other candidate) bool { return t.role == variable && other.owner == t.owner }
		if len(candidates) <= api.MaxDefinitions && !slices.ContainsFunc(candidates, isRepeat) {
			candidates = append(candidates, candidate{t.definition(), t.owner})
		}
	}
	if c.isLocal {
		return rank(candidates, surroundingsOf(s, nil), c), false
	}
	add := func(hits []Hit) {
		for _, hit := range hits {
			if hit.fullName() == s.fullName() && len(own) > 0 {
				continue
			}
			for _, line := range hit.Lines {
				candidates = append(candidates, candidate{Definition: Definition{hit.File, line}})
			}
		}
	}

	around, q := surroundingsOf(s, s.imports), s.queryFor("", c.name)
	if c.isMember && c.from == nil {
		q.Lines = strings.ReplaceAll(s.fieldLine, "NAME", literally(c.name))
	}
	hits, more := around.search(r.searchAnyway, q)
	add(hits)
	if !c.isResolved && (len(candidates) <= api.MaxDefinitions || c.from != nil) {
		q.Lines = ""
		hits, moreElsewhere := r.searchAnyway(r.elsewhere(q))
		if moreElsewhere && c.from != nil {
			q.Paths = c.from.paths()
			inModule, _ := r.searchAnyway(r.elsewhere(q))
			hits = withoutRepeats(append(inModule, hits...))
		}
		add(hits)
		more = more || moreElsewhere
	}
	if c.from != nil {
		return rankInModule(s, candidates, c), more
	}
	return append(c.keys, rank(candidates, around, c)...), more
}

// rankInModule puts first the candidates whose paths fit the name's module. A namesake in another module is right only if that
// one passes it on. So those of this repository are offered after the name's import, and without an import they are left out.
func rankInModule(s *source, candidates []candidate, c click) []Definition {
	around := surroundingsOf(s, []*module{c.from})
	var fitting, namesakes []candidate
	for _, other := range candidates {
		switch {
		case other.fullName() == s.fullName():
		case around.fit(other.File) > 0 || c.from.lastPart() == "" && other.Repo == s.Repo:
			fitting = append(fitting, other)
		case other.Repo == s.Repo:
			namesakes = append(namesakes, other)
		}
	}
	if c.importedBy == nil {
		return rank(fitting, around, c)
	}
	var itsImport []Definition
	if !c.isResolved {
		itsImport = []Definition{target{s, c.importedBy}.definition()}
	}
	return slices.Concat(rank(fitting, around, c), itsImport, rank(namesakes, around, c))
}

// rank puts the likeliest candidate first. Those that are alike stay in the order of the search that found them.
func rank(candidates []candidate, around surroundings, c click) []Definition {
	merits := map[Definition][]int{}
	var ranked []Definition
	for _, other := range candidates {
		merits[other.Definition] = meritsOf(other, around, c)
		ranked = append(ranked, other.Definition)
	}
	slices.SortStableFunc(ranked, func(a, b Definition) int { return slices.Compare(merits[b], merits[a]) })
	return ranked
}

// meritsOf lists what speaks for a candidate, the weightiest first.
func meritsOf(other candidate, around surroundings, c click) []int {
	ring := around.ringOf(other.File)
	isOfRightSort := other.looksLikeMember() == (c.isMember && c.from == nil) || !c.isMember && around.impliesSelf
	if ring == otherRepo {
		return []int{count(isOfRightSort), 0, around.fit(other.File), other.likeness(c.qualifier), sharedFolders(other.Repo, around.repoName())}
	}
	isOutOfReach := linguist.IsTest(other.Path) && !linguist.IsTest(around.Path)
	return []int{count(isOfRightSort), 1, count(!isOutOfReach), other.likeness(c.qualifier), int(ring), sharedFolders(other.Path, around.Path)}
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// looksLikeMember goes by the line: a member's is indented, or names its receiver.
func (c candidate) looksLikeMember() bool {
	return c.owner != "" || strings.IndexAny(c.Text, " \t") == 0 || isGoMethod(c.Line) ||
		strings.Contains(c.Text, "::") || strings.Contains(c.Text, ".prototype.")
}

// likeness is 2 if a candidate's type, file or folder is called as the qualifier is, and 1 if one of those names ends with the other.
func (c candidate) likeness(qualifier string) (most int) {
	const shortest = 3 // A shorter name is the end of too many.
	qualifier = plainly(qualifier)
	file, _, _ := strings.Cut(path.Base(c.Path), ".")
	for _, name := range []string{c.owner, goReceiverOf(c.Line), file, path.Base(path.Dir(c.repoName() + "/" + c.Path))} {
		name = plainly(name)
		switch {
		case name == qualifier && name != "":
			return 2
		case min(len(name), len(qualifier)) >= shortest && (strings.HasSuffix(name, qualifier) || strings.HasSuffix(qualifier, name)):
			most = 1
		}
	}
	return most
}

// sharedFolders counts the folders that two paths begin with alike.
func sharedFolders(a, b string) (shared int) {
	for i := 0; i < min(len(a), len(b)) && a[i] == b[i]; i++ {
		shared += count(a[i] == '/')
	}
	return shared
}
