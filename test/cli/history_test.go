//go:build integration

package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// changesSeenBy returns the rows of pushtest.Dir.Changes that hold the word needle, from an export.
func changesSeenBy(ctx context.Context, caller *contract.Client) (rows []string, _ error) {
	export, err := caller.Export(ctx, "type:diff needle")
	if err != nil {
		return nil, err
	}
	if export.Closing.Partial {
		return nil, fmt.Errorf("it is partial: %v", export.Closing.Reasons)
	}
	for _, at := range export.Files {
		for _, line := range at.Lines {
			rows = append(rows, fmt.Sprintf("%s %s %t %s %s%d %s", at.Commit, at.Date.Format("2006-01-02T15:04:05Z"), *at.Mainline, at.Path, line.Sign, line.Number, line.Text))
		}
	}
	slices.Sort(rows)
	return rows, nil
}

func needles(repo pushtest.Dir) []string {
	return slices.DeleteFunc(repo.Changes(), func(row string) bool { return !strings.Contains(row, "needle") })
}

func (u user) awaitChanges(caller *contract.Client, want []string) {
	u.t.Helper()
	harness.Eventually(u.t, "git's changes", func(ctx context.Context) error {
		got, err := changesSeenBy(ctx, caller)
		if err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("it gives\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
		return err
	})
}

// requireChanges allows no wait.
func (u user) requireChanges(caller *contract.Client, want []string) {
	u.t.Helper()
	got, err := changesSeenBy(u.t.Context(), caller)
	require.NoError(u.t, err)
	require.Equal(u.t, want, got)
}

func TestEveryPusherAgreesWithGitsLogOnChanges(t *testing.T) {
	t.Parallel()
	for name, start := range everyPusher() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed := uint64(len(name)) + 2*uint64(name[0])
			t.Log("seed", seed)
			repo := pushtest.NewRandomHistory(pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api")), seed)
			for range 4 {
				repo.Step()
			}
			u, catchUp := start(t, repo.Dir)
			catchUp()
			u.awaitLines("needle path:kept", "acme/api/kept:1:needle kept")
			u.must("repo", "set", "acme/api", "--history=readers", "--readers=user:ann", "--trust-source")
			ann, bob := u.Admin.As(strings.TrimSpace(u.must("token", "create", "ann"))), u.Admin.As(strings.TrimSpace(u.must("token", "create", "bob")))
			bobReads := false
			for step := range 14 {
				repo.Step()
				if step == 0 {
					repo.Git("tag", "v1") // Whatever the step did, `spur up` looks again.
				}
				if step%5 == 4 {
					repo.Prune()
				}
				switch step {
				case 3:
					u.must("repo", "set", "acme/api", "--readers=user:ann,user:bob", "--stars=300")
					bobReads = true
				case 6:
					shard := u.Processes("shard")[0]
					shard.Kill(t)
					u.AwaitRestart(shard)
				case 8:
					u.must("repo", "set", "acme/api", "--readers=user:ann")
					bobReads = false
				case 10:
					u.must("repo", "set", "acme/api", "--history=off")
					u.requireChanges(u.Admin, nil)
					u.must("repo", "set", "acme/api", "--history=public")
					repo.Git("tag", "v2")
				}
				catchUp()
				want := needles(repo.Dir)
				u.awaitChanges(ann, want)
				if !bobReads {
					want = nil
				}
				u.awaitChanges(bob, want)
			}
			u.requireSumsOf(repo.Dir)
		})
	}
}

// requireSumsOf holds past dates and the trend to git grep.
func (u user) requireSumsOf(repo pushtest.Dir) {
	sorted := func(lines string) []string {
		return slices.Sorted(slices.Values(strings.Split(strings.TrimSpace(lines), "\n")))
	}
	grep := func(commit string) []string {
		return sorted(strings.ReplaceAll(repo.Git("-c", "core.quotePath=false", "grep", "needle", commit), commit+":", "acme/api/"))
	}
	// A commit that is later than all before it begins a date, at which its parent is the last.
	var newest, parent string
	for line := range strings.Lines(repo.Git("log", "--first-parent", "--reverse", "--format=%ct %H %cI")) {
		words := strings.Fields(line)
		if words[0] > newest && parent != "" {
			require.Equal(u.t, grep(parent), sorted(u.must("search", "--all", "needle rev:at.time("+words[2]+")")), words[2])
		}
		newest, parent = max(newest, words[0]), words[1]
	}
	require.Equal(u.t, grep(parent), sorted(u.must("search", "--all", "needle rev:at.time(2025-04-01)")))
	require.Equal(u.t, []string{"2025-03", fmt.Sprint(len(grep(parent)))}, strings.Fields(u.must("count", "--by=month", "needle"))[:2])
}

