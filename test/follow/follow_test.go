//go:build integration

// Package follow_test measures how often a click on a name gives its true definition first, on real code and real processes.
//
// With no flags it uses a part of Spur and of Python's standard library. To measure other checkouts:
//
//	go test -tags integration ./test/follow -v -clicks 3000 -repos DIR/OWNER/NAME,…
//
// Go and Python are judged at once. For other languages, first have an oracle in testdata write DIR/OWNER/NAME.json.
package follow_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/test/harness"
)

var (
	repos      = flag.String("repos", "", "checkouts to measure, with commas between them, each in a folder OWNER/NAME")
	clickCount = flag.Int("clicks", 300, "clicks to sample in each")
	server     = flag.String("server", "", "a running cluster to push to, whose admin token is in SPUR_TOKEN")
	showAny    = flag.Bool("any", false, "list the answers for any name, which no oracle judges")
	showMisses = flag.Bool("misses", false, "list the clicks whose first answer is wrong")
)

// click is a use of a name, with what an oracle says of it.
type click struct {
	Path         string
	Line, Offset int
	// Kind is local, package, imported or member, or library if the checkout doesn't define it.
	Kind string
	// Truth has each right answer, as path:line.
	Truth []string
}

var oracles = map[symbols.Grammar]func(t *testing.T, root string, files []contract.File) []click{symbols.Go: goClicks, symbols.Python: pythonClicks}

// checkout is a folder, of which only some parts may count.
type checkout struct {
	name, root string
	parts      []string
}

func TestClicksFindTrueDefinitions(t *testing.T) {
	admin := &contract.Client{URL: *server, Token: os.Getenv("SPUR_TOKEN")}
	if *server == "" {
		admin = harness.Up(t, "--shards", "8", "--nodes", "2", "--replicas", "1").Admin
	}
	token, err := admin.NewToken(t.Context(), "reader", 3600)
	require.NoError(t, err)
	reader, err := client.New(client.Config{Server: admin.URL, Token: token})
	require.NoError(t, err)

	all := checkouts(t)
	files := map[string][]contract.File{}
	for _, c := range all {
		files[c.name] = c.read(t)
		require.NoError(t, admin.PutRepo(t.Context(), c.name, contract.Settings{Readers: []string{"user:reader"}}))
		harness.PushSearchable(t, admin, contract.Push{Repo: c.name, Commit: "measured", Full: true, Files: files[c.name], Wait: true})
	}
	for _, c := range all {
		t.Run(c.name, func(t *testing.T) {
			names, grammar := allNames(files[c.name])
			t.Logf("%-14s %v", "any name", measureAny(t, reader, c.name, names))
			if listed := c.listedClicks(t, files[c.name]); listed != nil {
				measure(t, reader, c.name, listed)
				return
			}
			oracle := oracles[grammar]
			if oracle == nil {
				return
			}
			scores := measure(t, reader, c.name, oracle(t, c.root, files[c.name]))
			require.GreaterOrEqual(t, scores["all"].percent(scores["all"].first), 92.0)
			require.GreaterOrEqual(t, scores["all"].percent(scores["all"].firstThree), 97.0)
		})
	}
}

func checkouts(t *testing.T) (all []checkout) {
	if *repos == "" {
		return append(pythonLibrary(t), checkout{"spur-search/spur", "../..", []string{"go.mod", "api", "client", "internal/base", "internal/search"}})
	}
	for root := range strings.SplitSeq(*repos, ",") {
		all = append(all, checkout{filepath.Base(filepath.Dir(root)) + "/" + filepath.Base(root), root, []string{"."}})
	}
	return all
}

func (c checkout) read(t *testing.T) (files []contract.File) {
	root := os.DirFS(c.root)
	for _, part := range c.parts {
		require.NoError(t, fs.WalkDir(root, part, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(path, ".git/") {
				return err
			}
			text, err := fs.ReadFile(root, path)
			isPlain := utf8.Valid(text) && !bytes.ContainsAny(text, "\x00\uFEFF") // Otherwise an oracle's offsets wouldn't be Spur's.
			if isPlain && (entry.Name() == "go.mod" || grammarOf(path, text) != symbols.None) {
				files = append(files, contract.File{Path: path, Content: string(text)})
			}
			return err
		}))
	}
	return files
}

