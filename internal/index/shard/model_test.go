package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/wire"
)

// model is the naive twin of all shards together. It forgets nothing, has no index, and
// matches with Go's regexp.
type model struct {
	contents map[blob.ID]text.Text
	places   []*modelPlace
	// filings are words, less the changes that were deferred.
	words, filings map[uint32][]wordSince
}

// modelPlace is a location, live from born until died.
type modelPlace struct {
	id         blob.ID
	repo       uint32
	path       string
	attributes linguist.Attributes
	class      linguist.Class
	oversized  bool
	date       date.Date
	born, died uint64
}

type wordSince struct {
	epoch uint64
	word  access.Word
}

// ownerOfList is how the tests' reader lists belong to owners.
func ownerOfList(list uint32) uint32 { return list%3 + 1 }

func (m *model) word(repo uint32, epoch uint64) access.Word { return wordAt(m.words[repo], epoch) }

func (m *model) filedWord(repo uint32, epoch uint64) access.Word {
	return wordAt(m.filings[repo], epoch)
}

func wordAt(all []wordSince, epoch uint64) (w access.Word) {
	for _, since := range all {
		if since.epoch <= epoch {
			w = since.word
		}
	}
	return w
}

func (m *model) publish(repo uint32, ops []*wire.Op, epoch uint64) {
	byPath := map[string][]*modelPlace{}
	for _, p := range m.places {
		if p.repo == repo {
			byPath[p.path] = append(byPath[p.path], p)
		}
	}
	for _, op := range ops {
		id := blob.ID(op.Blob)
		for _, p := range byPath[string(op.Path)] { // An add of a live location gives it another date.
			if p.id == id && uint64(p.attributes) == op.Attributes && p.died == latest {
				p.died = epoch
			}
		}
		if !op.Remove {
			attributes := linguist.Attributes(op.Attributes)
			class := attributes.Override(linguist.NewFile(m.contents[id].Bytes).Classify(string(op.Path)))
			added := &modelPlace{id, repo, string(op.Path), attributes, class, op.Oversized, date.Date(op.Date), epoch, latest}
			m.places, byPath[added.path] = append(m.places, added), append(byPath[added.path], added)
		}
	}
}

func (m *model) live(epoch uint64) (live []*modelPlace) {
	for _, p := range m.places {
		if p.born <= epoch && epoch < p.died && m.filedWord(p.repo, epoch) != 0 {
			live = append(live, p)
		}
	}
	return live
}

// modelHit is a file as a complete answer gives it.
type modelHit struct {
	// terms are those that give lines.
	terms []int
	// using are the lines that a uses: term gives.
	using  []uint32
	key    []byte
	places []*modelPlace // best first
	lines  []uint32
	// defining are those of lines that have a definition. best has them all, best first, if they are ranked.
	defining, best []uint32
	// isCut says that places are those of one part of a file that has more than can be shown.
	isCut bool
}

// modelQuery evaluates one view.
type modelQuery struct {
	*model
	*query.Query
	view    *wire.View
	regexps map[int]*regexp.Regexp
	lines   map[blob.ID]map[int][]uint32

	ranking     *rank.Ranking
	wanted      map[definitionsKey][]modelDefinition
	wordClasses map[blob.ID]rank.Class
	phrase      *regexp.Regexp
}

func (m *model) ask(view *wire.View) *modelQuery {
	q, err := query.Parse(view.Query)
	if err != nil {
		panic(err)
	}
	mq := &modelQuery{m, q, view, map[int]*regexp.Regexp{}, map[blob.ID]map[int][]uint32{}, rank.For(q), map[definitionsKey][]modelDefinition{}, map[blob.ID]rank.Class{}, nil}
	if mq.ranking.Phrase != nil {
		mq.phrase = regexp.MustCompile(mq.ranking.Phrase.Regexp.String())
	}
	for i, term := range q.Terms {
		if term.Pattern != nil {
			mq.regexps[i] = regexp.MustCompile(term.Pattern.Regexp.String())
		}
	}
	return mq
}

func (q *modelQuery) matchingLines(id blob.ID, term int) []uint32 {
	if lines, ok := q.lines[id][term]; ok {
		return lines
	}
	var lines []uint32
	content := q.contents[id].Bytes
	if q.Terms[term].Pattern.Multiline {
		lineOf := func(offset int) uint32 { return uint32(bytes.Count(content[:offset], []byte("\n")) + 1) }
		for _, found := range q.regexps[term].FindAllIndex(content, -1) {
			for line := lineOf(found[0]); line <= lineOf(found[1]-1); line++ {
				lines = append(lines, line)
			}
		}
	} else {
		for i, line := range slices.Collect(bytes.Lines(content)) {
			if q.regexps[term].Match(bytes.TrimSuffix(line, []byte("\n"))) {
				lines = append(lines, uint32(i+1))
			}
		}
	}
	if q.lines[id] == nil {
		q.lines[id] = map[int][]uint32{}
	}
	q.lines[id][term] = lines
	return lines
}

