package searcher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/follow"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Outline lists a file's definitions. The caller has checked that who may read it.
func (s *Searcher) Outline(ctx context.Context, who *wire.Credentials, file SourceFile) (*api.Outline, error) {
	r := &sourceReader{Searcher: s, ctx: ctx, who: who, at: file.Point, deadline: time.Now().Add(textTimeout)}
	defer r.leave()
	text, language, err := r.open(file)
	if err != nil {
		return nil, err
	}
	// A definition takes two bytes of text at least.
	if err := r.hold(min(len(text)/2, symbols.MaxDefinitions) * symbolMemory); err != nil {
		return nil, err
	}
	var found []symbols.Symbol
	if err := r.work(len(text), func() { found = symbols.Outline(symbols.GrammarOf(language), text) }); err != nil {
		return nil, err
	}
	if len(found) > api.MaxSymbols {
		return nil, api.Errorf(api.CodeTooLarge, searchInstead, "%.200q has over %d definitions", file.Path, api.MaxSymbols)
	}
	outline := &api.Outline{Language: language, Commit: file.Commit, Snapshot: FormatSnapshot(file.Point)}
	for _, symbol := range found {
		outline.Symbols = append(outline.Symbols,
			api.Symbol{Name: symbol.Name, Kind: symbol.Kind.String(), Parent: symbol.Parent, Line: symbol.Line, EndLine: symbol.EndLine})
	}
	return outline, nil
}

// Definitions finds those of the name at a place in a file. The caller has checked that who may read it.
func (s *Searcher) Definitions(ctx context.Context, who *wire.Credentials, file SourceFile, click api.Click) (*api.DefinitionList, error) {
	deadline := time.Now().Add(time.Duration(click.TimeoutMS) * time.Millisecond)
	code := &callersCode{sourceReader: sourceReader{Searcher: s, ctx: ctx, who: who, at: file.Point, deadline: deadline}, missing: roaring.New()}
	defer code.leave()
	text, language, err := code.open(file)
	if err != nil {
		return nil, err
	}
	place, err := placeOf(text, click)
	if err != nil {
		return nil, err
	}
	found := follow.Find(code, follow.File{Repo: file.Repo, Commit: file.Commit, Path: file.Path, Blob: file.Blob, Language: language}, text, place)
	if !code.hasSearched && code.err == nil {
		code.err = code.learnLag(file.Repo)
	}
	if code.err != nil {
		return nil, code.err
	}
	return code.answer(found), nil
}

// placeOf returns the bytes of a text that a click is among.
func placeOf(text []byte, click api.Click) (follow.Place, error) {
	const hint = "Give a place in the file as it is at this snapshot. Lines count from 1, and a line's bytes from 0."
	place := follow.Place{End: len(text), Name: click.Name}
	if click.Line == 0 {
		return place, nil
	}
	number := 0
	for line := range bytes.Lines(text) {
		number++
		switch length := len(bytes.TrimSuffix(line, []byte("\n"))); {
		case number < click.Line:
			place.Start += len(line)
		case click.Offset > length:
			return place, api.Errorf(api.CodeInvalidRequest, hint, "offset is %d, but line %d has %d bytes", click.Offset, number, length)
		case click.Name == "":
			return follow.At(place.Start + click.Offset), nil
		default:
			place.End = place.Start + length
			return place, nil
		}
	}
	return place, api.Errorf(api.CodeInvalidRequest, hint, "line is %d, but the file has %d", click.Line, number)
}

// callersCode is the follow.Code of one click. Each part is an ordinary search or file view by the same caller at the same snapshot,
// so it sees what they may see, waits its turn, and is charged to them. What the parts leave out adds up to what the answer does.
type callersCode struct {
	sourceReader
	// err is the failure that ends the click. No part runs after it.
	err     error
	missing *roaring.Bitmap
	reasons []string
	// lag and stale are those of the search that reported the most repositories.
	lag         api.Lag
	stale       api.Stale
	hasSearched bool
}

// mayGoOn reports whether another part may begin.
func (c *callersCode) mayGoOn() bool {
	if !time.Now().Before(c.deadline) {
		c.addReason(api.ReasonBudget)
		return false
	}
	return c.err == nil
}

func (c *callersCode) addReason(reason string) {
	if !slices.Contains(c.reasons, reason) {
		c.reasons = append(c.reasons, reason)
	}
}

// succeeded takes a part's outcome. One that was too costly only leaves a gap.
func (c *callersCode) succeeded(err error) bool {
	if errors.Is(err, errTooMuchText) || api.HasCode(err, api.CodeTooBroad) {
		c.addReason(api.ReasonBudget)
	} else {
		c.err = cmp.Or(c.err, err)
	}
	return err == nil
}