func TestTrendsAndPastDatesInEveryClient(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.At(day(1)).Commit(files{"a": "needle\nother\nneedle\n"})
	repo.At(day(1).AddDate(0, 2, 0)).Commit(files{"a": "needle\nother\n"})
	u.must("push", "--wait", "--history=readers", repo.Path)
	require.Equal(t, "2025-03  2  2  0\n2025-04  2  0  0\n2025-05  1  0  1\n", u.must("count", "--by=month", "needle"))
	require.Equal(t, 1, u.run("count", "--by=month", "absent").ExitCode)
	require.Equal(t, 2, u.run("count", "--by=month", "needle other").ExitCode)

	const past = "needle rev:at.time(2025-04-01)"
	for flag, want := range map[string]string{"-n": "acme/api/a:needle\nacme/api/a:needle\n", "-C1": "acme/api/a:needle\nacme/api/a:needle\n", "-l": "acme/api/a\n", "-c": "acme/api/a:2\n"} {
		require.Equal(t, want, u.must("search", flag, past), flag)
	}
	require.Contains(t, u.run("search", "--vimgrep", past).Stderr, "needs line numbers")
	require.Contains(t, u.must("count", "--lines", past), "2 lines")

	call := u.tools()
	require.Contains(t, call("count", map[string]any{"query": "needle", "by": "month"}), "\n2025-03: 2 (+2 -0)\n2025-05: 1 (+0 -1)\n")
	require.Contains(t, call("search", map[string]any{"query": past}), "date=2025-03-01\n> needle\n> needle\n")
}

// leak pushes acme/api, in whose history a key came, changed on a side branch, and went.
func leak(u user, flags ...string) (repo pushtest.Dir, commits []string) {
	repo = pushtest.Init(u.t, filepath.Join(u.t.TempDir(), "acme/api"))
	added := repo.At(day(1)).Commit(files{"app.env": "a\nneedle=1\nb\n"})
	repo.Git("switch", "-c", "side")
	side := repo.At(day(2)).Commit(files{"app.env": "a\nneedle=2\nc\nb\n"})
	repo.At(day(2)).Commit(files{"app.env": "a\nb\n"})
	repo.Git("switch", "main")
	repo.At(day(3)).Git("merge", "--no-ff", "--message=Merge", "side")
	u.must(append([]string{"push", "--wait", repo.Path}, flags...)...)
	return repo, []string{added, side, repo.Git("rev-parse", "HEAD")}
}

func TestEveryFormOfOutputShowsAPatchsCommitAndSigns(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo, commits := leak(u, "--history=readers")
	u.must("repo", "set", "acme/api", "--web-url=https://h.example/acme/api/blob/{commit}/{path}#L{line}")
	added, merged := "2025-03-01 "+commits[0][:14]+" ", "2025-03-03 "+commits[2][:14]+" "
	const query, name = "type:diff needle=1 is:mainline", "acme/api/app.env"
	for flags, want := range map[string]string{
		"-n":  merged + name + ":-2:needle=1\n" + added + name + ":+2:needle=1\n",
		"-l":  merged + name + "\n" + added + name + "\n",
		"-l0": merged + name + "\x00" + added + name + "\x00",
		"-c":  merged + name + ":1\n" + added + name + ":1\n",
		"-o":  merged + name + ":-2:needle=1\n" + added + name + ":+2:needle=1\n",
		"-A1": merged + name + ":-2:needle=1\n--\n" + added + name + ":+2:needle=1\n" + added + name + "-+3-b\n",
	} {
		require.Equal(t, want, u.must("search", flags, query), flags)
	}
	require.Contains(t, u.run("search", "--vimgrep", query).Stderr, "needs line numbers")
	require.Equal(t, added+name+":+2:needle=1\n", u.must("search", "--all", query, "select:commit.diff.added"))
	here := u.runIn(repo.Path, "search", "--here", query, "select:commit.diff.added")
	require.Equal(t, added+"app.env:+2:needle=1\n", here.Stdout)
	require.Empty(t, here.Stderr)
	require.Equal(t, "2\n", u.must("count", query))
	require.Contains(t, u.must("search", "--json", query), `"sign":"-"`)

	row := func(commit, change, date string) string {
		return fmt.Sprintf("acme/api,app.env,2,needle=1,%s,https://h.example/acme/api/commit/%[1]s,%s,%sT12:00:00Z,true\n", commit, change, date)
	}
	require.Equal(t, "\uFEFFrepo,path,line,text,commit,url,change,date,mainline\n"+row(commits[0], "added", "2025-03-01")+row(commits[2], "removed", "2025-03-03"),
		u.must("export", "--csv", query))

	said := u.tools()("search", map[string]any{"query": "type:diff needle=1 needle=2"})
	require.Contains(t, said, "Complete answer")
	require.Contains(t, said, `repo=acme/api path="app.env" date=2025-03-02 commit=`+commits[1]+" mainline=false\n-2:needle=1\n+2:needle=2\n")
	require.Contains(t, u.must("repo", "show", "acme/api"), "readers, up to "+commits[2][:14])
}

