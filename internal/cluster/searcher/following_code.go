package searcher

import (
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
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// callersCode is the follow.Code of one click. Each part is an ordinary search or file view by the same caller at the same snapshot,
// so it sees what they may see, waits its turn, and is charged to them. What the parts leave out adds up to what the answer does.
type callersCode struct {
	sourceReader
	clicked SourceFile
	names   *fixedNames
	// err is the failure that ends the click. No part runs after it.
	err     error
	missing *roaring.Bitmap
	reasons []string
	// lag and stale are those of the search that reported the most repositories.
	lag         api.Lag
	stale       api.Stale
	hasSearched bool
	// damaged has the names that any search gave. The two numbers are the greatest that any gave.
	damaged                 []string
	damagedRepos, oversized int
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
	whole := &largerAnswer{missing: c.missing, names: c.names}
	if q.Folder != "" && q.Repo == c.clicked.Repo && !q.Elsewhere {
		whole.among = c.blobsIn(q.Folder)
	}
	if c.err != nil || whole.among != nil && len(whole.among) == 0 {
		return nil, false
	}
	out := new(gatheredHits)
	page, err := c.searchFor(c.ctx, c.who, req, out, whole)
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
	c.damaged = append(c.damaged, page.Damaged...)
	c.damagedRepos, c.oversized = max(c.damagedRepos, page.DamagedRepos), max(c.oversized, page.OversizedFiles)
	if page.Lag.Repos > c.lag.Repos {
		c.lag = page.Lag
	}
	if page.Stale.Repos > c.stale.Repos {
		c.stale = page.Stale
	}
	return out.hits, more
}

// inTree reads the tree of the click's commit.
func (c *callersCode) inTree(read func(context.Context, tree.Tree) error) {
	// It is charged beforehand, like so much text, so that waiting for the store holds none of the cores.
	const textBytes = 2000
	c.Work(textBytes, func() {})
	if !c.mayGoOn() {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.timeLeft())
	defer cancel()
	err := c.clicked.InTree(ctx, func(t tree.Tree) error { return read(ctx, t) })
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.addReason(api.ReasonBudget)
		return
	}
	c.err = err
}

// blobsIn returns those of the files in a folder of the click's repository, or nil if it has very many.
// A large repository is on every shard, and a package on few.
func (c *callersCode) blobsIn(folder string) (blobs []blob.ID) {
	const mostEntries = 500
	if folder == "." {
		folder = ""
	}
	c.inTree(func(ctx context.Context, t tree.Tree) error {
		children, more, err := t.List(ctx, []byte(folder), nil, mostEntries)
		if err != nil || more {
			return err
		}
		blobs = make([]blob.ID, 0, len(children))
		for _, child := range children {
			if !child.Folder {
				blobs = append(blobs, child.Blob)
			}
		}
		return nil
	})
	return blobs
}

func (c *callersCode) Locate(path string) (file follow.File, exists bool) {
	var entry tree.Entry
	c.inTree(func(ctx context.Context, t tree.Tree) (err error) {
		entry, exists, err = t.Get(ctx, []byte(path))
		return err
	})
	return follow.File{Repo: c.clicked.Repo, Commit: c.clicked.Commit, Path: path, Blob: entry.Blob}, exists
}

// learnLag asks the catalog what a search of the click's repository would report. It is for a click that has needed none.
func (c *callersCode) learnLag() error {
	d := c.newDriver(c.ctx, c.timeLeft())
	defer d.leave()
	begin := &wire.BeginRequest{Credentials: c.who, Query: follow.Query{Repo: c.clicked.Repo}.String(), RepoIds: c.names.ids}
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
	slices.Sort(c.damaged)
	damaged := slices.Compact(c.damaged)
	list.Damaged, list.DamagedRepos = damaged[:min(len(damaged), api.MaxDamaged)], max(c.damagedRepos, len(damaged))
	list.OversizedFiles = c.oversized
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

func (g *gatheredHits) Flush() error { return nil }

func (g *gatheredHits) CheckEachPiece(func() error, func()) {}
func (g *gatheredHits) Size() int                           { return g.size }

// Capacity is several times a usual page of definitions.
func (g *gatheredHits) Capacity() int { return 32 << 10 }

func (g *gatheredHits) ResultCapacity() int { return g.Capacity() }
