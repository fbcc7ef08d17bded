package state

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func (h *history) namesIn(encoded []byte, epoch uint64) string {
	ids, err := wire.DecodeBitmap(encoded)
	require.NoError(h.t, err)
	var names []string
	h.view(func(v *View) {
		for id := range roaring.Values(ids) {
			names = append(names, strings.Replace(v.Repos.At(id, epoch).GetName(), "refs/", "", 1))
		}
	})
	slices.Sort(names)
	return strings.Join(names, " ")
}

// selected names what a query selects at a snapshot, without "refs/". A last "+" stands for other default branches.
func (h *history) selected(user, text string, snapshot uint64) string {
	return selectedIn(h, h.begin(user, text, snapshot).View)
}

func selectedIn(h *history, view *wire.View) string {
	names := h.namesIn(view.Refs.Selected, view.ContentEpoch)
	if view.Refs.OtherDefaults {
		names += " +"
	}
	return strings.TrimSpace(names)
}

func TestWhatRefTermsSelect(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, setPublic("o/plain"), setPublic("p/open"), setPublic("p/twice"), setReaders("p/secret", "user:bob"))
	h.index(&wire.Commit{Id: "c1", Branch: "main"}, "o/plain", "p/twice", "p/secret")
	h.index(&wire.Commit{Id: "c1", Branch: "dev"}, "p/open")
	h.index(&wire.Commit{Id: "c1"}, "p/open:refs/heads/v1", "p/twice:refs/heads/main", "p/secret:refs/tags/v1")
	for text, want := range map[string]string{
		"ref:v1":                                 "o/r:tags/v1 p/open:heads/v1",
		"ref:V1":                                 "",
		"branch:v1":                              "p/open:heads/v1",
		"ref:refs/tags/v1":                       "o/r:tags/v1",
		"ref:dev":                                "o/r:heads/dev p/open",
		"ref:main":                               "o/plain o/r p/twice:heads/main",
		"ref:m*":                                 "o/plain o/r p/twice:heads/main",
		"ref:HEAD":                               "+",
		"ref:HEAD repo:o/r":                      "o/r",
		"ref:* repo:o/r":                         "o/r o/r:heads/dev o/r:tags/v1",
		"ref:* org:o":                            "o/r o/r:heads/dev o/r:tags/v1 +",
		"ref:* repo:p/secret":                    "",
		"ref:v1 org:p":                           "p/open:heads/v1",
		"ref:v1 -org:p":                          "o/r:tags/v1",
		"ref:v1 -repo:o/r":                       "p/open:heads/v1",
		"ref:* -ref:HEAD org:o":                  "o/r:heads/dev o/r:tags/v1",
		"(ref:dev repo:o/r) OR (ref:main org:p)": "o/r:heads/dev p/twice:heads/main",
	} {
		require.Equal(t, want, h.selected("ann", text, 0), text)
	}
	for text, want := range map[string]string{"ref:v1 -org:o": "p/open:heads/v1 p/secret:tags/v1", "ref:main org:p": "p/secret p/twice:heads/main"} {
		begun, err := h.search(&wire.Credentials{Admin: true}, text, dawn)
		require.NoError(t, err)
		require.Equal(t, want, selectedIn(h, begun.View), text)
	}

	begun := h.begin("ann", "repo:o/r (ref:dev OR ref:gone OR ref:v1)", 0)
	require.Equal(t, "o/r o/r:heads/dev o/r:tags/v1", h.namesIn(begun.View.Refs.Terms[0].Ids, rows.Now))
	require.Equal(t, "o/r:heads/dev", h.namesIn(begun.View.Refs.Terms[1].Ids, rows.Now))
	require.Equal(t, []uint32{2}, begun.Absent)
	require.Equal(t, []string{dev, v1}, []string{begun.Named[0].Name, begun.Named[1].Name})
	require.Len(t, begun.Named, 2)
	require.Equal(t, []uint32{0}, begun.Shards)
	require.Nil(t, h.begin("ann", "repo:o/r", 0).View.Refs)

	// Shards try the terms on every other default branch, so they must know those that a name rules out.
	excluding := h.begin("ann", "ref:* -ref:main org:o", 0).View
	require.Equal(t, "o/r:heads/dev o/r:tags/v1 +", selectedIn(h, excluding))
	require.Equal(t, "o/plain o/r", h.namesIn(excluding.Refs.Terms[1].Ids, rows.Now))
}

