package gitpush

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
)

// withdrawAfter is how long a file must have been gone. Most builds that clear a folder have filled it again by then.
const withdrawAfter = 15 * time.Second

// withdrawal takes deleted files out of a plain folder's repository, while others can read that and so the folder isn't followed.
//
// Nothing proves that a new or changed file belongs there: it may be a clone's that has lost its .git. But the repository's
// origin notes which very folder it was pushed from, and that proves what has been deleted. So a secret that is deleted leaves
// the index, by a push that has only deletions. The repository stays stale until a push names it.
type withdrawal struct {
	// paths are those of the repository at a commit.
	commit string
	paths  map[string]bool
	// gone are those that the folder lacked at the last check.
	gone    map[string]bool
	checked time.Time
}

// note tells this folder from any other that takes its path. It is "" if the file system can't, since inodes alone are reused.
func (f *folder) note() string {
	inode, made, err := birthOf(f.root)
	if err != nil || made.Unix() <= 0 {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, inode, made.UnixNano())))
}

// withdrawDeleted checks each plain folder whose pushes are refused. What fails is tried again at the next check.
func (f *follower) withdrawDeleted(ctx context.Context) {
	for _, state := range f.known {
		plain, isPlain := state.source.tree.(*folder)
		isRefused := state.whyStopped == whyRefused && !state.stoppedAt.IsZero()
		if !isPlain || !isRefused || f.now().Sub(state.withdrawal.checked) < withdrawAfter {
			continue
		}
		if err := f.withdrawFrom(ctx, state.source, plain, &state.withdrawal); err != nil && ctx.Err() == nil {
			f.Log.Warn("can't take this folder's deleted files out of the index yet", "path", state.source.Path, "error", err)
		}
		state.withdrawal.checked = f.now()
	}
}

// withdrawFrom deletes the files that this check and the last have both found gone.
func (f *follower) withdrawFrom(ctx context.Context, source *Source, plain *folder, w *withdrawal) error {
	goneBefore := w.gone
	w.gone = nil
	repo, err := f.Client.Repo(ctx, source.Name)
	if err != nil || !isPushedFrom(repo, source, plain) {
		return err
	}
	if w.commit != repo.AcknowledgedCommit {
		if err := f.listPaths(ctx, repo, w); err != nil {
			return err
		}
	}
	// A folder that has been cleared is more likely to be filled again than to be meant as empty.
	if _, err := plain.head(ctx); err != nil || !hasVisible(plain.entries) || !isPushedFrom(repo, source, plain) {
		return err
	}
	w.gone = maps.Clone(w.paths)
	for _, e := range plain.entries {
		delete(w.gone, e.path)
	}
	var deletions []file
	sum := sha256.New()
	fmt.Fprint(sum, w.commit)
	for _, path := range slices.Sorted(maps.Keys(w.gone)) {
		if goneBefore[path] {
			deletions = append(deletions, file{path: path, kind: deleted})
			fmt.Fprintf(sum, "\x00%s", path)
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	p := pusher{client: f.Client, source: source}
	header := api.PushHeader{Repo: source.Name, Base: &repo.AcknowledgedCommit, Origin: &repo.Origin}
	_, err = p.send(ctx, header, change{commit: fmt.Sprintf("%s%.16x", folderPrefix, sum.Sum(nil)), files: each(deletions)}, nil)
	if err == nil {
		f.Log.Info("took deleted files out of the index", "repo", source.Name, "files", len(deletions))
	}
	return err
}

func isPushedFrom(repo *api.Repo, source *Source, plain *folder) bool {
	return isOfFolder(repo) && repo.Origin.Place == source.Origin.Place && repo.Origin.Remote != "" && repo.Origin.Remote == plain.note()
}

// listPaths fails unless it gets all those of the repository's acknowledged commit.
func (f *follower) listPaths(ctx context.Context, repo *api.Repo, w *withdrawal) error {
	paths, isCurrent := map[string]bool{}, repo.IndexedCommit == repo.AcknowledgedCommit
	done, err := f.Client.Export(ctx, "repo:"+repo.Name, func(found *api.ExportFile) error {
		paths[api.DecodePath(found.Path, found.PathBase64)] = true
		isCurrent = isCurrent && found.Commit == repo.AcknowledgedCommit
		return nil
	})
	if err != nil {
		return err
	}
	if done.Partial || !isCurrent {
		return fmt.Errorf("not all files of %s are searchable", repo.Name)
	}
	w.commit, w.paths = repo.AcknowledgedCommit, paths
	return nil
}
