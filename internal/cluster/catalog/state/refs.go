package state

import (
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// A ref is a branch or a tag other than the default branch. It has a Repo row of its own, so its pushes,
// watermark, embargoes, damage and stored tree are those of any repository. It differs in four ways.
//
//   - Its id has wire.RefBit, and is reused. Branches come and go so often that ids would run out.
//   - Its name is found under its parent's id, in exact case. So no list of repositories meets it, and a rename moves no key.
//   - It has no settings. Each command that changes the parent's gives the ref its name, links and Word: see passOn.
//   - No search sees it unless a ref: term selects it: see refChoice.

func refKey(parent uint32, ref string) key { return in(tableRef).id(parent).text(ref) }
func refTotalsKey(parent uint32) key       { return in(tableRefTotals).id(parent) }

// keyOfName returns the key that has the id of a repository's name, or of a ref's long name.
func (v *View) keyOfName(name string) key {
	parent, ref := api.SplitLongName(name)
	if ref == "" {
		return nameKey(name)
	}
	return refKey(v.repoID(parent), ref)
}

func (v *View) refTotals(parent uint32) *wire.RefTotals {
	totals := &wire.RefTotals{}
	if v.meta.Refs > 0 {
		v.get(refTotalsKey(parent), totals)
	}
	return totals
}

// refs returns the current rows of a repository's refs, in the order of their names.
func (v *View) refs(parent uint32) (refs []*wire.Repo) {
	if v.meta.Refs == 0 {
		return nil
	}
	for _, listed := range v.refList(parent) {
		if ref := v.Repo(listed.id, now); ref != nil {
			refs = append(refs, ref)
		}
	}
	return refs
}

// WithSettings returns a ref's row with its parent's settings. ref may be nil, for one that is yet to be made.
func WithSettings(ref, parent *wire.Repo) *wire.Repo {
	return &wire.Repo{
		Id: ref.GetId(), Parent: parent.Id, Name: ref.GetName(), Word: ref.GetWord(), Version: ref.GetVersion(),
		Acknowledged: ref.GetAcknowledged(), Indexed: ref.GetIndexed(), Shards: ref.GetShards(),
		Public: parent.Public, Readers: parent.Readers, Stars: parent.Stars, Fork: parent.Fork, Archived: parent.Archived,
		Source: parent.Source, Origin: parent.Origin, WebUrl: parent.WebUrl,
	}
}

// ErrNoRef answers for a long name that isn't indexed, or that the caller can't read.
func ErrNoRef(name string) *api.Error {
	parent, _ := api.SplitLongName(name)
	return api.Errorf(api.CodeNotFound, "Check the name, and that your token may read it. 'spur repo refs "+parent+"' lists those that are indexed.",
		"there is no branch or tag %s", name)
}

// IsRefMadeAfter reports whether a row is that of a ref which didn't exist at an epoch. Its id may have been another's then.
func IsRefMadeAfter(repo *wire.Repo, epoch uint64) bool {
	return repo.Parent != 0 && epochOf(repo.Version) > epoch
}

// starsOf returns those of a repository, or of a ref's parent.
func (v *View) starsOf(id uint32, epoch uint64) uint32 {
	repo := v.briefRepo(id, epoch)
	if wire.IsRef(id) {
		repo = v.briefRepo(repo.GetParent(), epoch)
	}
	return repo.GetStars()
}

// createRef makes an empty ref. The caller saves it.
func (t *txn) createRef(parent *wire.Repo, name string) *wire.Repo {
	id := t.newID(tableFreeRef, &t.meta.LastRef) | wire.RefBit
	ref := &wire.Repo{Id: id, Parent: parent.Id, Name: api.LongName(parent.Name, name), WebUrl: parent.WebUrl, Version: t.version()}
	t.setVersion(refKey(parent.Id, name), idBytes(id))
	t.listRef(parent.Id, listedRef{name, id})
	t.setWord(ref, t.wordOfRef(parent, id))
	totals := t.refTotals(parent.Id)
	if totals.Refs == 0 {
		t.listBranch(parent, anyRef, true)
	}
	totals.Refs++
	t.meta.Refs++
	t.put(refTotalsKey(parent.Id), totals)
	return ref
}

// wordOfRef is the parent's Word, but that each of the two is opening only for its own embargoes.
// A private ref takes no use of its reader list, since its parent has that list at the same epochs.
func (t *txn) wordOfRef(parent *wire.Repo, ref uint32) access.Word {
	if !parent.Public {
		return access.Word(parent.Word)
	}
	return t.publicWord(parent, ref)
}

// passOn gives a repository's refs what follows from its new settings.
func (t *txn) passOn(parent *wire.Repo, refs []*wire.Repo) {
	for _, ref := range refs {
		_, name := api.SplitLongName(ref.Name)
		longName, oldWord := api.LongName(parent.Name, name), ref.Word
		t.setWord(ref, t.wordOfRef(parent, ref.Id))
		if ref.Name != longName || ref.WebUrl != parent.WebUrl || ref.Word != oldWord {
			ref.Name, ref.WebUrl = longName, parent.WebUrl
			t.putRepo(ref)
		}
	}
}

// awaitedAmong returns the pushes that the new readers of some refs wait for.
func (t *txn) awaitedAmong(refs []*wire.Repo) []*wire.AwaitedPush {
	return t.awaitedIn(func(id uint32) bool {
		return wire.IsRef(id) && slices.ContainsFunc(refs, func(ref *wire.Repo) bool { return ref.Id == id })
	})
}

// deleteRefs deletes some of a repository's refs.
func (t *txn) deleteRefs(parent *wire.Repo, refs ...*wire.Repo) {
	if len(refs) == 0 {
		return
	}
	totals := t.refTotals(parent.Id)
	t.changeWords(refs, func() {
		for _, ref := range refs {
			_, name := api.SplitLongName(ref.Name)
			t.erase(ref, refKey(parent.Id, name))
			t.later(tableAtFloor, choreFreeRef, idBytes(ref.Id))
		}
	})
	var ids []uint32
	for _, ref := range refs {
		ids = append(ids, ref.Id)
		totals.Refs--
		totals.Files -= ref.Acknowledged.GetFiles()
		t.meta.Refs--
		t.meta.RefFiles -= ref.Acknowledged.GetFiles()
	}
	t.unlistRefs(parent.Id, ids)
	if totals.Refs > 0 {
		t.put(refTotalsKey(parent.Id), totals)
		return
	}
	t.delete(refTotalsKey(parent.Id))
	t.listBranch(parent, anyRef, false)
}

// freeRef is called once the log floor has passed a ref's deletion, so that no checkpoint has a live file of it, and no
// shard will be given one of its pushes. A new ref must not inherit its damage or its kept bundles either.
func (t *txn) freeRef(id uint32) {
	kept := in(tableKept).id(id)
	if t.damageRow(id) != nil || !t.holdsOnly(kept, kept.end()) {
		t.later(tableAtFloor, choreFreeRef, idBytes(id))
		return
	}
	// A read that began before this entry may still use the id. It fails once the horizon has passed it.
	t.later(tableAtHorizon, choreSet, in(tableFreeRef).id(id&^wire.RefBit))
}

// refsChangedBy returns at most how many refs a command will rewrite.
func (v *View) refsChangedBy(cmd *wire.Command) int {
	var name string
	switch {
	case v.meta.Refs == 0:
		return 0
	case cmd.GetSetRepo() != nil:
		name = cmd.GetSetRepo().Name
	case cmd.GetDeleteRepo() != nil:
		name = cmd.GetDeleteRepo().Name
	case cmd.GetAccept().GetTakeOver(), cmd.GetAccept().GetDropRefs():
		name = cmd.GetAccept().Name
	default:
		return 0
	}
	return int(v.refTotals(v.repoID(name)).Refs)
}

// addParent completes the answer about a long name, unless the caller can't read its repository.
func (s *scope) addParent(name string, resp *wire.GetRepoResponse) {
	parent := s.repoID(name)
	if !s.mayKnow(parent) {
		return
	}
	resp.Parent = s.Repo(parent, now)
	if s.reader.Admin {
		resp.RefTotals, resp.AllRefFiles = s.refTotals(parent), s.meta.RefFiles
	}
}

// listRefs returns the current rows of a repository's refs, with their watermarks at the snapshot.
func (s *scope) listRefs(parent uint32, at time.Time) *wire.ListReposResponse {
	refs := s.refs(parent)
	return &wire.ListReposResponse{Repos: refs, Epoch: s.content, LagSeconds: s.setWatermarks(refs, at), Damaged: s.damagedAmong(refs, s.content)}
}
