package git

import (
	"cmp"
	"context"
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

// RemoteSetting returns the values of one of a remote's settings, such as fetch.
func (r Repo) RemoteSetting(ctx context.Context, remote, key string) []string {
	values, _ := r.Run(ctx, "config", "--get-all", "remote."+remote+"."+key) // It fails if there are none.
	return strings.Fields(values)
}
