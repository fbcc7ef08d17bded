package repos

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A ref is a branch or a tag other than the default branch. It has a Repo row of its own, so its pushes, watermark,
// embargoes, damage and stored tree work as any repository's do. It differs in four ways.
//
//   - Its id has wire.RefBit, and is reused. Branches come and go so often that ids would run out.
//   - Its name is found under its parent's id, in exact case. So no list of repositories meets it, and a rename moves
//     no key.
//   - It has no settings. Each command that changes the parent's settings gives the ref its name, links and Word.
//   - No search sees it unless a ref: term selects it.

func refKey(parent uint32, ref string) rows.Key { return rows.In(rows.TableRef).ID(parent).Text(ref) }
func refTotalsKey(parent uint32) rows.Key       { return rows.In(rows.TableRefTotals).ID(parent) }

// keyOfName returns the key that has the id of a repository's name, or of a ref's long name.
func (v *View) keyOfName(name string) rows.Key {
	parent, ref := api.SplitLongName(name)
	if ref == "" {
		return NameKey(name)
	}
	return refKey(v.ID(parent), ref)
}

// RefTotals returns the counts of a repository's refs and of their files.
func (v *View) RefTotals(parent uint32) *wire.RefTotals {
	totals := &wire.RefTotals{}
	if v.meta.Refs > 0 {
		v.rows.Get(refTotalsKey(parent), totals)
	}
	return totals
}

// RefsOf returns the current rows of a repository's refs, in the order of their names.
func (v *View) RefsOf(parent uint32) (refs []*wire.Repo) {
	if v.meta.Refs == 0 {
		return nil
	}
	for _, listed := range v.refList(parent) {
		if ref := v.At(listed.ID, rows.Now); ref != nil {
			refs = append(refs, ref)
		}
	}
	return refs
}

// WithSettings returns a ref's row with its parent's settings. ref may be nil, if the ref doesn't exist yet.
func WithSettings(ref, parent *wire.Repo) *wire.Repo {
	return &wire.Repo{
		Id: ref.GetId(), Parent: parent.Id, Name: ref.GetName(), Word: ref.GetWord(), Version: ref.GetVersion(),
		Acknowledged: ref.GetAcknowledged(), Indexed: ref.GetIndexed(), Shards: ref.GetShards(), Rewrites: ref.GetRewrites(),
		Public: parent.Public, Readers: parent.Readers, Stars: parent.Stars, Fork: parent.Fork, Archived: parent.Archived,
		Source: parent.Source, Origin: parent.Origin, WebUrl: parent.WebUrl,
		Unconfirmed: parent.Unconfirmed || ref.GetUnconfirmed(), Withdrawn: ref.GetWithdrawn(), Evidence: EvidenceOf(parent, cmp.Or(ref, parent)),
	}
}

// ErrNoRef answers for a long name that isn't indexed, or that the caller can't read.
func ErrNoRef(name string) *api.Error {
	parent, _ := api.SplitLongName(name)
	return api.Errorf(api.CodeNotFound, "Check the name, and that your token may read it. 'spur repo refs "+parent+"' lists those that are indexed.",
		"there is no branch or tag %s", name)
}

// IsRefMadeAfter reports whether a row belongs to a ref that didn't exist at an epoch. Another ref may have had its id
// then.
func IsRefMadeAfter(repo *wire.Repo, epoch uint64) bool {
	return repo.Parent != 0 && fold.EpochOf(repo.Version) > epoch
}

// StarsOf returns the stars of a repository, or of a ref's parent.
func (v *View) StarsOf(id uint32, epoch uint64) uint32 {
	repo := v.Brief(id, epoch)
	if wire.IsRef(id) {
		repo = v.Brief(repo.GetParent(), epoch)
	}
	return repo.GetStars()
}

// AddRef gives a new ref an id and a name, and counts it. The caller saves it.
func (t *Txn) AddRef(parent *wire.Repo, name string) *wire.Repo {
	id := t.entry.NewID(rows.TableFreeRef, &t.meta.LastRef) | wire.RefBit
	t.rows.SetVersion(refKey(parent.Id, name), rows.IDBytes(id))
	t.listRef(parent.Id, ListedRef{name, id})
	totals := t.RefTotals(parent.Id)
	totals.Refs++
	t.meta.Refs++
	t.rows.Put(refTotalsKey(parent.Id), totals)
	return &wire.Repo{Id: id, Parent: parent.Id, Name: api.LongName(parent.Name, name), WebUrl: parent.WebUrl, Version: t.entry.Version()}
}

