package shard

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// BenchmarkSeveralWords asks for the page that the API gives by default, and for the few keys that one
// shard of many gives. It draws its queries from -source.
// docs/performance/ranking.md gives the command.
func BenchmarkSeveralWords(b *testing.B) {
	if *benchSource == "" {
		b.Skip("it needs -source")
	}
	n := openBench(b)
	drawn := drawWords(b, os.DirFS(*benchSource))
	for _, q := range n.queries {
		drawn["ordinary"] = append(drawn["ordinary"], q.String())
	}
	for _, kind := range slices.Sorted(maps.Keys(drawn)) {
		var pages, shares []*wire.SearchRequest
		for _, source := range drawn[kind] {
			page := n.page(source)
			page.Limit, page.Inline = 50, 50
			share := n.page(source)
			share.Limit, share.Inline = 3, 0
			pages, shares = append(pages, page), append(shares, share)
		}
		b.Run(kind+"/page", func(b *testing.B) { n.benchWarm(b, pages) })
		b.Run(kind+"/3_keys", func(b *testing.B) { n.benchWarm(b, shares) })
	}
}

func (n *bench) benchWarm(b *testing.B, pages []*wire.SearchRequest) {
	for _, page := range pages {
		_, err := scan.Search(b.Context(), []*Shard{n.Shard}, page, member())
		require.NoError(b, err)
	}
	n.benchPages(b, member(), pages...)
}

// drawWords returns, by kind, one query from each of some random files of source.
func drawWords(b *testing.B, source fs.FS) map[string][]string {
	const each = 200
	var (
		extensions = []string{".c", ".cc", ".h", ".cs", ".go", ".java", ".js", ".php", ".py", ".rb", ".rs", ".ts"}
		typeName   = regexp.MustCompile(`\b(?:class|struct|type) ((?:[A-Z][a-z]+){2,4})\b`)
		capital    = regexp.MustCompile(`[A-Z]`)
		sentence   = regexp.MustCompile(`"([A-Za-z][a-z]*(?: [a-z]+){3,9})"`)
		word       = regexp.MustCompile(`\b([a-z]{4,12})\b`)
	)
	var names []string
	require.NoError(b, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && slices.Contains(extensions, path.Ext(name)) {
			names = append(names, name)
		}
		return err
	}))
	random, drawn := rand.New(rand.NewPCG(1, 1)), map[string][]string{}
	for _, i := range random.Perm(len(names)) {
		text, err := fs.ReadFile(source, names[i])
		require.NoError(b, err)
		add := func(kind string, pattern *regexp.Regexp, count int, rewrite func(string) string) {
			if len(drawn[kind]) == each {
				return
			}
			found := pattern.FindAllSubmatch(text, -1)
			if len(found) == 0 {
				return
			}
			var parts []string
			for range count {
				parts = append(parts, rewrite(string(found[random.IntN(len(found))][1])))
			}
			drawn[kind] = append(drawn[kind], strings.TrimSpace(strings.Join(parts, " ")))
		}
		add("names", typeName, 1, func(name string) string { return strings.ToLower(capital.ReplaceAllString(name, " $0")) })
		add("pairs", word, 2, strings.Clone)
		add("sentences", sentence, 1, strings.Clone)
	}
	return drawn
}
