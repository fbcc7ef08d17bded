package git

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A git process compares at least leastCompared commits, which takes far longer than to start it.
	leastCompared = 128
	// mostRemembered changes take about 50 MB.
	mostRemembered = 1 << 19
)

// History finds files' dates. A file's is the committer's time of the last commit on the mainline that changed its content,
// compared with that commit's first parent. So a merge dates all that it brings, and a rename or a revert is a change. A new mode is none.
//
// It needs commits and trees, and no blobs. It remembers what commits changed, since a repository's refs share most of theirs.
// The zero History is ready, and is for one goroutine.
type History struct {
	changes    map[string][]change
	remembered int
}

// change is what a commit did to the content at a path.
type change struct {
	path            string
	wasFile, isFile bool
}

// Dates are those of some files of a commit.
type Dates struct {
	ByPath map[string]time.Time
	// SinceBase says that ByPath leaves out files which are sure to have the same date in the base.
	SinceBase bool
	// IsCut says that it lacks some, since the repository is shallow.
	IsCut bool
}

// Dates finds those of a commit's files. base is an earlier state of the same ref, or any other text if there is none.
func (h *History) Dates(ctx context.Context, repo Repo, commit, base string) (Dates, error) {
	line, dates := mainline{repo: repo, next: commit}, Dates{ByPath: map[string]time.Time{}}
	var own int
	var abandoned []Commit
	var err error
	if IsID(base) {
		own, abandoned, dates.SinceBase, err = line.fork(ctx, base)
	}
	if err != nil {
		return dates, err
	}
	// wanted has the files whose last change is still to be found.
	var wanted map[string]bool
	if dates.SinceBase {
		wanted, err = h.sinceFork(ctx, repo, line.commits[:own], abandoned, dates.ByPath)
	} else {
		wanted, err = listPaths(ctx, repo, commit)
	}
	for done := own; err == nil && len(wanted) > 0 && (done < len(line.commits) || line.next != ""); done = len(line.commits) {
		if done == len(line.commits) {
			if err := line.grow(ctx); err != nil {
				return dates, err
			}
		}
		err = h.eachChange(ctx, repo, line.commits[done:], func(by *Commit, c change) {
			if wanted[c.path] {
				dates.ByPath[c.path] = by.Time
				delete(wanted, c.path)
			}
		})
	}
	dates.IsCut = len(wanted) > 0
	return dates, err
}

// sinceFork dates the files that a mainline's own commits changed. It returns those that only the abandoned commits changed, whose dates go back to what they were.
func (h *History) sinceFork(ctx context.Context, repo Repo, own, abandoned []Commit, dates map[string]time.Time) (restored map[string]bool, err error) {
	restored = map[string]bool{}
	if err := h.eachChange(ctx, repo, abandoned, func(_ *Commit, c change) { restored[c.path] = c.wasFile }); err != nil {
		return nil, err
	}
	maps.DeleteFunc(restored, func(_ string, wasAtFork bool) bool { return !wasAtFork })
	changed := map[string]bool{}
	return restored, h.eachChange(ctx, repo, own, func(by *Commit, c change) {
		if !changed[c.path] && c.isFile {
			dates[c.path] = by.Time
		}
		changed[c.path] = true
		delete(restored, c.path)
	})
}

func listPaths(ctx context.Context, repo Repo, commit string) (map[string]bool, error) {
	listing, err := repo.Command(ctx, "ls-tree", "-r", "-z", "--full-tree", commit).text()
	paths := map[string]bool{}
	for record := range strings.SplitSeq(listing, "\x00") {
		if _, path, _ := strings.Cut(record, "\t"); IsFileMode(record) {
			paths[path] = true
		}
	}
	return paths, err
}

