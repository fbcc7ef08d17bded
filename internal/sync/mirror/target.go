package mirror

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// target is a repository to keep in step, or one that has left its source.
type target struct {
	name string
	// named says that the user gave the name, and takeOver that they did so with --repo.
	named, takeOver bool
	// Either remote is set, or path is that of a repository on this machine. One that has left has neither.
	remote remote
	path   string
	// pathName is the name that its path gives a repository on this machine, whatever the record says.
	pathName string
	// isNested and isFound are as for gitpush.Source.
	isNested, isFound bool
	// isRepeat says that another path reaches it too, and stands for it. It is kept in step only if it has a record already.
	isRepeat bool
	// isOld says that it comes from an earlier listing, since its source can't be read now.
	isOld bool
	// listed is nil unless it belongs to an organisation.
	listed *listing

	// The plan fills in the rest.
	from   *source
	record *record
	peers  []gitpush.HoldsPushed
	// repo is the server's repository at the start of the pass, or nil.
	repo *api.Repo
	// alsoListed is set for a URL that a mirrored organisation lists too.
	alsoListed *listing
	// hasCopies says that the server has it under several names.
	hasCopies bool
	// isAmongMany says that the organisations have too many to be polled whole. mayRest is set for a job after which it can be idle.
	isAmongMany, mayRest bool
	// clash says why it can't be created under its name.
	clash error

	// An import's first step has a batch, and its second what that batch's listing has confirmed.
	batch     *batch
	confirmed confirmation
}

// key tells repositories apart, whatever their names.
func (t target) key() string {
	if t.path != "" {
		return t.path
	}
	if t.listed != nil {
		return listedKey(t.remote.key(), t.listed.id())
	}
	return t.remote.key()
}

// listedKey is the key of the repository that has this id on the host of a place.
func listedKey(place, hostID string) string {
	host, _, _ := strings.Cut(place, "/")
	return host + "#" + hostID
}

// id is the same for lines of a list that ask for the same thing.
func (t target) id() string {
	if t.named {
		return recordID(t.key(), t.name)
	}
	return t.key()
}

func recordID(key, givenName string) string {
	return strings.TrimSuffix(key+"\n"+strings.ToLower(givenName), "\n")
}

func (t target) hasLeft() bool { return t.origin() == "" }

func (t target) lastChecked() time.Time {
	if t.repo == nil {
		return time.Time{}
	}
	return t.repo.LastChecked
}

// latest is where its newest commit is on this machine, once that has been fetched.
func (t target) latest() string { return cmp.Or(t.path, t.record.cloneDir()) }

// list returns the commits that the source has now, and fetches none.
func (t target) list(ctx context.Context, selection gitpush.Selection) (found fetched) {
	if t.path == "" {
		return t.clone(ctx).list(ctx, selection)
	}
	local, isGit := git.Find(t.path)
	if !isGit {
		return fetched{err: fmt.Errorf("%s is no longer a git repository", t.path)}
	}
	if selection.IsEmpty() {
		found.head, found.err = local.Head(ctx)
		return found
	}
	found.head, found.branch, found.err = local.DefaultBranch(ctx)
	found.refs, found.refsErr = local.Refs(ctx, selection.Has)
	return found
}

func (t target) origin() string { return t.remote.url + t.path }

// localPath is its folder, if it is on this machine.
func (t target) localPath() string { return cmp.Or(t.path, t.remote.folder) }

// hostPath is its whole path, without ".git" or outer slashes.
func (t target) hostPath() string { return cmp.Or(t.remote.path, trimPath(t.path)) }

func (t target) shortNames() []string {
	if t.path != "" {
		return gitpush.ShortNames(t.path)
	}
	return []string{t.remote.shortName()}
}

func (t target) holds() gitpush.HoldsPushed {
	if t.localPath() != "" {
		return gitpush.HoldsAt(t.localPath())
	}
	return func(ctx context.Context, _ *client.Client, repo *api.Repo) bool {
		if t.listed != nil && t.listed.Fork {
			return false // A fork holds its original's commits, so they prove nothing.
		}
		has, _ := t.clone(ctx).remoteHas(ctx, gitpush.LastCommit(repo)) // A remote that is down proves nothing.
		return has
	}
}

// place is what the server's source has of the target itself.
func (t target) place() api.Origin {
	switch {
	case t.onHost() != nil:
		return t.listedOrigin()
	case t.localPath() != "":
		return api.Origin{Place: gitpush.LocalPlace(t.localPath())}
	}
	return api.Origin{Place: t.remote.key()}
}

// identity says which repository on the server is the target's.
func (t target) identity(s state) gitpush.Identity {
	if t.hasLeft() {
		return gitpush.Identity{Name: s.Name, Origin: t.formerOrigin(s), Adopt: true}
	}
	id := gitpush.Identity{
		Name: cmp.Or(s.Name, t.name), Origin: t.place(),
		Holds: t.holds(), Peers: t.peers, ShortNames: t.shortNames(),
		TakeOver: t.takeOver && t.from.mayTakeOver.Load(), Adopt: s.Standing == sourceless,
	}
	switch {
	case t.named:
		id.GivenName = t.name
	case t.listed != nil:
		id.GivenName = t.listed.name
	}
	if t.repo != nil && t.repo.Origin.Place == s.Replaces {
		id.Replaces = s.Replaces
	}
	id.Origin.Sync, id.Origin.Runner = t.from.id, *t.from.runner.Load()
	switch {
	case t.named || s.Name != "":
	case t.localPath() != "":
		id.Aliases = gitpush.NamesOfPath(t.localPath())
	default:
		id.Aliases = id.ShortNames
	}
	return id
}

// formerOrigin is that of a repository that has left. For one that was pushed before the server kept any, it is made from the record.
func (t target) formerOrigin(s state) api.Origin {
	if t.repo != nil && t.repo.Source != "" {
		return t.repo.Origin
	}
	origin := api.Origin{Place: cmp.Or(s.Key, "unknown"), Sync: t.from.id, Runner: *t.from.runner.Load()}
	if strings.HasPrefix(s.Key, "/") {
		origin.Place = gitpush.LocalPlace(s.Key)
	}
	return origin
}
