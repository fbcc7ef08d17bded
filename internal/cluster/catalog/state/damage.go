package state

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// A repository is damaged once the log says that some of its data can't be had.
// Shards may then leave out any of its pushes so far, so it is withheld at every epoch
// until a later push that replaces all its files is published. What couldn't be read
// may come back, so the bundles that shards went on without are kept: see kept.go.

// markedAtOnce keeps the fold of one MarkShardRepos to tens of milliseconds.
const markedAtOnce = 2000

// damage indexes the rows of tableDamage. Readers share it, so it is copied before a change.
type damage struct {
	current *roaring.Bitmap
	// healed is kept back to the snapshot horizon, by epoch.
	healed []healing
	// recent holds the last result of at, which all first pages ask for.
	recent *atomic.Pointer[damagedSet]
}

// damagedSet is the repositories that are withheld at some epoch.
type damagedSet struct {
	// It is made of a damage's current, and that many of its last healed.
	current *roaring.Bitmap
	healed  int

	repos   *roaring.Bitmap
	encoded *wire.RepoSet
	names   atomic.Pointer[nameCache]
	// shards are those that may have their files.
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

func damageKey(repo uint32) key { return in(tableDamage).id(repo) }

func (r *rows) loadDamage() damage {
	d := damage{current: roaring.New(), recent: new(atomic.Pointer[damagedSet])}
	for k, value := range r.under(in(tableDamage)) {
		row := &wire.Damage{}
		r.decode(value, row)
		if row.HealedEpoch == 0 {
			d.current.Add(readID(k))
		} else {
			d.healed = append(d.healed, healing{readID(k), row.HealedEpoch})
		}
	}
	slices.SortStableFunc(d.healed, func(a, b healing) int { return cmp.Compare(a.epoch, b.epoch) })
	return d
}

func (d damage) healedAfter(epoch uint64) []healing {
	return d.healed[sort.Search(len(d.healed), func(i int) bool { return d.healed[i].epoch > epoch }):]
}

// at returns the repositories that are withheld at an epoch.
func (d damage) at(epoch uint64) *damagedSet {
	healed := d.healedAfter(epoch)
	if set := d.recent.Load(); set != nil && set.current == d.current && set.healed == len(healed) {
		return set
	}
	repos := d.current.Clone()
	for _, h := range healed {
		repos.Add(h.repo)
	}
	set := &damagedSet{current: d.current, healed: len(healed), repos: repos, encoded: encodeRepos(repos)}
	d.recent.Store(set)
	return set
}

func encodeRepos(repos *roaring.Bitmap) *wire.RepoSet {
	raw := wire.EncodeBitmap(repos)
	return &wire.RepoSet{Repos: raw, Hash: hashIfLong(raw)}
}

// Damaged reports whether a repository is withheld at an epoch because it has lost data.
func (v *View) Damaged(repo uint32, epoch uint64) bool {
	return v.damage.current.Contains(repo) || slices.ContainsFunc(v.damage.healedAfter(epoch), func(h healing) bool { return h.repo == repo })
}

// isHealing reports whether a shard must keep all its content, since its locations may not tell what is needed.
//
// That holds while a damaged repository may have files on it. A push of any other repository may name content that it found
// live in such a one, up to the loss or the healing. It is published before the snapshot horizon passes that, so all shards wait until then.
func (v *View) isHealing(shard uint32) bool {
	if v.hasRecentDamage() {
		return true
	}
	damaged := v.damage.at(v.meta.SnapshotHorizon)
	shards := damaged.shards.Load()
	if shards == nil {
		shards = roaring.New()
		for repo := range roaring.Values(damaged.repos) {
			shards.Or(ShardsOf(v.briefRepo(repo, now)).In(v.meta.Cluster.Live()))
		}
		damaged.shards.Store(shards)
	}
	return shards.Contains(shard)
}

// hasRecentDamage reports whether a repository has been marked as damaged, or healed, since the snapshot horizon.
func (v *View) hasRecentDamage() bool {
	horizon := v.meta.SnapshotHorizon
	return horizon < v.meta.LastLoss || len(v.damage.healedAfter(horizon)) > 0
}

// DamagedRepos counts the repositories that are withheld from first pages, and names the first.
func (v *View) DamagedRepos() (count uint64, names []string) {
	s := v.newScope(caller{admin: true}, v.meta.Visible, v.meta.Visible)
	_, names, count = s.damaged()
	return count, names
}

// LastDamaged returns an epoch by which every repository that is damaged now had been marked so. It is 0 if there is none.
func (v *View) LastDamaged() (epoch uint64) {
	for repo := range roaring.Values(v.damage.current) {
		epoch = max(epoch, cmp.Or(v.damageRow(repo).GetMarkedEpoch(), v.meta.LastLoss))
	}
	return epoch
}

// damaged returns the damaged repositories that a search must leave out, counts those that concern it, and names the first.
// Unless the query names a few repositories, the set is that of every search, so that it need travel only once.
func (s *scope) damaged() (set *wire.RepoSet, names []string, count uint64) {
	all := s.damage.at(s.content)
	suspects, set := all.repos, all.encoded
	if suspects.IsEmpty() {
		return nil, nil, 0
	}
	if named := s.onlyNamed(); named != nil {
		suspects = roaring.And(suspects, named)
		set = encodeRepos(suspects)
	}
	for id := range roaring.Values(suspects) {
		if !s.concerns(id) {
			continue
		}
		count++
		if len(names) < api.MaxDamaged {
			names = append(names, s.damagedName(all, id))
		}
	}
	slices.Sort(names)
	return set, names, count
}

// damagedSince returns the repositories that are withheld at the snapshot, and weren't yet when the log had an earlier head.
// They ranked the files of a cursor that began then, so it ends if shards may no longer have them as they were. It is nil for head 0.
func (s *scope) damagedSince(head uint64) ([]byte, error) {
	if head == 0 || s.meta.LastLoss <= head {
		return nil, nil
	}
	since := roaring.New()
	for repo := range roaring.Values(s.damage.at(s.content).repos) {
		if s.ranks(repo) && s.damageRow(repo).GetMarkedEpoch() > head {
			since.Add(repo)
		}
	}
	// The row of one that was healed in between says nothing of its earlier damage.
	damagedTwice := slices.ContainsFunc(s.damage.healedAfter(s.content), func(h healing) bool {
		return since.Contains(h.repo) && h.epoch < s.damageRow(h.repo).GetMarkedEpoch()
	})
	if damagedTwice || slices.ContainsFunc(since.ToArray(), s.mayHaveChanged) {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "a repository has lost data since the first page, which changes the order of results")
	}
	return wire.EncodeBitmap(since), nil
}

