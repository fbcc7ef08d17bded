package gitpush_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

type attributes = map[string]api.Attributes

func TestAttributesFollowGitsRules(t *testing.T) {
	content := files{
		".gitattributes": "\ufeff[attr]theirs linguist-vendored linguist-generated\r\n" +
			"*.pb.go linguist-generated=true\r\nthird/** theirs\r\n*.h linguist-language=C++\r\n\"a b\" linguist-vendored\r\n",
		"third/.gitattributes": "ours -linguist-vendored linguist-generated=false\nplain !linguist-vendored !linguist-generated\n.gitattributes !linguist-vendored !linguist-generated\n",
		"own/.gitattributes":   "*.c theirs\n*.h -linguist-language\n",
		"x.pb.go":              "", "x.h": "", "a b": "", "main.go": "", "third/lib": "", "third/ours": "", "third/plain": "", "own/y.c": "", "own/y.h": "",
	}
	both := api.Attributes{Vendored: new(true), Generated: new(true)}
	want := attributes{
		"x.pb.go": {Generated: new(true)}, "x.h": {Language: "C++"}, "a b": {Vendored: new(true)},
		"third/lib": both, "own/y.c": both, "third/ours": {Vendored: new(false), Generated: new(false)},
	}
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), content)
	push(t, s, "o/plain", dir.Path)
	require.Equal(t, want, s.Attributes("o/plain"))

	pushtest.Init(t, dir.Path).Commit(nil)
	bare := t.TempDir()
	dir.Git("clone", "--bare", dir.Path, bare)
	dir.Write(files{".gitattributes": "* linguist-generated\n", ".git/info/attributes": "* linguist-vendored\n"})
	for name, path := range map[string]string{"o/work": dir.Path, "o/bare": bare} {
		push(t, s, name, path)
		require.Equal(t, want, s.Attributes(name), name)
	}
}

func TestAttributesChangeWithoutContent(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	generated := api.Attributes{Generated: new(true)}
	repo.Commit(files{":[a]/b/x.c": "1"})
	push(t, s, "o/r", repo.Path)

	repo.Commit(files{":[a]/.gitattributes": "*.c linguist-generated\n"})
	require.Equal(t, 1, push(t, s, "o/r", repo.Path).Uploaded)
	require.Equal(t, attributes{":[a]/b/x.c": generated}, s.Attributes("o/r"))

	repo.Commit(files{":[a]/b/x.c": "2"})
	require.False(t, push(t, s, "o/r", repo.Path).Full)
	require.Equal(t, attributes{":[a]/b/x.c": generated}, s.Attributes("o/r"))

	// Too many folders to name to git one by one.
	many := files{}
	for i := range 400 {
		many[fmt.Sprintf(":[a]/%s%d/y.c", strings.Repeat("d", 200), i)] = ""
	}
	repo.Commit(many)
	require.False(t, push(t, s, "o/r", repo.Path).Full)
	require.Len(t, s.Attributes("o/r"), 401)

	repo.Git("--literal-pathspecs", "rm", ":[a]/.gitattributes")
	repo.Commit(nil)
	push(t, s, "o/r", repo.Path)
	require.Empty(t, s.Attributes("o/r"))
}

func TestALanguageThatIsNotUTF8IsIgnored(t *testing.T) {
	content := files{".gitattributes": "*.x linguist-language=Fran\xe7ais linguist-vendored\n", "a.x": "1"}
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), content)
	push(t, s, "o/r", dir.Path)
	require.Equal(t, attributes{"a.x": {Vendored: new(true)}}, s.Attributes("o/r"))
}