func TestAPurgedSecretIsGoneThoughItsPusherCanSendNoHistory(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo, _ := leak(u, "--history=public", "--public")
	anyone := u.Admin.As("")
	u.requireChanges(anyone, needles(repo))
	shallow := filepath.Join(t.TempDir(), "shallow")
	pushShallow := func(depth string) harness.Output {
		clone := filepath.Join(shallow, depth)
		repo.Git("clone", "--quiet", "--depth="+depth, "file://"+repo.Path, clone)
		return u.run("push", "--wait", "--repo=acme/api", clone)
	}
	repo.Commit(files{"more": "needle more\n"})
	out := pushShallow("2")
	require.Zero(t, out.ExitCode, out.Stderr)
	require.Contains(t, out.Stdout, ": 1 commit, 1 patch")
	u.requireChanges(anyone, needles(repo))

	repo.Git("checkout", "--orphan", "clean")
	repo.Commit(nil)
	repo.Commit(files{"more": "needle clean\n"})
	out = pushShallow("1")
	require.Equal(t, 2, out.ExitCode)
	require.Contains(t, out.Stderr, "its history needs a whole clone")
	require.Equal(t, "acme/api/more:1:needle clean\n", u.must("search", "needle"))
	out = u.run("search", "type:diff needle")
	require.Equal(t, 2, out.ExitCode)
	require.Empty(t, out.Stdout)
	require.Contains(t, out.Stderr, "the history of acme/api is left out")
	require.Contains(t, u.tools()("search", map[string]any{"query": "type:diff needle"}), "PARTIAL")

	u.must("push", "--wait", "--repo=acme/api", repo.Path)
	u.requireChanges(anyone, needles(repo))
}

func TestAGraftDoesNotPassAPurgeForAFastForward(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	purged := repo.Commit(files{"key": "needle secret\n"})
	u.must("push", "--wait", "--history=readers", repo.Path)
	search := contract.Search{Query: "type:diff secret", TimeoutMS: 10_000}
	before, err := u.Admin.Search(t.Context(), search)
	require.NoError(t, err)
	require.Len(t, before.Results, 1)

	repo.Git("checkout", "--orphan", "clean")
	root := repo.Commit(files{"key": "needle clean\n"})
	repo.Write(files{".git/info/grafts": root + " " + purged + "\n"})
	u.must("push", "--wait", "--repo=acme/api", repo.Path)
	search.Snapshot = before.Snapshot
	after, err := u.Admin.Search(t.Context(), search)
	require.NoError(t, err)
	require.Empty(t, after.Results)
}

func TestOnlyItsOwnFlagChangesWhoReadsAHistory(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo, _ := leak(u, "--public")
	anyone := u.Admin.As("")
	u.requireChanges(u.Admin, nil)

	token := strings.TrimSpace(u.must("token", "create", "ci", "--push", "acme"))
	refused := harness.Run(t, token, "push", "--server", u.URL, "--history=public", repo.Path)
	require.Contains(t, refused.Stderr, "spur repo set --history=public acme/api")
	require.Equal(t, 2, u.run("push", "--history=yes", repo.Path).ExitCode)
	u.requireChanges(u.Admin, nil)

	u.must("push", "--wait", "--history=readers", repo.Path)
	u.must("push", "--wait", "--public", repo.Path)
	u.requireChanges(u.Admin, needles(repo))
	u.requireChanges(anyone, nil)

	// Another project of the same name changes nothing, in either direction.
	other := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	other.Commit(files{"a": "needle other\n"})
	for _, flag := range []string{"--history=off", "--history=public"} {
		require.Equal(t, 2, u.run("push", flag, other.Path).ExitCode)
	}
	u.requireChanges(u.Admin, needles(repo))
	u.requireChanges(anyone, nil)

	u.must("push", "--wait", "--history=public", repo.Path)
	u.requireChanges(anyone, needles(repo))
	u.must("push", "--history=off", repo.Path)
	u.requireChanges(u.Admin, nil)
}