// ranks reports whether a repository's files count for the order of the search's results.
func (s *scope) ranks(repo uint32) bool {
	return s.then.CanRead(s.table.Word(repo, s.content)) && !s.withholds(repo) && s.isInScope(repo)
}

// mayHaveChanged reports whether shards may lack some of a damaged repository as it was at the snapshot. They don't if all that it lost was published later.
func (s *scope) mayHaveChanged(repo uint32) bool {
	first := &wire.PushRow{}
	if !s.get(pushKey(s.damageRow(repo).GetFirstLost()), first) {
		return true
	}
	return first.PublishedEpoch != 0 && first.PublishedEpoch <= s.content
}

func awaitsFullPush(row *wire.Damage) bool {
	return row != nil && row.HealingPush == 0 && row.HealedEpoch == 0
}

// damagedName saves each search from reading the same api.MaxDamaged rows.
func (s *scope) damagedName(set *damagedSet, id uint32) string {
	cache := set.names.Load()
	if cache == nil || cache.access != s.access || cache.head != s.meta.Epoch {
		cache = &nameCache{access: s.access, head: s.meta.Epoch}
		set.names.Store(cache)
	}
	if name, ok := cache.byID.Load(id); ok {
		return name.(string)
	}
	name := cmp.Or(s.briefRepo(id, s.access), s.briefRepo(id, now)).GetName()
	cache.byID.Store(id, name)
	return name
}

