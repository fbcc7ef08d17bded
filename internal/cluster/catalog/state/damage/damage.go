package damage

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// markedAtOnce keeps the fold of one MarkShardRepos to tens of milliseconds.
const markedAtOnce = 2000

// Index indexes the rows of TableDamage. Readers share it, so it is copied before a change.
type Index struct {
	current *roaring.Bitmap
	// healed is kept back to the snapshot horizon, by epoch.
	healed []healing
	// recent holds the last result of at, which all first pages ask for.
	recent *atomic.Pointer[Set]
}

// Set is the repositories that are withheld at some epoch.
type Set struct {
	// The set was built from this bitmap of an Index, and from the last healed entries of that Index.
	current *roaring.Bitmap
	healed  int

	Repos   *roaring.Bitmap
	Encoded *wire.RepoSet
	names   atomic.Pointer[nameCache]
	// shards caches the shards that may have files of these repositories.
	shards atomic.Pointer[roaring.Bitmap]
}

// nameCache holds the names of repositories, by id, for the searches that begin between two entries.
type nameCache struct {
	access, head uint64
	byID         sync.Map
}

type healing struct {
	repo  uint32
	epoch uint64
}

func damageKey(repo uint32) rows.Key { return rows.In(rows.TableDamage).ID(repo) }

// Load builds the index from the stored rows.
func Load(r *rows.Reader) Index {
	d := Index{current: roaring.New(), recent: new(atomic.Pointer[Set])}
	for k, value := range r.Under(rows.In(rows.TableDamage)) {
		row := &wire.Damage{}
		r.Decode(value, row)
		if row.HealedEpoch == 0 {
			d.current.Add(rows.ReadID(k))
		}
	}
	// A row has only its last healing, and none once it is damaged again. But each healing has left a chore.
	for epoch, k := range r.Queued(rows.TableAtFloor, rows.ChoreForgetDamage) {
		d.healed = append(d.healed, healing{rows.ReadID(k[len(rows.In(rows.TableDamage)):]), epoch})
	}
	return d
}

func (d Index) healedAfter(epoch uint64) []healing {
	return d.healed[sort.Search(len(d.healed), func(i int) bool { return d.healed[i].epoch > epoch }):]
}

// at returns the repositories that are withheld at an epoch.
func (d Index) at(epoch uint64) *Set {
	healed := d.healedAfter(epoch)
	if set := d.recent.Load(); set != nil && set.current == d.current && set.healed == len(healed) {
		return set
	}
	repos := d.current.Clone()
	for _, h := range healed {
		repos.Add(h.repo)
	}
	set := &Set{current: d.current, healed: len(healed), Repos: repos, Encoded: EncodeRepos(repos)}
	d.recent.Store(set)
	return set
}

// EncodeRepos encodes a set of repositories for a search's view.
func EncodeRepos(repos *roaring.Bitmap) *wire.RepoSet {
	raw := wire.EncodeBitmap(repos)
	return &wire.RepoSet{Repos: raw, Hash: HashIfLong(raw)}
}

// Has reports whether a repository is withheld at an epoch because it has lost data.
func (v *View) Has(repo uint32, epoch uint64) bool {
	return v.index.current.Contains(repo) || slices.ContainsFunc(v.index.healedAfter(epoch), func(h healing) bool { return h.repo == repo })
}

// IsHealing reports whether a shard must keep all its content, since its locations may not tell what is needed.
//
// A shard must do so while a damaged repository may have files on it. Until the loss or the healing, a push to any
// other repository may name content that it found in the damaged repository. Such a push is published before the
// snapshot horizon passes the loss or the healing, so all shards keep their content until then.
func (v *View) IsHealing(shard uint32) bool {
	if v.HasRecentDamage() {
		return true
	}
	damaged := v.index.at(v.meta.SnapshotHorizon)
	shards := damaged.shards.Load()
	if shards == nil {
		shards = roaring.New()
		for repo := range roaring.Values(damaged.Repos) {
			shards.Or(repos.ShardsOf(v.repos.Brief(repo, rows.Now)).In(v.meta.Cluster.Live()))
		}
		damaged.shards.Store(shards)
	}
	return shards.Contains(shard)
}

// HasRecentDamage reports whether a repository has been marked as damaged, or healed, since the snapshot horizon.
func (v *View) HasRecentDamage() bool {
	horizon := v.meta.SnapshotHorizon
	return horizon < v.meta.LastLoss || len(v.index.healedAfter(horizon)) > 0
}

// MarkedEpochs returns, in order, the epochs by which the repositories that are damaged now had been marked so.
func (v *View) MarkedEpochs() []uint64 {
	epochs := map[uint64]bool{}
	for repo := range roaring.Values(v.index.current) {
		epochs[cmp.Or(v.Row(repo).GetMarkedEpoch(), v.meta.LastLoss)] = true
	}
	return slices.Sorted(maps.Keys(epochs))
}

