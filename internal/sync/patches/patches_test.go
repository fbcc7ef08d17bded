package patches

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

const testMaxSize = 20_000

// collected has each commit's patches by path. An oversized one reads "oversized".
type collected struct {
	commits []Commit
	patches []map[string]string
}

// merged has the path and the own lines of each patch with IsMerged.
type merged []string

func (*merged) Commit(Commit) error { return nil }

func (m *merged) Patch(patch Patch) error {
	if patch.IsMerged {
		*m = append(*m, fmt.Sprint(patch.Path, patch.Except))
	}
	return nil
}

func (c *collected) Commit(commit Commit) error {
	c.commits, c.patches = append(c.commits, commit), append(c.patches, map[string]string{})
	return nil
}

func (c *collected) Patch(patch Patch) error {
	c.patches[len(c.patches)-1][patch.Path] = string(patch.Text)
	if patch.Text == nil {
		c.patches[len(c.patches)-1][patch.Path] = "oversized"
	}
	return nil
}

func collect(t *testing.T, dir pushtest.Dir, have string) (base string, _ collected, _ error) {
	t.Helper()
	repo, _ := git.Find(dir.Path)
	maker, err := Open(t.Context(), repo)
	require.NoError(t, err)
	defer maker.Close()
	maker.maxSize = testMaxSize
	var all collected
	base, commits, err := maker.Since(t.Context(), have, dir.Git("rev-parse", "HEAD"))
	if err == nil {
		err = maker.Each(t.Context(), commits, &all)
	}
	return base, all, err
}

func wide(s string) string {
	encoded := []byte{0xFF, 0xFE}
	for _, unit := range utf16.Encode([]rune(s)) {
		encoded = append(encoded, byte(unit), byte(unit>>8))
	}
	return string(encoded)
}

