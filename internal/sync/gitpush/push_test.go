package gitpush_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

type files = pushtest.Files

func tryPush(t *testing.T, s *pushtest.Server, name, path string, options gitpush.Options) (gitpush.Result, error) {
	source, err := gitpush.Open(path)
	if err != nil {
		return gitpush.Result{}, err
	}
	source.NameAs(name)
	return gitpush.Push(t.Context(), s.Client, source, options)
}

func push(t *testing.T, s *pushtest.Server, name, path string) gitpush.Result {
	t.Helper()
	result, err := tryPush(t, s, name, path, gitpush.Options{})
	require.NoError(t, err)
	require.Equal(t, api.Origin{Place: gitpush.LocalPlace(path), Notes: api.Notes{Held: result.Origin.Held, Branch: result.Origin.Branch, Remote: result.Origin.Remote}}, result.Origin)
	result.Origin, result.IsVouched = api.Origin{}, false
	return result
}

func TestSendsOnlyWhatTheServerLacks(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	first := repo.Commit(files{"a": "same", "dir/b": "same", "c": "other"})
	require.Equal(t, gitpush.Result{Repo: "o/r", Commit: first, Changed: true, Full: true, Files: 3, Uploaded: 2, Bytes: 9, Searchable: true},
		push(t, s, "o/r", repo.Path))
	require.False(t, push(t, s, "o/r", repo.Path).Changed)

	repo.Git("mv", "c", "moved")
	second := repo.Commit(files{"a": "new"})
	repo.Write(files{"uncommitted": "x"})
	require.Equal(t, gitpush.Result{Repo: "o/r", Commit: second, Changed: true, Files: 3, Uploaded: 1, Bytes: 3, Searchable: true},
		push(t, s, "o/r", repo.Path))
	require.Zero(t, push(t, s, "o/fork", repo.Path).Uploaded)
	for _, name := range []string{"o/r", "o/fork"} {
		require.Equal(t, files{"a": "new", "dir/b": "same", "moved": "other"}, s.Files(name))
	}
}

func TestAnotherRepositorysVariablesAreIgnored(t *testing.T) {
	s, repo, other := pushtest.NewServer(t), pushtest.Init(t, t.TempDir()), pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "own"})
	other.Commit(files{"a": "other"})
	t.Setenv("GIT_COMMON_DIR", other.Join(".git"))
	t.Setenv("GIT_OBJECT_DIRECTORY", other.Join(".git/objects"))
	push(t, s, "o/r", repo.Path)
	require.Equal(t, files{"a": "own"}, s.Files("o/r"))
}

func TestOddFilesArriveExactly(t *testing.T) {
	want := files{
		"empty": "", "latin1": "caf\xe9\n", "binary": "\x00\x01", "bom": "\xef\xbb\xbfa\r\nb\r\n", "utf16": "\xff\xfep\x00",
		"tab\tand\nnewline": "1", "-dash": "2", `"quoted"`: "3", "a space": "4", "日本/語": "5", "u2028": "a\u2028b<&>\x1b",
	}
	if runtime.GOOS == "linux" { // Others refuse such a name.
		want["r\xe9s.txt"] = "hello\n"
	}
	for _, kind := range []string{"sha1", "sha256", "plain"} {
		t.Run(kind, func(t *testing.T) {
			s, dir, want := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), want), maps.Clone(want)
			require.NoError(t, os.Symlink("/etc", dir.Join("link")))
			require.NoError(t, syscall.Mkfifo(dir.Join("fifo"), 0o600))
			want["link"] = pushtest.Symlink
			if kind != "plain" {
				pushtest.Init(t, dir.Path, "--object-format="+kind).Commit(nil)
			}
			push(t, s, "o/r", dir.Path)
			require.Equal(t, want, s.Files("o/r"))

			want["empty"] = "filled"
			dir.Write(files{"empty": "filled"})
			if kind != "plain" {
				dir.Commit(nil)
			}
			require.Equal(t, 1, push(t, s, "o/r", dir.Path).Uploaded)
			require.Equal(t, want, s.Files("o/r"))
		})
	}
}