func awaitsFullPush(row *wire.Damage) bool {
	return row != nil && row.HealingPush == 0 && row.HealedEpoch == 0
}

// Row returns a repository's row, or nil if it has none.
func (v *View) Row(repo uint32) *wire.Damage {
	if row := (&wire.Damage{}); v.rows.Get(damageKey(repo), row) {
		return row
	}
	return nil
}

// NeedsFullPush reports whether a repository is damaged, and no accepted push will heal it.
func (v *View) NeedsFullPush(repo uint32) bool {
	return v.index.current.Contains(repo) && awaitsFullPush(v.Row(repo))
}

// GivenUp reports whether shards may go on without a push. The log must first have kept its bundles, even
// if its repository is healed or deleted, since others may have named their content.
func (v *View) GivenUp(push *wire.LostPush) bool {
	row := v.Row(push.Repo)
	if push.Seq > row.GetThroughPush() || push.Seq < row.GetFirstLost() {
		return false
	}
	return len(v.unkept(push)) == 0
}

// LosePushes records the leader's finding that some pushes can't be read.
func (t *Txn) LosePushes() {
	firstLost, readElsewhere := map[uint32]uint64{}, roaring.New()
	for _, push := range slices.DeleteFunc(slices.Clone(t.entry.Batch.LostPushes), t.GivenUp) {
		if len(push.Bundles) > 0 {
			readElsewhere.Or(repos.ShardsOf(t.repos.Brief(push.Repo, rows.Now)).In(t.meta.Cluster.Live()))
		}
		t.keepLost(push)
		if row := t.Row(push.Repo); push.Seq <= row.GetThroughPush() && !awaitsFullPush(row) {
			// A full push has replaced it, so its repository loses nothing but what cursors see.
			row.FirstLost = min(row.FirstLost, push.Seq)
			t.meta.LastLoss, t.meta.LastChange = t.meta.Epoch, t.meta.Epoch
			t.rows.Put(damageKey(push.Repo), row)
			continue
		}
		firstLost[push.Repo] = min(push.Seq, cmp.Or(firstLost[push.Repo], push.Seq))
	}
	t.markDamaged(slices.Collect(maps.Keys(firstLost)), firstLost)
	t.checkpoints.RenewUnstored(readElsewhere)
}

// markDamaged marks repositories as damaged. firstLost has the first push that each has lost. A repository that is
// missing from firstLost may have lost any push.
func (t *Txn) markDamaged(repos []uint32, firstLost map[uint32]uint64) {
	if len(repos) == 0 {
		return
	}
	t.index.current = t.index.current.Clone()
	t.index.current.AddMany(repos)
	t.meta.LastLoss, t.meta.LastChange = t.meta.Epoch, t.meta.Epoch
	for _, repo := range slices.Compact(slices.Sorted(slices.Values(repos))) {
		row := &wire.Damage{ThroughPush: t.meta.LastPush}
		if earlier := t.Row(repo); earlier != nil && earlier.HealedEpoch == 0 {
			row.MarkedEpoch, row.FirstLost = earlier.MarkedEpoch, min(earlier.FirstLost, firstLost[repo])
		} else {
			row.MarkedEpoch, row.FirstLost = t.meta.Epoch, firstLost[repo]
		}
		t.rows.Put(damageKey(repo), row)
		// A replica that replays the log must still get past the pushes of a deleted repository.
		if t.repos.At(repo, rows.Now) == nil {
			t.End(repo)
		}
	}
}

// MarkShardRepos marks the repositories that a lost shard takes with it.
func (t *Txn) MarkShardRepos(c *wire.MarkShardRepos, result *wire.Result) *api.Error {
	if !t.checkpoints.Renewal(&c.Shard).GetLost() {
		return checkpoints.ErrNotLost(c.Shard)
	}
	if len(c.Repos) > 0 {
		t.markDamaged(c.Repos, nil)
		return nil
	}
	var lost []uint32
	seen := 0
	through := cmp.Or(c.Through, t.meta.LastRepo)
	if wire.IsRef(c.After) {
		through = math.MaxUint32
	} else if t.meta.Refs > 0 {
		result.Repo = wire.RefBit // Their pages follow the last of repositories.
	}
	for id, repo := range t.repos.Between(c.After, through, rows.Now) {
		if repo != nil && t.repos.MayHold(c.Shard, repo) && !repos.IsRefMadeAfter(repo, cmp.Or(c.RefsMadeBy, rows.Now)) {
			lost = append(lost, repo.Id)
		}
		seen++
		if seen == markedAtOnce {
			result.Repo = id
			break
		}
	}
	t.markDamaged(lost, nil)
	return nil
}

// AcceptWhileDamaged notes a push that will heal its repository. Any other may depend on what was lost. Shards
// take what they can of it, so that its content is there for a refill.
func (t *Txn) AcceptWhileDamaged(push *wire.Push, replaces bool) {
	if !t.NeedsFullPush(push.Repo) {
		return
	}
	if !replaces {
		push.ToDamaged = true
		return
	}
	row := t.Row(push.Repo)
	row.HealingPush, row.ThroughPush = push.Seq, push.Seq-1
	t.rows.Put(damageKey(push.Repo), row)
}

