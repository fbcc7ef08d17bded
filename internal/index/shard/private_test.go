package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// othersList is a reader list that no caller of a history is in.
const othersList = 9

// A random history, with much private code added, must answer and charge exactly as shards do that were only ever given what the caller can read.
func TestWhatTheCallerCannotReadChangesNothing(t *testing.T) {
	t.Parallel()
	count, questions := tier.Size(*histories, 3), tier.Size(60, 15)
	for _, seed := range seeds(count) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			h.unusual = false // Its requests say nothing of repositories that are opening.
			for range 3 {
				for range 12 {
					h.step()
				}
				h.pushOthers()
				if h.IntN(3) == 0 {
					h.settle(pick(h.Rand, h.shards...))
				}
			}
			for _, run := range []scan.Run{{}, member(1+h.Uint32N(5), 1+h.Uint32N(5))} {
				alone := h.readablePart(run)
				for range questions {
					source := h.onRefs(h.probingQuery())
					if h.hasDates && h.IntN(3) > 0 {
						source += " sort:updated"
					}
					h.compareSearch(alone, source, run)
					h.compareCount(alone, source, run)
				}
			}
		})
	}
}

// pushOthers adds a private repository or ref. Many of its files are copies of others, in other languages too.
func (h *history) pushOthers() {
	id := h.newID()
	h.setWord(id, access.Private(othersList))
	files := map[string]string{}
	for i := range pick(h.Rand, 1, 50, 1500) {
		files[fmt.Sprint(i, "/", h.path())] = h.content()
	}
	h.push(id, files)
}

// readablePart returns new shards that hold only the locations which a caller can read now.
func (h *history) readablePart(run scan.Run) *world {
	byRepo := map[uint32]map[string]*modelPlace{}
	for _, p := range h.live(h.epoch()) {
		if !run.Reader.CanRead(h.word(p.repo, h.epoch())) {
			continue
		}
		if byRepo[p.repo] == nil {
			byRepo[p.repo] = map[string]*modelPlace{}
		}
		byRepo[p.repo][p.path] = p
	}
	alone := newWorld(h.t, len(h.shards))
	alone.apply(new(wire.Update)) // A shard learns its number from the log.
	for _, repo := range slices.Sorted(maps.Keys(byRepo)) {
		files := map[string]string{}
		var attributes []linguist.Attributes
		var dates []date.Date
		for _, path := range slices.Sorted(maps.Keys(byRepo[repo])) {
			p := byRepo[repo][path]
			files[path], attributes = string(h.raw[p.id]), append(attributes, p.attributes)
			dates = append(dates, p.date)
			if p.oversized {
				files[path] = oversized
			}
		}
		alone.attributes = func() (next linguist.Attributes) {
			next, attributes = attributes[0], attributes[1:]
			return next
		}
		alone.date = func() (next date.Date) {
			next, dates = dates[0], dates[1:]
			return next
		}
		alone.setWord(repo, h.word(repo, h.epoch()))
		alone.push(repo, files)
	}
	return alone
}

// probingQuery adds the queries that cost much and find little, and repeats terms, which multiplies any difference.
func (h *history) probingQuery() string {
	weak := pick(h.Rand, `/\w+a rare\d\d$/`, `/\balpha\b.*\d7\b/`, `/[a-e].{9}\d\d\d\d /`, `path:/[a-d].\/.*\d/`, "NOT path:a", `path:/src.*a\.\w/`, `symbol:/^[a-d].*a$/`,
		`/\d{4}\n\w{5}\b/`, `"alpha beta"`, "NOT rare", "/rare1.5/ case:yes", "path:/^.{12}$/",
		`symbol:/^[a-d].*a$/ symbol:/.e.a/`, `( symbol:/^al.*a$/ OR symbol:/^[b-g].*a$/ )`, `symbol:alpha symbol:/^[b-g].*a$/`, `( symbol:beta OR symbol:/.m+a/ ) NOT symbol:/^al/`)
	source := pick(h.Rand, h.query(1), h.query(2), weak, weak+" "+h.query(0), h.query(1)+" "+weak, "( "+weak+" OR "+h.query(0)+" )")
	return source + strings.Repeat(" NOT "+pick(h.Rand, vocabulary...), pick(h.Rand, 0, 0, 0, 1, 20))
}