func TestPatchesOfEveryKindOfFile(t *testing.T) {
	t.Parallel()
	filler, huge := strings.Repeat("filler\n", 1200), strings.Repeat("x", testMaxSize+1)
	cases := map[string]struct{ before, after, patch string }{
		"edit":                        {"func f() {\n\ta\n\tb\n}\n", "func f() {\n\ta\n\tc\n\td\n}\n", "@@ -3 +3,2 @@\n-\tb\n+\tc\n+\td\n"},
		"no newline":                  {"a", "a\nb", "@@ -1 +1,2 @@\n-a\n+a\n+b\n"},
		"like headers":                {"-- a/x\n", "++ b/x\ndiff --git a b\n@@ -1 +1 @@\n", "@@ -1 +1,3 @@\n--- a/x\n+++ b/x\n+diff --git a b\n+@@ -1 +1 @@\n"},
		"crlf":                        {"a\r\nb\r\n", "a\r\nc\r\n", "@@ -2 +2 @@\n-b\n+c\n"},
		"a cr that is text":           {"a\r\r\n", "b\r", "@@ -1 +1 @@\n-a\r\r\n+b\r\r\n"},
		"mark":                        {"\uFEFFa\n", "\uFEFFb\n", "@@ -1 +1 @@\n-a\n+b\n"},
		"only a mark":                 {"\uFEFF", "a\n", "@@ -0,0 +1 @@\n+a\n"},
		"a mark that moves":           {"\uFEFFa\n", "b\n\uFEFFa\n", "@@ -1 +1,2 @@\n-a\n+b\n+\uFEFFa\n"},
		"latin-1":                     {"a\n", "caf\xe9\n", "@@ -1 +1 @@\n-a\n+caf\uFFFD\n"},
		"utf-16":                      {wide("a\r\nb\r\n"), wide("a\r\né\r\n"), "@@ -2 +2 @@\n-b\n+é\n"},
		"recoded":                     {wide("a\n"), "a\n", ""},
		"binary":                      {"\x00a\n", "\x00b\n", ""},
		"late nul":                    {"a\n" + filler + "\x00\n", "b\n" + filler + "\x00\n", ""},
		"to binary":                   {"a\nb\n", "a\n\x00", "@@ -1,2 +0,0 @@\n-a\n-b\n"},
		"from binary":                 {"\x00", "a", "@@ -0,0 +1 @@\n+a\n"},
		"emptied":                     {"a\n", "", "@@ -1 +0,0 @@\n-a\n"},
		"to oversized":                {"a\n", huge, "oversized"},
		"from oversized":              {huge, "a\n", "oversized"},
		"oversized patch":             {strings.Repeat("a", testMaxSize-1), strings.Repeat("b", testMaxSize-1), "oversized"},
		"odd \"path\"\t\n\xff:*b/ a/": {"a\n", "b\n", "@@ -1 +1 @@\n-a\n+b\n"},
	}
	before, after, want := pushtest.Files{"to link": "a\n", "mode": "a\n", "old name": "a\n"}, pushtest.Files{"new name": "a\n", "empty": ""}, map[string]string{
		"to link": "@@ -1 +0,0 @@\n-a\n", "from link": "@@ -0,0 +1 @@\n+a\n", "old name": "@@ -1 +0,0 @@\n-a\n", "new name": "@@ -0,0 +1 @@\n+a\n",
	}
	for name, c := range cases {
		before[name+".txt"], after[name+".txt"] = c.before, c.after
		if c.patch != "" {
			want[name+".txt"] = c.patch
		}
	}
	for _, format := range []string{"sha1", "sha256"} {
		repo := pushtest.Init(t, t.TempDir(), "--object-format="+format)
		require.NoError(t, os.Symlink("mode", repo.Join("from link")))
		first := repo.Commit(before)
		repo.Git("rm", "--quiet", "to link", "from link", "old name")
		require.NoError(t, os.Symlink("mode", repo.Join("to link")))
		require.NoError(t, os.Symlink("mode", repo.Join("link")))
		require.NoError(t, os.Chmod(repo.Join("mode"), 0o755))
		after["from link"] = "a\n"
		repo.Write(after)
		repo.Git("add", "--all")
		repo.Git("update-index", "--add", "--cacheinfo", "160000,"+first+",submodule")
		repo.Git("commit", "--message=Change")
		// What the first commit has taught the reader changes nothing.
		for _, have := range []string{"", first} {
			_, all, err := collect(t, repo, have)
			require.NoError(t, err)
			require.Equal(t, want, all.patches[len(all.patches)-1])
		}
	}
}

