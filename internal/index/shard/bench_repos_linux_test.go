package shard

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// tinyRepo is the index of a repository that has one file. Three in ten are private, each with the reader list of its own id.
// Two in ten are forks, and half of those still have the file of the repository before them.
type tinyRepo int

const tinyRepos = 990_000

func (r tinyRepo) id() uint32      { return uint32(r) + 1 }
func (r tinyRepo) isPrivate() bool { return r%10 < 3 }
func (r tinyRepo) isFork() bool    { return r%10 >= 8 || r%100 == 2 }

func (r tinyRepo) word() (w access.Word, listOwner uint32) {
	owner := uint32(r/5) + 1
	if r.isPrivate() {
		return access.Private(r.id()).With(r.isFork(), false), owner
	}
	return access.Public(owner, uint32(r%7)*uint32(r%11)).With(r.isFork(), false), 0
}

func (r tinyRepo) path() string {
	if r%7 == 0 {
		return fmt.Sprintf("pkg%d/a_test.go", r%1000)
	}
	return fmt.Sprintf("pkg%d/a.go", r%1000)
}

// text has a word that is in every file, one in every 13th, one in every 97th, and one that no fork has.
func (r tinyRepo) text() []byte {
	if r%10 == 8 {
		r--
	}
	text := fmt.Appendf(nil, "func Handle%dx() { everywhere() }\n", r)
	for word, has := range [...]bool{r%13 == 0, r%97 == 0, r%10 == 5} {
		if has {
			text = fmt.Appendln(text, "//", [...]string{"frequent", "occasional", "original"}[word])
		}
	}
	return text
}

// BenchmarkMillionRepositories gives what a first page costs on a shard of tiny repositories, by how many of them the caller reads.
func BenchmarkMillionRepositories(b *testing.B) {
	n := &bench{table: access.NewTable()}
	n.setWords(tinyRepos, func(i int) (access.Word, uint32) { return tinyRepo(i).word() })
	var err error
	n.Shard, err = Open(benchFolder(b), n.table)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, n.Close()) })
	if n.Stats().Blobs == 0 {
		n.loadTinyRepos(b)
	}
	n.epoch = max(n.epoch, n.Position().Epoch)
	n.table.Apply(&wire.Update{Epoch: n.epoch})

	readerOf := func(repos int) scan.Run {
		var lists []uint32
		for i := range repos {
			lists = append(lists, tinyRepo(i*(tinyRepos/10/repos)*10).id())
		}
		return member(lists...)
	}
	ask := func(name string, run scan.Run, source string) {
		b.Run(name, func(b *testing.B) {
			page := n.page(source)
			page.Limit, page.Inline = 50, 50
			_, err := scan.Search(b.Context(), []*Shard{n.Shard}, page, run) // The first also signs the caller's paths.
			require.NoError(b, err)
			n.benchPages(b, run, page)
		})
	}
	for _, repos := range []int{1, 990, 9_900, 99_000} {
		run := readerOf(repos)
		for _, c := range [][2]string{
			{"rare", "Handle0x"}, {"repo", "Handle0x repo:o/1"}, {"org", "Handle0x org:1"}, {"language", "Handle0x lang:go"}, {"common", "everywhere"},
		} {
			ask(fmt.Sprintf("reads_%d/%s", repos, c[0]), run, c[1])
		}
	}
	for _, repos := range []int{9_900, 99_000} {
		b.Run(fmt.Sprintf("reads_%d/new_caller", repos), func(b *testing.B) {
			run, page, began := readerOf(repos), n.page("Handle0x"), cpuTime()
			for b.Loop() {
				run.Reader.Lists.Remove(run.Reader.Lists.Maximum()) // Nothing is kept for these lists.
				_, err := scan.Search(b.Context(), []*Shard{n.Shard}, page, run)
				require.NoError(b, err)
			}
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/query")
		})
	}
	for _, repos := range []int{1000, 99_000} {
		members := roaring.New()
		for i := range repos {
			members.Add(tinyRepo(i*(tinyRepos/10/repos)*10 + 5).id())
		}
		for _, word := range []string{"absent", "Handle5x", "occasional", "everywhere"} {
			b.Run(fmt.Sprintf("group_%d/%s", repos, word), func(b *testing.B) {
				page := n.page(word + " topic:any")
				page.Limit, page.Inline, page.View.Groups = 50, 50, [][]byte{wire.EncodeBitmap(members)}
				n.benchPages(b, readerOf(1), page)
			})
		}
	}
	for _, word := range []string{"everywhere", "frequent", "occasional", "original"} {
		for _, kind := range []string{"fork", "test"} {
			ask(fmt.Sprintf("is_%s/%s", kind, word), readerOf(1), word+" is:"+kind)
		}
	}
}

// loadTinyRepos stages all content with one push, and adds the locations as a repair does. A push for each would take ten minutes.
func (n *bench) loadTinyRepos(b *testing.B) {
	const atOnce = 45_000
	require.NoError(b, n.log(new(wire.Update)))
	release := n.Retention.HoldContent()
	defer release()
	relocator := n.Relocate()
	for first := tinyRepo(0); first < tinyRepos; first += atOnce {
		var slice benchPush
		for r := first; r < first+atOnce; r++ {
			slice.add(r.path(), r.text())
		}
		require.NoError(b, n.Staging.Stage(b.Context(), &wire.Push{Seq: 1, Repo: 1}, slice.ops, slice.blobs))
		n.Staging.Discard(1)
		for i, op := range slice.ops {
			file := locations.Event{Blob: blob.ID(op.Blob), Path: op.Path, Repo: (first + tinyRepo(i)).id()}
			require.NoError(b, relocator.Add(b.Context(), file, n.epoch))
		}
	}
	_, err := relocator.Finish(b.Context(), n.epoch)
	require.NoError(b, err)
	require.NoError(b, n.rewrite(b.Context(), func() job { return n.merger.runMerge(slices.Clone(n.state.current.runs), true) }))
	require.NoError(b, n.rewrite(b.Context(), func() job { return n.merger.contentMerge(n.policy.unclaimed(false, false), true) }))
	n.fill(b, func(context.Context) error { return nil })
}
