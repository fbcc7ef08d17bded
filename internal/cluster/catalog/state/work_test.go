package state

import (
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// writeEach writes some commands for each of so many numbers, a few hundred in an entry. It publishes their pushes.
func (h *history) writeEach(count int, commands func(i int) []*wire.Command) {
	const perEntry = 500
	for first := 0; first < count; first += perEntry {
		var all []*wire.Command
		for i := first; i < min(count, first+perEntry); i++ {
			all = append(all, commands(i)...)
		}
		published, last := &wire.Batch{}, h.Meta().LastPush
		h.write(&wire.Batch{}, all...)
		for seq := last; seq < h.Meta().LastPush; seq++ {
			published.Publish = append(published.Publish, seq+1)
		}
		h.write(published)
	}
}

// crowdedCatalog has ann's few repositories, and so many other owners. Each of those has a public repository and a private one, with
// histories that await their pushes, a reader list, a user with a watch, and a sync that fails.
func crowdedCatalog(t *testing.T, owners int) *history {
	h := withPatches(t)
	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r", Topics: &wire.Topics{Names: []string{"pay"}}}))
	h.index(&wire.Commit{Id: "v1"}, "o/r:refs/tags/v1")
	open := func(i int) string { return fmt.Sprint("owner", i, "/open") }
	closed := func(i int) string { return fmt.Sprint("owner", i, "/closed") }
	h.writeEach(owners, func(i int) []*wire.Command {
		return []*wire.Command{
			setPublic(open(i)), setHistory(open(i), wire.HistorySetting_HISTORY_PUBLIC),
			setReaders(closed(i), fmt.Sprint("user:u", i)), setHistory(closed(i), wire.HistorySetting_HISTORY_READERS),
		}
	})
	h.writeEach(owners, func(i int) []*wire.Command {
		failing := &wire.Sync{Name: fmt.Sprint("sync", i), CheckedMs: minutesBeforeDawn(20 * (i % 2)), Failing: []*wire.SyncFailure{{Name: closed(i), CheckedMs: minutesBeforeDawn(30)}}}
		return []*wire.Command{
			h.prepare(open(i), &wire.Commit{Id: "c1", Branch: "main"}), h.prepare(closed(i), &wire.Commit{Id: "c1", Branch: "main"}),
			reportSync(failing, closed(i)), addWatchOf(fmt.Sprint("u", i), i),
		}
	})
	h.idleFor(time.Minute)
	h.forgetThePast()
	// Allocations are counted for the whole process, so the database must have no compaction left to do.
	require.NoError(t, h.db.Flush())
	require.NoError(t, h.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, true))
	return h
}

// work is what a request or an entry takes. Allocations stand for its work in memory.
type work struct{ rows, allocations int }

// workOf takes the least of several tries, since caches fill and the database has goroutines of its own.
func workOf(do func() (rows int)) work {
	least := work{math.MaxInt, math.MaxInt}
	for range 5 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		rows := do()
		runtime.ReadMemStats(&after)
		least = work{min(least.rows, rows), min(least.allocations, int(after.Mallocs-before.Mallocs))}
	}
	return least
}

