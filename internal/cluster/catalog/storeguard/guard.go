// Package storeguard makes sure that a catalog's object store is the cluster's own, and that the log isn't behind it.
//
// A store can be emptied, or replaced by a copy, a snapshot or a backup, at any moment. So the Guard compares the store
// with the log when the replica starts, when it begins to lead, and before anything is deleted. It owns the store's
// marker, and lets the archive grow only in a store that it has judged in this term. The Finder keeps the log from
// naming an object that the cluster's store doesn't have.
//
// Where the store shows that this replica must not go on, the Guard ends the replica's Follower.
package storeguard

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/cluster/catalog/archiver"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// retryPause spaces the attempts at something that has failed at once.
const retryPause = 50 * time.Millisecond

var storeShared = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_catalog_store_shared", Help: "1 if another copy of this cluster has written to the object store.",
})

// Config is what a Guard knows of its replica.
type Config struct {
	// Name is the name under which the replica writes entries.
	Name     string
	Follower *follower.Follower
	Store    objstore.Store
	Archiver *archiver.Archiver
	// ObjectAge is how long an ended history must have written nothing, before anything may be deleted again.
	ObjectAge time.Duration
	// Leads reports whether the replica leads, and TermStart returns the first epoch of its latest term.
	Leads     func() bool
	TermStart func() uint64
	// LogIsStill reports whether the log has had no entry for so long that another replica may have taken the lead.
	LogIsStill func() bool
	// LogIsConfirmed reports whether the shard processes have had their chance to report a rollback.
	LogIsConfirmed func() bool
}

// Guard judges a replica's store. It is safe for concurrent use, but CatchUpArchive has one caller at a time.
type Guard struct {
	Config
	// checked is set once the store is known not to be ahead of the log.
	checked atomic.Bool
	// keepsTimes is nil until a stamp that differs has given cause to find out.
	keepsTimes atomic.Pointer[bool]
	late       lateObjects
	questions  singleflight.Group

	// marked is the last marker that this replica stored.
	marked atomic.Pointer[termMarker]
	// unlogged is this replica's newest object of the archive, until an entry takes it.
	unlogged atomic.Pointer[stampedObject]
	// current is the last term in which the store was found not to be left behind.
	current atomic.Uint64
	// readsCopy is set while the Guard reads a store that may be a copy.
	readsCopy atomic.Bool
	seen      newestSeen
	// unchecked holds the store's notes of that kind, as of the last listing.
	unchecked atomic.Pointer[[]string]
	// gatheredAt is the log's newest object of the archive, if the start has found notes that it couldn't withdraw.
	gatheredAt atomic.Pointer[string]
	// archiving is the term in which the archiver may write to the store. Only CatchUpArchive uses it.
	archiving uint64
}

// New returns a Guard that has yet to look at the store. The caller must run CheckAtStart.
func New(config Config) *Guard { return &Guard{Config: config} }

// IsChecked reports whether CheckAtStart has found that the store isn't ahead of the log.
func (g *Guard) IsChecked() bool { return g.checked.Load() }

// ForgetTerm is called when the replica begins or ceases to lead.
func (g *Guard) ForgetTerm() {
	g.unlogged.Store(nil)
	g.seen.forget()
}

// AddNews puts into the leader's next entry the marker and the archive's newest object, if the log has yet to name them.
// before is the position that the entry was decided at.
func (g *Guard) AddNews(batch *wire.Batch, before *wire.Meta) {
	if own := g.OwnMarker(); own.GetId() != before.StoreMarker.GetId() {
		batch.StoreMarker = own
	}
	if archived := g.unlogged.Swap(nil); archived != nil {
		batch.Archived, batch.ArchivedStamp = archived.name, archived.stamp
	}
}