func TestOversizedFiles(t *testing.T) {
	tier.Integration(t)
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"big": "", "z": "after"})
	require.NoError(t, os.Truncate(dir.Join("big"), blob.MaxSize+1))
	push(t, s, "o/plain", dir.Path)
	require.Equal(t, files{"big": pushtest.Oversized, "z": "after"}, s.Files("o/plain"))

	repo := pushtest.Init(t, dir.Path)
	repo.Commit(files{"z": "in step again"})
	repo.Git("update-index", "--add", "--cacheinfo", "100644,"+repo.Git("rev-parse", "HEAD:big")+",copy")
	repo.Git("commit", "--message=Copy")
	require.Equal(t, 2, push(t, s, "o/git", dir.Path).Oversized)
	require.Equal(t, files{"big": pushtest.Oversized, "copy": pushtest.Oversized, "z": "in step again"}, s.Files("o/git"))
}

// Each path turns into a file, a link, a submodule, a folder or nothing, and history is rewritten.
func TestRandomHistories(t *testing.T) {
	tier.Integration(t)
	const seed = 1
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	objects := map[string]string{}
	for _, content := range []string{"", "x", "y"} {
		repo.Write(files{"scratch": content})
		objects[content] = repo.Git("hash-object", "-w", "scratch")
	}
	for step := range 30 {
		repo.Git("read-tree", "--empty")
		want, args := files{}, []string{"update-index", "--add"}
		for _, path := range []string{"a", "b", "c", "d"} {
			content := []string{"", "x", "y"}[random.IntN(3)]
			mode, object := []string{"100644", "100755", "120000", "160000"}[random.IntN(4)], objects[content]
			if random.IntN(3) == 0 {
				path += "/inner"
			}
			switch {
			case random.IntN(5) == 0:
				continue
			case mode == "120000":
				want[path] = pushtest.Symlink
			case mode == "160000":
				object = strings.Repeat("1", 40)
			default:
				want[path] = content
			}
			args = append(args, "--cacheinfo", mode+","+object+","+path)
		}
		repo.Git(args...)
		repo.Git("update-ref", "HEAD", repo.Git("commit-tree", "-m", fmt.Sprint(step), repo.Git("write-tree")))
		require.Equal(t, step == 0, push(t, s, "o/r", repo.Path).Full)
		require.Equal(t, want, s.Files("o/r"), "step %d", step)
	}
}

func TestKindsOfClone(t *testing.T) {
	origin, root := pushtest.Init(t, t.TempDir()), t.TempDir()
	origin.Commit(files{"old": "1", "kept": "2"})
	origin.Git("rm", "old")
	origin.Commit(files{"new": "3"})
	origin.Git("config", "uploadpack.allowFilter", "true")
	origin.Git("branch", "before", "HEAD~")
	url := "file://" + origin.Path
	origin.Git("worktree", "add", "--detach", filepath.Join(root, "before"), "before")
	origin.Git("worktree", "add", "--detach", filepath.Join(root, "worktree"))
	origin.Git("clone", "--bare", url, filepath.Join(root, "bare"))
	origin.Git("clone", "--depth=1", url, filepath.Join(root, "shallow"))
	origin.Git("clone", "--filter=tree:0", url, filepath.Join(root, "treeless"))
	for kind, lacksBase := range map[string]bool{"worktree": false, "bare": false, "shallow": true, "treeless": true} {
		s := pushtest.NewServer(t)
		push(t, s, "o/r", filepath.Join(root, "before"))
		require.Equal(t, lacksBase, push(t, s, "o/r", filepath.Join(root, kind)).Full, kind)
		require.Equal(t, files{"kept": "2", "new": "3"}, s.Files("o/r"), kind)
	}
}

