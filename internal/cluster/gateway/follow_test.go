package gateway

import (
	"context"
	"fmt"
	"math/bits"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// callsMain has cli.Main at line 6, offset 5, and a call of a method that nothing explains at line 7, offset 11.
const callsMain = "package main\n\nimport \"example.com/o/r/cli\"\n\nfunc Main() {\n\tcli.Main()\n\tunknown().Run()\n}\n"

const (
	onMain = "GET definitions?path=main.go&line=6&offset=5&timeout_ms=10000&repo="
	onRun  = "GET definitions?path=main.go&line=7&offset=11&timeout_ms=10000&repo="
)

// pushTexts makes a repository or a ref hold these files, given as path, text.
func (c *cluster) pushTexts(repo, commit string, files ...string) {
	c.Helper()
	var lines []string
	for file := range slices.Chunk(files, 2) {
		line, _ := json.Marshal(api.PushLine{Path: file[0], Content: &file[1]})
		lines = append(lines, string(line))
	}
	c.pushAs(root, api.PushHeader{Repo: repo, Commit: commit, Full: true}, lines...)
}

func (c *cluster) click(token, line string) api.DefinitionList {
	c.Helper()
	list := as[api.DefinitionList](c, c.ok(token, line, ""))
	list.Stats = api.Stats{}
	return list
}

func placesOf(list api.DefinitionList) (places []string) {
	for _, d := range list.Definitions {
		places = append(places, fmt.Sprintf("%s@%s/%s:%d", d.Repo, d.Commit, d.Path, d.Line))
	}
	return places
}

// watchedShards lets a test count the shards that are searched, and leave a shard out.
type watchedShards struct {
	fanout.Shards
	// searched has a bit for each shard.
	searched atomic.Uint64
	down     atomic.Pointer[uint32]
}

func (w *watchedShards) install(cfg *Config) {
	s := cfg.Searcher.(*searcher.Searcher)
	w.Shards, s.Shards = s.Shards, w
}

func (w *watchedShards) isDown(shard uint32) bool {
	down := w.down.Load()
	return down != nil && *down == shard
}

func (w *watchedShards) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	for _, shard := range req.Shards {
		w.searched.Or(1 << shard)
	}
	req = proto.CloneOf(req)
	req.Shards = slices.DeleteFunc(req.Shards, w.isDown)
	return w.Shards.Search(ctx, req, patience)
}

func (w *watchedShards) Lookup(ctx context.Context, req *wire.LookupRequest, patience fanout.Patience) (*wire.LookupResponse, fanout.Verdict) {
	req = proto.CloneOf(req)
	req.Wants = slices.DeleteFunc(req.Wants, func(want *wire.Want) bool { return w.isDown(want.Shard) })
	return w.Shards.Lookup(ctx, req, patience)
}

func startFollowing(t *testing.T, changes ...func(*Config)) (c audited, shards *watchedShards, token string) {
	t.Parallel()
	shards = new(watchedShards)
	c = startAudited(t, slices.Insert(changes, 0, shards.install)...)
	c.pushTexts("o/r", "c2", "main.go", callsMain, "cli/cli.go", "package cli\n\nfunc Main() {}\n")
	return c, shards, c.token("u1")
}

func TestAClickOnABranchOrAnOlderCommitIsAnsweredFromThatCommit(t *testing.T) {
	c, _, token := startFollowing(t)
	old := c.click(token, onMain+"o/r")
	require.Equal(t, []api.Definition{{Location: api.Location{Repo: "o/r", Commit: "c2", Path: "cli/cli.go"}, Line: 3, Text: "func Main() {}"}}, old.Definitions)
	require.Equal(t, []any{"Main", true, false}, []any{old.Name, old.Sure, old.Partial})

	c.pushTexts("o/r", "c3", "main.go", callsMain, "cli/cli.go", "package cli\n\ntype T int\n\nfunc (T) Run() {\n}\nfunc Main() {}\n")
	c.pushTexts(dev, "d1", "main.go", callsMain, "cli/moved.go", "package cli\nfunc Main() {}\n")
	require.Equal(t, []string{"o/r@c3/cli/cli.go:7"}, placesOf(c.click(token, onMain+"o/r")))
	require.Equal(t, old.Definitions, c.click(token, onMain+"o/r&snapshot="+old.Snapshot).Definitions)
	onBranch := c.click(token, onMain+dev)
	require.Equal(t, []string{dev + "@d1/cli/moved.go:2"}, placesOf(onBranch))
	require.Equal(t, "refs/heads/dev", onBranch.Definitions[0].Ref)
	require.Equal(t, []string{"o/r@c3/cli/cli.go:5"}, placesOf(c.click(token, onRun+"o/r")))
	require.Empty(t, c.click(token, onRun+dev).Definitions, "only the default branch has it")

	outline := func(params string) api.Outline {
		return as[api.Outline](c.cluster, c.ok(token, "GET outline?"+params, ""))
	}
	require.Equal(t, []api.Symbol{
		{Name: "T", Kind: "type", Line: 3, EndLine: 3},
		{Name: "Run", Kind: "function", Parent: "T", Line: 5, EndLine: 6},
		{Name: "Main", Kind: "function", Line: 7, EndLine: 7},
	}, outline("repo=o/r&path=cli/cli.go").Symbols)
	want := api.Outline{Symbols: []api.Symbol{{Name: "Main", Kind: "function", Line: 3, EndLine: 3}}, Language: "Go", Commit: "c2", Snapshot: old.Snapshot}
	require.Equal(t, want, outline("repo=o/r&path=cli/cli.go&snapshot="+old.Snapshot))
	require.Equal(t, "d1", outline("repo="+dev+"&path=cli/moved.go").Commit)
}