// linesUsing goes through every name of the file, where a shard skims it.
func (q *modelQuery) linesUsing(p *modelPlace, term int) (lines []uint32) {
	content, grammar := q.contents[p.id].Bytes, symbols.GrammarOf(p.class.Language)
	wanted, _ := q.Terms[term].Pattern.Literal()
	definitions := symbols.Find(grammar, content, nil)
	for name := range symbols.Names(grammar, content) {
		definesIt := func(d symbols.Definition) bool { return d.Start == name.Start }
		if string(content[name.Start:name.End]) == wanted && !slices.ContainsFunc(definitions, definesIt) {
			lines = append(lines, uint32(bytes.Count(content[:name.Start], []byte("\n"))+1))
		}
	}
	return lines
}

func (q *modelQuery) holds(p *modelPlace, i int) bool {
	w := q.word(p.repo, q.view.ContentEpoch)
	switch term := q.Terms[i]; term.Kind {
	case query.Text:
		return q.regexps[i].MatchString(p.path) || len(q.matchingLines(p.id, i)) > 0
	case query.Content:
		return len(q.matchingLines(p.id, i)) > 0
	case query.Symbol:
		return len(q.definitions(p, i)) > 0
	case query.Uses:
		return len(q.linesUsing(p, i)) > 0
	case query.Path:
		return q.regexps[i].MatchString(p.path)
	case query.Repo, query.Group, query.Ref:
		return nameHolds(&term, q.view.Names[i], p.repo)
	case query.Org:
		if w.IsPublic() {
			return w.PublicOwner() == q.view.Names[i]
		}
		return ownerOfList(w.List()) == q.view.Names[i]
	case query.Language:
		return slices.Contains(linguist.WithDialects(term.Name), p.class.Language)
	case query.After, query.Before:
		return p.date != 0 && p.date.Time().Before(time.Unix(term.Bound, 0)) == (term.Kind == query.Before)
	case query.Vendored:
		return p.class.Vendored
	case query.Generated:
		return p.class.Generated
	case query.Test:
		return p.class.Test
	case query.Binary:
		return q.contents[p.id].Binary
	case query.Lossy:
		return q.contents[p.id].Lossy
	case query.Fork:
		return w.IsFork()
	default:
		return w.IsArchived()
	}
}

func (q *modelQuery) tier(p *modelPlace) uint8 {
	word := q.filedWord(p.repo, q.view.ContentEpoch)
	if word.IsOpening() {
		word = access.Public(1, q.view.StarsOfOpening(p.repo)).With(word.IsFork(), false)
	}
	return flagsOf(p.class).Tier(word)
}

func (q *modelQuery) couldRead(run scan.Run, p *modelPlace) bool {
	if wire.IsRef(p.repo) && !q.HasRefs() {
		return false
	}
	if first := q.view.FirstPageEpoch; first != 0 && !run.FirstPageReader.CanRead(q.word(p.repo, first)) {
		return false
	}
	return run.Ranker.CanRead(q.word(p.repo, q.view.ContentEpoch)) && !slices.Contains(q.view.Withheld, p.repo)
}

func (q *modelQuery) canRead(run scan.Run, p *modelPlace) bool {
	return q.couldRead(run, p) && run.Reader.CanRead(q.word(p.repo, q.view.AccessEpoch))
}

func (q *modelQuery) hits(run scan.Run, unranked bool) []modelHit {
	readable, ranks := map[blob.ID][]*modelPlace{}, map[blob.ID]scan.Rank{}
	newest := map[blob.ID]date.Date{}
	for _, p := range q.live(q.view.ContentEpoch) {
		if q.Eval(func(term int) query.Tri { return tri(q.holds(p, term)) }) == query.No {
			continue
		}
		if q.canRead(run, p) {
			readable[p.id] = append(readable[p.id], p)
		}
		if q.couldRead(run, p) {
			newest[p.id] = max(newest[p.id], p.date)
		}
		if best, seen := ranks[p.id]; !unranked && q.couldRead(run, p) && (!seen || q.rank(p) < best) {
			ranks[p.id] = q.rank(p)
		}
	}
	var hits []modelHit
	for id, places := range readable {
		slices.SortFunc(places, func(a, b *modelPlace) int {
			return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.attributes, b.attributes), cmp.Compare(a.repo, b.repo))
		})
		hit := modelHit{key: append(binary.BigEndian.AppendUint16(nil, uint16(ranks[id])), id[:]...), places: places}
		if q.NewestFirst && !unranked {
			hit.key = append(binary.BigEndian.AppendUint32(nil, ^uint32(newest[id])), id[:]...)
			slices.SortStableFunc(places, func(a, b *modelPlace) int {
				return cmp.Or(cmp.Compare(b.date, a.date), cmp.Compare(q.tier(a), q.tier(b)))
			})
		} else if !unranked {
			hit.places = slices.SortedStableFunc(slices.Values(places), func(a, b *modelPlace) int {
				return cmp.Or(cmp.Compare(q.ownClass(a), q.ownClass(b)), cmp.Compare(q.tier(a), q.tier(b)))
			})
		}
		q.addLines(&hit, hit.places[0], unranked)
		hits = append(hits, hit)
	}
	slices.SortFunc(hits, func(a, b modelHit) int { return bytes.Compare(a.key, b.key) })
	return hits
}

