package shard

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var histories = flag.Uint64("histories", 12, "how many random histories to check")

func TestRandomHistoriesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	count, moves := tier.Size(*histories, 3), tier.Size(150, 40)
	for _, seed := range seeds(count) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range moves {
				h.act()
			}
			h.finish()
		})
	}
}

// From unusualSeed on, histories also have long paths, and repositories that are opening or withheld.
// From refSeed on, they have branches and tags, and every other one is unusual.
// From usesSeed on, a third of their terms are uses:.
// From dateSeed on, files have dates instead, which queries test and sort by.
const unusualSeed, refSeed, usesSeed, dateSeed = 1000, 2001, 3000, 4000

// seeds returns so many ordinary ones, and a third as many of each other kind.
func seeds(count uint64) (all []uint64) {
	for seed := range count {
		all = append(all, seed)
	}
	for seed := range count / 3 {
		all = append(all, unusualSeed+seed, refSeed+seed, usesSeed+seed, dateSeed+seed)
	}
	return all
}

// history makes random moves in a world.
type history struct {
	*world
	*rand.Rand
	repos       []uint32
	lastRepo    uint32
	publicOneIn int
	unusual     bool
	hasRefs     bool
	asksUses    bool
	hasDates    bool
	pool        []string // contents to use again
	// pending holds the accepted pushes in order; unstaged, their ops that shards haven't had.
	pending  []*testPush
	unstaged map[*testPush][]*wire.Op
	// reuseEpochs holds the epoch at which a push was told that the cluster has its unsent blobs.
	reuseEpochs map[*testPush]uint64
}

func newHistory(t testing.TB, seed uint64) *history {
	on := disk.Local()
	if seed%2 == 1 {
		on = smallCache()
	}
	h := &history{
		world: newWorldOn(t, on, []int{1, 2, 5}[seed%3]), Rand: rand.New(rand.NewPCG(seed, 0)), publicOneIn: []int{2, 2, 2, 30}[seed%4],
		pool: []string{"", "alpha crowd\n", "a\x00binary alpha"}, unstaged: map[*testPush][]*wire.Op{}, reuseEpochs: map[*testPush]uint64{},
	}
	h.attributes, h.unusual = h.someAttributes, seed >= unusualSeed
	if seed >= refSeed {
		h.hasRefs, h.unusual = true, seed%2 == 0
	}
	h.asksUses, h.hasDates = seed >= usesSeed && seed < dateSeed, seed >= dateSeed
	if h.hasDates {
		h.date = h.someDate
	}
	return h
}

// someDate is one of a few, so that many files share each. One is unknown.
func (h *history) someDate() date.Date { return date.Date(h.IntN(8) * 24 * 3600) }