// heldClicks calls before once a click's file has been found in its tree, and before the click's other parts.
type heldClicks struct {
	Searcher
	before atomic.Pointer[func()]
}

func (s *heldClicks) Definitions(ctx context.Context, who *wire.Credentials, file searcher.SourceFile, click api.Click) (*api.DefinitionList, error) {
	(*s.before.Load())()
	return s.Searcher.Definitions(ctx, who, file, click)
}

func TestAPushBetweenAClicksPartsChangesNothing(t *testing.T) {
	clicks := new(heldClicks)
	c, _, token := startFollowing(t, func(cfg *Config) { clicks.Searcher, cfg.Searcher = cfg.Searcher, clicks })
	clicks.before.Store(new(sync.OnceFunc(func() {
		c.pushTexts("o/r", "c3", "main.go", callsMain, "cli/cli.go", "package cli\nfunc Main() {}\n")
	})))
	require.Equal(t, []string{"o/r@c2/cli/cli.go:3"}, placesOf(c.click(token, onMain+"o/r")))
	require.Equal(t, []string{"o/r@c3/cli/cli.go:2"}, placesOf(c.click(token, onMain+"o/r")))
}

func TestCodeThatACallerCannotReadChangesNoClick(t *testing.T) {
	c, _, token := startFollowing(t)
	c.pushTexts("o/r", "c3", "main.go", strings.Replace(callsMain, "o/r/cli", "o/secret/cli", 1))
	answers := func() (all []api.DefinitionList) {
		for _, line := range []string{onMain, onRun} {
			list := c.click(token, line+"o/r")
			list.Snapshot = ""
			all = append(all, list)
		}
		return all
	}
	before := answers()
	files := []string{"cli/cli.go", "package cli\nfunc Main() {}\n"}
	for i := range 2 * api.DefaultLimit {
		files = append(files, fmt.Sprint(i, ".go"), fmt.Sprintf("package p\nfunc (T%d) Run() {}\n", i))
	}
	c.ok(root, "PUT repos/o/secret", `{"readers": ["user:u2"]}`)
	c.pushTexts("o/secret", "s1", files...)
	require.Equal(t, before, answers())
	c.refused(api.CodeNotFound, token, "GET outline?repo=o/secret&path=0.go", "")
	c.refused(api.CodeNotFound, token, "GET definitions?repo=o/secret&path=0.go&line=2", "")

	c.ok(root, "PATCH repos/o/secret", `{"readers": ["user:u1"]}`)
	granted := c.click(token, onMain+"o/r")
	require.Equal(t, []string{"o/secret@s1/cli/cli.go:2"}, placesOf(granted))
	guessed := c.click(token, onRun+"o/r")
	require.Equal(t, []any{api.MaxDefinitions, false, []string{api.ReasonLimit}}, []any{len(guessed.Definitions), guessed.Sure, guessed.PartialReasons})

	c.ok(root, "PATCH repos/o/secret", `{"readers": []}`)
	require.Empty(t, c.click(token, onMain+"o/r&snapshot="+granted.Snapshot).Definitions)
}

func TestAClickCountsEachMissingShardOnce(t *testing.T) {
	c, shards, token := startFollowing(t)
	found, err := c.cfg.Catalog.GetRepo(t.Context(), &wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: "o/r"})
	require.NoError(t, err)
	clickedFile, err := blob.Hash([]byte(callsMain))
	require.NoError(t, err)
	ofClickedFile := found.Cluster.Serving().ShardOf(clickedFile)
	for _, shard := range found.Cluster.Serving().List() {
		shards.down.Store(&shard)
		if shard == ofClickedFile {
			c.refused(api.CodeUnavailable, token, onRun+"o/r", "")
			c.refused(api.CodeUnavailable, token, "GET outline?repo=o/r&path=main.go", "")
			continue
		}
		list := c.click(token, onRun+"o/r")
		require.Equal(t, api.Shards{Total: 4, Missing: 1}, list.Shards)
		require.Equal(t, []any{true, []string{api.ReasonShardsMissing}}, []any{list.Partial, list.PartialReasons})
	}
}

