package git

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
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

// PushURLs returns those to which a remote is pushed.
func (r Repo) PushURLs(ctx context.Context, remote string) []string {
	listing, err := r.Run(ctx, "remote", "get-url", "--push", "--all", "--", remote)
	if err != nil {
		return nil // There is no such remote.
	}
	return strings.Split(listing, "\n")
}

// ByID stands for the URL of a commit that was fetched by its id. Git notes that without asking, if it has the commit already.
const ByID = ""

// LastFetched returns the commits that the last `git fetch` brought, by the URL that it came from. It is nil if there has been none.
func (r Repo) LastFetched(ctx context.Context) (map[string][]string, error) {
	listing, err := r.readFile(ctx, "FETCH_HEAD")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	fetched := map[string][]string{}
	for line := range strings.Lines(listing) {
		// A line is an id, a mark, and "branch 'main' of URL" or the URL alone.
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", 3)
		if len(fields) < 3 || !IsID(fields[0]) {
			continue
		}
		url := fields[2]
		switch name, after, hasRef := strings.Cut(url, "' of "); {
		case strings.EqualFold(name, "'"+fields[0]):
			url = ByID
		case hasRef:
			url = after
		}
		fetched[url] = append(fetched[url], fields[0])
	}
	return fetched, err
}

// ExpandURL returns a URL as the user's insteadOf settings rewrite it, which is how Remotes gives it.
func (r Repo) ExpandURL(ctx context.Context, url string) string {
	expanded, _ := r.Run(ctx, "ls-remote", "--get-url", "--", url) // This reaches no remote.
	return cmp.Or(expanded, url)
}

// Tracked returns the branches that have been fetched from remotes, by names such as origin/main, in order.
func (r Repo) Tracked(ctx context.Context) ([]Ref, error) {
	listing, err := r.Run(ctx, "for-each-ref", "--format=%(objectname) %(refname:lstrip=2)", "refs/remotes")
	var refs []Ref
	commits := ParseRefs(listing)
	for _, name := range slices.Sorted(maps.Keys(commits)) {
		refs = append(refs, Ref{Name: name, Commit: commits[name]})
	}
	return refs, err
}

// Beyond returns the commits in head's history that aren't in that of the tips. It passes over a tip that is gone.
func (r Repo) Beyond(ctx context.Context, head string, tips []string) ([]string, error) {
	found, err := r.RunWithInput(ctx, linesOf("^", tips), "rev-list", head, "--ignore-missing", "--stdin", "--")
	return strings.Fields(found), err
}

// AllBeyond is Beyond for several heads.
func (r Repo) AllBeyond(ctx context.Context, commits, tips []string) ([]string, error) {
	found, err := r.RunWithInput(ctx, linesOf("", commits)+linesOf("^", tips), "rev-list", "--ignore-missing", "--stdin", "--")
	return strings.Fields(found), err
}

// linesOf is input for rev-list. It leaves out what is no id.
func linesOf(prefix string, commits []string) string {
	var lines strings.Builder
	for _, commit := range commits {
		if IsID(commit) {
			lines.WriteString(prefix + commit + "\n")
		}
	}
	return lines.String()
}

// RemoteSetting returns the values of one of a remote's settings, such as fetch.
func (r Repo) RemoteSetting(ctx context.Context, remote, key string) []string {
	values, _ := r.Run(ctx, "config", "--get-all", "remote."+remote+"."+key) // It fails if there are none.
	return strings.Fields(values)
}
