package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

func pointerToLFS(size int) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", strings.Repeat("4d", 32), size)
}

// BenchmarkEmptySearch gives what looking for obstacles adds. The shard has 3,000 binary
// source files, as a full one of real code would, 300 images in Git LFS, and one repository without any.
func BenchmarkEmptySearch(b *testing.B) {
	w := newWorld(b, 1)
	w.push(1, numbered(5000, "alpha"))
	for repo := uint32(2); repo < 302; repo++ {
		w.setWord(repo, access.Private(1))
		files := numbered(10, fmt.Sprint("binary\x00", repo))
		files["logo.png"] = pointerToLFS(int(repo))
		w.push(repo, files)
	}
	w.settle(w.shards[0])
	for _, c := range []struct {
		name, query string
		run         scan.Run
	}{
		{"one is readable", "absent", member(1)},
		{"none is in the repository", "absent repo:o/1", member(1)},
		{"none is in the language", "absent lang:rust", member(1)},
		{"no pointer is in the language", "absent lang:go", member(1)},
		{"none is readable", "absent", scan.Run{}},
	} {
		for _, look := range []bool{false, true} {
			b.Run(fmt.Sprint(c.name, "/look=", look), func(b *testing.B) {
				req := &wire.SearchRequest{View: w.now(c.query), CountOversized: look}
				for b.Loop() {
					if _, err := scan.Search(b.Context(), w.shards, req, c.run); err != nil {
						require.NoError(b, err)
					}
				}
			})
		}
	}
}

func TestAScopeThatOnlyTwoNOTsChooseBlamesNoBinaryFile(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"a.go": "a\x00binary"})
	for source, want := range map[string]query.Obstacles{
		"alpha path:*.go":                     query.BinarySources,
		"alpha NOT ( NOT path:*.go )":         0,
		"alpha lang:go NOT ( NOT path:*.go )": 0,
	} {
		req := all(w.now(source))
		w.check(req, admin)
		require.EqualValues(t, want, w.search(req, admin).Obstacles, source)
	}
}

func TestALanguageAloneBlamesItsReadablePointersToGitLFS(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(40, "alpha"))
	w.setWord(2, access.Private(1))
	w.push(2, map[string]string{"schema.sql": pointerToLFS(1), "rare.go": pointerToLFS(2), "wide.c": "a\x00binary"})
	blamed := func(source string, run scan.Run) query.Obstacles {
		req := all(w.now(source))
		req.CountOversized = true
		return query.Obstacles(w.search(req, run).Obstacles)
	}
	for range 2 {
		require.Equal(t, query.LFSSources, blamed("invoice_total lang:sql", member(1)))
		require.Zero(t, blamed("invoice_total lang:sql", member(2)))
		require.Zero(t, blamed("invoice_total lang:sql", scan.Run{}))
		for _, scope := range []string{"", "lang:go", "lang:c", "-lang:go", "OR lang:rust"} {
			require.Zero(t, blamed("invoice_total "+scope, member(1)), scope)
		}
		w.settle(w.shards[0])
	}
}

func TestFewOfAWideRoundsScansTakeTheCensusOfALargeScope(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(400, "binary\x00"))
	w.push(2, map[string]string{"lone.c": "a\x00binary"})
	const queries = 200
	blaming := func(scope string, shards uint32) (count int) {
		for i := range queries {
			req := all(w.now(fmt.Sprint("absent", i, " ", scope)))
			req.Shards, req.OfShards, req.CountOversized = []uint32{0}, shards, true
			if query.Obstacles(w.search(req, admin).Obstacles) == query.BinarySources {
				count++
			}
		}
		return count
	}
	require.Equal(t, queries, blaming("path:*.go", 64))
	require.InDelta(t, queries/10, blaming("path:*.go", 640), queries/20)
	require.Equal(t, queries, blaming("path:*.c", 640), "no other scan may have a file of a small scope")
	require.Zero(t, blaming("path:*.rs", 640))
}
