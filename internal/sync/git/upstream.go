package git

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Upstream asks one of a clone's remotes what it has. It fetches commits only to tell which lead to which, and never their files.
//
// It works in a scratch repository that borrows the clone's objects. So the clone stays as it
// is, and no program that the clone's settings name is run. The user's own settings and logins apply: see borrowSettings.
type Upstream struct {
	// Repo is the scratch repository, as it reaches the remote.
	Repo
	// URL may hold a password.
	URL string
	// alias stands for URL. Git rewrites a URL once, so this keeps the user's insteadOf settings from leading to another
	// repository: they have been applied to the URL already. It is random, so that no rule of theirs can match it.
	alias string
}

// Listing is what a remote lists.
type Listing struct {
	// Commits has the commit of each branch and tag, by its whole name.
	Commits map[string]string
	// Head is the whole name of the remote's default branch, or "".
	Head string
}

// OpenUpstream prepares to ask url, without reaching it. A relative path starts at dir. The caller must close the result.
func (r Repo) OpenUpstream(ctx context.Context, dir, url string) (*Upstream, error) {
	scratch, err := os.MkdirTemp("", "spur-ask-")
	if err != nil {
		return nil, err
	}
	if beforeSlash, _, _ := strings.Cut(url, "/"); !filepath.IsAbs(url) && !strings.Contains(beforeSlash, ":") {
		url = dir + string(filepath.Separator) + url // Cleaning it would misread ".." after a link.
	}
	settings := []string{"gc.auto=0", "maintenance.auto=false", "http.lowSpeedLimit=1", "http.lowSpeedTime=30"}
	upstream := &Upstream{Repo: Repo{Dir: scratch, Protocols: "http:https:ssh:git:file", Config: settings}, URL: url, alias: "spur-" + rand.Text() + ":"}
	if err := upstream.borrowFrom(ctx, r); err != nil {
		upstream.Close()
		return nil, err
	}
	return upstream, nil
}

// Close removes the scratch repository.
func (u *Upstream) Close() { _ = os.RemoveAll(u.Dir) }

func (u *Upstream) borrowFrom(ctx context.Context, clone Repo) error {
	if err := u.BorrowObjects(ctx, clone); err != nil {
		return err
	}
	if err := u.writeAlias(); err != nil {
		return err
	}
	if err := u.borrowSettings(ctx, clone); err != nil {
		return err
	}
	if shallow, err := clone.readFile(ctx, "shallow"); err == nil {
		if err := os.WriteFile(filepath.Join(u.Dir, "shallow"), []byte(shallow), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// writeAlias doesn't run git, on whose command line other users could read a password.
func (u *Upstream) writeAlias() error {
	path := filepath.Join(u.Dir, "config")
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	quoted := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(u.URL)
	return os.WriteFile(path, append(settings, `[url "`+quoted+`"]`+"\n\tinsteadOf = "+u.alias+"\n"...), 0o600)
}

// Commits can read the commits of the clone and those that were fetched. It reaches no remote.
func (u *Upstream) Commits() Repo { return Repo{Dir: u.Dir} }

// Login returns the header Authorization that git sends to the remote, or "".
func (u *Upstream) Login(ctx context.Context) string { return u.LoginSentTo(ctx, u.alias) }

// List asks the remote for its branches and tags.
func (u *Upstream) List(ctx context.Context) (Listing, error) {
	text, err := u.Run(ctx, "ls-remote", "--symref", "--", u.alias)
	if err == nil && text == "" && strings.HasPrefix(u.URL, "http") {
		err = u.ConfirmEmpty(ctx, u.alias)
	}
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{Commits: map[string]string{}}
	for _, ref := range ParseListing(text, isBranchOrTag) {
		listing.Commits[ref.Name] = ref.Commit
	}
	for line := range strings.Lines(text) {
		if words := Words(line); len(words) == 3 && words[0] == "ref:" && words[2] == "HEAD" {
			listing.Head = words[1]
		}
	}
	return listing, nil
}

func isBranchOrTag(name string) bool {
	return strings.HasPrefix(name, "refs/heads/") || strings.HasPrefix(name, "refs/tags/")
}

// WholeDepth is the depth of a whole history.
const WholeDepth = 1<<31 - 1

// Fetch brings the commits of one of the remote's refs. With a depth of 0, it stops at those that the clone has.
func (u *Upstream) Fetch(ctx context.Context, ref string, depth int) error {
	flags := []string{"--filter=tree:0"} // A host that can't do that sends the files too.
	if depth > 0 {
		flags = append(flags, "--depth="+strconv.Itoa(depth))
	}
	_, err := u.Run(ctx, slices.Concat([]string{"fetch", "--quiet", "--no-tags", "--update-shallow"}, flags, []string{"--", u.alias, ref})...)
	return err
}

// ConfirmEmpty checks that it is a git server that lists no branch. Git reads
// a proxy's bare "200 OK" as an empty repository too, but traces no packets for it.
func (r Repo) ConfirmEmpty(ctx context.Context, url string) error {
	trace := filepath.Join(r.Dir, "packets")
	defer os.Remove(trace)
	if err := os.WriteFile(trace, nil, 0o600); err != nil {
		return err
	}
	r.Env = append(r.Env, "GIT_TRACE_PACKET="+trace)
	listing, err := r.RunRemote(ctx, "ls-remote", "--heads", "--", url)
	if err != nil {
		return err
	}
	if packets, err := os.Stat(trace); err != nil || packets.Size() == 0 || listing != "" {
		return errors.New("the remote lists no branch, but doesn't answer as a git server with an empty repository does")
	}
	return nil
}