// UncountRefs takes deleted refs out of their parent's list and totals, and returns how many refs the parent still has.
func (t *Txn) UncountRefs(parent uint32, refs []*wire.Repo) (remaining uint32) {
	totals := t.RefTotals(parent)
	var ids []uint32
	for _, ref := range refs {
		ids = append(ids, ref.Id)
		if wire.IsHistory(ref.Id) {
			totals.HasHistory = false
			t.forgetHistory(ref.Id)
		} else {
			totals.Refs--
		}
		totals.Files -= ref.Acknowledged.GetFiles()
		t.meta.Refs--
		t.meta.RefFiles -= ref.Acknowledged.GetFiles()
	}
	t.unlistRefs(parent, ids)
	if totals.Refs > 0 || totals.HasHistory {
		t.rows.Put(refTotalsKey(parent), totals)
	} else {
		t.rows.Delete(refTotalsKey(parent))
	}
	return totals.Refs
}

// CountRefFiles updates the totals for a ref that is about to have so many files.
func (t *Txn) CountRefFiles(ref *wire.Repo, files uint64) {
	totals, before := t.RefTotals(ref.Parent), ref.Acknowledged.GetFiles()
	totals.Files = totals.Files - before + files
	t.meta.RefFiles = t.meta.RefFiles - before + files
	t.rows.Put(refTotalsKey(ref.Parent), totals)
}

// RecycleRefID lets a deleted ref's id be reused once the snapshot horizon has passed this entry. A read that began
// before the entry may still use the id, and such a read fails at that horizon.
func (t *Txn) RecycleRefID(id uint32) {
	t.rows.Later(rows.TableAtHorizon, rows.ChoreSet, rows.In(rows.TableFreeRef).ID(id&^wire.HistoryBits))
}

// RefsChangedBy returns at most how many refs a command will rewrite.
func (v *View) RefsChangedBy(cmd *wire.Command) int {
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
	return int(v.RefTotals(v.ID(name)).Refs)
}

// LacksRefID leaves out the highest id, which is NoID.
func (t *Txn) LacksRefID() bool {
	return t.meta.LastRef >= ^wire.HistoryBits-1 && t.rows.IsEmpty(rows.TableFreeRef)
}

// ErrNoParent refuses a push to a ref of a repository that doesn't exist.
func ErrNoParent(name string) *api.Error {
	return api.Errorf(api.CodeNotFound, "Push its default branch first, under the plain name.", "there is no repository %s", name)
}

// RefRoom is what the limits on refs are judged by.
type RefRoom struct {
	Cluster *wire.Cluster
	// Own is of one repository's refs, and AllFiles of the cluster's.
	Own      *wire.RefTotals
	AllFiles uint64
}

// Check refuses a push that would leave a ref with so many files, if the ref would grow past a limit. ref is nil if it
// is new.
func (room RefRoom) Check(name string, ref *wire.Repo, files uint64) *api.Error {
	const hint = "Delete refs that needn't be searched, choose fewer, or turn a history off."
	if ref == nil && room.Own.GetRefs() >= api.MaxRefs {
		return api.Errorf(api.CodeTooLarge, hint, "%s is left out: a repository may have at most %d branches and tags", name, api.MaxRefs)
	}
	before := ref.GetAcknowledged().GetFiles()
	if files <= before {
		return nil
	}
	added, shards := files-before, room.Cluster.Serving().Len()
	if most := limits.RepoRefFiles(shards); room.Own.GetFiles()+added > most {
		return api.Errorf(api.CodeTooLarge, hint, "%s is left out: a repository's branches, tags and history may have at most %d files and patches together", name, most)
	}
	if most := limits.ClusterRefFiles(shards); room.AllFiles+added > most {
		return api.Errorf(api.CodeTooLarge, hint+" More shards raise the limit.", "%s is left out: all branches, tags and histories of this cluster may have at most %d files and patches together", name, most)
	}
	return nil
}
