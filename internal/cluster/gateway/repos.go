package gateway

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

// readRepo returns a repository that the caller can read, with its indexed commit at p's snapshot.
func (b *browser) readRepo(c *call, name string, p *params) (*wire.GetRepoResponse, error) {
	return b.readRepoAs(c, &wire.GetRepoRequest{Credentials: c.who.Credentials(), Name: name}, p)
}

func (b *browser) readRepoAs(c *call, req *wire.GetRepoRequest, p *params) (found *wire.GetRepoResponse, err error) {
	if err := cmp.Or(p.err, limits.CheckRepoOrRef(req.Name)); err != nil {
		return nil, err
	}
	snapshot := p.Get("snapshot")
	if snapshot != "" {
		if req.Snapshot, err = searcher.ParseSnapshot(snapshot); err != nil {
			return nil, err
		}
	}
	ctx, cancel := c.briefly()
	defer cancel()
	found, err = b.cfg.Catalog.GetRepo(ctx, req)
	if err == nil && snapshot != "" {
		err = searcher.CheckSnapshot(snapshot, found.Point())
	}
	if err != nil {
		return nil, err
	}
	if _, ref := api.SplitLongName(req.Name); found.Repo == nil && ref != "" {
		return nil, repos.ErrNoRef(req.Name)
	}
	if found.Repo == nil {
		return nil, api.Errorf(api.CodeNotFound, "Check the name, and that your token may read it.", "there is no repository %s", req.Name)
	}
	return found, nil
}

// readerOf returns who asks about a repository, and as whom the catalog is to read it.
// A push needs its commits and source, so a token that can push there reads it as the admin.
func (b *browser) readerOf(c *call, name string) (who auth.Principal, reader *wire.Credentials, err error) {
	who, err = b.auth.Confirm(c.r.Context(), c.who)
	if err != nil {
		return who, nil, err
	}
	if who.Role != auth.Pusher {
		return who, who.Credentials(), nil
	}
	if err := ingest.Owners(who.PushOwners).Check(name); err != nil {
		return who, nil, err
	}
	return who, &wire.Credentials{Admin: true}, nil
}

func (b *browser) getRepo(c *call) error {
	name := c.r.PathValue("name")
	who, reader, err := b.readerOf(c, name)
	if err != nil {
		return err
	}
	found, err := b.readRepoAs(c, &wire.GetRepoRequest{Credentials: reader, Name: name}, c.params())
	if err != nil {
		return err
	}
	repo := describe(found.Repo, reader)
	repo.LagSeconds, repo.Damaged = found.LagSeconds, found.Damaged
	repo.NeedsDates = reader.Admin && ingest.NeedsDates(found.Repo.Acknowledged)
	if reader.Admin {
		describeWhoChose(&repo, found.Repo, found.Format)
	}
	describeMirror(&repo, found.Mirrored, who.Role == auth.Admin)
	if who.Role == auth.Pusher {
		repo.Readers = nil
	}
	if who.Role == auth.Pusher && found.Repo.HistoryState.GetRewritten() {
		repo.HistoryCommit = new("") // No other base is taken from it.
		if repo.HistoryChain != nil {
			repo.HistoryChain = new("")
		}
	}
	if reader.Admin {
		c.setETag(repo.Version)
	}
	return c.answer(repo)
}

func describe(row *wire.Repo, caller *wire.Credentials) api.Repo {
	repo := api.Repo{
		Name: row.Name, Public: row.Public, Stars: int(row.Stars), Fork: row.Fork, Archived: row.Archived, Branch: row.Acknowledged.GetBranch(),
		AcknowledgedCommit: row.Acknowledged.GetId(), IndexedCommit: row.Indexed.GetId(), WebURL: api.WebURL(row.WebUrl), Topics: row.Topics,
	}
	if state := row.HistoryState; state != nil {
		repo.History, repo.HistoryCommit, repo.HistoryWithheld = historySettings[row.History], &state.Commit, state.Withheld
		repo.HistoryChain = state.Chain
	}
	if caller.Admin {
		repo.Readers, repo.Version = replaceReader(row.Readers, identity.SignedIn, api.SignedIn), formatVersion(row.Version)
		repo.Source, repo.Origin, repo.SourceConfirmed = row.Source, origins.Of(row), row.SourceConfirmed
		repo.Shared, repo.ReadersWait, repo.Standing = repos.IsShared(row), repos.ReadersWait(row), origins.StandingOf(row, row)
		repo.Unconfirmed = row.Unconfirmed && (row.Source == "" || row.Evidence == wire.Evidence_EVIDENCE_UNRECORDED)
		repo.CloneOrigin = api.CloneOrigin{ID: row.CloneOrigin.GetId(), Closed: row.CloneOrigin.GetClosed(), Unasked: row.CloneOrigin.GetUnasked()}
	}
	return repo
}