func TestASharedClonesHistoryEndsWhereItsOriginsDoes(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	clone, _ := newClone(t)
	clone.Commit(files{"listed": "needle listed\n"})
	clone.Git("push", "origin", "HEAD")
	want := needles(clone)
	u.must("push", "--wait", "--public", clone.Path)
	clone.Commit(files{"local": "needle under embargo\n"})
	u.must("push", "--wait", "--history=public", clone.Path)
	u.requireChanges(u.Admin.As(""), want)
}

func TestARunningPusherLeavesTheAdminsLaterWordOnAHistory(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync", "up"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
			repo.Commit(files{"a": "needle 1\n"})
			var u user
			if name == "up" {
				u = newUser(t, repo.Path, "--history=readers")
			} else {
				host := httptest.NewServer(pushtest.Backend(t, repo.Join("../..")))
				t.Cleanup(host.Close)
				u = newUser(t)
				u.startSync("--every=100ms", "--history=readers", host.URL+"/acme/api")
			}
			u.awaitChanges(u.Admin, needles(repo))
			u.must("repo", "set", "acme/api", "--history=off")
			// The second is pushed only once all of the first one's work is done.
			for _, line := range []string{"needle 2", "needle 3"} {
				repo.Commit(files{"a": line + "\n"})
				u.awaitLines("needle", "acme/api/a:1:"+line)
			}
			require.NotContains(t, u.must("repo", "show", "acme/api"), "history")
		})
	}
}

func TestAShallowCloneSendsMergesThatItCannotProveNew(t *testing.T) {
	t.Parallel()
	u, repo := newUser(t), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.Commit(files{"a": "needle\n"})
	repo.Git("switch", "--orphan", "library")
	repo.Commit(files{"old": "needle shared\n"})
	repo.Git("switch", "main")
	repo.Git("merge", "--allow-unrelated-histories", "--message=Merge", "library")
	for range 6 {
		repo.Commit(nil)
	}
	u.must("push", "--wait", "--history=readers", repo.Path)
	repo.Git("switch", "library")
	repo.Commit(files{"new": "needle shared\n"})
	repo.Git("switch", "main")
	repo.Git("merge", "--message=Merge", "library")
	clone := filepath.Join(t.TempDir(), "clone")
	repo.Git("clone", "--quiet", "--depth=4", "file://"+repo.Path, clone)
	u.must("push", "--wait", "--repo=acme/api", clone)
	u.requireChanges(u.Admin, needles(repo))
}

func TestNoFollowerOpensAHistoryThatTheAdminHasClosed(t *testing.T) {
	t.Parallel()
	u, repo := newUser(t), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.Commit(files{"a": "needle\n"})
	// Each run has lost its records.
	sync := func(flag string) string {
		out := u.run("sync", "--once", "--data", t.TempDir(), "--history="+flag, repo.Join("../.."))
		require.Zero(t, out.ExitCode, out.Stderr)
		return out.Stderr
	}
	sync("readers")
	sync("public")
	require.Contains(t, u.must("repo", "show", "acme/api"), "public, up to")
	u.must("repo", "set", "acme/api", "--history=off")
	sync("public")
	require.Contains(t, sync("readers"), "stays at off")
	require.NotContains(t, u.must("repo", "show", "acme/api"), "history")

	sync("off")
	u.must("repo", "set", "acme/api", "--history=readers")
	sync("off")
	u.requireChanges(u.Admin, needles(repo))
}

func TestAnHonestPushReplacesAHistoryWhoseChainIsNotGits(t *testing.T) {
	t.Parallel()
	for name, start := range everyPusher() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
			root := repo.At(day(1)).Commit(files{"a": "needle clean\n"})
			head := repo.At(day(2)).Commit(nil)
			u, catchUp := start(t, repo)
			catchUp()
			u.awaitLines("needle", "acme/api/a:1:needle clean")
			u.must("repo", "set", "acme/api", "--history=readers")
			catchUp()
			u.awaitChanges(u.Admin, needles(repo))

			purged := contract.Commit{ID: "purged", Parent: root, Date: day(1), Patches: []contract.File{{Path: "key", Content: "@@ -0,0 +1 @@\n+needle secret\n"}}}
			lie := contract.HistoryPush{Repo: "acme/api", Commit: head, Base: root, Commits: []contract.Commit{purged, {ID: head, Parent: purged.ID, Date: day(2)}}, Wait: true}
			_, err := u.Admin.PushHistory(t.Context(), lie)
			require.NoError(t, err)
			catchUp()
			u.awaitChanges(u.Admin, needles(repo))
		})
	}
}