func workOfEachKind(t *testing.T, h *history) map[string]work {
	ann, admin, at := &wire.Credentials{User: "ann"}, &wire.Credentials{Admin: true}, dawn.Add(time.Minute)
	reads := map[string]func(v *View) (any, error){
		"a repository": func(v *View) (any, error) {
			return v.Search.GetRepo(&wire.GetRepoRequest{Credentials: admin, Name: "o/r", WithRefs: true}, at)
		},
		"all repositories": func(v *View) (any, error) { return v.Search.ListRepos(&wire.ListReposRequest{Limit: 50}, at) },
		"readable repositories": func(v *View) (any, error) {
			return v.Search.ListReadable(t.Context(), &wire.ListReadableRequest{Credentials: ann, Limit: 50}, at)
		},
		"a prefix": func(v *View) (any, error) {
			return v.Search.ListReadable(t.Context(), &wire.ListReadableRequest{Credentials: ann, Prefix: "o/", Limit: 50}, at)
		},
		"watches": func(v *View) (any, error) { return v.Watches.List(&wire.ListWatchesRequest{Credentials: ann}, at) },
		"the lag": func(v *View) (any, error) { return v.Search.Lag(at), nil },
	}
	for _, text := range []string{
		"x", "x repo:o/r", "x repo:o/typo", "x org:o", "x -org:o", "x repo:o/*", "x topic:pay", "x ref:v1 org:o", "x ref:v1 repo:o/*", "x ref:HEAD",
		"x type:diff", "x type:diff org:o", "x type:diff -org:o", "x type:diff repo:o/r", "x type:diff repo:o/*",
	} {
		q, err := query.Parse(text)
		require.NoError(t, err)
		reads[text] = func(v *View) (any, error) {
			return v.Search.Begin(&wire.BeginRequest{Credentials: ann, Query: text, Effort: wire.BeginRequest_BRIEF}, q, at)
		}
	}
	reads["a watch's events"] = func(v *View) (any, error) {
		q, _ := query.Parse("x type:diff")
		return v.Search.Begin(&wire.BeginRequest{Credentials: ann, Query: q.Source, ForWatch: true}, q, at)
	}
	works := map[string]work{}
	for name, read := range reads {
		works[name] = workOf(func() (rows int) {
			h.view(func(v *View) {
				_, err := read(v)
				require.NoError(t, err, name)
				rows = v.rows.Reads()
			})
			return rows
		})
	}
	next := func() int { return int(h.Meta().Epoch) }
	writes := map[string]func(){
		"an empty entry":      func() { h.write(&wire.Batch{}) },
		"a push":              func() { h.index(&wire.Commit{Id: fmt.Sprint(next())}, "o/r") },
		"a push of a history": func() { h.index(&wire.Commit{Id: fmt.Sprint(next())}, "o/r"); h.publish(h.pushPatches("o/r")) },
		"a new repository":    func() { h.write(&wire.Batch{}, setPublic(fmt.Sprint("new/r", next()))) },
		"new readers":         func() { h.write(&wire.Batch{}, setReaders("o/r", "user:ann", fmt.Sprint("user:v", next()))) },
		"a team":              func() { h.write(&wire.Batch{}, setTeam("t", fmt.Sprint("v", next()))) },
		"a sync's report":     func() { h.write(&wire.Batch{}, reportSync(&wire.Sync{Name: "sync0"})) },
		"a watch":             func() { h.write(&wire.Batch{}, addWatchOf("ann", 1e6+next())) },
	}
	// An entry also does chores that earlier ones have left, so both catalogs get them in one order.
	for _, name := range slices.Sorted(maps.Keys(writes)) {
		works[name] = workOf(func() int {
			before := h.rowsRead
			writes[name]()
			return h.rowsRead - before
		})
	}
	return works
}

// Searches of history go through the first thousand that trail, so the smaller catalog has more.
func TestNoRequestOrEntryTakesMoreWorkInACatalogTenTimesAsLarge(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("under the race detector, pools drop items at random and the database checks itself, so allocations say nothing")
	}
	small, large := workOfEachKind(t, crowdedCatalog(t, 1000)), workOfEachKind(t, crowdedCatalog(t, 10_000))
	for _, name := range slices.Sorted(maps.Keys(small)) {
		t.Log(name, small[name], large[name])
		assert.LessOrEqual(t, large[name].rows, small[name].rows+5, name)
		assert.LessOrEqual(t, large[name].allocations, 2*small[name].allocations+50, name)
	}
}

// withManyLists returns a catalog in which everyone reads so many repositories, each of which has a reader list of its own.
func withManyLists(t *testing.T, count int) *history {
	h := newHistory(t)
	h.writeEach(count, func(i int) []*wire.Command {
		return []*wire.Command{setReaders(fmt.Sprint("o/r", i), identity.SignedIn, fmt.Sprint("user:u", i))}
	})
	return h
}

