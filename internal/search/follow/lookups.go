package follow

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/symbols"
)

// What one click may take. That is enough for a chain of calls through several packages. Past these, the name's definitions are guessed.
const (
	mostSearches = 12
	mostFiles    = 24
	mostPaths    = 512
	// mostSteps counts the names and types that are looked at. It ends every cycle.
	mostSteps = 400
	// A step goes through a file's declarations, so it counts once more for each declarationsPerStep of the largest file.
	declarationsPerStep = 8000
	// mostNamesakes is how many declarations of one name are looked at.
	mostNamesakes = 64
	// filesPerName is how many files are read for one name. Several define it where each is for another platform.
	filesPerName = 6
)

// A token and a declaration take at most so many bytes. A token takes as long as tokenWork bytes of text do.
const tokenMemory, declarationMemory, tokenWork = 64, 256, 12

// resolver holds what one click has looked up, so that nothing is asked for twice.
type resolver struct {
	code Code
	// home is the repository of the click. Others are searched only once mayLeave is set, and wouldLeave says that one wasn't.
	home                 string
	mayLeave, wouldLeave bool
	platform             platform
	pages                map[Query]page
	texts                map[fileName][]byte
	paths                map[string][]Hit
	sources              map[fileName]*source
	includes             map[fileName][]include
	steps, stepSize      int
	// following holds the declarations whose meaning is being worked out.
	following map[*declaration]bool
	// leftOut says that some candidates weren't read, and isDoubtful that some step had no proof.
	leftOut, isDoubtful bool
}

func (r *resolver) doubtIf(lacksProof bool) { r.isDoubtful = r.isDoubtful || lacksProof }

type fileName struct{ repo, path string }

func (f File) fullName() fileName { return fileName{f.Repo, f.Path} }

// repoName leaves out the ref.
func (f File) repoName() string {
	name, _ := api.SplitLongName(f.Repo)
	return name
}

// page is the answer to a Query.
type page struct {
	hits []Hit
	more bool
}

func newResolver(code Code, home string) *resolver {
	return &resolver{
		code: code, home: home, pages: map[Query]page{}, paths: map[string][]Hit{}, includes: map[fileName][]include{},
		texts: map[fileName][]byte{}, sources: map[fileName]*source{}, following: map[*declaration]bool{},
	}
}

// mayStep counts a step, and reports whether it is within the limit.
func (r *resolver) mayStep() bool {
	r.steps += r.stepSize
	r.doubtIf(r.steps > mostSteps)
	return r.steps <= mostSteps
}

// search is Code.Search within the click's limits. The caller may change the list.
func (r *resolver) search(q Query) []Hit {
	hits, more := r.trySearch(q)
	r.leftOut = r.leftOut || more
	return hits
}

// trySearch is search for a caller that follows a cut page with a narrower query, or that draws no conclusion from it.
func (r *resolver) trySearch(q Query) (hits []Hit, more bool) {
	if !r.mayLeave && (q.Elsewhere || q.Repo != r.home) {
		r.wouldLeave = true
		return nil, false
	}
	if _, isKnown := r.pages[q]; !isKnown && len(r.pages) >= mostSearches {
		r.leftOut = true
		return nil, false
	}
	return r.searchAnyway(q)
}

// searchAnyway is search for the few queries of a guess, which come after all others.
func (r *resolver) searchAnyway(q Query) (hits []Hit, more bool) {
	p, isKnown := r.pages[q]
	if !isKnown {
		p.hits, p.more = r.code.Search(q)
		r.pages[q] = p
	}
	return slices.Clone(p.hits), p.more
}

// firstFile returns the first file that a repository has, of those at a stem with one of some endings. The list is empty if it has none.
func (r *resolver) firstFile(repo, stem string, endings ...string) []Hit {
	find := r.locate
	if repo != r.home {
		hits := r.search(Query{Repo: repo, Paths: "^" + literally(stem) + "(" + strings.ReplaceAll(literally(strings.Join(endings, " ")), " ", "|") + ")$"})
		find = func(path string) []Hit { return best(hits, func(hit Hit) int { return count(hit.Path == path) }) }
	}
	for _, ending := range endings {
		if found := find(stem + ending); len(found) > 0 {
			return found
		}
	}
	return nil
}