func TestEmptyRepository(t *testing.T) {
	s, bare := pushtest.NewServer(t), pushtest.Init(t, t.TempDir(), "--bare")
	require.Empty(t, push(t, s, "o/r", bare.Path).Commit)
	require.Equal(t, files{}, s.Files("o/r"))

	work := pushtest.Init(t, t.TempDir())
	work.Commit(files{"a": "1"})
	work.Git("push", bare.Path, "main:trunk") // Not the branch that HEAD names.
	push(t, s, "o/r", bare.Path)
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))

	work.Git("push", bare.Path, "main:other")
	_, err := tryPush(t, s, "o/r", bare.Path, gitpush.Options{})
	require.ErrorContains(t, err, "symbolic-ref")

	work.Git("push", bare.Path, ":other", ":trunk")
	require.True(t, push(t, s, "o/r", bare.Path).Changed)
	require.False(t, push(t, s, "o/r", bare.Path).Changed)
	require.Equal(t, files{}, s.Files("o/r"))
}

func TestDamagedRepositoryChangesNothing(t *testing.T) {
	tier.Integration(t)
	object := func(repo pushtest.Dir, name string) string {
		id := repo.Git("rev-parse", name)
		return repo.Join(".git/objects/" + id[:2] + "/" + id[2:])
	}
	for name, damage := range map[string]func(pushtest.Dir) error{
		"no blob":      func(r pushtest.Dir) error { return os.Remove(object(r, "HEAD:dir/b")) },
		"no tree":      func(r pushtest.Dir) error { return os.Remove(object(r, "HEAD:dir")) },
		"no commit":    func(r pushtest.Dir) error { return os.Remove(object(r, "HEAD")) },
		"emptied ref":  func(r pushtest.Dir) error { return os.Truncate(r.Join(".git/refs/heads/main"), 0) },
		"emptied HEAD": func(r pushtest.Dir) error { return os.Truncate(r.Join(".git/HEAD"), 0) },
		"cut blob": func(r pushtest.Dir) error {
			path := object(r, "HEAD:dir/b")
			whole, _ := os.ReadFile(path)
			_ = os.Remove(path) // It is read-only.
			return os.WriteFile(path, whole[:len(whole)/2], 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
			repo.Commit(files{"a": "1"})
			push(t, s, "o/r", repo.Path)
			repo.Commit(files{"a": "2", "dir/b": fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(10_000)), "z": "4"})
			require.NoError(t, damage(repo))
			_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{})
			require.ErrorContains(t, err, "git")
			require.Equal(t, files{"a": "1"}, s.Files("o/r"))
		})
	}
}

func TestOvertakenPushDoesNotUndoTheNewerOne(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "old"})
	var newer string
	s.BeforeNextPush(func() {
		newer = repo.Commit(files{"a": "new"})
		push(t, s, "o/r", repo.Path)
	})
	result := push(t, s, "o/r", repo.Path)
	require.Equal(t, newer, result.Commit)
	require.Equal(t, files{"a": "new"}, s.Files("o/r"))
}

func TestBlobThatGoesAwayIsUploaded(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "shared"})
	push(t, s, "o/other", repo.Path)
	s.BeforeNextPush(func() { require.NoError(t, s.Client.DeleteRepo(t.Context(), "o/other")) })
	require.Equal(t, 1, push(t, s, "o/r", repo.Path).Uploaded)
	require.Equal(t, files{"a": "shared"}, s.Files("o/r"))
}

func TestOpaqueBaseIsNotGivenToGit(t *testing.T) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "1"})
	for _, base := range []string{"HEAD", "--output=" + repo.Join("written")} {
		_, err := s.Client.Push(t.Context(), client.Push{Header: api.PushHeader{Repo: "o/r", Commit: base, Full: true}})
		require.NoError(t, err)
		require.True(t, push(t, s, "o/r", repo.Path).Full)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"))
	}
	require.NoFileExists(t, repo.Join("written"))
}

func TestPublicChangesOnlyThatSetting(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"a": "1"})
	require.NoError(t, s.Client.PutRepo(t.Context(), "o/r", api.RepoSettings{Readers: []string{"user:ann"}, Stars: 7}))
	for _, step := range []struct {
		flag *bool
		want bool
	}{{nil, false}, {new(true), true}, {nil, true}, {new(false), false}} {
		_, err := tryPush(t, s, "o/r", dir.Path, gitpush.Options{Public: step.flag})
		require.NoError(t, err)
		repo, err := s.Client.Repo(t.Context(), "o/r")
		require.NoError(t, err)
		require.Equal(t, []any{step.want, []string{"user:ann"}, 7}, []any{repo.Public, repo.Readers, repo.Stars})
	}
}

