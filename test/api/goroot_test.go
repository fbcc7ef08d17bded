//go:build integration

package api_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// goQueries are of the kinds that the API never refuses. Go's regexp is slow at ignoring case, so
// most ask for exact case.
func goQueries() []oracle.Query {
	text := func(value string) oracle.Node { return oracle.Term(oracle.OpText, value) }
	regex := func(source string) oracle.Node { return oracle.Regex(oracle.OpText, source) }
	queries := []oracle.Query{
		{Root: text("mutex")},
		{Root: oracle.And(oracle.Term(oracle.OpPath, "unicode"), regex(`kelvin|σας|Ångström`))},
	}
	for _, root := range []oracle.Node{
		text("haveArchFloor"),
		text("if err != nil {"),
		text("世界"),
		text("NoSuchIdentifierAnywhere"),
		regex(`func \w+Error\(`),
		regex(`parse.*Header`),
		regex(`errors\.(Is|As|Join)\(err, [a-z]+\.Err\w+\)$`),
		regex(`defer \w+\.Unlock\(\)\n\s*return`),
		oracle.And(text("sync.Pool"), text("atomic."), oracle.Not(text("testing"))),
		oracle.And(oracle.Or(text("SIGPIPE"), text("EWOULDBLOCK")), oracle.Not(oracle.Term(oracle.OpPath, "vendor/"))),
		oracle.And(oracle.Term(oracle.OpGlob, "/runtime/*.s"), oracle.Regex(oracle.OpContent, `^TEXT .*,\$0$`)),
		oracle.Term(oracle.OpGlob, "testdata/**.png"),
	} {
		queries = append(queries, oracle.Query{Root: root, ExactCase: true})
	}
	return queries
}

func TestGoSourceTreeAgreesWithAFullScan(t *testing.T) {
	t.Parallel()
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	root, err := filepath.EvalSymlinks(filepath.Join(strings.TrimSpace(string(goroot)), "src"))
	require.NoError(t, err)
	cluster := harness.Up(t, "--shards", "16", "--nodes", "2", "--replicas", "1", root)
	docs, blobs := readTree(t, root)
	awaitFiles(t, cluster, "path:/^go.mod$/", 1)
	w := newWorld(t, cluster).as(cluster.Admin)
	indexed := w.only("path:/^go.mod$/").Locations[0]

	queries := append(goQueries(), oracle.Query{Root: oracle.Term(oracle.OpRepo, indexed.Repo)})
	answers := make([]answer, len(queries))
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for i, query := range queries {
		scans.Go(func() error {
			matcher, err := oracle.Compile(query)
			if err != nil {
				return err
			}
			answers[i] = answer{}
			for j, doc := range docs {
				doc.Repo = indexed.Repo
				if matcher.Matches(doc) {
					answers[i][place{indexed.Repo, indexed.Commit, doc.Path}] = match{blobs[j], matcher.At(doc).Lines(doc.Text)}
				}
			}
			return nil
		})
	}
	require.NoError(t, scans.Wait())
	for i, query := range queries {
		t.Logf("%5d files: %s", len(answers[i]), query)
		w.agreesWith(answers[i], query.String(), 200)
	}
	findsExcerpts(w, docs, blobs)
}

// findsExcerpts needs no scan, so it can try many more queries: each must find the file it came from.
func findsExcerpts(w *world, docs []oracle.Doc, blobs []string) {
	const least = 16 // characters, so that few files match
	g := oracle.NewGenerator(1, 0)
	for tried := 0; tried < 500; {
		i := g.IntN(len(docs))
		line := strings.TrimSpace(oracle.Pick(g, append([]string{""}, docs[i].Text.Lines...)...))
		if len(line) < least {
			continue
		}
		tried++
		query := g.Excerpt(line, least).String()
		page, err := w.user.Search(w.Context(), contract.Search{Query: query, Limit: 300, MaxLines: 1, TimeoutMS: longest})
		require.NoError(w, err, query)
		found := slices.ContainsFunc(page.Results, func(result contract.Result) bool { return result.Blob == blobs[i] })
		require.True(w, found || page.Has(contract.ReasonLimit), "%s doesn't find %s: %v", query, docs[i].Path, page.Reasons)
	}
}

// readTree reads what a plain folder yields: its files, hidden ones too, but nothing in a hidden folder.
func readTree(t *testing.T, root string) (docs []oracle.Doc, blobs []string) {
	tree := os.DirFS(root)
	require.NoError(t, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case entry.IsDir():
			return nil
		}
		var content []byte
		if entry.Type().IsRegular() {
			content, err = fs.ReadFile(tree, path)
		}
		docs = append(docs, oracle.Doc{Path: path, Text: oracle.Decode(string(content))})
		blobs = append(blobs, contract.BlobID(string(content)))
		return err
	}))
	require.Greater(t, len(docs), 5000)
	return docs, blobs
}