// listedClicks returns the clicks in the files that an oracle has listed beside the checkout, or nil if none has.
func (c checkout) listedClicks(t *testing.T, files []contract.File) (clicks []click) {
	text, err := os.ReadFile(c.root + ".json")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &clicks))
	pushed := map[string]bool{}
	for _, file := range files {
		pushed[file.Path] = true
	}
	return slices.DeleteFunc(clicks, func(one click) bool { return !pushed[one.Path] })
}

func sample(clicks []click) []click {
	random := rand.New(rand.NewPCG(1, 1))
	random.Shuffle(len(clicks), func(i, j int) { clicks[i], clicks[j] = clicks[j], clicks[i] })
	return clicks[:min(len(clicks), *clickCount)]
}

func (c click) send(t *testing.T, reader *client.Client, repo string) (*api.DefinitionList, time.Duration) {
	began := time.Now()
	answer, err := reader.Definitions(t.Context(), repo, c.Path, "", api.Click{Line: c.Line, Offset: c.Offset, TimeoutMS: api.MaxTimeoutMS})
	require.NoError(t, err, "%+v", c)
	return answer, time.Since(began)
}

// measure makes an even sample of the clicks, and scores the answers by kind.
func measure(t *testing.T, reader *client.Client, repo string, clicks []click) map[string]*score {
	t.Logf("the oracle knows %d uses", len(clicks))
	require.NotEmpty(t, clicks)
	scores := map[string]*score{}
	for _, c := range sample(clicks) {
		answer, took := c.send(t, reader, repo)
		var places []string
		for _, d := range answer.Definitions {
			places = append(places, strings.TrimPrefix(fmt.Sprintf("%s/%s:%d", d.Repo, d.Path, d.Line), repo+"/"))
		}
		rank := slices.IndexFunc(places, func(place string) bool { return slices.Contains(c.Truth, place) })
		if rank != 0 && *showMisses {
			t.Logf("miss: %s %s:%d:%d %s is at %s; rank %d, sure %t, got %v", c.Kind, c.Path, c.Line, c.Offset, answer.Name, c.Truth[:min(len(c.Truth), 2)], rank+1, answer.Sure, places[:min(len(places), 1)])
		}
		kinds := []string{"all", c.Kind}
		switch c.Kind {
		case "library":
			kinds = []string{c.Kind}
		case "local":
		default:
			kinds = append(kinds, "all but local")
		}
		for _, kind := range kinds {
			if scores[kind] == nil {
				scores[kind] = new(score)
			}
			scores[kind].add(rank, answer.Sure, took)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(scores)) {
		t.Logf("%-14s %v", kind, scores[kind])
	}
	return scores
}

type score struct {
	first, firstThree, sure, sureButWrong int
	times                                 []time.Duration
}

// add counts an answer that has the truth at an index, or at -1.
func (s *score) add(index int, sure bool, took time.Duration) {
	s.times = append(s.times, took)
	if index == 0 {
		s.first++
	}
	if 0 <= index && index < 3 {
		s.firstThree++
	}
	if sure {
		s.sure++
	}
	if sure && index != 0 {
		s.sureButWrong++
	}
}

func (s *score) percent(count int) float64 { return 100 * float64(count) / float64(len(s.times)) }

func (s *score) String() string {
	return fmt.Sprintf("%5d clicks, first %5.1f%%, in three %5.1f%%, sure %5.1f%% (%d), sure but wrong %d, %s",
		len(s.times), s.percent(s.first), s.percent(s.firstThree), s.percent(s.sure), s.sure, s.sureButWrong, quantiles(s.times))
}

func quantiles(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, most %v", at(50), at(99), at(100))
}
