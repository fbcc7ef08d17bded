package gitpush

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/blob"
)

const (
	// withdrawAfter is how long a file must have been gone or changed. Most builds that clear a folder have filled it again by then.
	withdrawAfter = 15 * time.Second
	// lessMark follows the commit that readers were given, in that of what withdrawals have left of it.
	lessMark = "-less-"
)

// withdrawal keeps a plain folder's old text out of its repository, while others can read that and so the folder isn't followed.
//
// Nothing proves that a new or changed file belongs there: it may be a clone's that has lost its .git. But to take text away
// needs no proof, and nor does putting back what the readers were given. So the repository has just those
// of the given files that the folder has unchanged. It stays stale until a push names it, or the folder is as it was.
type withdrawal struct {
	// commit is the repository's, and indexed has its files. given has those from before any withdrawal that this process knows of.
	commit         string
	indexed, given blobsByPath
	// outdated are those that the folder lacked, or had with other content, at the last check.
	outdated map[string]bool
	// checked is when the last check began. While isRunning, the other fields belong to its job.
	checked   time.Time
	isRunning bool
	// folder has the files on disk, also if they have since become a work tree.
	folder *folder
}

type blobsByPath map[string]string

// beforeWithdrawals returns the commit that a repository's readers were given.
func beforeWithdrawals(commit string) string {
	given, _, _ := strings.Cut(commit, lessMark)
	return given
}

// withdrawOutdated starts a check of a source whose push was refused. What fails is tried again at the next check.
func (f *follower) withdrawOutdated(ctx context.Context, state *followed) {
	state.withdrawal = cmp.Or(state.withdrawal, &withdrawal{})
	w, source := state.withdrawal, *state.source
	if w.isRunning || f.now().Sub(w.checked) < withdrawAfter {
		return
	}
	w.isRunning, w.checked = true, f.now()
	f.startJob(func() func() {
		if err := f.withdrawFrom(ctx, &source, w); err != nil && ctx.Err() == nil {
			f.Log.Warn("can't take this folder's old text out of the index yet", "path", source.Path, "error", err)
		}
		return func() { w.isRunning = false }
	})
}

func (f *follower) withdrawFrom(ctx context.Context, source *Source, w *withdrawal) error {
	repo, err := f.Client.Repo(ctx, source.Name)
	if err != nil || !isOfFolder(repo) || !source.isSourceOf(ctx, f.Client, repo) {
		return err
	}
	if err := w.catchUp(ctx, f.Client, repo); err != nil {
		return err
	}
	w.folder = cmp.Or(w.folder, &folder{root: source.Path})
	plain := w.folder
	whole, err := plain.scan(ctx)
	if err != nil {
		return err
	}
	lines := w.check(plain.unchangedAmong(w.given))
	if len(lines) == 0 {
		return nil
	}
	commit := fmt.Sprintf("%s%s%.8x", beforeWithdrawals(w.commit), lessMark, sha256.Sum256(fmt.Append(nil, w.commit, lines)))
	next := change{commit: commit, files: each(lines), rules: plain.changes(ctx, "", whole).rules}
	attributes, err := readAttributes(ctx, plain, next)
	if err != nil {
		return err
	}
	p := pusher{client: f.Client, source: &Source{Identity: source.Identity, Path: source.Path, tree: plain}}
	_, err = p.send(ctx, api.PushHeader{Repo: source.Name, Base: &repo.AcknowledgedCommit, Origin: &repo.Origin, Evidence: api.EvidenceOwn}, next, attributes)
	if err == nil {
		f.Log.Info("the index now has just the files that are unchanged", "repo", source.Name, "changes", len(lines))
	}
	return err
}

// catchUp reads the repository's files, if it has had a push.
func (w *withdrawal) catchUp(ctx context.Context, c *client.Client, repo *api.Repo) error {
	if w.commit == repo.AcknowledgedCommit {
		return nil
	}
	indexed, err := listIndexed(ctx, c, repo)
	if err != nil {
		return err
	}
	if beforeWithdrawals(w.commit) != beforeWithdrawals(repo.AcknowledgedCommit) {
		w.given = blobsByPath{}
	}
	maps.Copy(w.given, indexed)
	w.commit, w.indexed = repo.AcknowledgedCommit, indexed
	return nil
}

// check returns the files that are back, and a deletion of each that this check and the last have both found outdated.
func (w *withdrawal) check(unchanged map[string]file) (lines []file) {
	outdated := map[string]bool{}
	for _, path := range slices.Sorted(maps.Keys(w.given)) {
		same, isUnchanged := unchanged[path]
		_, isIndexed := w.indexed[path]
		outdated[path] = !isUnchanged
		switch {
		case isUnchanged && !isIndexed:
			lines = append(lines, same)
		case !isUnchanged && isIndexed && w.outdated[path]:
			lines = append(lines, file{path: path, kind: deleted})
		}
	}
	w.outdated = outdated
	return lines
}

// unchangedAmong returns those of some files that the last listing has with the same content.
func (f *folder) unchangedAmong(files blobsByPath) map[string]file {
	unchanged := map[string]file{}
	for _, e := range f.entries {
		if files[e.path] == e.shownID().String() {
			unchanged[e.path] = e.file
		}
	}
	return unchanged
}

// shownID is the blob that results show for a file.
func (f file) shownID() blob.ID {
	switch f.kind {
	case symlink:
		return blob.Empty
	case oversized:
		return blob.Oversized([]byte(f.path))
	default:
		return f.id
	}
}

// listIndexed fails unless it gets all files of the repository's acknowledged commit.
func listIndexed(ctx context.Context, c *client.Client, repo *api.Repo) (blobsByPath, error) {
	files, isCurrent := blobsByPath{}, repo.IndexedCommit == repo.AcknowledgedCommit
	done, err := c.Export(ctx, "repo:"+repo.Name, func(found *api.ExportFile) error {
		files[api.DecodePath(found.Path, found.PathBase64)] = found.Blob
		isCurrent = isCurrent && found.Commit == repo.AcknowledgedCommit
		return nil
	})
	if err != nil {
		return nil, err
	}
	if done.Partial || !isCurrent {
		return nil, fmt.Errorf("not all files of %s are searchable", repo.Name)
	}
	return files, nil
}