func TestRefTermsMeanTheSameOnEveryPage(t *testing.T) {
	h := withRefs(t)
	first := h.Meta().Epoch
	for _, change := range []func(){
		func() { h.write(&wire.Batch{}, deleteName(dev)) },
		func() { h.index(&wire.Commit{Id: "c1"}, dev, "o/r:refs/tags/v2") },
		func() { h.index(&wire.Commit{Id: "c2", Branch: "trunk"}, "o/r") },
		func() { h.write(&wire.Batch{}, setPublic("o/r")) },
		func() { h.write(&wire.Batch{}, setReaders("o/r")) },
		func() { h.write(&wire.Batch{}, deleteName("o/r")) },
	} {
		change()
		for _, scope := range []string{"", "org:o", "repo:o/r"} {
			require.Equal(t, "o/r o/r:heads/dev o/r:tags/v1", h.selected("ann", scope+" ref:{main,dev,v*}", first))
			require.Empty(t, h.selected("ann", scope+" ref:trunk", first))
			require.Empty(t, h.selected("bob", scope+" ref:{main,dev,v*}", first))
		}
	}
	require.Empty(t, h.begin("ann", "repo:o/r ref:*", first).Named)
}

// A hint would tell a former reader which names a repository's branches have.
func TestALostRepositorysRefsLookAbsentAtAnOldSnapshot(t *testing.T) {
	h := withRefs(t)
	first := h.Meta().Epoch
	require.Empty(t, h.begin("ann", "ref:dev OR ref:main", first).Absent)
	h.write(&wire.Batch{}, setReaders("o/r"))
	for _, scope := range []string{"", "org:o", "repo:o/r"} {
		want := h.begin("ann", "ref:nowhere "+scope, first).Absent
		for _, guess := range []string{"ref:dev ", "ref:v* ", "ref:main "} {
			require.Equal(t, want, h.begin("ann", guess+scope, first).Absent, guess+scope)
		}
	}
}

func TestLagAndDamageAreOnlyOfWhatIsSelected(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, setPublic("o/first"))
	before := h.Meta().Epoch
	h.write(&wire.Batch{}, h.prepare("o/r", &wire.Commit{Id: "c2", Branch: "trunk"}), h.prepare("o/first", &wire.Commit{Id: "c1", Branch: "trunk"}))
	h.pushPending(dev, "c2")
	h.pushPending("o/first:refs/heads/new", "c1")
	h.write(&wire.Batch{LostPushes: []*wire.LostPush{{Seq: 3, Repo: h.repo(v1).Id}}})
	report := func(user, text string) string {
		begun, err := h.search(&wire.Credentials{User: user}, text, dawn.Add(time.Minute))
		require.NoError(t, err)
		names := begun.Damaged
		for _, behind := range begun.Lag.Behind {
			names = append(names, behind.Repo)
		}
		if len(begun.Damaged) > 0 {
			require.True(t, damagedIn(t, begun.View).Contains(h.repo(v1).Id), text)
		}
		slices.Sort(names)
		return strings.Join(names, " ")
	}
	for text, want := range map[string]string{
		"needle": "o/first o/r", "ref:HEAD": "o/first o/r", "ref:trunk": "o/first o/r", "ref:main": "o/r", "ref:trunk repo:o/r": "o/r",
		"ref:dev": dev, "ref:v1": v1, "ref:v1 repo:o/r": v1, "ref:v1 org:o": v1, "ref:v1 org:p": "", "ref:new": "o/first:refs/heads/new",
		"ref:* repo:o/r": "o/r " + dev + " " + v1,
	} {
		require.Equal(t, want, report("ann", text), text)
	}
	require.Equal(t, "o/first o/first:refs/heads/new", report("bob", "ref:*"))

	older := h.begin("ann", "repo:o/first ref:new", before)
	require.Empty(t, older.Absent, "it is on its way")
	require.Equal(t, "o/first:refs/heads/new", older.Named[0].Name)
	require.Empty(t, older.View.Refs.Selected)
}

func TestADefaultBranchIsBehindThoughItsNextNameIsLeftOut(t *testing.T) {
	h := withRefs(t)
	h.write(&wire.Batch{}, setPublic("o/plain"))
	h.index(&wire.Commit{Id: "c1", Branch: "main"}, "o/plain")
	h.write(&wire.Batch{}, h.prepare("o/plain", &wire.Commit{Id: "c2", Branch: "trunk"}))
	begun, err := h.search(&wire.Credentials{User: "ann"}, "ref:* -ref:trunk", dawn.Add(time.Minute))
	require.NoError(t, err)
	require.Len(t, begun.Lag.Behind, 1)
}

