//go:build integration

package api_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

var seeds = flag.Uint64("seeds", defaultSeeds(), "how many random histories to run on each layout")

// defaultSeeds keeps the package quick on a small machine.
func defaultSeeds() uint64 {
	if runtime.NumCPU() < 8 {
		return 1
	}
	return 2
}

// The same seeds run on every layout: how the index is divided must not change a complete answer.
func TestRandomHistoriesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for _, layout := range [][3]string{{"1", "1", "1"}, {"5", "2", "1"}, {"64", "3", "2"}, {"300", "2", "1"}} {
		t.Run(layout[0]+" shards", func(t *testing.T) {
			t.Parallel()
			cluster := harness.Up(t, "--shards", layout[0], "--nodes", layout[1], "--replicas", layout[2],
				"--checkpoint-every", "1s", "--restart-after", "100ms")
			require.NoError(t, cluster.Admin.Spread(t.Context(), "seed/copies", spreadContents...))
			for seed := range *seeds {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					h := newHistory(newWorld(t, cluster), seed)
					for round := range 12 {
						h.write(12)
						if round%5 == 4 {
							h.restartShardProcess()
						}
						h.compare(30)
					}
					h.removeAll()
				})
			}
		})
	}
}

// history makes random writes, one at a time, to both a cluster and a model of it.
type history struct {
	*world
	oracle.Generator
	names    []string // that a repository may have
	repos    map[string]*modelRepo
	teams    map[string][]string
	callers  map[string]*contract.Client
	contents []string // all that were ever pushed, so that they are shared and come back
	texts    map[string]*oracle.Text
}

type modelRepo struct {
	contract.Settings
	commit string
	tree   files
}

// spreadContents are on every shard, as the empty file is.
var spreadContents = []string{"parse\x00binary", oracle.NewGenerator(0, 0).Content(6, "// spread")}

var users = []string{"ann", "bob", "cy"}

func newHistory(w *world, seed uint64) *history {
	w.Logf("seed %d", seed)
	h := &history{
		world: w, Generator: oracle.NewGenerator(seed, 0), repos: map[string]*modelRepo{}, teams: map[string][]string{},
		callers: map[string]*contract.Client{"admin": w.admin, "": w.admin.As("")}, texts: map[string]*oracle.Text{},
		contents: append([]string{""}, spreadContents...),
		names:    strings.Fields(w.expand("@/a @/b @/Mixed-Case @/d @-two/a @-two/e @-two/f")),
	}
	for _, user := range users {
		h.callers[user] = w.signIn(user)
	}
	return h
}

func (h *history) someOf(choices ...string) []string {
	return slices.DeleteFunc(slices.Clone(choices), func(string) bool { return !h.OneIn(3) })
}

func (h *history) write(steps int) {
	for range steps {
		name, other := oracle.Pick(h.Generator, h.names...), oracle.Pick(h.Generator, h.names...)
		repo := h.repos[name]
		switch step := h.IntN(20); {
		case step < 4:
			h.putSettings(name)
		case step < 6:
			team := h.name(oracle.Pick(h.Generator, "red", "blue"))
			h.teams[team] = h.someOf(users...)
			require.NoError(h, h.admin.PutTeam(h.Context(), team, h.teams[team]...))
		case step == 6 && repo != nil:
			require.NoError(h, h.admin.DeleteRepo(h.Context(), name))
			delete(h.repos, name)
		case step < 9 && repo != nil && h.repos[other] == nil:
			require.NoError(h, h.admin.PatchRepo(h.Context(), name, contract.Patch{"name": other}))
			h.repos[other] = repo
			delete(h.repos, name)
		default:
			h.pushFiles(name)
		}
	}
}

func (h *history) ensure(name string) *modelRepo {
	if h.repos[name] == nil {
		h.repos[name] = &modelRepo{tree: files{}}
	}
	return h.repos[name]
}

func (h *history) putSettings(name string) {
	repo := h.ensure(name)
	repo.Settings = contract.Settings{
		Public: h.OneIn(3), Fork: h.OneIn(3), Archived: h.OneIn(3), Stars: oracle.Pick(h.Generator, 0, 30, 9000),
		Readers: h.someOf("user:ann", "user:bob", "user:cy", "team:"+h.name("red"), "team:"+h.name("blue")), Topics: h.someOf(oracle.Topics...),
	}
	require.NoError(h, h.admin.PutRepo(h.Context(), name, repo.Settings))
}

