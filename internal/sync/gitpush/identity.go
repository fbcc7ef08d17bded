package gitpush

import (
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// HoldsPushed reports whether a source holds what a repository on the server was last pushed with.
// It is safe for concurrent use.
type HoldsPushed func(ctx context.Context, c *client.Client, repo *api.Repo) bool

// Identity decides which repository on the server is a source's own.
type Identity struct {
	// Name is the repository to push to.
	Name   string
	Origin api.Origin

	// Aliases are other names under which it may have been pushed. Locate tries them.
	Aliases []string
	// ShortNames are those of the aliases that it had when Spur kept no sources, and names had two parts.
	ShortNames []string
	// Holds speaks for this source, and Peers for all that have the same short name, this one included.
	Holds HoldsPushed
	Peers []HoldsPushed

	// TakeOver says that the user named the repository, so it becomes this source's, whoever had it.
	TakeOver bool
	// Replaces is a place that the user has exchanged for this one.
	Replaces string
	// Adopt says that the repository is this source's if it has no source.
	Adopt bool
	// GivenName is the name that the user or its host has given it, if any. For that repository alone, holding its commit is proof enough.
	GivenName string

	// typedPath is a folder's absolute path with its links, or "".
	typedPath string
	// hasNamesake is set by Locate if one of its names has a plain folder from its path on another machine, which it isn't proved to be.
	hasNamesake bool
}

// introducePeers fills in Peers, for sources that are pushed together.
func introducePeers(sources []*Source) {
	peers := map[string][]HoldsPushed{}
	for _, source := range sources {
		short := strings.ToLower(source.ShortNames[0])
		peers[short] = append(peers[short], source.Holds)
	}
	for _, source := range sources {
		source.Peers = peers[strings.ToLower(source.ShortNames[0])]
	}
}

// Lookup returns a repository, or nil if there is none of that name.
func Lookup(ctx context.Context, c *client.Client, name string) (*api.Repo, error) {
	repo, err := c.Repo(ctx, name)
	if api.HasCode(err, api.CodeNotFound) {
		return nil, nil
	}
	return repo, err
}

// Locate sets Name to that of the repository that the source already has, and reports whether there is one.
// So a repository keeps its name and its readers, however it is reached and whatever lies beside it.
func (id *Identity) Locate(ctx context.Context, c *client.Client) (found bool, err error) {
	var sourceless []*api.Repo
	for i, name := range append([]string{id.Name}, id.Aliases...) {
		if i > 0 && name == id.Name {
			continue
		}
		repo, err := Lookup(ctx, c, name)
		switch {
		case api.HasCode(err, api.CodeForbidden): // The token can only push, and not to that owner.
		case err != nil:
			return false, err
		case repo == nil:
		case id.isSourceOf(ctx, c, repo):
			id.Name, id.Aliases = name, nil
			return true, nil
		case repo.Source == "" && slices.Contains(id.ShortNames, name):
			sourceless = append(sourceless, repo)
		case isOfFolder(repo) && areAlike(repo.Origin.Place, id.Origin.Place):
			id.hasNamesake = true
		}
	}
	for _, repo := range sourceless {
		if id.aloneHolds(ctx, c, repo) {
			id.Name, id.Aliases = repo.Name, nil
			return true, nil
		}
	}
	id.Aliases = nil
	return false, ctx.Err()
}

// isSourceOf reports a repository that came from this place or path, or from a place like it.
func (id *Identity) isSourceOf(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	return repo.Origin.Place == id.Origin.Place || id.cameByItsPath(repo.Origin) || id.cameFromAlikePlace(ctx, c, repo)
}

// aloneHolds is false for a repository and its fork, since either may be the one that its readers may see.
func (id *Identity) aloneHolds(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	if IsBlank(repo) || !id.Holds(ctx, c, repo) {
		return false
	}
	if len(id.Peers) < 2 || !strings.EqualFold(repo.Name, id.ShortNames[0]) {
		return true
	}
	holders := 0
	for _, holds := range id.Peers {
		if holds(ctx, c, repo) {
			holders++
		}
	}
	return holders == 1
}

// cameFromAlikePlace allows for a machine that has a new name, and for another way to reach a remote.
func (id *Identity) cameFromAlikePlace(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	recorded := repo.Origin
	return !recorded.Former && areAlike(recorded.Place, id.Origin.Place) && (isUnused(repo) || id.Holds(ctx, c, repo))
}

// isUnused reports a repository that has no files, and no note of any that it had.
func isUnused(repo *api.Repo) bool {
	return IsBlank(repo) && repo.Origin.Held == ""
}

// LastCommit is the git commit that a repository has, or had before it was emptied. It is "" if there is none.
func LastCommit(repo *api.Repo) string {
	switch {
	case IsBlank(repo):
		return repo.Origin.Held
	case git.IsID(repo.AcknowledgedCommit):
		return repo.AcknowledgedCommit
	}
	return ""
}

// HasLostItsCommit reports a repository that an earlier release of `spur sync` emptied, with no note of what it held.
func HasLostItsCommit(repo *api.Repo) bool {
	origin := repo.Origin
	return repo.AcknowledgedCommit == api.NoCommit && origin.Held == "" && origin.Sync != "" && origin.Runner == ""
}

// IsBlank reports a repository that has no files to lose.
func IsBlank(repo *api.Repo) bool {
	return repo.AcknowledgedCommit == "" || repo.AcknowledgedCommit == api.NoCommit
}

// Check returns an error unless this source may change the repository.
func (id *Identity) Check(ctx context.Context, c *client.Client, repo *api.Repo) error {
	const hint = "To keep both, give this one another name with --repo. To replace that one and take over its readers, give its name with --repo."
	recorded := repo.Origin
	switch {
	case id.TakeOver:
		return nil
	case repo.Source == "":
		if id.Adopt || IsBlank(repo) || id.Holds(ctx, c, repo) {
			return nil
		}
		return api.Errorf(api.CodeOtherSource, hint, "%s holds a commit that %s doesn't have, so it may be another repository", id.Name, id.Origin.Place)
	case recorded.Place == id.Origin.Place && (recorded.Former || recorded.HasOtherID(id.Origin)):
		return id.errReplaced()
	case recorded.IsSame(id.Origin), recorded.Place == id.Replaces, id.cameByItsPath(recorded), id.cameFromAlikePlace(ctx, c, repo):
		return nil
	}
	return api.Errorf(api.CodeOtherSource, hint, "%s comes from %s, not from %s", id.Name, recorded.Place, id.Origin.Place)
}

// MayClose reports whether this source may make a public repository private, so as to take it. Any source that
// holds its commit could adopt it afterwards, so one that has files but no source must have been named.
func (id *Identity) MayClose(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	isNamed := id.TakeOver || id.Adopt || strings.EqualFold(id.GivenName, repo.Name)
	return (isNamed || !isSourceless(repo)) && id.Check(ctx, c, repo) == nil
}

func (id *Identity) errReplaced() error {
	return api.Errorf(api.CodeOtherSource, "To start afresh, use 'spur repo delete'. If its history was rewritten, or to let the new one take over its readers, give its name with --repo (and --once, for a sync).",
		"%s is now another repository than the one that %s holds", id.Origin.Place, id.Name)
}

// setPublic changes that one setting, with a check that may be nil, if the repository is this source's. It
// reports whether its new readers still wait for a push to be searchable.
func (id *Identity) setPublic(ctx context.Context, c *client.Client, public bool, check *api.SourceCheck) (pending bool, err error) {
	var conflict error
	for range maxAttempts {
		repo, err := c.Repo(ctx, id.Name)
		if err != nil {
			return false, err
		}
		if err := id.Check(ctx, c, repo); err != nil {
			return false, err
		}
		// The last try may have landed unanswered, and have been taken back.
		if conflict != nil && public && !repo.Public {
			return false, api.Errorf(api.CodeChanged, "If it should be public, run this again.", "%s stays private, since someone has just changed its settings", id.Name)
		}
		change, err := c.PatchRepoAt(ctx, id.Name, repo.Version, api.RepoPatch{Public: &public, Check: check})
		if !api.HasCode(err, api.CodeChanged) {
			return err == nil && change.Pending, err
		}
		conflict = err
	}
	return false, conflict
}

// originAfter returns the origin that the repository should have after this source's push. A sync
// may later delete only what it has pushed itself, not a repository that it found already at the
// right commit.
func (id *Identity) originAfter(repo *api.Repo, pushing bool) api.Origin {
	recorded := repo.Origin
	after := api.Origin{Place: id.Origin.Place, HostID: id.Origin.HostID, Created: id.Origin.Created}
	if after.HostID == "" && recorded.Place == after.Place && !id.TakeOver {
		after.HostID, after.Created = recorded.HostID, recorded.Created
	}
	if MayBe(recorded, after) && !recorded.Former {
		after.Notes = recorded.Notes
		after.Trusted = recorded.Trusted && (recorded.Place == after.Place || (areAlike(recorded.Place, after.Place) && !id.TakeOver))
	}
	after.Trusted = after.Trusted || id.Origin.Trusted
	lacksRunner := recorded.Sync == id.Origin.Sync && recorded.Runner == ""
	// A sync may have emptied it because it left, and would do so again.
	refills := pushing && IsBlank(repo) && recorded.Held != ""
	switch {
	case id.Origin.Sync != "" && (pushing || id.Adopt || lacksRunner):
		after.Sync, after.Runner = id.Origin.Sync, id.Origin.Runner
	case refills:
	case recorded.Place == after.Place, recorded.Place == id.Replaces, MayBe(recorded, after):
		after.Sync, after.Runner = recorded.Sync, recorded.Runner
	}
	return after
}