// eachChange visits those of some commits, in order. Several git processes compare the commits side by side.
func (h *History) eachChange(ctx context.Context, repo Repo, commits []Commit, visit func(*Commit, change)) error {
	for batch := range slices.Chunk(commits, mostCommits) {
		unknown := slices.DeleteFunc(slices.Clone(batch), func(c Commit) bool { return h.changes[c.ID] != nil })
		parts := slices.Collect(slices.Chunk(unknown, max(leastCompared, len(unknown)/runtime.GOMAXPROCS(0)+1)))
		found := make([]map[string][]change, len(parts))
		var gits errgroup.Group
		for i, part := range parts {
			gits.Go(func() (err error) {
				found[i], err = compare(ctx, repo, part)
				return err
			})
		}
		if err := gits.Wait(); err != nil {
			return err
		}
		for i := range batch {
			changes := h.changes[batch[i].ID]
			for part := 0; changes == nil && part < len(found); part++ {
				changes = found[part][batch[i].ID]
			}
			h.remember(batch[i].ID, changes)
			for _, c := range changes {
				visit(&batch[i], c)
			}
		}
	}
	return nil
}

func (h *History) remember(commit string, changes []change) {
	if h.changes == nil {
		h.changes = map[string][]change{}
	}
	if h.changes[commit] == nil && h.remembered+len(changes) <= mostRemembered {
		h.changes[commit], h.remembered = changes, h.remembered+len(changes)
	}
}

// compare returns what each of some commits changed. Git writes "COMMIT\0", and then ":OLDMODE MODE OLDOBJECT OBJECT STATUS\0PATH\0" for each path.
func compare(ctx context.Context, repo Repo, commits []Commit) (map[string][]change, error) {
	var input strings.Builder
	for _, c := range commits {
		input.WriteString(strings.TrimSpace(c.ID+" "+c.Parent) + "\n")
	}
	// Git would read a work tree's index, which may be large, and doesn't need it.
	repo.Env = append(slices.Clip(repo.Env), "GIT_FLUSH=0", "GIT_INDEX_FILE="+filepath.Join(repo.Dir, "no-such-index"))
	cmd := repo.Command(ctx, "diff-tree", "--stdin", "-r", "-z", "--root", "--always", "--no-renames", "--ignore-submodules=none")
	cmd.Stdin = strings.NewReader(input.String())
	rest, err := cmd.text()
	if err != nil {
		return nil, err
	}
	changes := map[string][]change{}
	var commit, record, path string
	// A tree that is out of git's order makes it remove a file and add it again. unpaired has one half of that, as a path and an object.
	unpaired := map[[2]string]bool{}
	for rest != "" {
		record, rest, _ = strings.Cut(rest, "\x00")
		words := strings.Fields(strings.TrimPrefix(record, ":"))
		if IsID(record) {
			commit = strings.Clone(record)
			changes[commit] = []change{}
			clear(unpaired)
			continue
		}
		if len(words) != 5 {
			return nil, fmt.Errorf("git diff-tree wrote %.200q", record)
		}
		path, rest, _ = strings.Cut(rest, "\x00")
		if half := [2]string{path, max(words[2], words[3])}; words[4] == "A" || words[4] == "D" {
			if unpaired[half] {
				changes[commit] = slices.DeleteFunc(changes[commit], func(c change) bool { return c.path == path })
				continue
			}
			unpaired[half] = true
		}
		if isModeAlone := words[2] == words[3] && words[4] == "M"; !isModeAlone {
			changes[commit] = append(changes[commit], change{strings.Clone(path), IsFileMode(words[0]), IsFileMode(words[1])})
		}
	}
	if len(changes) != len(commits) {
		return nil, fmt.Errorf("git diff-tree compared %d commits of %d", len(changes), len(commits))
	}
	return changes, nil
}

// LinkMode is that of a symbolic link.
const LinkMode = "120000"

// IsFileMode reports a text that begins with the mode of a file or a link, and not with a submodule's or that of an absent path.
func IsFileMode(mode string) bool {
	return strings.HasPrefix(mode, "100") || strings.HasPrefix(mode, LinkMode)
}
