// Package awaited indexes, in memory, the histories that are withheld or that trail their branches. It owns no table.
//
// There may be millions of them, as when a setting has been turned on and the import has yet to run. A search of history
// counts those in its scope, and names a few. So it takes them from here as bitmaps, and reads the rows of only
// those that have changed since its snapshot.
package awaited

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audienceset"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Branch says whether a push of a history is to be expected. An answer lacks nothing of one whose branch is blank, or a plain folder.
type Branch uint8

// The kinds of Branch, in order.
const (
	Blank Branch = iota
	PlainFolder
	WithCommits
)

// BranchAt returns the kind of a branch that is at a commit, which may be nil.
func BranchAt(commit *wire.Commit) Branch {
	switch {
	case commit == nil, commit.Id == api.NoCommit && len(commit.Tree) == 0:
		return Blank
	case strings.HasPrefix(commit.Id, api.FolderCommit):
		return PlainFolder
	}
	return WithCommits
}

// Since is when a history began to trail, as wire.Trailing has it. It is zero for one that doesn't.
type Since struct {
	Ms    int64
	AgeUs uint64
}

// facts is what the rows say of one history. It is zero for one that isn't in the index.
type facts struct {
	since                  Since
	parent                 uint32
	isWithheld, hasPatches bool
	branch                 Branch
}

type member struct {
	facts
	audienceset.Place
}

// change says that a history's facts changed in an entry, at an age of the log.
type change struct {
	epoch, ageUs uint64
	history      uint32
}

// Index is safe for concurrent use. Like the access table, it may be ahead of a reader's epoch, and it is never ahead of that table.
type Index struct {
	table *access.Table

	mu       sync.RWMutex
	members  map[uint32]member
	byParent map[uint32]uint32
	places   audienceset.Set
	all      Sets
	// changes runs from the snapshot horizon on, and over the last fold.LagThreshold at least.
	changes []change
	// forgotten is the last epoch of which it has dropped a change.
	forgotten uint64
}

// Sets divides some histories by what a search must do about them.
type Sets struct {
	// Withheld has all that no search may show. Of those, WithPatches have some on the shards, and OfFolders and OfCommits are by Branch.
	Withheld, WithPatches, OfFolders, OfCommits roaring.Bitmap
	// Trailing has those that lack a commit of their branches.
	Trailing roaring.Bitmap
}

func (s *Sets) list() []*roaring.Bitmap {
	return []*roaring.Bitmap{&s.Withheld, &s.WithPatches, &s.OfFolders, &s.OfCommits, &s.Trailing}
}

// isIn is in the order of Sets.list.
func (f facts) isIn() []bool {
	return []bool{
		f.isWithheld, f.isWithheld && f.hasPatches, f.isWithheld && f.branch == PlainFolder, f.isWithheld && f.branch == WithCommits,
		f.since != Since{} && f.branch == WithCommits,
	}
}

// read returns a history's facts, and the last epoch that may have changed them.
func read(r *rows.Reader, all *repos.View, id uint32) (f facts, written uint64) {
	value := func(k rows.Key) []byte {
		stamped, _ := r.Bytes(k)
		written = max(written, rows.WrittenAt(stamped))
		return r.Version(k, stamped, rows.Now)
	}
	f.isWithheld = len(value(repos.WithheldKey(id))) > 0
	trailing := &wire.Trailing{}
	r.Decode(value(repos.TrailingKey(id)), trailing)
	f.since = Since{trailing.SinceMs, trailing.SinceAgeUs}
	if f == (facts{}) {
		return f, written
	}
	history := all.DecodeBrief(value(repos.Key(id)))
	parent := all.DecodeBrief(value(repos.Key(history.GetParent())))
	f.parent, f.hasPatches = history.GetParent(), history.GetIndexed() != nil
	f.branch = max(BranchAt(parent.GetAcknowledged()), BranchAt(parent.GetIndexed()))
	return f, written
}

// Load builds the index from the stored rows. The access table must be loaded already.
func Load(r *rows.Reader, all *repos.View, meta *wire.Meta, table *access.Table) *Index {
	x := &Index{table: table, members: map[uint32]member{}, byParent: map[uint32]uint32{}}
	listed := roaring.New()
	for _, name := range []byte{rows.TableWithheld, rows.TableTrailing} {
		for k := range r.Under(rows.In(name)) {
			listed.Add(rows.ReadID(k))
		}
	}
	for id := range roaring.Values(listed) {
		f, written := read(r, all, id)
		x.set(id, f)
		if written > meta.SnapshotHorizon || isRecent(f.since.AgeUs, meta) {
			x.changes = append(x.changes, change{written, meta.AgeUs, id})
		}
	}
	slices.SortFunc(x.changes, func(a, b change) int { return cmp.Compare(a.epoch, b.epoch) })
	return x
}

func isRecent(ageUs uint64, meta *wire.Meta) bool {
	return time.Duration(meta.AgeUs-min(ageUs, meta.AgeUs))*time.Microsecond <= fold.LagThreshold
}

