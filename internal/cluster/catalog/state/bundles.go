package state

import (
	"encoding/binary"

	"github.com/spur-search/spur/internal/wire"
)

// A push's bundles are needed until both checkpoints of every shard that it touches include it.
// Usually the log floor passes the push first, which proves that for all shards at once.
//
// If the object horizon gets there first, some shard is late with its checkpoints. A push that
// such a shard needs is then filed under that shard, to be reviewed when the shard moves on. The
// bundles of all other pushes are released.

// keepBundles holds a settled push's bundles until no shard can need them.
func (t *txn) keepBundles(push *wire.Push) {
	if len(push.Bundles) == 0 {
		return
	}
	row := &wire.Push{Shards: push.Shards}
	for _, bundle := range push.Bundles {
		row.Bundles = append(row.Bundles, &wire.BundleRef{Object: bundle.Object})
	}
	t.put(settledKey(t.meta.Epoch, push.Seq), row)
}

func settledKey(epoch, seq uint64) key { return in(tableSettled).epoch(epoch).epoch(seq) }

// moveBundleHorizon looks at the pushes that the log floor, or else the object horizon, has passed.
func (t *txn) moveBundleHorizon() {
	m := t.meta
	wanted := max(m.LogFloor, min(m.ObjectHorizon, t.choresDone()))
	horizon := t.reach(tableSettled, m.BundleHorizon, t.reach(tableUpdate, m.BundleHorizon, wanted))
	if horizon > m.BundleHorizon {
		t.thinUpdates(max(m.BundleHorizon, m.LogFloor), horizon)
		for k, value := range t.between(in(tableSettled).epoch(m.BundleHorizon+1), in(tableSettled).epoch(horizon+1)) {
			t.delete(k)
			t.releaseOrFile(k[1:], value)
		}
		m.BundleHorizon = horizon
	}
	t.reviewFiled()
}

// releaseOrFile takes a settled push, whose id begins with its epoch.
func (t *txn) releaseOrFile(id key, row []byte) {
	push := &wire.Push{}
	t.decode(row, push)
	shards, err := push.ShardsIn(t.meta.Cluster.Live())
	if err != nil {
		t.check(err)
		return
	}
	epoch := binary.BigEndian.Uint64(id)
	for _, shard := range shards.ToArray() {
		if max(t.floors[shard], t.meta.LogFloor) < epoch {
			t.set(in(tableFiled).id(shard).raw(id), row)
			return
		}
	}
	for _, bundle := range push.Bundles {
		// The checkpoints that make it needless may not be archived yet. The snapshot horizon waits for that.
		t.later(tableAtHorizon, choreRelease, bundleHold(bundle))
	}
}

// setFloor records that a shard's checkpoints have moved on.
func (t *txn) setFloor(shard uint32, epoch uint64) {
	t.floors[shard] = epoch
	t.askForReview(shard)
}

// askForReview has reviewFiled go through the pushes that are filed under a shard.
func (t *txn) askForReview(shard uint32) {
	if filed := in(tableFiled).id(shard); !t.holdsOnly(filed, filed.end()) {
		t.set(in(tableReview).id(shard), nil)
	}
}

// reviewFiled goes through the pushes that were filed under shards which have since moved on, a step at a time.
func (t *txn) reviewFiled() {
	rows := 0
	for k := range t.under(in(tableReview)) {
		shard := readID(k)
		filed := in(tableFiled).id(shard)
		passed := filed.epoch(t.floors[shard] + 1)
		if t.isRetired(shard) {
			passed = filed.end()
		}
		for row, value := range t.between(filed, passed) {
			if rows == t.maxStep(tableFiled) {
				t.catchingUp = true
				return
			}
			rows++
			t.delete(row)
			t.releaseOrFile(row[len(filed):], value)
		}
		t.delete(in(tableReview).id(shard))
	}
}

// floorOf returns the epoch up to which the updates or the bundles that a shard had to apply may be gone.
func (v *View) floorOf(kept *wire.Checkpoints) uint64 {
	return max(v.meta.LogFloor, min(v.meta.BundleHorizon, floor(kept)))
}