func TestANearbyClickSearchesOnlyItsPackagesShardsAndIsRecorded(t *testing.T) {
	c, shards, token := startFollowing(t)
	r := c.ok(token, "GET definitions?repo=o/r&path=main.go&line=6&offset=1&timeout_ms=10000", "")
	require.Equal(t, []string{"o/r@c2/main.go:3"}, placesOf(as[api.DefinitionList](c.cluster, r)))
	require.Zero(t, shards.searched.Load())
	c.pushTexts(dev, "d1", "go.mod", "module example.com/o/r\n", "main.go", callsMain, "cli/cli.go", "package cli\nfunc Main() {}\n", "a", "a", "b", "b")
	require.True(t, c.click(token, onMain+dev).Sure)
	require.Equal(t, 1, bits.OnesCount64(shards.searched.Load()))

	entry, one := c.entryOf(r), new(int64(1))
	require.Equal(t, []any{"definitions", "u1", audit.Detail{Repo: "o/r", Path: "main.go", Query: "cli", Results: one}}, []any{entry.Action, entry.User, entry.Detail})
	entry = c.entryOf(c.ok(token, "GET outline?repo=o/r&path=main.go", ""))
	require.Equal(t, []any{"outline", audit.Detail{Repo: "o/r", Path: "main.go", Results: one}}, []any{entry.Action, entry.Detail})
}

func TestClicksOnOddFilesAndPlaces(t *testing.T) {
	tier.Integration(t)
	c, _, token := startFollowing(t)
	const odd = `a (b)/"c" \d+/`
	c.pushTexts("o/r", "c3", "main.go", callsMain, "notes.txt", "Main\n", "binary.go", "\x00", "cli/cli.go", "package cli\nfunc Main() {}\n",
		odd+"use.go", "package p\r\nvar _ = Far\r\n", odd+"far.go", "package p\r\n"+strings.Repeat(" ", 5000)+"var Far = 1\r\n",
		"huge.go", strings.Repeat("\n", api.MaxSourceBytes+1),
		"dense.go", "package p\nvar _ = Late\nvar _ = []int{"+strings.Repeat("1,", 300_000)+"}\nfunc Late() {}\n",
		"many.go", "package p\nvar "+strings.Repeat("a,", api.MaxSymbols)+"a int\n")
	const at = "GET definitions?repo=o/r&timeout_ms=10000&path="
	for _, place := range []string{"", "&line=0", "&line=9", "&line=x", "&line=1&offset=-1", "&line=1&offset=13", "&line=1&ref=dev", "&line=6&offset=1&name=Main"} {
		c.refused(api.CodeInvalidRequest, token, at+"main.go"+place, "")
	}
	for _, noName := range []string{"main.go&line=1", "main.go&line=2", "main.go&line=3&offset=10", "notes.txt&line=1", "main.go&line=3&name=cli"} {
		list := c.click(token, at+noName)
		require.Equal(t, []any{"", 0}, []any{list.Name, len(list.Definitions)}, noName)
	}
	for named, want := range map[string]string{"name=Main": "main.go:5", "name=cli.Main": "cli/cli.go:2", "name=Main&line=6": "cli/cli.go:2"} {
		require.Equal(t, []string{"o/r@c3/" + want}, placesOf(c.click(token, at+"main.go&"+named)))
	}
	for _, path := range []string{"notes.txt", "binary.go"} {
		require.Empty(t, as[api.Outline](c.cluster, c.ok(token, "GET outline?repo=o/r&path="+path, "")).Symbols)
	}
	far := c.click(token, at+url.QueryEscape(odd)+"use.go&line=2&offset=10")
	require.Equal(t, []string{"o/r@c3/" + odd + "far.go:2"}, placesOf(far))
	require.Equal(t, []any{true, api.MaxLineBytes, "var Far = 1"}, []any{far.Sure, len(far.Definitions[0].Text), strings.TrimSpace(far.Definitions[0].Text)})

	unparsed := c.click(token, at+"dense.go&line=2&offset=8")
	require.Equal(t, []any{[]string{"o/r@c3/dense.go:4"}, false, []string{api.ReasonBudget}}, []any{placesOf(unparsed), unparsed.Sure, unparsed.PartialReasons})
	c.refused(api.CodeTooLarge, token, at+"huge.go&line=1", "")
	c.refused(api.CodeTooLarge, token, "GET outline?repo=o/r&path=many.go", "")
	c.refused(api.CodeNotFound, token, at+"absent.go&line=1", "")
}