func (h *history) someAttributes() linguist.Attributes {
	if h.IntN(4) != 0 {
		return 0
	}
	return linguist.PackAttributes(pick(h.Rand,
		api.Attributes{Vendored: new(false)}, api.Attributes{Generated: new(true)}, api.Attributes{Test: new(true), Language: "python"}))
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

var vocabulary = strings.Fields("alpha beta gamma delta Omega util vendor main crowd café x")

func (h *history) content() string {
	if h.IntN(2) == 0 {
		return h.pool[h.IntN(1+h.IntN(len(h.pool)))]
	}
	var b strings.Builder
	for range pick(h.Rand, 1, 1, 2, 3, 5, 8, 300) {
		word := h.inSomeCase(pick(h.Rand, vocabulary[:1+h.IntN(len(vocabulary))]...))
		use := pick(h.Rand, "%s", "%s", "%s", "%s", "pre%s", "%s_post", "func %s() {} //", "def %s(): #",
			"%s beta", "func %sBeta() {} //", "const %s_beta = 1 //", "const %s = 1 //", "func (Gamma) %s() {} //")
		fmt.Fprintf(&b, use+" rare%d%s", word, h.IntN(3000), pick(h.Rand, "\n", "\n", "\r\n", " \xff\n"))
	}
	h.pool = append(h.pool, b.String())
	return b.String()
}

func (h *history) inSomeCase(word string) string {
	return pick(h.Rand, word, word, word, strings.ToUpper(word), strings.ToUpper(word[:1])+word[1:])
}

func (h *history) path() string {
	var folders string
	if h.unusual {
		folders = strings.Repeat("deep/", pick(h.Rand, 0, 0, 49, 50, 60, 800))
	}
	return folders + pick(h.Rand, "", "src/", "vendor/", "docs/", "d\xe9/", fmt.Sprintf("pkg%d/", h.IntN(40))) +
		h.inSomeCase(pick(h.Rand, vocabulary...)) + pick(h.Rand, "", "", "", "", "-beta") + pick(h.Rand, ".go", "_test.go", ".py", ".md", ".min.js", ".GO", ".j\u017f", ".go/x")
}

func (h *history) newWord() uint32 {
	w := access.Private(1 + h.Uint32N(5))
	if h.IntN(h.publicOneIn) == 0 {
		w = access.Public(1+h.Uint32N(3), pick[uint32](h.Rand, 0, 0, 5, 10, 100, 1000, 50_000))
	}
	if h.unusual && h.IntN(4) == 0 {
		w = access.Opening(1 + h.Uint32N(5))
	}
	return uint32(w.With(h.IntN(4) == 0, h.IntN(6) == 0))
}

func (h *history) act() {
	shard := h.IntN(len(h.shards))
	switch h.IntN(20) {
	case 0, 1, 2, 3, 4, 5:
		h.step()
	case 6, 7:
		if len(h.pending) > 0 {
			p := pick(h.Rand, h.pending...)
			h.stageSome(p, h.IntN(len(h.unstaged[p])+1))
		}
	case 8, 9, 10:
		h.clock.Add(int64(pick(h.Rand, 0, time.Second, time.Hour)))
		_, err := h.shards[shard].Maintain(h.t.Context())
		require.NoError(h.t, err)
	case 11:
		h.restart(shard)
	case 12:
		h.checkDigests()
	default:
		h.ask()
	}
}

// step logs an entry with any mix of accepted pushes, access changes and published pushes.
func (h *history) step() {
	u := new(wire.Update)
	change := func(repo, word uint32) { u.Access = append(u.Access, &wire.AccessChange{Repo: repo, Word: word}) }
	for range pick(h.Rand, 0, 1, 1, 2, 3, 12) {
		if len(h.repos) == 0 || h.IntN(3) == 0 {
			id := h.newID()
			h.repos = append(h.repos, id)
			change(id, h.newWord())
		}
		u.Accepted = append(u.Accepted, h.accept(pick(h.Rand, h.repos...)))
	}
	for len(h.repos) > 0 && h.IntN(2) == 0 {
		repo := pick(h.Rand, h.repos...)
		change(repo, h.newWord())
		if h.IntN(6) == 0 {
			change(repo, 0)
			h.repos = slices.DeleteFunc(h.repos, func(r uint32) bool { return r == repo })
			h.pending = slices.DeleteFunc(h.pending, func(p *testPush) bool { return p.Repo == repo })
		}
	}
	held := map[uint32]bool{}
	h.pending = slices.DeleteFunc(h.pending, func(p *testPush) bool {
		held[p.Repo] = held[p.Repo] || h.IntN(3) == 0 || slices.Contains(h.refilingAt(h.epoch()), p.Repo)
		if !held[p.Repo] {
			h.stageSome(p, len(h.unstaged[p]))
			u.Published = append(u.Published, p.Seq)
		}
		return !held[p.Repo]
	})
	limit := h.epoch()
	for p, reuseEpoch := range h.reuseEpochs {
		if slices.Contains(h.pending, p) || slices.Contains(u.Published, p.Seq) {
			limit = min(limit, reuseEpoch)
		}
	}
	if h.IntN(4) == 0 && limit > h.horizon {
		h.horizon += h.Uint64N(limit - h.horizon + 1)
		for len(h.refilingAt(h.horizon)) > 0 {
			h.horizon--
		}
	}
	h.apply(u)
}

func (h *history) accept(repo uint32) *wire.Push {
	files := map[string]string{}
	for range pick(h.Rand, 1, 1, 2, 5, 30) {
		files[h.path()] = h.content()
	}
	for _, path := range slices.Sorted(maps.Keys(h.trees[repo])) {
		if h.hasDates && h.IntN(4) == 0 && !h.trees[repo][path].Oversized {
			files[path] = string(h.raw[blob.ID(h.trees[repo][path].Blob)])
		}
		if h.IntN(6) == 0 {
			files[path] = pick(h.Rand, deleted, deleted, deleted, h.content(), oversized, string(h.raw[blob.ID(h.trees[repo][path].Blob)]))
		}
	}
	if h.IntN(12) == 0 { // Crowds, with many paths.
		for range 100 {
			files[h.path()] = h.pool[h.IntN(2)]
		}
	}
	p := h.newPush(repo, files)
	if p.Seq%3 == 0 { // Its segments are kept apart.
		p.Bundles = []*wire.BundleRef{{}, {}}
	}
	if h.IntN(2) == 0 {
		h.reuseEpochs[p] = h.epoch()
		for _, at := range h.live(h.epoch()) {
			delete(p.sent, at.id)
		}
	}
	h.pending, h.unstaged[p] = append(h.pending, p), slices.Clone(p.ops)
	h.Shuffle(len(p.ops), func(i, j int) { h.unstaged[p][i], h.unstaged[p][j] = h.unstaged[p][j], h.unstaged[p][i] })
	return p.Push
}

func (h *history) stageSome(p *testPush, n int) {
	for range pick(h.Rand, 1, 1, 1, 2) {
		h.stage(p, h.unstaged[p][:n])
	}
	h.unstaged[p] = h.unstaged[p][n:]
}

// restart saves, restores from a checkpoint, or crashes back to the last save.
func (h *history) restart(shard int) {
	s, dir := h.shards[shard], h.shards[shard].Folder.dir.Name
	switch h.IntN(3) {
	case 0:
		h.checkpoint(s)
		return
	case 1:
		dir = h.checkpoint(s)
	}
	require.NoError(h.t, s.Close())
	h.shards[shard] = h.open(dir)
	h.catchUp(h.shards[shard], shard)
	var pending []uint64
	for _, p := range h.shards[shard].Pending() {
		pending = append(pending, p.Seq)
	}
	require.Len(h.t, pending, len(h.pending))
	require.NoError(h.t, h.shards[shard].Folder.Scrub(h.t.Context(), nil))
}

func (h *history) query(depth int) string {
	if depth > 0 && h.IntN(3) > 0 {
		a, b := h.query(depth-1), h.query(depth-1)
		return pick(h.Rand, a+" "+b, a+" "+b, "( "+a+" OR "+b+" )", "NOT ( "+a+" )", a+" NOT ( "+b+" )")
	}
	word := h.inSomeCase(pick(h.Rand, vocabulary[:1+h.IntN(len(vocabulary))]...))
	if h.asksUses && h.IntN(3) == 0 {
		return pick(h.Rand, "uses:"+word, "uses:"+word, "uses:"+word, "-uses:"+word, fmt.Sprint("uses:rare", h.IntN(3000)))
	}
	if h.hasDates && h.IntN(4) == 0 {
		return pick(h.Rand, "after:", "before:", "-after:") + (h.someDate() + 1).Time().Format(pick(h.Rand, time.DateOnly, time.RFC3339))
	}
	if h.IntN(3) == 0 {
		return pick(h.Rand, word, word, word+" case:yes", word+".go", `"func `+word+`("`, `/def\s+`+word+`/`, "symbol:"+word, "sym:/^(alp|bet)/",
			word+" beta", word+" beta", word+" Beta case:yes", "symbol:"+pick(h.Rand, "Gamma.", "gamma::", "src.", "src.alpha.")+word)
	}
	return pick(h.Rand, word, word, word, "content:"+word, fmt.Sprint("rare", h.IntN(300)), `/\w+ rare\d5$/`, `/\d\n`+word+`/`,
		"/"+word+"|omega/", "path:"+word, "path:*.go", "path:/^pkg1/", fmt.Sprint("repo:o/", h.Uint32N(h.lastRepo+2)), fmt.Sprint("org:", h.IntN(4)),
		pick(h.Rand, "topic:even", "repo:o/1*", "repo:o/{2,3,5}", "repo:p/*"),
		"lang:go", "lang:python", "path:*.{py,js}", `path:/\.md$/`, "path:**/src/*_test.go", "(lang:go OR path:*.md)", `/\b`+word+`\b/`, "is:vendored", "is:generated", "is:fork", "is:archived", "is:test", "is:binary", "is:lossy")
}

func (h *history) caller() access.Reader {
	return pick(h.Rand, admin, scan.Run{}, member(1+h.Uint32N(5)), member(1+h.Uint32N(5), 1+h.Uint32N(5))).Reader
}

// oldEpoch is any epoch that can still be searched.
func (h *history) oldEpoch() uint64 { return h.horizon + h.Uint64N(h.epoch()-h.horizon+1) }

func (h *history) ask() {
	req := &wire.SearchRequest{
		Limit: pick[uint32](h.Rand, 3, 20, 1000), Unranked: h.IntN(4) == 0, Inline: pick[uint32](h.Rand, 0, 20),
		BudgetUs: pick[uint64](h.Rand, 0, 0, 10),
	}
	req.Detail = &wire.Detail{MaxLines: pick[uint32](h.Rand, 0, 2, 50), MaxLocations: pick[uint32](h.Rand, 0, 1, 5, 500), Context: h.Uint32N(3)}
	if req.Unranked {
		req.Detail = &wire.Detail{MaxLines: 20, MaxLocations: pick[uint32](h.Rand, 7, 100), Unranked: true}
	}
	if h.IntN(5) == 0 {
		until := scan.RankOf(rank.Class(h.IntN(int(rank.Classes))), uint8(h.IntN(int(locations.Tiers))))
		req.Until = []byte{byte(until >> 8), byte(until), byte(h.Uint32())}
	}
	run := scan.Run{Reader: h.caller()}
	e := pick(h.Rand, h.epoch(), h.oldEpoch())
	a := pick(h.Rand, e, h.epoch())
	run.Ranker = run.Reader
	if a != e && h.IntN(2) == 0 {
		run.Ranker = h.caller()
	}
	req.View = view(h.onRefs(h.query(pick(h.Rand, 0, 1, 2, 2))), e, a)
	if h.hasDates && h.IntN(3) > 0 {
		req.View.Query += " sort:updated"
		if req.Until != nil && !req.Unranked {
			req.Until = append(binary.BigEndian.AppendUint32(nil, ^uint32(h.someDate())), byte(h.Uint32()))
		}
	}
	if a != e && (a+e)%3 == 0 {
		req.View.FirstPageEpoch, run.FirstPageReader = (e+a+1)/2, run.Reader
	}
	if h.unusual {
		req.View.Withheld = h.withheldFrom(run.Ranker, e)
		req.View.Opening = h.openingAt(e)
	}
	h.addRefilings(req.View, run.Ranker)
	h.check(req, run)
}

// withheldFrom returns each opening repository whose list a caller lacks, as the catalog does, and a few others.
func (h *history) withheldFrom(who access.Reader, epoch uint64) (repos []uint32) {
	for _, repo := range slices.Sorted(maps.Keys(h.words)) {
		word := h.filedWord(repo, epoch)
		if word.IsOpening() && !who.CanRead(access.Private(word.List())) || h.IntN(10) == 0 {
			repos = append(repos, repo)
		}
	}
	return repos
}

// openingAt gives each opening repository some stars, from none to the most that count.
func (h *history) openingAt(epoch uint64) (repos []*wire.OpeningRepo) {
	for _, repo := range slices.Sorted(maps.Keys(h.words)) {
		if h.filedWord(repo, epoch).IsOpening() {
			repos = append(repos, &wire.OpeningRepo{Id: repo, Stars: 1<<((uint64(repo)+epoch)%16) - 1})
		}
	}
	return repos
}

func (h *history) checkDigests() {
	epoch, n := h.oldEpoch(), uint32(len(h.shards))
	want, live := map[[2]uint32][2]uint64{}, map[blob.ID]bool{}
	for _, p := range h.live(epoch) {
		key := [2]uint32{p.id.Shard(n), p.repo}
		want[key] = [2]uint64{want[key][0] + 1, want[key][1] + blob.LocationHash(p.id, []byte(p.path))}
		live[p.id] = !p.oversized // The id of such a file stands for no content.
	}
	lookup := &wire.LookupRequest{Epoch: epoch, Text: true}
	for id := range h.contents {
		lookup.Wants = append(lookup.Wants, &wire.Want{Blob: id[:]})
	}
	got, found := map[[2]uint32][2]uint64{}, map[blob.ID]bool{}
	for _, s := range h.shards {
		digests, err := s.Digest(&wire.DigestRequest{Epoch: epoch, Last: math.MaxUint32})
		require.NoError(h.t, err)
		for _, d := range digests {
			got[[2]uint32{d.Shard, d.Repo}] = [2]uint64{d.Files, d.Sum}
		}
		blobs, err := s.Lookup(context.Background(), lookup, new(scan.TextReader))
		require.NoError(h.t, err)
		for _, b := range blobs {
			found[blob.ID(b.Blob)] = !b.Oversized
			content := h.contents[blob.ID(b.Blob)]
			require.True(h.t, string(content.Bytes) == string(b.Text) && content.Binary == b.Binary && content.Lossy == b.Lossy)
		}
	}
	require.Equal(h.t, want, got)
	require.Equal(h.t, live, found)
}

// finish checks that, given time, exactly the live blobs stay, in one segment a shard.
func (h *history) finish() {
	for len(h.pending) > 0 {
		h.step()
		for _, p := range slices.Clone(h.pending) {
			h.stageSome(p, len(h.unstaged[p]))
			h.apply(&wire.Update{Published: []uint64{p.Seq}})
		}
		h.pending = nil
	}
	h.expire()
	live := map[blob.ID]bool{}
	for _, p := range h.live(h.epoch()) {
		live[p.id] = true
	}
	var blobs, events int
	for _, s := range h.shards {
		h.settle(s)
		stats := s.Stats()
		require.False(h.t, stats.Merging)
		require.LessOrEqual(h.t, stats.Segments, 2)
		blobs += int(stats.Blobs)
		for _, r := range s.state.current.runs {
			events += r.Len()
		}
	}
	require.Len(h.t, live, blobs)
	require.Len(h.t, h.live(h.epoch()), events)
	for range 5 {
		h.ask()
	}
}