// ClearFor has shards drop a repository's locations for a push that replaces them. They drop
// what earlier entries published, so it reports false if this entry has published any.
func (t *Txn) ClearFor(push *wire.Push) bool {
	if slices.ContainsFunc(t.pushes.PublishedAfter(t.meta.Epoch-1), func(p pushqueue.Published) bool { return p.Repo == push.Repo }) {
		return false
	}
	t.entry.Update.Cleared = append(t.entry.Update.Cleared, push.Repo)
	if t.Row(push.Repo).GetHealingPush() == push.Seq {
		t.End(push.Repo)
	}
	return true
}

// End notes that a repository is healed or deleted. Its row stays while the log can be replayed from before.
func (t *Txn) End(repo uint32) {
	if !t.index.current.Contains(repo) {
		return
	}
	row := t.Row(repo)
	if row == nil {
		return // Only if the database has failed.
	}
	row.HealedEpoch = t.meta.Epoch
	t.rows.Put(damageKey(repo), row)
	t.rows.Later(rows.TableAtFloor, rows.ChoreForgetDamage, damageKey(repo))
	t.index.current = t.index.current.Clone()
	t.index.current.Remove(repo)
	t.index.healed = append(t.index.healed, healing{repo, t.meta.Epoch})
}

// Forget deletes a row, unless its repository has been damaged again since an epoch.
func (t *Txn) Forget(k rows.Key, through uint64) {
	if row := (&wire.Damage{}); t.rows.Get(k, row) && row.HealedEpoch != 0 && row.HealedEpoch <= through {
		t.rows.Delete(k)
		t.releaseKeptLater()
	}
}

// RenewAfterPublishing asks for new checkpoints if the store may lack some of a push's content. A refill may name
// content that only a replica's disk has, and some replicas may have read a bundle that is now lost.
func (t *Txn) RenewAfterPublishing(push *pushqueue.Pending) {
	repo := push.Push.Repo
	if push.Commit.RefillOf != 0 || t.hasKept(repo) && push.Push.Seq <= t.Row(repo).GetThroughPush() {
		t.checkpoints.RenewUnstored(roaring.BitmapOf(push.Shards...))
	}
}

// Any reports whether some repository is damaged now.
func (v *View) Any() bool { return !v.index.current.IsEmpty() }

// Encode returns the ids of the repositories that are damaged now, as an encoded bitmap.
func (v *View) Encode() []byte {
	return wire.EncodeBitmap(v.index.current.Clone()) // Encoding packs the bitmap, and readers share it.
}

// At returns the repositories that are withheld at an epoch.
func (v *View) At(epoch uint64) *Set { return v.index.at(epoch) }

// DamagedAgain reports whether any of some repositories was healed or deleted after an epoch, and was marked in that
// entry or a later one. Its row then says nothing of the earlier damage.
func (v *View) DamagedAgain(suspects *roaring.Bitmap, epoch uint64) bool {
	return slices.ContainsFunc(v.index.healedAfter(epoch), func(h healing) bool {
		return suspects.Contains(h.repo) && h.epoch <= v.Row(h.repo).GetMarkedEpoch()
	})
}

// CachedName returns a damaged repository's name at an access epoch and a head of the log. It calls read only on a miss,
// so that searches don't all read the same api.MaxDamaged rows.
func (set *Set) CachedName(id uint32, access, head uint64, read func() string) string {
	cache := set.names.Load()
	if cache == nil || cache.access != access || cache.head != head {
		cache = &nameCache{access: access, head: head}
		set.names.Store(cache)
	}
	if name, ok := cache.byID.Load(id); ok {
		return name.(string)
	}
	name := read()
	cache.byID.Store(id, name)
	return name
}

// Tracks reports whether an id still has a row of damage or a kept bundle.
func (v *View) Tracks(repo uint32) bool {
	return v.Row(repo) != nil || v.rows.HasAny(rows.In(rows.TableKept).ID(repo))
}

// ForgetHealed drops from the index the repositories that were healed up to an epoch.
func (t *Txn) ForgetHealed(through uint64) { t.index.healed = t.index.healedAfter(through) }

// longSet is the size from which a set costs a gateway more to send than to name.
const longSet = 1024

// HashIfLong returns the hash by which a gateway may name an encoded set, or nil if the set is short enough to send.
func HashIfLong(set []byte) []byte {
	if len(set) < longSet {
		return nil
	}
	sum := sha256.Sum256(set)
	return sum[:]
}

// Among returns the ids of the given repositories that are withheld at an epoch.
func (v *View) Among(repos []*wire.Repo, epoch uint64) (ids []uint32) {
	for _, repo := range repos {
		if v.Has(repo.Id, epoch) {
			ids = append(ids, repo.Id)
		}
	}
	return ids
}