func (r *resolver) locate(path string) []Hit {
	found, isKnown := r.paths[path]
	if isKnown || len(r.paths) >= mostPaths {
		r.doubtIf(!isKnown)
		return found
	}
	if file, exists := r.code.Locate(path); exists {
		found = []Hit{{File: file}}
	}
	r.paths[path] = found
	return found
}

func (r *resolver) read(file File) []byte {
	text, isKnown := r.texts[file.fullName()]
	if !isKnown {
		text = r.code.Read(file)
		r.texts[file.fullName()] = text
	}
	return text
}

// parse reads a text in a language that has a grammar. It takes memory for the declarations of a usual file, and
// starts again with more for one that is nearly all declarations, such as a list of imports.
func (r *resolver) parse(file File, text []byte) *source {
	const tokensPerDeclaration, declarationsPerToken, leastCapacity = 6, 2, 64
	grammar, count := symbols.GrammarOf(file.Language), 0
	r.code.Work(len(text), func() { count = countTokens(grammar, text) })
	blank := source{syntax: syntax{File: file, language: languageOf(file), grammar: grammarOf(file)}, defaultExport: none}
	s, memory := new(blank), count*tokenMemory
	for _, capacity := range []int{leastCapacity + count/tokensPerDeclaration, leastCapacity + count*declarationsPerToken} {
		if !s.isFull() || !r.code.Hold(memory+capacity*declarationMemory) {
			break
		}
		r.code.Work(len(text)+count*tokenWork, func() {
			*s, memory = blank, 0
			s.tokens, s.capacity = readTokens(grammar, text, count), capacity
			s.rules.declare(s)
		})
	}
	r.sources[file.fullName()], r.texts[file.fullName()] = s, text
	r.leftOut = r.leftOut || s.isFull() || s.steps < 0
	r.stepSize = max(r.stepSize, 1+(len(s.declarations)+len(s.closures))/declarationsPerStep)
	return s
}

// open reads the first few files of some hits.
func (r *resolver) open(hits []Hit) (opened []*source) {
	for i, hit := range hits {
		s := r.sources[hit.fullName()]
		switch {
		case s != nil:
			opened = append(opened, s)
		case i >= filesPerName || len(r.sources) > mostFiles:
			r.leftOut = true
		default:
			text := r.read(hit.File)
			if hit.Language == "" {
				hit.Language = linguist.NewFile(text).Classify(hit.Path).Language
			}
			if languageOf(hit.File) != nil {
				opened = append(opened, r.parse(hit.File, text))
			}
		}
	}
	return opened
}

// declaredIn returns what the files of some hits declare by a name, of those declarations for which keep holds.
func (r *resolver) declaredIn(hits []Hit, name string, keep func(*declaration) bool) (found []target) {
	for _, s := range r.open(hits) {
		found = append(found, s.named(name, func(d *declaration) bool { return d.role != imported && keep(d) })...)
	}
	return found
}

// ownedBy returns a test for the members of a type, or with no owner, for what is declared at a file's top.
func ownedBy(owner string) func(*declaration) bool {
	if owner == "" {
		return (*declaration).isAtTop
	}
	return func(d *declaration) bool { return d.owner == owner }
}

// best returns those of some candidates that have the highest score, unless that is zero.
func best[T any](candidates []T, score func(T) int) (kept []T) {
	highest := 1
	for _, one := range candidates {
		switch n := score(one); {
		case n > highest:
			highest, kept = n, []T{one}
		case n == highest:
			kept = append(kept, one)
		}
	}
	return kept
}

// inFirstRepo keeps the hits of the repository that the search ranked first. If there are others, that is a guess.
func (r *resolver) inFirstRepo(hits []Hit) []Hit {
	kept := slices.DeleteFunc(slices.Clone(hits), func(hit Hit) bool { return hit.Repo != hits[0].Repo })
	r.leftOut = r.leftOut || len(kept) < len(hits)
	return kept
}

// elsewhere returns a query for all repositories but the click's. On a ref, its default branch is another commit, and mustn't answer.
func (r *resolver) elsewhere(q Query) Query {
	q.Repo, q.Elsewhere = r.home, true
	return q
}
