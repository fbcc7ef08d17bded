package git

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Upstream asks one of a clone's remotes what it has, and fetches what the clone lacks.
//
// It works in a scratch repository that borrows the clone's objects. So the clone stays as it
// is, and no program that the clone's settings name is run. The user's own settings and logins apply: see borrowSettings.
type Upstream struct {
	// Repo is the scratch repository. It can read all that the clone has, and all that Fetch has brought.
	Repo
	url string
}

// urlAlias stands for the remote's URL in the scratch repository. Git rewrites a URL once, so this keeps the user's insteadOf
// settings from leading to another repository: they have been applied to the URL already.
const urlAlias = "spur-upstream:"

// Listing is what a remote lists.
type Listing struct {
	// Commits has the commit of each branch and tag, by its whole name.
	Commits map[string]string
	// Head is the whole name of the remote's default branch, or "".
	Head string
	text string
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
	upstream := &Upstream{Repo: Repo{Dir: scratch, Protocols: "http:https:ssh:git:file", Config: settings}, url: url}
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
	if _, err := u.Run(ctx, "config", "url."+u.url+".insteadOf", urlAlias); err != nil {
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
	if promisors, _ := clone.Run(ctx, "config", "--get-regexp", `^remote\..*\.promisor$`); promisors != "" {
		// A partial clone has commits without their files, so git must fetch those as they are read.
		u.Config = append(u.Config, "remote.origin.url="+urlAlias, "remote.origin.promisor=true")
	}
	return nil
}

// List asks the remote for its branches and tags.
func (u *Upstream) List(ctx context.Context) (Listing, error) {
	text, err := u.Run(ctx, "ls-remote", "--symref", "--", urlAlias)
	if err == nil && text == "" && strings.HasPrefix(u.url, "http") {
		err = u.ConfirmEmpty(ctx, urlAlias)
	}
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{Commits: map[string]string{}, text: text}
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

// Refs returns the wanted refs, the highest version first. A tag among them may stand for something other than a commit.
func (l Listing) Refs(wanted func(name string) bool) []Ref { return ParseListing(l.text, wanted) }

// Fetch brings those of some listed refs that the clone lacks, and returns the refs that stand for no commit.
func (u *Upstream) Fetch(ctx context.Context, refs []Ref) (notCommits []Ref, _ error) {
	// For a partial clone, git would answer by fetching the commit alone, and later each of its files in a call of its own.
	withoutPromisor := Repo{Dir: u.Dir}
	objects, err := withoutPromisor.ObjectsOf(ctx, refs)
	var lacking []Ref
	for i, object := range objects {
		if object.ID == "" {
			lacking = append(lacking, refs[i])
		}
	}
	if len(lacking) > 0 {
		if err := u.fetch(ctx, lacking); err != nil {
			return nil, err
		}
		objects, err = u.ObjectsOf(ctx, refs)
	}
	for i, object := range objects {
		if object.ID == "" {
			return nil, &Error{verb: "fetch", said: refs[i].Name + " was replaced while it was fetched"}
		}
		if !object.IsCommit {
			notCommits = append(notCommits, refs[i])
		}
	}
	return notCommits, err
}

// Unshallow fetches the history of a ref that a shallow clone lacks.
func (u *Upstream) Unshallow(ctx context.Context, ref Ref) error {
	return u.fetch(ctx, []Ref{ref}, "--unshallow")
}

func (u *Upstream) fetch(ctx context.Context, refs []Ref, flags ...string) error {
	var names strings.Builder
	for _, ref := range refs {
		names.WriteString(ref.Name + "\n")
	}
	args := slices.Concat([]string{"fetch", "--quiet", "--no-tags", "--stdin"}, flags, []string{"--", urlAlias})
	_, err := u.RunWithInput(ctx, names.String(), args...)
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