func TestADefaultBranchThatIsLeftOutByItsNameIsNeverReportedAsBehind(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setPublic("o/r"), setPublic("o/plain"), setPublic("o/deleted"))
	h.index(&wire.Commit{Id: "c1"}, dev)
	var pushes []uint64
	for _, name := range []string{"o/r", "o/plain", "o/deleted"} {
		h.write(&wire.Batch{}, h.prepare(name, &wire.Commit{Id: "c1", Branch: "main"}))
		pushes = append(pushes, h.Meta().LastPush)
	}
	snapshot := h.Meta().Epoch
	requireLags := func() {
		for text, want := range map[string]uint32{"ref:* -ref:main": 0, "ref:main": 3, "ref:*": 3} {
			q, err := query.Parse(text)
			require.NoError(t, err)
			h.view(func(v *View) {
				begun, err := v.Search.Begin(&wire.BeginRequest{Snapshot: snapshot}, q, dawn.Add(time.Minute))
				require.NoError(t, err)
				require.Equal(t, want, begun.Lag.Repos, text)
			})
		}
	}
	requireLags()
	h.write(&wire.Batch{Publish: pushes[:2]})
	requireLags()
	h.writeUnseen("deletion", deleteName("o/deleted"))
	requireLags()
}

func addTagged(h *history, owner string, repos, tags int, settings func(name string) *wire.Command) {
	for i := range repos {
		name := fmt.Sprint(owner, "/", i)
		h.write(&wire.Batch{}, settings(name))
		h.index(&wire.Commit{Id: "c1", Branch: "main"}, name)
		h.index(&wire.Commit{Id: "c1"}, tagNames(name, tags)...)
	}
}

func TestUnreadableRefsChangeNoAnswerAndNoCharge(t *testing.T) {
	tier.Integration(t)
	h := withRefs(t)
	answers := func() (all []string) {
		for _, text := range []string{
			"ref:*", "ref:t1", "ref:main", "ref:* org:o", "ref:t1 (org:hidden OR org:none)", "ref:t1 -org:hidden", "ref:t1 repo:o/1",
			"ref:HEAD org:none -org:hidden", "ref:* org:none org:hidden",
		} {
			begun := h.begin("ann", text, 0)
			all = append(all, fmt.Sprint(text, begun.View.Refs, begun.RefsUs, begun.Absent, begun.Named, begun.Scoped, begun.Shards))
		}
		return all
	}
	before, rowsBefore := answers(), rowsOfASearch(h, "ann", "ref:*")
	onlyBobs := func(name string) *wire.Command { return setReaders(name, "user:bob") }
	addTagged(h, "o", api.MaxRefsInScope/250, 250, onlyBobs)
	addTagged(h, "hidden", 1, 2, onlyBobs)
	require.Equal(t, before, answers())
	// Nor do they take time, since their rows aren't read.
	require.Equal(t, rowsBefore, rowsOfASearch(h, "ann", "ref:*"))

	for text, isRefused := range map[string]bool{"ref:t*": true, "ref:t1": false, "ref:t1 org:o": false, "ref:* -org:hidden": false, "ref:* repo:o/1": false, "ref:HEAD": false} {
		_, err := h.search(&wire.Credentials{User: "bob"}, text, dawn)
		require.Equal(t, isRefused, api.HasCode(err, api.CodeTooManyRefs), "%s: %v", text, err)
	}
}

// countingReader adds up the rows that are asked for by key, and those in each range that is opened.
type countingReader struct {
	pebble.Reader
	rows int
}

func (r *countingReader) Get(k []byte) ([]byte, io.Closer, error) {
	r.rows++
	return r.Reader.Get(k)
}

func (r *countingReader) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	for range new(rows.NewReader(r.Reader)).Between(o.LowerBound, o.UpperBound) {
		r.rows++
	}
	return r.Reader.NewIter(o)
}

// rowsOfASearch returns what a countingReader counts for a first page.
func rowsOfASearch(h *history, user, text string) int {
	q, err := query.Parse(text)
	require.NoError(h.t, err)
	reader := &countingReader{}
	h.view(func(v *View) {
		reader.Reader, v.rows = v.edition.rows, rows.NewReader(reader)
		_, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: user}}, q, dawn)
		require.NoError(h.t, err)
	})
	return reader.rows
}

func TestRefsThatWereDeletedBeforeAGrantCostItsReaderNothing(t *testing.T) {
	workAfter := func(deleted int) (work []string) {
		h := withRefs(t)
		for _, name := range tagNames("o/r", deleted) {
			h.index(&wire.Commit{Id: "c1"}, name)
			h.write(&wire.Batch{}, deleteName(name))
			require.Equal(t, api.CodeNotFound, h.refusal(deleteName(name+"-absent")))
		}
		h.write(&wire.Batch{}, setReaders("o/r", "user:bob"))
		for _, text := range []string{"ref:*", "repo:o/r ref:t1"} {
			q, err := query.Parse(text)
			require.NoError(t, err)
			h.view(func(v *View) {
				reader := &countingReader{Reader: v.edition.rows}
				v.rows = rows.NewReader(reader)
				begun, err := v.Search.Begin(&wire.BeginRequest{Credentials: &wire.Credentials{User: "bob"}}, q, dawn)
				require.NoError(t, err)
				require.Len(t, v.Repos.RefsOf(v.Repos.ID("o/r")), 2)
				work = append(work, fmt.Sprintf("%s: %d rows, %d µs", text, reader.rows, begun.RefsUs))
			})
		}
		return work
	}
	require.Equal(t, workAfter(0), workAfter(50))
}