// onlyNamed returns the repositories of the query's repo: terms and of its small owners, if it rules out all others. Otherwise it is nil.
func (s *scope) onlyNamed() *roaring.Bitmap {
	if !s.hasNames {
		return nil
	}
	elsewhere := s.query.Eval(func(i int) query.Tri {
		if kind := s.query.Terms[i].Kind; kind == query.Repo || kind == query.Org && !s.terms[i].many {
			return query.No
		}
		return query.Maybe
	})
	if elsewhere != query.No {
		return nil
	}
	named := roaring.New()
	if s.choice != nil {
		named = roaring.Or(s.choice.selected, s.choice.newer)
	}
	for i, term := range s.terms {
		named.AddMany(term.repos)
		if s.query.Terms[i].Kind == query.Repo {
			named.AddMany([]uint32{term.id, term.newer})
		}
	}
	return named
}

// damageRow returns a repository's row, or nil if it has none.
func (v *View) damageRow(repo uint32) *wire.Damage {
	if row := (&wire.Damage{}); v.get(damageKey(repo), row) {
		return row
	}
	return nil
}

// needsFullPush reports whether a repository is damaged, and no accepted push will heal it.
func (v *View) needsFullPush(repo uint32) bool {
	return v.damage.current.Contains(repo) && awaitsFullPush(v.damageRow(repo))
}

// GivenUp reports whether shards may go on without a push. The log must first have kept its bundles, even
// if its repository is healed or deleted, since others may have named their content.
func (v *View) GivenUp(push *wire.LostPush) bool {
	row := v.damageRow(push.Repo)
	if push.Seq > row.GetThroughPush() || push.Seq < row.GetFirstLost() {
		return false
	}
	return len(v.unkept(push)) == 0
}

// losePushes records the leader's finding that some pushes can't be read.
func (t *txn) losePushes() {
	firstLost, readElsewhere := map[uint32]uint64{}, roaring.New()
	for _, push := range slices.DeleteFunc(slices.Clone(t.batch.LostPushes), t.GivenUp) {
		if len(push.Bundles) > 0 {
			readElsewhere.Or(ShardsOf(t.briefRepo(push.Repo, now)).In(t.meta.Cluster.Live()))
		}
		t.keepLost(push)
		if row := t.damageRow(push.Repo); push.Seq <= row.GetThroughPush() && !awaitsFullPush(row) {
			// A full push has replaced it, so its repository loses nothing but what cursors see.
			row.FirstLost = min(row.FirstLost, push.Seq)
			t.meta.LastLoss, t.meta.LastChange = t.meta.Epoch, t.meta.Epoch
			t.put(damageKey(push.Repo), row)
			continue
		}
		firstLost[push.Repo] = min(push.Seq, cmp.Or(firstLost[push.Repo], push.Seq))
	}
	t.markDamaged(slices.Collect(maps.Keys(firstLost)), firstLost)
	t.renewUnstored(readElsewhere)
}

// markDamaged takes the first push that each repository has lost. One that has none there may have lost any.
func (t *txn) markDamaged(repos []uint32, firstLost map[uint32]uint64) {
	if len(repos) == 0 {
		return
	}
	t.damage.current = t.damage.current.Clone()
	t.damage.current.AddMany(repos)
	t.meta.LastLoss, t.meta.LastChange = t.meta.Epoch, t.meta.Epoch
	for _, repo := range slices.Compact(slices.Sorted(slices.Values(repos))) {
		row := &wire.Damage{ThroughPush: t.meta.LastPush}
		if earlier := t.damageRow(repo); earlier != nil && earlier.HealedEpoch == 0 {
			row.MarkedEpoch, row.FirstLost = earlier.MarkedEpoch, min(earlier.FirstLost, firstLost[repo])
		} else {
			row.MarkedEpoch, row.FirstLost = t.meta.Epoch, firstLost[repo]
		}
		t.put(damageKey(repo), row)
		// A replica that replays the log must still get past the pushes of a deleted repository.
		if t.Repo(repo, now) == nil {
			t.endDamage(repo)
		}
	}
}