func TestNoSettingOfTheUsersChangesAPatch(t *testing.T) {
	repo := pushtest.Init(t, t.TempDir())
	repo.Commit(pushtest.Files{"a.txt": "1\n2\n3\n4\n5\n", "b.bin": "\x00a\n", ".gitattributes": "*.txt -diff\n*.bin diff\n"})
	second := repo.Commit(pushtest.Files{"a.txt": "one\n2\nthree\n4\n5\n", "b.bin": "\x00b\n"})
	head := repo.Commit(pushtest.Files{"a.txt": "one\n2\nthree\n4\n5\n\n"})
	_, want, err := collect(t, repo, "")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a.txt": "@@ -1 +1 @@\n-1\n+one\n@@ -3 +3 @@\n-3\n+three\n"}, want.patches[1])

	settings := "[diff]\ninterHunkContext=5\nnoprefix=true\nsuppressBlankEmpty=true\nexternal=false\norderFile=/absent\n[diff \"x\"]\ntextconv=rev\n[color]\nui=always\n[core]\nbigFileThreshold=1\n"
	home := pushtest.Folder(t, t.TempDir(), pushtest.Files{".gitconfig": settings, ".config/git/attributes": "* diff=x\n"})
	repo.Git("replace", second, head)
	repo.Git("config", "include.path", home.Join(".gitconfig"))
	repo.Write(pushtest.Files{".git/info/attributes": "* diff=x\n", ".git/info/grafts": head + "\n"})
	t.Chdir(repo.Path)
	for name, value := range map[string]string{
		"HOME": home.Path, "GIT_CONFIG_GLOBAL": home.Join(".gitconfig"), "GIT_DIFF_OPTS": "-u3", "GIT_EXTERNAL_DIFF": "false",
		"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "diff.interHunkContext", "GIT_CONFIG_VALUE_0": "9",
	} {
		t.Setenv(name, value)
	}
	repo.Git("config", "advice.graftFileDeprecated", "false")
	_, got, err := collect(t, repo, "")
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestAShallowCloneGivesOnlyWhatItHolds(t *testing.T) {
	t.Parallel()
	origin := pushtest.Init(t, t.TempDir())
	var commits []string
	for i := range 4 {
		commits = append(commits, origin.Commit(pushtest.Files{"a": fmt.Sprintln(i)}))
	}
	clone := func(option string) pushtest.Dir {
		path := filepath.Join(t.TempDir(), "clone")
		origin.Git("clone", "--quiet", option, "file://"+origin.Path, path)
		return pushtest.Folder(t, path, nil)
	}
	shallow := clone("--depth=2")
	base, all, err := collect(t, shallow, commits[2])
	require.NoError(t, err)
	require.Equal(t, commits[2], base)
	require.Equal(t, []map[string]string{{"a": "@@ -1 +1 @@\n-2\n+3\n"}}, all.patches)
	for _, have := range []string{"", commits[0], commits[1]} {
		_, _, err = collect(t, shallow, have)
		require.ErrorIs(t, err, ErrIncomplete)
	}
	origin.Git("config", "uploadpack.allowFilter", "true")
	_, _, err = collect(t, clone("--filter=blob:none"), commits[2])
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestAMergeInsideABranchHasTheLinesThatNoParentHas(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, t.TempDir())
	repo.Commit(pushtest.Files{"both": "1\n2\n3\n4\n5\n"})
	repo.Git("switch", "-c", "side")
	repo.Commit(pushtest.Files{"both": "one\n2\n3\n4\n5\n", "clean": "a\n"})
	repo.Commit(pushtest.Files{"clean": "a\nb\n"})
	repo.Git("switch", "main")
	repo.Commit(pushtest.Files{"both": "1\n2\n3\n4\nfive\n", "theirs": "c\n"})
	repo.Git("switch", "side")
	repo.Git("merge", "--no-commit", "main")
	inner := repo.Commit(pushtest.Files{"both": "one\nkey\n\n2\n3\n4\nfive\nlast", "key.env": "key\n"})
	repo.Git("switch", "main")
	repo.Git("merge", "--no-commit", "--no-ff", "side")
	head := repo.Commit(pushtest.Files{"key.env": "key\nown\n"})

	_, all, err := collect(t, repo, "")
	require.NoError(t, err)
	at := slices.IndexFunc(all.commits, func(c Commit) bool { return c.ID == inner })
	require.Equal(t, map[string]string{"both": "@@ -0,0 +2,2 @@\n+key\n+\n@@ -0,0 +8 @@\n+last\n", "key.env": "@@ -0,0 +1 @@\n+key\n"}, all.patches[at])

	source, _ := git.Find(repo.Path)
	maker, err := Open(t.Context(), source)
	require.NoError(t, err)
	defer maker.Close()
	_, commits, err := maker.Since(t.Context(), "", head)
	require.NoError(t, err)
	var repeats merged
	require.NoError(t, maker.Each(t.Context(), commits, &repeats))
	require.Equal(t, merged{"both[]", "clean[]", "key.env[[2 2]]"}, repeats)
}

func TestAMergeInsideABranchMayHaveManyParents(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, t.TempDir())
	root := repo.Commit(pushtest.Files{"a": "a\n"})
	args := []string{"commit-tree", repo.Commit(pushtest.Files{"key": "key\n"}) + "^{tree}", "-m", "Wide"}
	for i := range 30 {
		args = append(args, "-p", repo.Git("commit-tree", root+"^{tree}", "-p", root, "-m", strconv.Itoa(i)))
	}
	repo.Git("update-ref", "HEAD", repo.Git("commit-tree", root+"^{tree}", "-p", root, "-p", repo.Git(args...), "-m", "Merge"))
	_, all, err := collect(t, repo, root)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "@@ -0,0 +1 @@\n+key\n"}, all.patches[30])
}

