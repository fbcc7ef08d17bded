package mirror

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	// branch is where a clone keeps the remote's default branch, whatever its name there.
	branch = "refs/heads/main"
	// depth is how many commits a clone keeps. They show that most new commits continue the last one, with no
	// further request. Many more would reach far back along every branch that was merged.
	depth = 10
	// noTrees asks for commits alone. A host that can't do that sends their files too.
	noTrees = "--filter=tree:0"
	// allCommits goes with a filter that has no other depth. Without one, git looks for a shallow remote's oldest commit
	// by another fetch, which does the same, without end.
	allCommits = "--depth=2147483647"
	// fetchTimeout allows for the first fetch of a very large repository on a slow line.
	fetchTimeout = time.Hour
	// listTimeout is for listing refs, which is quick on any remote that is up.
	listTimeout = time.Minute
	// probePrefix begins the name of a clone that is needed for one question only.
	probePrefix = "probe-"
)

// clone is a cache of a remote's last few commits: a shallow, bare repository.
type clone struct {
	git.Repo
	url string
	// folder is the remote's, if it is on this machine.
	folder string
}

// clone is for what follows a fetch, which has reported any failure to get a login. Without one, the remote refuses what needs it.
func (t target) clone(ctx context.Context) clone {
	c, _ := t.cloneWithLogin(ctx)
	return c
}

func (t target) cloneWithLogin(ctx context.Context) (_ clone, err error) {
	if t.listed != nil {
		t.remote.login, err = t.listed.org.Login(ctx, t.listed.Path)
	}
	config, env := t.remote.credentials()
	return clone{url: t.remote.url, folder: t.remote.folder, Repo: git.Repo{
		Dir:       t.record.cloneDir(),
		Protocols: "http:https:ssh:git:file",
		Config:    append(config, "http.lowSpeedLimit=1", "http.lowSpeedTime=60", "gc.autoDetach=false", "gc.pruneExpire=now"),
		Env:       env,
	}}, err
}

// update makes the clone's branch the remote's default one, and returns its listing. If the remote
// doesn't answer, the clone stays as it is.
func (c clone) update(ctx context.Context, selection gitpush.Selection) fetched {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return fetched{err: err}
	}
	theirs := c.list(ctx, selection)
	if theirs.err != nil {
		return theirs
	}
	if local, err := c.Head(ctx); err == nil && local == theirs.head {
		return theirs
	}
	if err := c.moveTo(ctx, refToFetch(theirs.branch), theirs.head); err != nil {
		return fetched{err: err}
	}
	head, err := c.Head(ctx)
	if err != nil {
		return fetched{err: err}
	}
	if head == theirs.head {
		return theirs
	}
	// The remote has moved on since it was listed, and what proves a later commit proves nothing of those refs.
	if !selection.IsEmpty() && c.goBack(ctx, branch, theirs.head, depth) == nil {
		return theirs
	}
	return fetched{head: head, branch: theirs.branch, refsErr: errOutrun, redirect: theirs.redirect, folder: c.folderNotes(ctx)}
}

// goBack puts one of the clone's refs at a commit that the remote has listed, after a fetch by name has brought a later one.
func (c clone) goBack(ctx context.Context, ref, commit string, commits int) error {
	if !c.Holds(ctx, commit) {
		return c.fetchAll(ctx, []string{"+" + commit + ":" + ref}, depthOf(commits))
	}
	_, err := c.Run(ctx, "update-ref", ref, commit)
	return err
}

// refToFetch is HEAD wherever that names a commit, since a host may hide the branch behind it.
func refToFetch(theirs git.Branch) string {
	if theirs.ChosenFrom == nil {
		return "HEAD"
	}
	return theirs.Ref
}

func (c clone) moveTo(ctx context.Context, ref, commit string) error {
	if _, ok := git.Find(c.Dir); ok && commit != "" && c.fetch(ctx, ref, depthOf(depth)) == nil {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// Starting afresh also mends a clone that is damaged, or locked by a git that was killed.
	if err := c.create(ctx, commit); err != nil || commit == "" {
		return err
	}
	return c.fetch(ctx, ref, depthOf(depth))
}

// list asks the remote for its default branch and its selected refs, in one answer.
func (c clone) list(ctx context.Context, selection gitpush.Selection) (found fetched) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	args := []string{"ls-remote", "--symref", "--", c.url, "HEAD", "refs/heads/*"}
	if selection.HasTags() {
		args = append(args, "refs/tags/*")
	}
	listing, redirect, err := c.RunRedirected(ctx, args...)
	if err != nil {
		return fetched{err: err}
	}
	found.redirect, found.folder = redirect, c.folderNotes(ctx)
	found.branch, found.head, found.err = c.headIn(ctx, listing)
	if found.err != nil || selection.IsEmpty() {
		return found
	}
	found.refs = c.withoutOtherTags(ctx, git.ParseListing(listing, selection.Has))
	if local, ok := c.onThisMachine(); ok {
		found.refsErr = local.CheckBranchesAndTags(ctx)
	}
	return found
}

// onThisMachine returns the remote itself, if it is a folder. Git lists no ref that it has lost, and says nothing, so only there can that be seen.
func (c clone) onThisMachine() (git.Repo, bool) {
	if c.folder == "" {
		return git.Repo{}, false
	}
	return git.Find(c.folder)
}