func TestARefThatFailsDoesNotHoldUpTheHistory(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"push", "--wait"}, {"sync", "--once"}} {
		u, repo := newUser(t), pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
		repo.Commit(files{"a": "needle\n"})
		repo.Git("update-index", "--add", "--cacheinfo", "100644,"+repo.Git("rev-parse", "HEAD:a")+","+strings.Repeat("p", 5000))
		repo.Git("tag", "v1", repo.Git("commit-tree", repo.Git("write-tree"), "-p", "HEAD", "-m", "Odd"))
		repo.Git("read-tree", "HEAD")
		out := u.run(append(command, "--history=readers", "--tag=v*", repo.Path)...)
		require.Contains(t, out.Stderr, "v1")
		u.awaitChanges(u.Admin, needles(repo))
	}
}

func TestEveryClientSaysWhichRepositoriesHaveNoHistory(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo, _ := leak(u)
	none := u.run("search", "type:diff absent")
	require.Equal(t, 2, none.ExitCode)
	require.Contains(t, none.Stderr, "nothing was searched")

	u.must("push", "--wait", "--history=readers", "--repo=acme/other", repo.Path)
	const note = "1 repository in scope wasn't searched"
	for status, command := range [][]string{{"count", "--by=month", "needle"}, {"search", "type:diff absent"}} {
		out := u.run(command...)
		require.Equal(t, status, out.ExitCode)
		require.Contains(t, out.Stderr, note)
	}
	call := u.tools()
	for _, said := range []string{call("search", map[string]any{"query": "type:diff needle"}), call("count", map[string]any{"query": "needle", "by": "month"})} {
		require.Contains(t, said, "PARTIAL")
		require.Contains(t, said, note)
	}
	require.Contains(t, u.run("watch", "add", "needle repo:acme/api").Stderr, "no history that you can read")
}

func TestALongHistoryGoesInPartsAndSurvivesItsPushersDeath(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"), "--bare")
	const commits, perCommit = 600, 100 // A part has 50,000 lines.
	var stream bytes.Buffer
	for i := range commits {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter T <t@example.com> %d +0000\ndata 0\n", day(1).Unix()+int64(i))
		for file := range perCommit {
			fmt.Fprintf(&stream, "M 644 inline f%d\ndata <<.\nline %d\n.\n", file, i)
		}
		fmt.Fprintf(&stream, "M 644 inline needle\ndata <<.\nneedle %d\n.\n", i)
	}
	importer := u.program("git", "-C", repo.Path, "fast-import", "--quiet")
	importer.Stdin = &stream
	require.NoError(t, importer.Run())

	// The proxy lets the first part through, and kills the pusher as the second comes.
	target, err := url.Parse(u.URL)
	require.NoError(t, err)
	proxy := harness.NewReverseProxy(target)
	var pushes atomic.Int32
	var pusher atomic.Pointer[os.Process]
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/push" && pushes.Add(1) == 3 {
			_ = pusher.Load().Kill()
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	doomed := u.command("push", "--server", front.URL, "--history=readers", repo.Path)
	doomed.Env = append(doomed.Env, "SPUR_TOKEN="+u.AdminToken)
	require.NoError(t, doomed.Start())
	pusher.Store(doomed.Process)
	require.ErrorContains(t, doomed.Wait(), "killed")
	harness.Eventually(t, "a snapshot that has the history", func(context.Context) error {
		out := u.run("search", "type:diff needle")
		require.Empty(t, out.Stdout)
		if out.ExitCode != 2 {
			return fmt.Errorf("it gives %+v", out)
		}
		return nil
	})

	require.Contains(t, u.must("push", "--wait", repo.Path), ": 109 commits")
	u.requireChanges(u.Admin, needles(repo))
}

func TestTheHookPassesItsHistorySettingOn(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.Commit(files{"a": "needle\n"})
	u, runHook := startHook(t, repo)
	token := pushtest.Folder(t, t.TempDir(), files{"token": u.AdminToken})
	repo.Git("config", "spur.tokenFile", token.Join("token"))
	repo.Git("config", "spur.history", "readers")
	runHook()
	u.awaitChanges(u.Admin, needles(repo))
}