// describeWhoChose says where the setting of a repository's history came from.
func describeWhoChose(repo *api.Repo, row *wire.Repo, format uint32) {
	if format < repos.ChosenHistoryFormat || row.Parent != 0 {
		return
	}
	repo.DefaultHistory = new(api.History)
	if row.DefaultHistory != nil {
		*repo.DefaultHistory = historySettings[*row.DefaultHistory]
	}
	if row.ChosenHistory != nil {
		repo.ChosenHistory = historySettings[*row.ChosenHistory]
	}
}

// repoPage is a page of either list of repositories.
type repoPage interface {
	GetRepos() []*wire.Repo
	GetDamaged() []uint32
	GetLagSeconds() map[uint32]float64
	GetMirrored() map[uint32]*wire.Mirrored
}

func describeAll(page repoPage, caller *wire.Credentials) (repos []api.Repo) {
	for _, row := range page.GetRepos() {
		repo := describe(row, caller)
		repo.LagSeconds, repo.Damaged = page.GetLagSeconds()[row.Id], slices.Contains(page.GetDamaged(), row.Id)
		describeMirror(&repo, page.GetMirrored()[row.Id], caller.Admin)
		repos = append(repos, repo)
	}
	return repos
}

// listRepos pages by id, so a repository that exists throughout is listed exactly once.
func (s *Server) listRepos(c *call) error {
	p := c.params()
	limit, after := cmp.Or(p.number("limit"), limits.RepoPage), p.number("cursor")
	if p.err != nil {
		return p.err
	}
	if limit < 0 || limit > limits.RepoPage || after < 0 || int64(after) > math.MaxUint32 {
		return api.Errorf(api.CodeInvalidRequest, "Leave both out for the first page.",
			"limit must be between 1 and %d, and cursor that of the page before", limits.RepoPage)
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := s.cfg.Catalog.ListRepos(ctx, &wire.ListReposRequest{After: uint32(after), Limit: uint32(limit), WithoutRefs: true})
	if err != nil {
		return err
	}
	list := api.RepoList{Repos: describeAll(page, c.who.Credentials())}
	for i, row := range page.Repos {
		list.Repos[i].NeedsDates = ingest.NeedsDates(row.Acknowledged)
		describeWhoChose(&list.Repos[i], row, page.Format)
	}
	if page.More {
		list.Cursor = strconv.FormatUint(uint64(page.Repos[len(page.Repos)-1].Id), 10)
	}
	return c.answer(list)
}

func (s *Server) putRepo(c *call) error {
	var all api.RepoSettings
	if err := c.decode(&all); err != nil {
		return err
	}
	// Such a token may create the private repository that its push would, but not replace any settings.
	defaults := api.RepoSettings{Source: all.Source, Origin: all.Origin}
	if len(all.Readers) == 0 {
		defaults.Readers = all.Readers
	}
	if len(all.Topics) == 0 {
		defaults.Topics = all.Topics
	}
	onlyCreates := c.r.Header.Get("If-None-Match") == "*" && reflect.DeepEqual(all, defaults)
	if c.who.Role == auth.Pusher && !onlyCreates {
		return identity.ErrPushOnly()
	}
	return s.setRepo(c, true, api.RepoPatch{
		Public: &all.Public, Readers: &all.Readers, Stars: &all.Stars, Fork: &all.Fork, Archived: &all.Archived, Source: all.Source,
		Topics: &all.Topics, Origin: all.Origin, WebURL: all.WebURL, History: historyIfGiven(all.History), RefFate: all.RefFate,
	})
}

func (s *Server) patchRepo(c *call) error {
	var patch api.RepoPatch
	if err := c.decode(&patch); err != nil {
		return err
	}
	// What is known of the source is part of a push. Links aren't: they send every reader to another site.
	partOfPush := api.RepoPatch{Source: patch.Source, Origin: patch.Origin, Check: patch.Check, Unconfirmed: patch.Unconfirmed, Confirm: patch.Confirm, RefFate: patch.RefFate}
	if c.who.Role == auth.Pusher && patch != partOfPush {
		return identity.ErrPushOnly()
	}
	return s.setRepo(c, false, patch)
}

func (s *Server) setRepo(c *call, create bool, patch api.RepoPatch) error {
	name := c.r.PathValue("name")
	if err := cmp.Or(checkPlainName(name, "Change the repository's settings, which hold for all its refs."), c.pushOwners().Check(name)); err != nil {
		return err
	}
	set, err := encodeSettings(patch)
	if err != nil {
		return err
	}
	if patch.Check != nil {
		if err := s.checkKeepsEvidence(c, name); err != nil {
			return err
		}
	}
	set.Name, set.Create = name, create
	set.UnlinkOldSource = c.who.Role == auth.Pusher // Such a token can't mend the links itself.
	return s.writer.changeAfter(c, &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: set}}, s.noteAccess(c, set))
}