// visible drops the parts of a request's work that no caller can learn of.
func visible(work *wire.Work) { work.IndexNs, work.PublicBytes = 0, 0 }

func (h *history) compareSearch(alone *world, source string, run scan.Run) {
	req := &wire.SearchRequest{
		Limit: pick[uint32](h.Rand, 3, 20, 1000), Unranked: h.IntN(4) == 0, Inline: pick[uint32](h.Rand, 0, 20), CountOversized: true,
		BudgetUs: pick[uint64](h.Rand, 0, 5, 30, 200), FurtherUs: pick[uint64](h.Rand, 0, 1),
	}
	req.Detail = &wire.Detail{MaxLines: pick[uint32](h.Rand, 0, 2, 50), MaxLocations: 5, Context: h.Uint32N(2), Unranked: req.Unranked}
	const pages = 8
	for range pages {
		var answers []*wire.SearchResponse
		for _, w := range []*world{alone, h.world} {
			req.View = w.now(source)
			resp := w.search(req, run)
			visible(resp.Work)
			answers = append(answers, resp)
		}
		require.Equal(h.t, answers[0].Work.String(), answers[1].Work.String(), "%v", req)
		require.Equal(h.t, answers[0].String(), answers[1].String(), "%v", req)
		req.After = answers[0].Covered
		if len(req.After) == 0 {
			return
		}
	}
}

func (h *history) compareCount(alone *world, source string, run scan.Run) {
	req := &wire.CountRequest{Rate: 1, By: pick(h.Rand, wire.CountRequest_NOTHING, wire.CountRequest_REPO), GroupsPerShard: pick[uint32](h.Rand, 2, 1000)}
	budget := pick(h.Rand, 5*time.Microsecond, 100*time.Microsecond, time.Minute)
	var answers []string
	for _, w := range []*world{alone, h.world} {
		req.View = w.now(source)
		resp, err := scan.Count(h.t.Context(), w.shards, req, budget, run)
		require.NoError(h.t, err)
		visible(resp.Work)
		for _, counts := range resp.Counts {
			slices.SortFunc(counts.Groups, func(a, b *wire.Group) int { return int(a.Id) - int(b.Id) })
		}
		answers = append(answers, resp.String())
	}
	require.Equal(h.t, answers[0], answers[1], "%v within %v", req, budget)
}

func TestOnlyReadableFilesWithTooManyDefinitionsAreReported(t *testing.T) {
	w := newWorld(t, 1)
	text := "const (\nFirst\n" + strings.Repeat("a\n", symbols.MaxDefinitions) + "Last\n)\n"
	w.setWord(2, access.Private(1))
	w.push(1, map[string]string{"copy.py": text})
	w.push(2, map[string]string{"many.go": text})
	reported := func(source string, run scan.Run) uint32 {
		return w.search(&wire.SearchRequest{View: w.now(source), CountOversized: true}, run).Oversized[0]
	}
	for range 2 {
		require.Equal(t, []string{"2:many.go"}, w.find("symbol:First", admin))
		require.EqualValues(t, 1, reported("symbol:Last", admin))
		require.Zero(t, reported("Last", admin))
		require.Zero(t, reported("symbol:Last lang:python", admin))
		require.Zero(t, reported("symbol:Last", scan.Run{}))
		w.settle(w.shards[0])
	}
}

// Private pushes have a part in when runs are merged, and so in the order in which a scope's locations are met.
func TestAHintDoesNotDependOnHowLocationsLieInRuns(t *testing.T) {
	defined, undefined := map[string]string{}, map[string]string{}
	for i := range 2100 {
		defined[fmt.Sprintf("src/%d.go", i)] = fmt.Sprintln("// alpha", i)
		undefined[fmt.Sprintf("src/%d.hs", i)] = fmt.Sprintln("-- alpha", i)
	}
	for _, pushes := range [][]map[string]string{{defined, undefined}, {undefined, defined}} {
		w := newWorld(t, 1)
		for _, files := range pushes {
			w.push(1, files)
		}
		resp := w.search(&wire.SearchRequest{View: w.now("symbol:absent repo:o/1"), CountOversized: true}, scan.Run{})
		require.NotZero(t, query.Obstacles(resp.Obstacles)&query.NoDefinitions)
	}
}