func TestATreeThatIsOutOfOrderChangesNothing(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, t.TempDir())
	first := repo.Commit(pushtest.Files{"api/a.go": "one\n", "api.go": "two\n"})
	var raw []byte
	for _, entry := range [][2]string{{"40000", "api"}, {"100644", "api.go"}} {
		id, err := hex.DecodeString(repo.Git("rev-parse", "HEAD:"+entry[1]))
		require.NoError(t, err)
		raw = fmt.Appendf(raw, "%s %s\x00%s", entry[0], entry[1], id)
	}
	file := pushtest.Folder(t, t.TempDir(), pushtest.Files{"tree": string(raw)}).Join("tree")
	odd := repo.Git("commit-tree", repo.Git("hash-object", "-w", "-t", "tree", "--literally", file), "-p", "HEAD", "-m", "Odd")
	repo.Git("update-ref", "HEAD", odd)
	_, all, err := collect(t, repo, first)
	require.NoError(t, err)
	require.Equal(t, []map[string]string{{}}, all.patches)

	source, _ := git.Find(repo.Path)
	dates, err := new(git.History).Dates(t.Context(), source, odd, first)
	require.NoError(t, err)
	require.Empty(t, dates.ByPath)
}

func TestAShallowCloneTakesNoOldCommitForNew(t *testing.T) {
	t.Parallel()
	origin := pushtest.Init(t, t.TempDir())
	origin.Commit(pushtest.Files{"a": "a\n"})
	origin.Git("switch", "--orphan", "library")
	origin.Commit(pushtest.Files{"key": "key\n"})
	origin.Git("switch", "main")
	origin.Git("merge", "--allow-unrelated-histories", "--message=Merge", "library")
	var base string
	for range 6 {
		base = origin.Commit(nil)
	}
	origin.Git("switch", "library")
	origin.Commit(pushtest.Files{"b": "b\n"})
	origin.Git("switch", "main")
	origin.Git("merge", "--message=Merge", "library")
	path := filepath.Join(t.TempDir(), "clone")
	origin.Git("clone", "--quiet", "--depth=4", "file://"+origin.Path, path)
	_, all, err := collect(t, pushtest.Folder(t, path, nil), base)
	require.NoError(t, err)
	require.True(t, all.commits[0].MayBeOld)
}

func TestAKilledGitDoesNotCallTheCloneIncomplete(t *testing.T) {
	repo := pushtest.Init(t, t.TempDir())
	repo.Commit(pushtest.Files{"a": "a\n"})
	program, err := exec.LookPath("git")
	require.NoError(t, err)
	folder := t.TempDir()
	script := "#!/bin/sh\ncase \"$*\" in *diff-tree*) kill -9 $$;; esac\nexec " + program + " \"$@\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(folder, "git"), []byte(script), 0o755))
	t.Setenv("PATH", folder+string(os.PathListSeparator)+os.Getenv("PATH"))
	_, _, err = collect(t, repo, "")
	require.ErrorContains(t, err, "killed")
	require.NotErrorIs(t, err, ErrIncomplete)
}

// Git stops looking for a base's ancestors after a few that are older than all else.
func TestWrongClocksRepeatNoSideCommit(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, t.TempDir())
	on := func(day int) pushtest.Dir { return repo.At(time.Date(2025, time.March, day, 0, 0, 0, 0, time.UTC)) }
	fork := on(20).Commit(pushtest.Files{"a": "a\n"})
	var base string
	for range 10 {
		base = on(1).Commit(nil)
	}
	repo.Git("switch", "--detach", fork)
	side := on(21).Commit(pushtest.Files{"b": "b\n"})
	repo.Git("switch", "main")
	on(22).Git("merge", "--message=Merge", side)
	require.Contains(t, repo.Git("rev-list", "HEAD", "^"+base), fork, "git no longer makes the mistake")
	_, all, err := collect(t, repo, base)
	require.NoError(t, err)
	require.Len(t, all.commits, 2)
	require.Equal(t, side, all.commits[0].ID)
}

