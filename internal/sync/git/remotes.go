package git

import (
	"context"
	"errors"
	"io/fs"
	"strings"
)

// Remotes returns the URL from which each remote is fetched, by the remote's name. A URL may hold a password.
func (r Repo) Remotes(ctx context.Context) (map[string]string, error) {
	listing, err := r.Run(ctx, "remote", "--verbose")
	urls := map[string]string{}
	for line := range strings.Lines(listing) {
		name, rest, _ := strings.Cut(line, "\t")
		if url, _, isFetch := strings.Cut(rest, " (fetch)"); isFetch {
			urls[name] = url
		}
	}
	return urls, err
}

// LastFetched returns the commits that the last `git fetch` brought, by the URL that they came from.
func (r Repo) LastFetched(ctx context.Context) (map[string][]string, error) {
	listing, err := r.readFile(ctx, "FETCH_HEAD")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	commits := map[string][]string{}
	for line := range strings.Lines(listing) {
		// A line is an id, a mark, and "branch 'main' of URL" or the URL alone.
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", 3)
		if len(fields) < 3 || !IsID(fields[0]) {
			continue
		}
		url := fields[2]
		if _, after, hasRef := strings.Cut(url, "' of "); hasRef {
			url = after
		}
		commits[url] = append(commits[url], fields[0])
	}
	return commits, err
}

// Tips stands for the history of some commits, and of all the branches that have been fetched from some remotes.
type Tips struct {
	Commits, Remotes []string
}

// Beyond returns the commits in head's history that aren't in that of the tips. It passes over a tip that is gone.
func (r Repo) Beyond(ctx context.Context, head string, tips Tips) ([]string, error) {
	args := []string{"rev-list", head, "--ignore-missing", "--stdin", "--not"}
	for _, remote := range tips.Remotes {
		args = append(args, "--remotes="+remote)
	}
	var excluded strings.Builder
	for _, commit := range tips.Commits {
		if IsID(commit) {
			excluded.WriteString("^" + commit + "\n")
		}
	}
	commits, err := r.RunWithInput(ctx, excluded.String(), append(args, "--")...)
	return strings.Fields(commits), err
}

// IsNarrow reports a clone that was made to lack part of its remote: old commits, or other branches.
func (r Repo) IsNarrow(ctx context.Context) bool {
	refspecs, err := r.Run(ctx, "config", "--get-regexp", `^remote\..*\.fetch$`) // It fails if there are none.
	return (err == nil && !strings.Contains(refspecs, "*")) || r.IsShallow(ctx)
}
