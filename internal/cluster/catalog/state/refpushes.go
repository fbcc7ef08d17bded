package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// admitToRef judges a push to a ref by its parent. ref is nil if the push is to create it.
// It then takes out of the push what only the parent can have.
func (t *txn) admitToRef(ref *wire.Repo, c *wire.Accept) *api.Error {
	parentName, _ := api.SplitLongName(c.Name)
	parent := t.repoNamed(parentName)
	if parent == nil {
		return ErrNoParent(parentName)
	}
	// Another repository may have the parent's name by now, and another ref both this one's name and its id.
	if parent.Id != c.Parent || c.Repo != 0 && ref.GetVersion() != c.RefVersion {
		return errChangedMeanwhile(c.Name)
	}
	if err := CheckRefSource(ref, parent, c); err != nil {
		return err
	}
	c.Source, c.Origin = "", nil
	return nil
}

// ErrNoParent refuses a push to a ref of a repository that doesn't exist.
func ErrNoParent(name string) *api.Error {
	return api.Errorf(api.CodeNotFound, "Push its default branch first, under the plain name.", "there is no repository %s", name)
}

// CheckRefSource is CheckSource for a ref, which may be nil.
func CheckRefSource(ref, parent *wire.Repo, c *wire.Accept) *api.Error {
	judged := WithSettings(ref, parent)
	judged.Name = parent.Name
	return CheckSource(judged, c)
}

// RefRoom is what the limits on refs are judged by.
type RefRoom struct {
	Cluster *wire.Cluster
	// Own is of one repository's refs, and AllFiles of the cluster's.
	Own      *wire.RefTotals
	AllFiles uint64
}

// Check refuses a push that would leave a ref so many files, if that is growth past a limit. ref is nil if it is new.
func (room RefRoom) Check(name string, ref *wire.Repo, files uint64) *api.Error {
	const hint = "Delete refs that needn't be searched, or choose fewer."
	if ref == nil && room.Own.GetRefs() >= api.MaxRefs {
		return api.Errorf(api.CodeTooLarge, hint, "%s is left out: a repository may have at most %d branches and tags", name, api.MaxRefs)
	}
	before := ref.GetAcknowledged().GetFiles()
	if files <= before {
		return nil
	}
	added, shards := files-before, room.Cluster.Serving().Len()
	if most := limits.RepoRefFiles(shards); room.Own.GetFiles()+added > most {
		return api.Errorf(api.CodeTooLarge, hint, "%s is left out: a repository's branches and tags may have at most %d files together", name, most)
	}
	if most := limits.ClusterRefFiles(shards); room.AllFiles+added > most {
		return api.Errorf(api.CodeTooLarge, hint+" More shards raise the limit.", "%s is left out: all branches and tags of this cluster may have at most %d files together", name, most)
	}
	return nil
}

// refToPush returns the ref that a push is for, which it creates if that is nil, or why it is refused. It counts the push's files.
func (t *txn) refToPush(ref *wire.Repo, c *wire.Accept) (*wire.Repo, *api.Error) {
	room := RefRoom{Cluster: t.meta.Cluster, Own: t.refTotals(c.Parent), AllFiles: t.meta.RefFiles}
	if err := room.Check(c.Name, ref, c.Commit.Files); err != nil {
		return nil, err
	}
	if ref == nil {
		if t.lacksRefID() {
			return nil, errNoIDs()
		}
		_, name := api.SplitLongName(c.Name)
		ref = t.createRef(t.briefRepo(c.Parent, now), name)
	}
	totals, before := t.refTotals(c.Parent), ref.Acknowledged.GetFiles()
	totals.Files = totals.Files - before + c.Commit.Files
	t.meta.RefFiles = t.meta.RefFiles - before + c.Commit.Files
	t.put(refTotalsKey(c.Parent), totals)
	return ref, nil
}

// notePush leaves a push's stamp for writtenAfter. The caller saves the repository.
func (t *txn) notePush(repo *wire.Repo, stamp uint64) {
	repo.Pushed = max(repo.Pushed, stamp)
	if repo.Parent != 0 {
		totals := t.refTotals(repo.Parent)
		totals.Pushed = max(totals.Pushed, stamp)
		t.put(refTotalsKey(repo.Parent), totals)
	}
}