func TestFolderLeavesOutGitAndSpurData(t *testing.T) {
	s := pushtest.NewServer(t)
	dir := pushtest.Folder(t, t.TempDir(), files{
		".env.example": "1", "sub/.git/config": "2", "sub/code": "3", "data/admin-token": "secret", "data/processes.json": "[]",
	})
	push(t, s, "o/r", dir.Path)
	require.Equal(t, files{".env.example": "1"}, s.Files("o/r"))
	require.False(t, push(t, s, "o/r", dir.Path).Changed)
}

func TestFileThatKeepsChangingDoesNotStopAFolder(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"a": "1", "log": "0"})
	source, err := gitpush.Open(dir.Path)
	require.NoError(t, err)
	writes := 0
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Progress: func(float64) {
		writes++
		dir.Write(files{"log": fmt.Sprint(writes)})
	}})
	require.NoError(t, err)
	require.Equal(t, "1", s.Files(source.Name)["a"])

	dir.Write(files{"log": "0"})
	push(t, s, source.Name, dir.Path)
	require.Equal(t, files{"a": "1", "log": "0"}, s.Files(source.Name))
}

func TestFilesThatKeepVanishingDoNotStopAFolder(t *testing.T) {
	for _, age := range []time.Duration{0, time.Hour} {
		s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{".gitattributes": "queue/* linguist-generated", "a": "1"})
		jobs := 0
		replaceJob := func(float64) {
			require.NoError(t, os.RemoveAll(dir.Join("queue")))
			jobs++
			job := fmt.Sprint("queue/", jobs)
			dir.Write(files{job: job})
			require.NoError(t, os.Chtimes(dir.Join(job), time.Time{}, time.Now().Add(-age)))
		}
		replaceJob(0)
		source, err := gitpush.Open(dir.Path)
		require.NoError(t, err)
		_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Progress: replaceJob})
		require.NoError(t, err)
		require.Equal(t, "1", s.Files(source.Name)["a"])
		require.Len(t, s.Files(source.Name), 2)

		push(t, s, source.Name, dir.Path)
		require.Len(t, s.Files(source.Name), 3)
	}
}

func TestTheTwinOfAVanishedFileIsSentWithItsContent(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"a": "1"})
	jobs := 0
	addTwins := func() {
		jobs++
		job := fmt.Sprint("queue/", jobs)
		dir.Write(files{job: job, "twin": job})
		for _, path := range []string{job, "twin"} {
			require.NoError(t, os.Chtimes(dir.Join(path), time.Time{}, time.Now().Add(-time.Hour)))
		}
	}
	s.Loses = func(r *http.Request) bool {
		if r.URL.Path == "/api/v1/blobs/missing" { // That comes between each listing and its upload.
			assert.NoError(t, os.RemoveAll(dir.Join("queue")))
		} else if r.Method == http.MethodGet {
			addTwins()
		}
		return false
	}
	push(t, s, "o/r", dir.Path)
	require.Contains(t, s.Files("o/r")["twin"], "queue/")
	require.Len(t, s.Files("o/r"), 2)
}

func TestAFolderThatVanishesDuringItsPushChangesNothing(t *testing.T) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"a": "1", "log": "1"})
	push(t, s, "o/r", dir.Path)
	dir.Write(files{"log": "2"})
	source, err := gitpush.Open(dir.Path)
	require.NoError(t, err)
	attempts := 0
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{Progress: func(float64) {
		if attempts++; attempts == 1 {
			dir.Write(files{"log": "3"}) // So the next attempt takes files as they come.
		} else {
			require.NoError(t, os.RemoveAll(dir.Path))
		}
	}})
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Equal(t, files{"a": "1", "log": "1"}, s.Files("o/r"))
}
