package bench

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/corpus/corpustest"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	return dir
}

func scan(t *testing.T, dir string, list ...queries.Query) *Truth {
	t.Helper()
	folder, err := ReadFolder(t.Context(), dir)
	require.NoError(t, err)
	truth, err := folder.Scan(t.Context(), list, false)
	require.NoError(t, err)
	return truth
}

func TestSkippingLinesChangesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "corpus")
	require.NoError(t, corpustest.New(t, corpus.Spec{Seed: 1, Repos: 12, MeanFiles: 10}).WriteUnique(dir))
	folder, err := ReadFolder(t.Context(), dir)
	require.NoError(t, err)
	folder.add(place{"o/r", "folds"}, []byte("\u212AIND\n\u017Fee\nA\u017FF İ kind\n"))
	random := rand.New(rand.NewPCG(1, 1))
	sampler, err := queries.NewSampler(random, folder.RandomText)
	require.NoError(t, err)
	list := append(queries.Where(queries.Fixed(), func(q queries.Query) bool { return q.Class == queries.Short || q.Weak() }),
		sampler.Sample(random, folder.RandomText, 40)...)

	quick, err := folder.Scan(t.Context(), list, false)
	require.NoError(t, err)
	slow, err := folder.Scan(t.Context(), list, true)
	require.NoError(t, err)
	matched := 0
	for _, q := range list {
		require.Equal(t, slow.matches[q], quick.matches[q], q.String())
		matched += min(1, len(slow.matches[q]))
	}
	require.Greater(t, matched, len(list)/2)
}

func TestScanReadsTextAsTheContractSays(t *testing.T) {
	q := queries.Query{Pattern: `^port$`, Regex: true}
	truth := scan(t, writeFiles(t, map[string]string{
		"o/r/crlf": "x\r\nport\r\n", "o/r/bom": "\xEF\xBB\xBFport\n", "o/r/utf16": "\xFF\xFEp\x00o\x00r\x00t\x00",
		"o/r/latin1": "caf\xE9\nport", "o/r/binary": "port\n\x00",
	}), q)
	found := map[string]int{}
	for text, lines := range truth.matches[q] {
		found[text.places[0].path] = lines[0].number
	}
	require.Equal(t, map[string]int{"crlf": 2, "bom": 1, "utf16": 1, "latin1": 2}, found)
}

func TestReadFolderReadsHeadAndNotTheWorkTree(t *testing.T) {
	dir := writeFiles(t, map[string]string{"o/r/a b.txt": "committed\n", "o/r/empty": ""})
	repo := filepath.Join(dir, "o/r")
	for _, args := range [][]string{{"init", "-q"}, {"add", "."}, {"-c", "user.name=t", "-c", "user.email=t@example.com", "commit", "-qm", "first"}} {
		require.NoError(t, exec.Command("git", append([]string{"-C", repo}, args...)...).Run())
	}
	require.NoError(t, os.WriteFile(filepath.Join(repo, "a b.txt"), []byte("edited\n"), 0o644))
	truth := scan(t, dir)
	require.Len(t, truth.at, 2)
	require.Equal(t, "committed\n", string(truth.at[place{"o/r", "a b.txt"}].bytes))
}

func TestJudgeCatchesEachKindOfWrongPage(t *testing.T) {
	const a, b, other = "one needle\nhay\nneedle two\n", "needle\n", "hay\n"
	q := queries.Query{Pattern: "needle"}
	truth := scan(t, writeFiles(t, map[string]string{"o/r/a": a, "o/r/b": b, "o/s/b": b, "o/r/other": other}), q)
	req := api.SearchRequest{Limit: 10, MaxLines: 10, MaxLocations: 10}
	right := func() *api.SearchResponse {
		return &api.SearchResponse{Results: []api.Result{
			{Blob: load.BlobID([]byte(a)), Locations: []api.Location{{Repo: "o/r", Path: "a"}}, Lines: []api.Line{
				{Number: 1, Text: "one needle", Ranges: [][2]int{{4, 10}}}, {Number: 3, Text: "needle two", Ranges: [][2]int{{0, 6}}},
			}},
			{Blob: load.BlobID([]byte(b)), Locations: []api.Location{{Repo: "o/r", Path: "b"}, {Repo: "o/s", Path: "b"}}, Lines: []api.Line{
				{Number: 1, Text: "needle", Ranges: [][2]int{{0, 6}}},
			}},
		}}
	}
	require.NoError(t, truth.judge(q).page(req, right()))
	for name, damage := range map[string]func(*api.SearchResponse){
		"a file left out":     func(r *api.SearchResponse) { r.Results = r.Results[:1] },
		"a file twice":        func(r *api.SearchResponse) { r.Results[1] = r.Results[0] },
		"a location left out": func(r *api.SearchResponse) { r.Results[1].Locations = r.Results[1].Locations[:1] },
		"another path":        func(r *api.SearchResponse) { r.Results[0].Locations[0].Path = "other" },
		"a line left out":     func(r *api.SearchResponse) { r.Results[0].Lines = r.Results[0].Lines[:1] },
		"another number":      func(r *api.SearchResponse) { r.Results[0].Lines[1].Number = 2 },
		"another text":        func(r *api.SearchResponse) { r.Results[0].Lines[1].Text = "needle 2" },
		"another range":       func(r *api.SearchResponse) { r.Results[0].Lines[0].Ranges[0][0] = 3 },
		"out of budget":       func(r *api.SearchResponse) { r.PartialReasons = []string{api.ReasonBudget} },
	} {
		page := right()
		damage(page)
		require.Error(t, truth.judge(q).page(req, page), name)
	}

	j, first := truth.judge(q), right().Results[0]
	require.NoError(t, j.exported(&api.ExportFile{Repo: "o/r", Path: "a", Blob: first.Blob, Lines: first.Lines}))
	require.ErrorContains(t, j.exportDone(&api.ExportDone{Done: true, Files: 1}), "left out")
}

func TestJudgeLetsOnlyABetterLineDisplaceAnEarlierOne(t *testing.T) {
	texts := []string{"needles", "NEEDLE", "needle", "needle", "needless"}
	content := strings.Join(texts, "\n")
	q := queries.Query{Pattern: "needle"}
	truth := scan(t, writeFiles(t, map[string]string{"o/r/a": content}), q)
	for _, c := range []struct {
		number              int
		definition, allowed bool
	}{{2, false, true}, {3, false, true}, {4, false, false}, {5, false, false}, {5, true, true}} {
		shown := api.Line{Number: c.number, Text: texts[c.number-1], Ranges: [][2]int{{0, 6}}, Definition: c.definition}
		err := truth.judge(q).lines(load.BlobID([]byte(content)), []api.Line{shown}, 1)
		require.Equal(t, c.allowed, err == nil, "%+v: %v", c, err)
	}
}

func TestZoektStreamIsReadAsOneMessage(t *testing.T) {
	file := func(repo, name string) []byte {
		return nested(zoektFiles, number(8, 7), nested(zoektName, []byte(name)), nested(zoektRepo, []byte(repo)))
	}
	stream := append(nested(zoektChunk, nested(1), file("o/r", "a"), file("o/r", "b")), nested(zoektChunk, file("o/s", "c"))...)
	files, err := Zoekt{}.files(true, stream)
	require.NoError(t, err)
	require.Equal(t, []place{{"o/r", "a"}, {"o/r", "b"}, {"o/s", "c"}}, files)
}