// Edits has the histories that one entry may have changed.
type Edits map[uint32]edit

type edit struct {
	facts
	// touchesWithheld says that the entry wrote that row. Even if it then undid that, earlier snapshots must read the row.
	touchesWithheld bool
}

// EditsOf is called when an entry has been folded, by the only goroutine that changes the index.
func (x *Index) EditsOf(entry *fold.Entry, all *repos.View) Edits {
	edits := Edits{}
	if entry.Meta.Histories == 0 && len(x.members) == 0 {
		return edits
	}
	for k := range entry.Rows.WrittenKeys() {
		if k[0] != rows.TableWithheld && k[0] != rows.TableTrailing && k[0] != rows.TableRepo {
			continue
		}
		id := rows.ReadID([]byte(k[1:]))
		id = cmp.Or(x.byParent[id], id)
		if _, isMember := x.members[id]; isMember || k[0] != rows.TableRepo {
			edits[id] = edit{}
		}
	}
	for id := range edits {
		f, _ := read(&entry.Rows.Reader, all, id)
		stamped, _ := entry.Rows.Bytes(repos.WithheldKey(id))
		edits[id] = edit{f, rows.WrittenAt(stamped) == entry.Meta.Epoch}
	}
	return edits
}

// Apply follows an entry, which the access table must have already.
func (x *Index) Apply(entry *fold.Entry, edits Edits) {
	if len(edits)+len(x.changes) == 0 && (len(x.members) == 0 || len(entry.Update.Access) == 0) {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for id, e := range edits {
		if e.touchesWithheld || e.facts != x.members[id].facts {
			x.set(id, e.facts)
			x.changes = append(x.changes, change{entry.Meta.Epoch, entry.Meta.AgeUs, id})
		}
	}
	for _, moved := range entry.Update.Access {
		if was, isMember := x.members[moved.Repo]; isMember {
			x.set(moved.Repo, was.facts)
		}
	}
	for len(x.changes) > 0 && x.changes[0].epoch <= entry.Meta.SnapshotHorizon && !isRecent(x.changes[0].ageUs, entry.Meta) {
		x.forgotten, x.changes = x.changes[0].epoch, x.changes[1:]
	}
}

// set files a history by its newest Word.
func (x *Index) set(id uint32, f facts) {
	if was, isMember := x.members[id]; isMember {
		x.places.Remove(id, was.Place)
		delete(x.members, id)
		if x.byParent[was.parent] == id {
			delete(x.byParent, was.parent)
		}
	}
	word := x.table.Word(id, rows.Now)
	if f != (facts{}) {
		x.members[id], x.byParent[f.parent] = member{f, audienceset.Place{Word: word, Owner: x.table.Owner(word)}}, id
		x.places.Add(id, x.members[id].Place)
	}
	isIn := f.isIn()
	for i, set := range x.all.list() {
		if isIn[i] {
			set.Add(id)
		} else {
			set.Remove(id)
		}
	}
}

// Read holds the index still while a search takes its part. The log waits meanwhile, so f must read no row.
func (x *Index) Read(f func(Reader)) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	f(Reader{x})
}

// Reader is valid during a call of Read.
type Reader struct{ index *Index }

// ChangedAfter returns the histories of which the index can't speak for a snapshot. It is not ok if the horizon has passed that meanwhile.
func (r Reader) ChangedAfter(epoch uint64) (_ *roaring.Bitmap, ok bool) {
	return r.changedFrom(func(c change) bool { return c.epoch > epoch }), r.index.forgotten <= epoch
}

// Recent returns a superset of the histories that haven't trailed for fold.LagThreshold yet.
func (r Reader) Recent(meta *wire.Meta) *roaring.Bitmap {
	return r.changedFrom(func(c change) bool { return isRecent(c.ageUs, meta) })
}

func (r Reader) changedFrom(isLateEnough func(change) bool) *roaring.Bitmap {
	changes, ids := r.index.changes, roaring.New()
	for _, c := range changes[sort.Search(len(changes), func(i int) bool { return isLateEnough(changes[i]) }):] {
		ids.Add(c.history)
	}
	return ids
}

// Select returns the histories in some groups, but goes by includes for the exceptions. It also counts the reader lists that it has visited.
func (r Reader) Select(groups *audienceset.Selection, exceptions *roaring.Bitmap, includes func(history uint32) bool) (selected *roaring.Bitmap, lists int) {
	selected, lists = r.index.places.Select(groups)
	selected.AndNot(exceptions)
	for id := range roaring.Values(exceptions) {
		if _, isMember := r.index.members[id]; isMember && includes(id) {
			selected.Add(id)
		}
	}
	return selected, lists
}

// Divide sorts some histories into new Sets.
func (r Reader) Divide(histories *roaring.Bitmap) *Sets {
	divided, all := new(Sets), r.index.all.list()
	for i, set := range divided.list() {
		*set = *roaring.And(histories, all[i])
	}
	return divided
}

// TrailsSince is for one of Sets.Trailing.
func (r Reader) TrailsSince(history uint32) Since { return r.index.members[history].since }
