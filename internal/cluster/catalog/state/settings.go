package state

import (
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// finishOpening gives a repository its public Word, once it has no embargo left.
func (t *txn) finishOpening(repo *wire.Repo) {
	if access.Word(repo.Word).IsOpening() && t.embargoes.AwaitedPush(repo.Id) == 0 {
		settings := repo
		if repo.Parent != 0 {
			settings = t.repos.Brief(repo.Parent, rows.Now)
		}
		if wire.IsHistory(repo.Id) {
			settings = repos.SettingsOfHistory(settings)
		}
		t.refilings.ChangeWords([]*wire.Repo{repo}, func() { t.audiences.SetWord(repo, t.audiences.PublicWord(settings, repo.Id)) })
		t.repos.Put(repo)
	}
}

// createRef makes an empty ref with its parent's readers. The caller saves it.
func (t *txn) createRef(parent *wire.Repo, name string) *wire.Repo {
	ref := t.repos.AddRef(parent, name)
	t.audiences.SetWord(ref, t.audiences.WordOfRef(parent, ref))
	if t.repos.RefTotals(parent.Id).Refs == 1 {
		t.audiences.ListBranch(parent, audiences.AnyRef, true)
	}
	return ref
}

// deleteRefs deletes some of a repository's refs.
func (t *txn) deleteRefs(parent *wire.Repo, refs ...*wire.Repo) {
	if len(refs) == 0 {
		return
	}
	t.refilings.ChangeWords(refs, func() {
		for _, ref := range refs {
			t.erase(ref)
			t.rows.Later(rows.TableAtFloor, rows.ChoreFreeRef, rows.IDBytes(ref.Id))
		}
	})
	if remaining := t.repos.UncountRefs(parent.Id, refs); remaining == 0 {
		t.audiences.ListBranch(parent, audiences.AnyRef, false)
	}
}

// freeRef is called once the log floor has passed a ref's deletion. By then no checkpoint has a live file of the ref,
// and no shard will be given any of its pushes. The id also waits for the ref's damage and kept bundles to go, since a
// new ref must not inherit them.
func (t *txn) freeRef(id uint32) {
	if t.damage.Tracks(id) {
		t.rows.Later(rows.TableAtFloor, rows.ChoreFreeRef, rows.IDBytes(id))
		return
	}
	t.repos.RecycleRefID(id)
}

func (t *txn) setRepo(c *wire.SetRepo, required *wire.Precondition, result *wire.Result) *api.Error {
	t.dropEarlyHistory(c)
	repo := t.repos.Named(c.Name)
	if err := t.checkSet(repo, c, required); err != nil {
		return err
	}
	var refs, reweighed []*wire.Repo
	if repo != nil {
		refs = t.repos.RefsOf(repo.Id)
		var err *api.Error
		if reweighed, err = t.weigh(repo, refs, c); err != nil {
			return err
		}
	}
	if err := t.audiences.CheckIDs(repo, c); err != nil {
		return err
	}
	if repo == nil {
		repo = t.repos.Create(c.Name)
		if t.hasEvidence() {
			origins.Weigh(repo, nil, c)
		}
	}
	if c.DropRefs && t.meta.HasFormat(origins.RefFateFormat) {
		t.deleteRefs(repo, refs...)
		refs, reweighed = nil, nil
	}
	opened := readmitted(repo, refs)
	if repos.AddsReaders(repo, c) {
		opened = slices.Concat(refs, []*wire.Repo{repo})
	}
	t.embargoes.Begin(opened, t.meta.Epoch) // At another epoch the same list may have stood for other people.
	history, awaitsHistory := t.prepareHistory(repo, c)
	repo.Version = t.entry.Version()
	result.Version, result.Repo = repo.Version, repo.Id
	isGrant, isRemoval := repos.IsGrant(repo, c) || len(opened) > 0, repos.RemovesReaders(repo, c)
	if isGrant {
		result.PushNumber, result.Awaited = t.embargoes.AwaitedPush(repo.Id), t.embargoes.AwaitedAmong(refs)
	}
	// Clearing the source drops its links too, or the next one would keep them.
	if c.UnlinkOldSource && c.Source != nil && *c.Source == "" && repo.Source != "" {
		repo.WebUrl = ""
	}
	t.changeSettings(repo, c)
	switch {
	case t.hasEvidence():
		repo.Unconfirmed = c.Unconfirmed
	case c.Unconfirmed:
		t.repos.MarkUnconfirmed(repo)
	}
	for _, ref := range reweighed {
		t.repos.Put(ref)
	}
	result.ReadersWait = isGrant && repos.ReadersWait(repo)
	t.refilings.ChangeWordsPostponing(c.PostponeRefilingUs, slices.Concat(refs, history, []*wire.Repo{repo}), func() {
		t.audiences.SetWord(repo, t.audiences.WordOf(repo))
		t.repos.Put(repo)
		t.audiences.PassOn(repo, slices.Concat(refs, history))
	})
	if len(history) == 0 {
		t.createHistory(repo)
	} else if awaitsHistory {
		result.Awaited = t.refilings.AppendAwaited(append(result.Awaited, t.embargoes.AwaitedAmong(history)...), history[0].Id)
	}
	refiled := []*wire.Repo{repo}
	if t.meta.HasFormat(refiling.ChainFormat) {
		refiled = append(refiled, refs...) // Theirs may end later.
	}
	for _, each := range refiled {
		if isGrant || !isRemoval && t.refilings.RanksAsBefore(each.Id) {
			result.Awaited = t.refilings.AppendAwaited(result.Awaited, each.Id)
		}
	}
	return nil
}

// checkSet returns why a change of a repository, which may be nil, is refused.
func (t *txn) checkSet(repo *wire.Repo, c *wire.SetRepo, required *wire.Precondition) *api.Error {
	if repo == nil && !c.Create {
		return t.repos.RefuseAbsent(c.Name)
	}
	if err := fold.CheckPrecondition(required, c.Name, repo != nil, repo.GetVersion()); err != nil {
		return err
	}
	isConfirmed := repo == nil || !repo.Unconfirmed && (!t.hasEvidence() || repos.Admits(repo, repo))
	if !isConfirmed && c.Confirm != "" && c.Confirm != repo.Acknowledged.GetId() {
		return api.Errorf(api.CodeChanged, "Push again, and confirm that commit.", "%s is no longer at the commit that was to be confirmed", c.Name)
	}
	if err := t.origins.CheckSaysFate(repo, c); err != nil && t.meta.HasFormat(origins.RefFateFormat) {
		return err
	}
	if err := origins.CheckReopening(repo, c, required); err != nil {
		return err
	}
	if c.NewName != nil {
		if holder := t.repos.ID(*c.NewName); holder != 0 && holder != repo.GetId() {
			return api.Errorf(api.CodeInvalidRequest, "Rename or delete that repository first.", "the name %s is taken", *c.NewName)
		}
	}
	return nil
}

// changeSettings gives a repository the name, source and settings that a command has. The caller saves the repository.
func (t *txn) changeSettings(repo *wire.Repo, c *wire.SetRepo) {
	if c.NewName != nil {
		t.repos.KeepFormerName(repo, false)
		t.repos.SetName(repo.Name, 0)
		t.audiences.SetListed(repo, access.Word(repo.Word), nil)
		repo.Name = *c.NewName
		t.audiences.SetListed(repo, access.Word(repo.Word), rows.IDBytes(repo.Id))
		t.repos.SetName(repo.Name, repo.Id)
	}
	if c.UnlinkOldSource {
		origins.UnlinkOldSource(repo, c)
	}
	if c.Source != nil {
		origins.TakeSource(repo, c)
	}
	if c.Topics != nil && t.meta.HasFormat(audiences.TopicsFormat) {
		t.audiences.SetTopics(repo, c.Topics.Names)
	}
	repos.AssignSettings(repo, c)
	t.repos.NoteWhoChose(repo, c)
	t.meta.LastChange = t.meta.Epoch
}

func (t *txn) deleteRepo(c *wire.DeleteRepo, required *wire.Precondition) *api.Error {
	repo := t.repos.Named(c.Name)
	if repo == nil {
		return t.repos.RefuseAbsent(c.Name)
	}
	if err := fold.CheckPrecondition(required, c.Name, true, repo.Version); err != nil {
		return err
	}
	if repo.Parent != 0 {
		t.deleteRefs(t.repos.Brief(repo.Parent, rows.Now), repo)
		return nil
	}
	t.deleteRefs(repo, t.repos.RefsOf(repo.Id)...)
	t.deleteHistory(repo)
	t.repos.DropEarlierDeletions(repo)
	if !c.Forget {
		t.repos.KeepFormerName(repo, true)
	}
	t.syncs.Leave(repo.Id)
	t.refilings.ChangeWords([]*wire.Repo{repo}, func() { t.erase(repo) })
	t.meta.Repos--
	return nil
}

// erase ends a repository or a ref.
func (t *txn) erase(repo *wire.Repo) {
	t.dropPending(repo)
	t.damage.End(repo.Id)
	t.objects.ReleaseTree(repo.Id, repo.Indexed.GetTree())
	t.audiences.SetWord(repo, 0)
	t.repos.Remove(repo)
}