// markShardRepos marks the repositories that a lost shard takes with it.
func (t *txn) markShardRepos(c *wire.MarkShardRepos, result *wire.Result) *api.Error {
	if !t.Renewal(&c.Shard).GetLost() {
		return errNotLost(c.Shard)
	}
	if len(c.Repos) > 0 {
		t.markDamaged(c.Repos, nil)
		return nil
	}
	var repos []uint32
	seen := 0
	from, to := repoKey(c.After).end(), repoKey(cmp.Or(c.Through, t.meta.LastRepo)).end()
	if wire.IsRef(c.After) {
		to = in(tableRepo).end()
	} else if t.meta.Refs > 0 {
		result.Repo = wire.RefBit // Their pages follow the last of repositories.
	}
	for k, stamped := range t.between(from, to) {
		repo := t.decodeRepo(t.rows.version(k, stamped, now))
		if repo != nil && t.mayHold(c.Shard, repo) && !IsRefMadeAfter(repo, cmp.Or(c.RefsMadeBy, now)) {
			repos = append(repos, repo.Id)
		}
		seen++
		if seen == markedAtOnce {
			result.Repo = readID(k[1:])
			break
		}
	}
	t.markDamaged(repos, nil)
	return nil
}

// acceptWhileDamaged notes a push that will heal its repository. Any other may depend on what was lost. Shards
// take what they can of it, so that its content is there for a refill.
func (t *txn) acceptWhileDamaged(push *wire.Push, replaces bool) {
	if !t.needsFullPush(push.Repo) {
		return
	}
	if !replaces {
		push.ToDamaged = true
		return
	}
	row := t.damageRow(push.Repo)
	row.HealingPush, row.ThroughPush = push.Seq, push.Seq-1
	t.put(damageKey(push.Repo), row)
}

// clearFor has shards drop a repository's locations for a push that replaces them. They drop
// what earlier entries published, so it reports false if this entry has published any.
func (t *txn) clearFor(push *wire.Push) bool {
	if slices.ContainsFunc(t.pushes.publishedAfter(t.meta.Epoch-1), func(p published) bool { return p.repo == push.Repo }) {
		return false
	}
	t.update.Cleared = append(t.update.Cleared, push.Repo)
	if t.damageRow(push.Repo).GetHealingPush() == push.Seq {
		t.endDamage(push.Repo)
	}
	return true
}

// endDamage notes that a repository is healed or deleted. Its row stays while the log can be replayed from before.
func (t *txn) endDamage(repo uint32) {
	if !t.damage.current.Contains(repo) {
		return
	}
	row := t.damageRow(repo)
	if row == nil {
		return // Only if the database has failed.
	}
	row.HealedEpoch = t.meta.Epoch
	t.put(damageKey(repo), row)
	t.later(tableAtFloor, choreForgetDamage, damageKey(repo))
	t.damage.current = t.damage.current.Clone()
	t.damage.current.Remove(repo)
	t.damage.healed = append(t.damage.healed, healing{repo, t.meta.Epoch})
}

// forgetDamage deletes a row, unless its repository has been damaged again since an epoch.
func (t *txn) forgetDamage(k key, through uint64) {
	if row := (&wire.Damage{}); t.get(k, row) && row.HealedEpoch != 0 && row.HealedEpoch <= through {
		t.delete(k)
		t.releaseKeptLater()
	}
}