func (c *callersCode) Search(q follow.Query) (hits []follow.Hit, more bool) {
	if !c.mayGoOn() {
		return nil, false
	}
	req := &api.SearchRequest{
		Query: q.String(), Snapshot: FormatSnapshot(c.at), Limit: api.DefaultLimit, MaxLines: api.MaxDefinitions, MaxLocations: api.DefaultMaxLocations,
		TimeoutMS: int(budgetMS(time.Until(c.deadline))),
	}
	if q.Elsewhere { // Forks and vendored copies would fill the answer.
		req.Limit, req.MaxLocations = api.MaxDefinitions, 1
	}
	out := &gatheredHits{missing: c.missing}
	page, err := c.Searcher.Search(c.ctx, c.who, req, out)
	if api.HasCode(err, api.CodeInvalidQuery) { // The file's path or an import made it too long.
		c.addReason(api.ReasonBudget)
		return nil, false
	}
	if !c.succeeded(err) {
		return nil, false
	}
	c.hasSearched = true
	for _, reason := range page.PartialReasons {
		switch reason {
		case api.ReasonLimit, api.ReasonLines:
			more = true
		case api.ReasonLocations:
			more = more || !q.Elsewhere
		default:
			c.addReason(reason)
		}
	}
	if page.Lag.Repos > c.lag.Repos {
		c.lag = page.Lag
	}
	if page.Stale.Repos > c.stale.Repos {
		c.stale = page.Stale
	}
	return out.hits, more
}

// learnLag asks the catalog what a search of a repository would report. It is for a click that has needed none.
func (c *callersCode) learnLag(repo string) error {
	d := c.newDriver(c.ctx, max(time.Until(c.deadline), leastRound))
	defer d.leave()
	begin := &wire.BeginRequest{Credentials: c.who, Query: follow.Query{Repo: repo}.String()}
	j, err := c.enterAt(d, FormatSnapshot(c.at), begin, admit.Need{Work: cost.Request})
	if err != nil {
		return err
	}
	closing := j.closing()
	c.lag, c.stale = closing.Lag, closing.Stale
	return nil
}

func (c *callersCode) Read(file follow.File) []byte {
	if !c.mayGoOn() {
		return nil
	}
	text, err := c.read(file.Blob)
	if errors.Is(err, ErrShardMissing) {
		c.missing.Add(c.at.Cluster.Serving().ShardOf(file.Blob))
		c.addReason(api.ReasonShardsMissing)
		return nil
	}
	if !c.succeeded(err) {
		return nil
	}
	return text
}

func (c *callersCode) Hold(memory int) bool { return c.err == nil && c.succeeded(c.hold(memory)) }

func (c *callersCode) Work(textBytes int, do func()) {
	if c.err == nil {
		c.err = c.work(textBytes, do)
	}
}

func (c *callersCode) answer(found follow.Answer) *api.DefinitionList {
	if found.More {
		c.addReason(api.ReasonLimit)
	}
	list := &api.DefinitionList{
		Name: found.Name, Sure: found.Sure && len(c.reasons) == 0, Partial: len(c.reasons) > 0, PartialReasons: c.reasons,
		Snapshot: FormatSnapshot(c.at), Lag: c.lag, Stale: c.stale,
		Shards: api.Shards{Total: c.at.Cluster.Serving().Len(), Missing: int(c.missing.GetCardinality())},
	}
	for _, d := range found.Definitions {
		at := api.Location{Repo: d.Repo, Commit: d.Commit}
		_, at.Ref = api.SplitLongName(d.Repo)
		at.Path, at.PathBase64 = api.EncodePath(d.Path)
		list.Definitions = append(list.Definitions, api.Definition{Location: at, Line: d.Number, Text: d.Text})
	}
	return list
}

// gatheredHits is a PageOutput that keeps a hit for each location.
type gatheredHits struct {
	hits []follow.Hit
	// missing gets the shards that the page lacks.
	missing *roaring.Bitmap
	// result is the one that has begun, and first the index of its first hit.
	result      follow.Hit
	first, size int
}

func (g *gatheredHits) BeginResult(r *api.Result) {
	id, _ := blob.Parse(r.Blob) // The page has just written it.
	g.result, g.first = follow.Hit{File: follow.File{Blob: id, Language: r.Language}}, len(g.hits)
}

func (g *gatheredHits) AddLocation(at *api.Location) {
	g.result.Repo, g.result.Commit, g.result.Path = at.Repo, at.Commit, api.DecodePath(at.Path, at.PathBase64)
	g.hits = append(g.hits, g.result)
	g.size += len(at.Path)
}

func (g *gatheredHits) AddLine(line *api.Line) {
	g.result.Lines = append(g.result.Lines, follow.Line{Number: line.Number, Text: strings.Clone(line.Text)})
	g.size += len(line.Text)
}

func (g *gatheredHits) EndResult(*api.Result) {
	for i := g.first; i < len(g.hits); i++ {
		g.hits[i].Lines = g.result.Lines
	}
}

func (g *gatheredHits) noteMissing(shards *roaring.Bitmap) { g.missing.Or(shards) }

func (g *gatheredHits) Flush() error { return nil }
func (g *gatheredHits) Size() int    { return g.size }

// Capacity is several times a usual page of definitions.
func (g *gatheredHits) Capacity() int { return 32 << 10 }
