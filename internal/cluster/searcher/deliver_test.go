package searcher

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// emptyOutput keeps only the last result, and has no size of its own.
type emptyOutput struct{ last api.Result }

func (*emptyOutput) AddLine(*api.Line)         {}
func (*emptyOutput) Flush() error              { return nil }
func (*emptyOutput) Capacity() int             { return api.MaxPageBytes }
func (*emptyOutput) ResultCapacity() int       { return api.MaxPageBytes }
func (*emptyOutput) BeginResult(*api.Result)   {}
func (*emptyOutput) AddLocation(*api.Location) {}
func (o *emptyOutput) EndResult(r *api.Result) { o.last = *r }
func (*emptyOutput) Size() int                 { return 0 }

func TestLinksAndCommitsCountTowardsAPagesSize(t *testing.T) {
	link := "https://example.com/" + strings.Repeat("x", 990) + "/{path}"
	file, names := &wire.File{}, map[uint32]*wire.RepoName{}
	for id := range uint32(40_000) {
		names[id] = &wire.RepoName{Id: id, Name: fmt.Sprint("o/r", id), Commit: "9f2c", WebUrl: link}
		file.Locations = append(file.Locations, &wire.Location{Repo: id, Path: []byte("a")}, &wire.Location{Repo: id, Path: []byte("b")})
	}
	out := &emptyOutput{}
	p := &page{driver: &driver{}, delivery: delivery{out: out, commits: map[string]string{}}}
	require.NoError(t, p.writeFile(file, names))
	require.True(t, out.last.MoreLocations)

	var end strings.Builder
	require.NoError(t, api.Encode(&end, api.SearchResponse{Commits: p.commits, WebURLs: p.webURLs}))
	require.GreaterOrEqual(t, end.Len(), api.MaxPageBytes)
	require.Less(t, end.Len(), api.MaxPageBytes+2*api.MaxWebURL)
}

func (*emptyOutput) CheckEachPiece(func() error, func()) {}