func TestSteppingThroughARandomHistoryGivesTheWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(tier.Size(6, 1)) {
		history := pushtest.NewRandomHistory(pushtest.Init(t, t.TempDir()), seed)
		var held collected
		have := ""
		for range 10 {
			history.Step()
			base, added, err := collect(t, history.Dir, have)
			require.NoError(t, err)
			kept := 1 + slices.IndexFunc(held.commits, func(c Commit) bool { return c.ID == base && !c.IsSide })
			require.Equal(t, base == "", kept == 0)
			held = collected{append(held.commits[:kept], added.commits...), append(held.patches[:kept], added.patches...)}
			have = history.Git("rev-parse", "HEAD")
		}
		_, whole, err := collect(t, history.Dir, "")
		require.NoError(t, err)
		require.Equal(t, whole, held, "seed %d", seed)
	}
}

func TestPatchesLeadFromEachTextToTheNext(t *testing.T) {
	t.Parallel()
	pieces := []string{"a\n", "b\n", "c\r\n", "d", "\n", "\r", "\uFEFF", "\xe9", "\xFF\xFE", "-", "+", "\\", strings.Repeat("long\n", 1700)}
	random := rand.New(rand.NewPCG(1, 0))
	repo := pushtest.Init(t, t.TempDir())
	files := make([][]string, 40)
	var versions []pushtest.Files
	for range 12 {
		version := pushtest.Files{}
		for i, parts := range files {
			at := random.IntN(len(parts) + 1)
			switch choice := random.IntN(12); {
			case choice < 4 && at < len(parts):
				files[i] = slices.Delete(parts, at, at+1)
			case choice == 4:
				files[i] = slices.Insert(parts, at, "\x00")
			default:
				files[i] = slices.Insert(parts, at, pieces[random.IntN(len(pieces))])
			}
			if len(strings.Join(files[i], "")) > testMaxSize/2 {
				files[i] = nil
			}
			version[strconv.Itoa(i)] = strings.Join(files[i], "")
		}
		repo.Commit(version)
		versions = append(versions, version)
	}
	_, all, err := collect(t, repo, "")
	require.NoError(t, err)
	lines := map[string][]string{}
	for i, version := range versions {
		for path, content := range version {
			want := linesOf(content)
			if patch := all.patches[i][path]; patch == "oversized" {
				lines[path] = want
			} else {
				lines[path] = apply(t, lines[path], linesOf(patch))
			}
			require.Equal(t, strings.Join(want, "\n"), strings.Join(lines[path], "\n"), "%s in commit %d", path, i)
			require.Len(t, lines[path], len(want))
		}
	}
}

func linesOf(raw string) (lines []string) {
	for line := range strings.Lines(string(text.Decode([]byte(raw)).Bytes)) {
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	return lines
}

// apply holds a patch to its numbers, and to the lines that it removes.
func apply(t *testing.T, old, patch []string) (lines []string) {
	used := 0
	for len(patch) > 0 {
		var first, count [2]int
		for i, side := range strings.Fields(patch[0])[1:3] {
			count[i] = 1
			_, _ = fmt.Sscanf(side[1:], "%d,%d", &first[i], &count[i]) // The count may be absent.
			first[i] -= min(count[i], 1)
		}
		lines, used, patch = append(lines, old[used:first[0]]...), first[0], patch[1:]
		require.Len(t, lines, first[1])
		for _, line := range patch[:count[0]] {
			require.Equal(t, "-"+old[used], line)
			used++
		}
		for _, line := range patch[count[0] : count[0]+count[1]] {
			require.Equal(t, "+", line[:1])
			lines = append(lines, line[1:])
		}
		patch = patch[count[0]+count[1]:]
	}
	return append(lines, old[used:]...)
}