func (h *history) pushFiles(name string) {
	repo := h.ensure(name)
	push := contract.Push{Repo: name, Commit: unique("commit"), Base: new(repo.commit), Full: h.OneIn(8)}
	if push.Full {
		clear(repo.tree)
	}
	given := map[string]bool{}
	for range 1 + h.IntN(20) {
		file := contract.File{Path: h.Path(), Delete: !push.Full && h.OneIn(4)}
		if given[file.Path] {
			continue
		}
		given[file.Path] = true
		delete(repo.tree, file.Path)
		if !file.Delete {
			file.Content = h.content()
			repo.tree[file.Path] = file.Content
		}
		push.Files = append(push.Files, file)
	}
	require.NoError(h, h.tryPush(push))
	repo.commit = push.Commit
}

func (h *history) content() string {
	if h.OneIn(8) {
		return oracle.Pick(h.Generator, h.contents[:1+len(spreadContents)]...)
	}
	if h.OneIn(2) {
		return oracle.Pick(h.Generator, h.contents...)
	}
	size := 6
	if h.OneIn(30) {
		size = 1500 // several index blocks
	}
	h.contents = append(h.contents, h.Content(size, fmt.Sprint("// ", len(h.contents))))
	return h.contents[len(h.contents)-1]
}

func (h *history) restartShardProcess() {
	process := h.cluster.Processes("shard")[0]
	if h.OneIn(2) {
		process.Wipe(h)
	} else {
		process.Kill(h)
	}
	h.cluster.AwaitRestart(process)
}

func (h *history) removeAll() {
	for name := range h.repos {
		require.NoError(h, h.admin.DeleteRepo(h.Context(), name))
	}
}

func (h *history) canRead(user string, repo *modelRepo) bool {
	return user == "admin" || repo.Public || slices.ContainsFunc(repo.Readers, func(reader string) bool {
		team, isTeam := strings.CutPrefix(reader, "team:")
		return reader == "user:"+user || isTeam && slices.Contains(h.teams[team], user)
	})
}

// compare waits for the writes so far, then checks every file once, and random queries.
func (h *history) compare(queries int) {
	for name, repo := range h.repos {
		h.awaitIndexed(name, repo.commit)
	}
	h.awaitShards()
	h.agree("admin", oracle.Query{Root: oracle.Or(oracle.Term(oracle.OpOrg, h.owner), oracle.Term(oracle.OpOrg, h.owner+"-two"))})
	for range queries {
		h.agree(oracle.Pick(h.Generator, slices.Sorted(maps.Keys(h.callers))...), h.Query(h.IntN(4), h.names))
	}
	for range queries / 2 {
		query := h.Query(h.IntN(2), h.names)
		query.Root = oracle.Pick(h.Generator, oracle.And, oracle.And, oracle.Or)(h.GroupTerms(h.names), query.Root)
		h.agree(oracle.Pick(h.Generator, slices.Sorted(maps.Keys(h.callers))...), query)
	}
	for range queries / 3 {
		if lines := oracle.Decode(oracle.Pick(h.Generator, h.contents...)).Lines; len(lines) > 0 {
			if line := oracle.Pick(h.Generator, lines...); line != "" {
				h.agree("admin", oracle.Query{Root: h.Excerpt(line, 1)})
			}
		}
	}
}

func (h *history) agree(user string, query oracle.Query) {
	matcher, err := oracle.Compile(query)
	require.NoError(h, err)
	want := answer{}
	for name, repo := range h.repos {
		for path, content := range repo.tree {
			if h.texts[content] == nil {
				h.texts[content] = oracle.Decode(content)
			}
			doc := oracle.Doc{Repo: name, Path: path, Fork: repo.Fork, Archived: repo.Archived, Topics: strings.Join(repo.Topics, " "), Text: h.texts[content]}
			if h.canRead(user, repo) && matcher.Matches(doc) {
				want[place{name, repo.commit, path}] = match{contract.BlobID(content), matcher.At(doc).Lines(doc.Text)}
			}
		}
	}
	h.as(h.callers[user]).agreesWith(want, query.String(), oracle.Pick(h.Generator, 7, 50, 1000))
}