// termsThatHold returns those under no NOT that hold at a location, as does all that they are a part of.
func (q *modelQuery) termsThatHold(at *modelPlace, e *query.Expr) (terms []int) {
	if e.Op == query.Not || e.Eval(func(term int) query.Tri { return tri(q.holds(at, term)) }) == query.No {
		return nil
	}
	if e.Op == query.Leaf && q.Terms[e.Term].Positive {
		return []int{e.Term}
	}
	for _, kid := range e.Kids {
		terms = append(terms, q.termsThatHold(at, kid)...)
	}
	return terms
}

// addLines gives a hit the lines that match at a location.
func (q *modelQuery) addLines(hit *modelHit, at *modelPlace, unranked bool) {
	hit.terms = q.termsThatHold(at, q.Root)
	q.addDefinitions(hit, at, unranked)
	for i, term := range q.Terms {
		switch {
		case !slices.Contains(hit.terms, i):
		case term.Kind == query.Uses:
			hit.using = append(hit.using, q.linesUsing(at, i)...)
		case term.Kind == query.Text, term.Kind == query.Content:
			hit.lines = append(hit.lines, q.matchingLines(at.id, i)...)
		}
	}
	hit.lines = append(hit.lines, hit.using...)
	slices.Sort(hit.lines)
	hit.lines = slices.Compact(hit.lines)
	if !unranked {
		hit.best = q.bestFirst(at.id, *hit)
	}
}

func (q *modelQuery) oversized(run scan.Run) (count uint32) {
	if !slices.ContainsFunc(q.Terms, func(t query.Term) bool { return readsContent(t.Kind) }) {
		return 0
	}
	for _, p := range q.live(q.view.ContentEpoch) {
		if p.oversized && q.inScope(run, p) {
			count++
		}
	}
	return count
}

func (q *modelQuery) inScope(run scan.Run, p *modelPlace) bool {
	return q.canRead(run, p) && q.Eval(func(term int) query.Tri {
		if readsContent(q.Terms[term].Kind) {
			return query.Maybe
		}
		return tri(q.holds(p, term))
	}) != query.No
}

// obstacles leaves out notebooks, CR-only files and pointers to Git LFS, which no history has.
func (q *modelQuery) obstacles(run scan.Run) (found query.Obstacles) {
	for _, p := range q.live(q.view.ContentEpoch) {
		content := q.contents[p.id]
		if content.Lossy && q.inScope(run, p) {
			found |= query.LossyFiles
		}
	}
	return (found | q.obstaclesByShare(run)) & q.Obstacles()
}

// choosesFiles reports whether a term is a repo:, an org: or a path: that is under no NOT.
func (q *modelQuery) choosesFiles(term int) bool {
	var isPlainlyIn func(e *query.Expr) bool
	isPlainlyIn = func(e *query.Expr) bool {
		return e.Op == query.Leaf && e.Term == term || e.Op != query.Not && slices.ContainsFunc(e.Kids, isPlainlyIn)
	}
	return isPlainlyIn(q.Root) && (q.Terms[term].Kind.NamesRepos() || q.Terms[term].Kind == query.Path)
}

// obstaclesByShare are those that need a chosen scope, of which they are a good part.
func (q *modelQuery) obstaclesByShare(run scan.Run) (found query.Obstacles) {
	if !q.Requires(q.choosesFiles) {
		return 0
	}
	var files, binaries, sources, undefined int
	sample := slices.DeleteFunc(q.live(q.view.ContentEpoch), func(p *modelPlace) bool { return !q.inScope(run, p) })
	for below := uint32(1 << 31); len(sample) > 300; below /= 2 {
		sample = slices.DeleteFunc(sample, func(p *modelPlace) bool { return binary.BigEndian.Uint32(p.id[:]) >= below })
	}
	// Tests and copies count only if the query asks for its files by their paths.
	byPath := q.Requires(func(term int) bool { return q.choosesFiles(term) && q.Terms[term].Kind == query.Path })
	for _, p := range sample {
		role := roleOf(p.class)
		files++
		binaries += oneIf(q.contents[p.id].Binary && linguist.SuggestsText(p.path, p.class.Language) && (role <= locations.Document || byPath))
		sources += oneIf(role == locations.Source)
		undefined += oneIf(role == locations.Source && grammarsOf(p.class.Language) == 0)
	}
	if binaries > 0 && 20*binaries >= files {
		found |= query.BinarySources
	}
	if undefined > 0 && 4*undefined >= sources {
		found |= query.NoDefinitions
	}
	return found
}

func readsContent(kind query.Kind) bool {
	return kind == query.Text || kind == query.Content || kind == query.Symbol || kind == query.Uses
}

func tri(holds bool) query.Tri {
	if holds {
		return query.Yes
	}
	return query.No
}