func (c clone) folderNotes(ctx context.Context) (notes folderNotes) {
	if local, ok := c.onThisMachine(); ok {
		notes.Birth, notes.Remote = gitpush.NotesOfClone(ctx, local)
	}
	return notes
}

// headIn returns a listing's default branch and its commit, or "" if the remote has no branch.
func (c clone) headIn(ctx context.Context, listing string) (_ git.Branch, commit string, err error) {
	refs := git.ParseRefs(listing)
	if commit, ok := refs["HEAD"]; ok {
		return git.Branch{Ref: branchOfHead(listing)}, commit, nil
	}
	// The patterns match the end of any name, such as refs/original/refs/heads/main.
	maps.DeleteFunc(refs, func(name, _ string) bool { return !strings.HasPrefix(name, "refs/heads/") })
	if local, ok := c.onThisMachine(); ok {
		if err := local.CheckRefs(ctx); err != nil {
			return git.Branch{}, "", err
		}
	}
	if len(refs) == 0 {
		return git.Branch{}, "", c.ConfirmEmpty(ctx, c.url)
	}
	chosen, err := git.ChooseBranch(refs)
	return chosen, refs[chosen.Ref], err
}

// branchOfHead returns the branch that HEAD names in a listing of refs, or "" if that doesn't say.
func branchOfHead(listing string) string {
	for line := range strings.Lines(listing) {
		if fields := git.Words(line); len(fields) == 3 && fields[0] == "ref:" && fields[2] == "HEAD" {
			return fields[1]
		}
	}
	return ""
}

func (c clone) create(ctx context.Context, commit string) error {
	if err := os.RemoveAll(c.Dir); err != nil {
		return err
	}
	format := "sha1"
	if len(commit) == 64 {
		format = "sha256"
	}
	_, err := c.Run(ctx, "init", "--quiet", "--bare", "--template=", "--initial-branch=main", "--object-format="+format)
	return err
}

func depthOf(commits int) string { return "--depth=" + strconv.Itoa(commits) }

func (c clone) fetch(ctx context.Context, ref string, options ...string) error {
	return c.fetchAll(ctx, []string{"+" + ref + ":" + branch}, options...)
}

func (c clone) fetchAll(ctx context.Context, refspecs []string, options ...string) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	// The old commit must outlive the fetch, as the base of the next push; tidy comes after that.
	fetch := []string{"fetch", "--quiet", "--update-shallow", "--no-tags", "--no-auto-gc", "--no-recurse-submodules"}
	_, err := c.RunRemote(ctx, slices.Concat(fetch, options, []string{"--", c.url}, refspecs)...)
	return err
}

// probe asks a question in an empty clone of the same remote, whose ids are like commit.
func (c clone) probe(ctx context.Context, commit string, ask func(clone) error) (err error) {
	c.Dir, err = os.MkdirTemp(filepath.Dir(c.Dir), probePrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(c.Dir)
	if err := c.create(ctx, commit); err != nil {
		return err
	}
	return ask(c)
}

// remoteHas reports whether the remote holds a commit. Only a fetch can tell, and only into an empty clone.
func (c clone) remoteHas(ctx context.Context, commit string) (has bool, err error) {
	if !git.IsID(commit) {
		return false, nil
	}
	err = c.probe(ctx, commit, func(empty clone) error {
		has = empty.fetch(ctx, commit, depthOf(1), noTrees) == nil
		return nil
	})
	if has || err != nil {
		return has, err
	}
	// With git's first protocol, as often over ssh, a host gives no commit by its id. This also fails if the remote is down.
	found, err := c.remoteAncestors(ctx, []string{commit})
	return len(found) > 0, err
}

// hasGrownFrom reports whether a commit is in the recent history of one of the remote's refs.
func (c clone) hasGrownFrom(ctx context.Context, ref, commit string) bool {
	// No branch gains so many commits during each of a pass's steps.
	const recent, later = 5 * depth, "refs/later"
	if commit == "" || c.fetchAll(ctx, []string{"+" + ref + ":" + later}, depthOf(recent)) != nil {
		return false
	}
	found, _ := c.Ancestors(ctx, later, []string{commit}) // What can't be read proves nothing.
	_, err := c.Run(ctx, "update-ref", "-d", later)
	return len(found) > 0 && err == nil
}

// remoteAncestors returns those of the commits that are in the history of the remote's default branch.
func (c clone) remoteAncestors(ctx context.Context, commits []string) (found []string, err error) {
	theirs := c.list(ctx, gitpush.Selection{})
	if theirs.head == "" || theirs.err != nil {
		return nil, theirs.err
	}
	err = c.probe(ctx, theirs.head, func(empty clone) error {
		if err := empty.fetch(ctx, refToFetch(theirs.branch), allCommits, noTrees); err != nil {
			return err
		}
		found, err = empty.Ancestors(ctx, branch, commits)
		return err
	})
	return found, err
}

// removeProbes clears away what a process that was killed has left in a source's folder.
func removeProbes(dir string) error {
	names, err := fs.Glob(os.DirFS(dir), probePrefix+"*")
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return err
}

// tidy drops old commits once enough have gathered, so a clone stays near the size of its depth.
// One that can't be tidied is removed, and the next pass fetches it again.
func (c clone) tidy(ctx context.Context) {
	if _, err := c.Run(ctx, "gc", "--auto", "--quiet"); err != nil && ctx.Err() == nil {
		_ = os.RemoveAll(c.Dir) // The next fetch says why that fails.
	}
}