func TestAReaderOfVeryManyListsIsChargedForThem(t *testing.T) {
	const lists = int(cost.BriefRefsWork/cost.CatalogSeek) + 100
	h, ann := withManyLists(t, lists), &wire.Credentials{User: "ann"}
	h.view(func(v *View) {
		req := &wire.ListReadableRequest{Credentials: ann, Limit: 2, Effort: wire.BeginRequest_BRIEF}
		_, err := v.Search.ListReadable(t.Context(), req, dawn)
		require.True(t, api.HasCode(err, api.CodeTooBroad), "%v", err)

		req.Effort = wire.BeginRequest_LONG
		page, err := v.Search.ListReadable(t.Context(), req, dawn)
		require.NoError(t, err)
		require.Equal(t, []string{"o/r0", "o/r1"}, []string{page.Repos[0].Name, page.Repos[1].Name})
		require.Greater(t, time.Duration(page.WorkUs)*time.Microsecond, cost.BriefRefsWork)

		gone, leave := context.WithCancel(t.Context())
		leave()
		_, err = v.Search.ListReadable(gone, req, dawn)
		require.ErrorIs(t, err, context.Canceled)
	})

	h.write(&wire.Batch{}, changeRepo(&wire.SetRepo{Name: "o/r7", Topics: &wire.Topics{Names: []string{"pay"}}}))
	begun, err := h.beginAs(&wire.BeginRequest{Credentials: ann, Query: "x topic:pay", Effort: wire.BeginRequest_BRIEF}, dawn)
	require.NoError(t, err, "a list that lacks the topic isn't priced at a seek")
	require.Equal(t, "o/r7", h.namesIn(begun.View.Groups[0], h.Meta().Epoch))
}

func TestRefsAreChosenInALargeGroupWithoutReadingEachMember(t *testing.T) {
	tier.Integration(t)
	const members = 17_000
	h := newHistory(t)
	h.writeEach(members, func(i int) []*wire.Command { return []*wire.Command{setPublic(fmt.Sprint("o/r", i))} })
	h.write(&wire.Batch{}, setPublic("o/outside"), setReaders("o/rclosed", "user:ann"), setReaders("o/rhidden"))
	h.index(&wire.Commit{Id: "c1", Branch: "v1"}, "o/r5")
	h.index(&wire.Commit{Id: "c1", Branch: "main"}, "o/r7", "o/outside", "o/rclosed", "o/rhidden")
	h.index(&wire.Commit{Id: "t1"}, "o/r7:refs/tags/v1", "o/outside:refs/tags/v1", "o/rclosed:refs/tags/v1", "o/rhidden:refs/tags/v1")
	selected := func(text string) []byte {
		begun, err := h.beginAs(&wire.BeginRequest{Credentials: &wire.Credentials{User: "ann"}, Query: text}, dawn)
		require.NoError(t, err)
		require.Less(t, time.Duration(begun.RefsUs)*time.Microsecond, members*cost.CatalogRow/2)
		return begun.View.Refs.Selected
	}
	require.ElementsMatch(t, []string{"o/r5", "o/r7:tags/v1", "o/rclosed:tags/v1"}, strings.Fields(h.namesIn(selected("x ref:v1 repo:o/r*"), h.Meta().Epoch)))
	defaults, err := wire.DecodeBitmap(selected("x ref:HEAD repo:o/r*"))
	require.NoError(t, err)
	require.EqualValues(t, members+1, defaults.GetCardinality())
}

func addWatchOf(user string, id int) *wire.Command {
	return &wire.Command{Kind: &wire.Command_AddWatch{AddWatch: &wire.Watch{Id: fmt.Sprint(id), User: user, Query: "x"}}}
}

func TestAPrincipalsListsAreKeptThoughAListWasMadeWhileTheyWereRead(t *testing.T) {
	h := withManyLists(t, 100)
	h.view(func(v *View) {
		h.write(&wire.Batch{}, setReaders("o/later", identity.SignedIn))
		v.lists.Naming(identity.SignedIn)
	})
	h.view(func(v *View) {
		require.EqualValues(t, 101, v.lists.Naming(identity.SignedIn).GetCardinality())
		require.Zero(t, v.rows.Reads())
	})
}