func TestASmallOwnersRefsAndDefaultBranchesAreLookedForOnlyOnTheirShards(t *testing.T) {
	h := openAt(t, t.TempDir())
	h.write(&wire.Batch{Cluster: &wire.Cluster{Id: "example", Shards: 8, Replicas: 1}})
	h.write(&wire.Batch{}, setPublic("o/r"), setPublic("o/plain"), setReaders("o/secret", "user:bob"), setPublic("p/r"))
	for shard, name := range []string{"o/r", "o/plain", v1, "o/secret", "o/secret:refs/tags/v1", "p/r", "p/r:refs/tags/v1"} {
		push := h.prepare(name, &wire.Commit{Id: "c1"})
		push.GetAccept().Shards = wire.EncodeBitmap(roaring.BitmapOf(uint32(shard)))
		h.write(&wire.Batch{Publish: []uint64{h.Meta().LastPush + 1}}, push)
	}
	for text, want := range map[string][]uint32{
		"org:o ref:*": {0, 1, 2}, "org:o ref:HEAD": {0, 1}, "(org:o ref:HEAD) OR ref:v1": {0, 1, 2, 6}, "ref:*": nil, "-org:o ref:*": nil,
	} {
		begun := h.begin("ann", text, 0)
		require.Equal(t, want, begun.Shards, text)
		require.Equal(t, want != nil, begun.Scoped, text)
	}
}

func TestMoreRepositoriesWithoutRefsCostARefSearchNothing(t *testing.T) {
	h := withRefs(t)
	chargeBeside := func(repos int) uint64 {
		var names []string
		var settings []*wire.Command
		for i := range repos {
			names = append(names, fmt.Sprint("p/", i))
			settings = append(settings, setPublic(names[i]))
		}
		h.write(&wire.Batch{}, settings...)
		h.index(&wire.Commit{Id: fmt.Sprint(repos), Branch: "main"}, names...)
		return h.begin("ann", "ref:v1", 0).RefsUs
	}
	require.Equal(t, chargeBeside(50), chargeBeside(1000))
}

// BenchmarkBeginWithRefs also reports what each Begin is charged.
func BenchmarkBeginWithRefs(b *testing.B) {
	h := newHistory(b)
	addTagged(h, "o", api.MaxRefsInScope/api.MaxRefs, api.MaxRefs, setPublic)
	addTagged(h, "p", 5000, 0, func(name string) *wire.Command { return setReaders(name, "user:wide", "user:"+name) })
	require.NoError(b, h.db.Flush())
	for _, c := range [][2]string{
		{"ann", "needle"}, {"ann", "repo:o/1"}, {"ann", "repo:o/1 ref:t7"}, {"ann", "repo:o/1 ref:*"}, {"ann", "ref:t7"}, {"ann", "ref:t*"},
		{"wide", "org:p ref:t7"}, {"wide", "org:p ref:main"},
	} {
		b.Run(c[0]+"/"+c[1], func(b *testing.B) {
			var begun *wire.BeginResponse
			for b.Loop() {
				begun = h.begin(c[0], c[1], 0)
			}
			b.ReportMetric(float64(begun.RefsUs), "charged-µs")
		})
	}
}

func BenchmarkChangeOfAccessWithRefs(b *testing.B) {
	h := newHistory(b)
	addTagged(h, "o", 1, api.MaxRefs, setPublic)
	for i := 0; b.Loop(); i++ {
		h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch}, setReaders("o/0", fmt.Sprint("user:", i)))
	}
}

func TestADefaultBranchWithNoNameIsToldOfPastManyOthers(t *testing.T) {
	h := withRefs(t)
	for i := range 2000 {
		name := fmt.Sprint("many/r", i)
		h.write(&wire.Batch{}, setPublic(name))
		h.index(&wire.Commit{Id: "c1", Branch: "main"}, name)
	}
	require.False(t, h.begin("ann", "org:many branch:main", 0).ManyOtherBranches)
	h.write(&wire.Batch{}, setPublic("many/unnamed"))
	h.index(&wire.Commit{Id: "c1"}, "many/unnamed")
	require.Equal(t, "many/unnamed", h.begin("ann", "org:many branch:main", 0).UnnamedBranch)
	require.True(t, h.begin("ann", "org:many branch:master", 0).ManyOtherBranches)
	require.False(t, h.begin("ann", "org:many (branch:master OR ref:HEAD)", 0).ManyOtherBranches)
}