// encodeSettings checks settings, and returns them as a command that has yet to name its repository.
func encodeSettings(patch api.RepoPatch) (_ *wire.SetRepo, err error) {
	set := &wire.SetRepo{NewName: patch.Name, Public: patch.Public, Fork: patch.Fork, Archived: patch.Archived, Source: patch.Source}
	if err := limits.CheckOrigin(set.GetSource(), patch.Origin); err != nil {
		return nil, err
	}
	if patch.KeepRefs && patch.DropRefs {
		return nil, api.Errorf(api.CodeInvalidRequest, "Give one of them.", `"keep_refs" and "drop_refs" contradict each other`)
	}
	set.KeepRefs, set.DropRefs = patch.KeepRefs, patch.DropRefs
	if patch.Confirm != "" {
		if err := limits.CheckName(`"confirm"`, patch.Confirm); err != nil {
			return nil, err
		}
	}
	set.Unconfirmed, set.Confirm = patch.Unconfirmed, patch.Confirm
	if err := encodeCheck(patch.Check, set); err != nil {
		return nil, err
	}
	if patch.Origin != nil {
		set.Source, set.Origin = &patch.Origin.Place, origins.Encode(*patch.Origin)
	}
	if patch.Name != nil {
		if err := limits.CheckRepoName(*patch.Name); err != nil {
			return nil, err
		}
	}
	if patch.WebURL != nil {
		if err := patch.WebURL.Check(); err != nil {
			return nil, err
		}
		set.WebUrl = new(string(*patch.WebURL))
	}
	if patch.Stars != nil {
		if *patch.Stars < 0 || *patch.Stars > math.MaxInt32 {
			return nil, api.Errorf(api.CodeInvalidRequest, "Give the number of stars.", "stars must be between 0 and %d", math.MaxInt32)
		}
		set.Stars = new(uint32(*patch.Stars))
	}
	if patch.Topics != nil {
		if set.Topics, err = encodeTopics(*patch.Topics); err != nil {
			return nil, err
		}
	}
	if set.History, err = encodeHistory(patch.History); err != nil {
		return nil, err
	}
	if set.DefaultHistory, err = encodeHistory(patch.DefaultHistory); err != nil {
		return nil, err
	}
	if patch.Readers != nil {
		set.Readers = new(wire.Readers)
		if set.Readers.Principals, err = nameSet(*patch.Readers, "readers", limits.Readers, checkPrincipal); err != nil {
			return nil, err
		}
		set.Readers.Principals = replaceReader(set.Readers.Principals, api.SignedIn, identity.SignedIn)
	}
	return set, nil
}

// historySettings is by wire.HistorySetting.
var historySettings = []api.History{api.HistoryOff, api.HistoryReaders, api.HistoryPublic}

func encodeHistory(setting *api.History) (*wire.HistorySetting, error) {
	if setting == nil {
		return nil, nil
	}
	return new(wire.HistorySetting(slices.Index(historySettings, *setting))), setting.Check()
}

func historyIfGiven(setting api.History) *api.History {
	if setting == "" {
		return nil
	}
	return &setting
}

func encodeTopics(names []string) (*wire.Topics, error) {
	if len(names) > api.MaxTopics {
		return nil, api.Errorf(api.CodeInvalidRequest, "Leave some out.", "a repository may have at most %d topics", api.MaxTopics)
	}
	names, err := nameSet(names, "topics", api.MaxTopics, limits.CheckTopic)
	return &wire.Topics{Names: names}, err
}

func (s *Server) deleteRepo(c *call) error {
	name, p := c.r.PathValue("name"), c.params()
	deletion := &wire.DeleteRepo{Name: name, Forget: p.flag("forget")}
	// A token that can push could empty a ref anyway.
	if _, ref := api.SplitLongName(name); c.who.Role == auth.Pusher && ref == "" {
		return identity.ErrPushOnly()
	}
	if err := cmp.Or(p.err, limits.CheckRepoOrRef(name), c.pushOwners().Check(name)); err != nil {
		return err
	}
	required, err := c.precondition()
	if err != nil {
		return err
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: deletion}, Precondition: required}, api.Deletion{Deleted: name})
}

// replaceReader translates between the API's name for everyone who is signed in and the catalog's.
// The two differ so that an api.SignedIn that was stored before it had a meaning doesn't start to
// grant access.
func replaceReader(readers []string, from, to string) []string {
	if i := slices.Index(readers, from); i >= 0 {
		readers[i] = to
	}
	return readers
}

func checkPrincipal(principal string) error {
	kind, name, _ := strings.Cut(principal, ":")
	if kind != "user" && kind != "team" {
		return api.Errorf(api.CodeInvalidRequest, `Write each reader as "user:NAME" or "team:NAME".`, "%.80q is not a reader", principal)
	}
	return limits.CheckName("a "+kind+"'s name", name)
}

// nameSet checks names, and returns them sorted and each once.
func nameSet(names []string, what string, limit int, check func(string) error) ([]string, error) {
	if len(names) > limit {
		return nil, api.Errorf(api.CodeTooLarge, "Spread them over several teams.", "there may be at most %d %s", limit, what)
	}
	for _, name := range names {
		if err := check(name); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
