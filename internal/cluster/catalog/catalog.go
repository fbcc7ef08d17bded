// Package catalog serves the names, access rules and watermarks of all
// repositories, and writes the log.
//
// Each replica folds the log into its own database (package state), and answers
// a read only once it knows that it has the newest entry (package follower), and
// that the log and the store belong together (package storeguard).
// Whoever wrote the newest entry leads: it batches commands with
// its decisions (package leader) and appends by compare-and-swap, so a deposed
// leader can write nothing.
package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/archiver"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/notes"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Config describes one replica.
type Config struct {
	leader.Config
	// Dir is its own disk, which is only a cache.
	Dir string
	// Address is where others reach it.
	Address string
	// Pool reaches the leader and shard processes, to repair the store.
	Pool  *rpc.Pool
	Log   log.Log
	Store objstore.Store
	// CreateStore, if set, is called before a new cluster begins.
	CreateStore func() error
	// Existing says that an empty log awaits a recovery's seed, so that no new cluster may begin.
	Existing bool
	// Shards and Replicas shape a new cluster. An existing one must have them.
	Shards, Replicas uint32
	CheckpointEvery  time.Duration
	// ScrubEvery is how long one pass over the objects that the catalog holds takes.
	ScrubEvery time.Duration
	// DialTables reaches a shard process, to hear of a rollback.
	DialTables func(address string) wire.TablesClient
	// Announce, if set, is told which history the replica is about to answer from.
	Announce func(rpc.History) error

	// dial stands in for Pool in tests.
	dial func(address string) wire.CatalogClient
}

// Server is one replica of the catalog.
type Server struct {
	wire.UnimplementedCatalogServer
	config Config
	// live is nil until the replica has caught up with the log.
	live atomic.Pointer[replica]
	// longReads leaves half of the threads to the calls that every search waits for. Gateways bound how many wait for it.
	longReads *semaphore.Weighted
}

// New returns a replica that refuses calls until Run has caught it up.
func New(config Config) *Server {
	s := &Server{config: config, longReads: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))}
	if moving, mayMove := config.Log.(*log.Moving); mayMove {
		moving.Recognizes = s.isOwnLog
	}
	return s
}

// Run follows the log until ctx ends. It restores a disk that is empty, too old or
// damaged, and first sets aside one that is another history's. It stops with an error if
// the log was rewound or lost, and then leaves its disk as it is.
func (s *Server) Run(ctx context.Context) error {
	for {
		err := s.runReplica(ctx)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // Whatever failed was told to stop.
		case errors.Is(err, release.ErrTooNew):
			return fmt.Errorf("%w: %w", release.ErrOutdated, err)
		case errors.Is(err, errOtherHistory):
			slog.Warn("setting the catalog's disk aside", "reason", err)
			if err := aside.Keep(s.databaseDir()); err != nil {
				return err
			}
		case errors.Is(err, state.ErrDamaged), errors.Is(err, log.ErrTrimmed):
			slog.Warn("discarding the catalog's disk", "reason", err)
			if err := s.discardDatabase(); err != nil {
				return err
			}
		case errors.Is(err, log.ErrMoved):
			return fmt.Errorf("refusing to answer: %w. Give the one that has it as --etcd, or as --etcd-hosts", err)
		case errors.Is(err, log.ErrForked), errors.Is(err, log.ErrDamaged):
			return fmt.Errorf("refusing to answer: %w. If etcd's data is lost or damaged, stop the cluster and run `spur recover`", err)
		case errors.Is(err, archive.ErrUsed), errors.Is(err, follower.ErrBehindStore), errors.Is(err, errRolledBack), errors.Is(err, storeguard.ErrBehindBackup), errors.Is(err, errOtherShape), errors.Is(err, archive.ErrOtherStore):
			return fmt.Errorf("refusing to start: %w", err)
		default:
			slog.Warn("catalog can't start yet", "error", err)
		}
		wait.Sleep(ctx, heartbeat)
	}
}

// DatabaseDir returns where a replica with this folder keeps its database.
func DatabaseDir(dir string) string { return filepath.Join(dir, "db") }

func (s *Server) databaseDir() string { return DatabaseDir(s.config.Dir) }

// discardedDir holds a database that was given up, until another has taken its place.
func (s *Server) discardedDir() string { return s.databaseDir() + ".discarded" }

// discardDatabase renames the database, since half of one that was being removed might open.
func (s *Server) discardDatabase() error {
	if err := os.RemoveAll(s.discardedDir()); err != nil {
		return err
	}
	if err := os.Rename(s.databaseDir(), s.discardedDir()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.Sync(s.config.Dir)
}

// replica is the life of one open database. It connects the parts below, and runs the leader's loops and upkeep.
type replica struct {
	Config
	// name tells this run from earlier runs at the same address.
	name  string
	state *state.State
	// ctx is the follower's. It ends when the replica does.
	ctx context.Context

	follower     *follower.Follower
	guard        *storeguard.Guard
	finder       *storeguard.Finder
	archiver     *archiver.Archiver
	confirmation *confirmation
	appender     *appender
	// notes is nil if the log has no board.
	notes *notes.Exchange

	queue  queue
	room   logRoom
	quotas quotas
	// rightOfWay orders the writes that reach the leader.
	rightOfWay rightOfWay
	// lastDecision is how long the leader's last decision took. Only lead uses it.
	lastDecision time.Duration
	// logStalled is when an election last found etcd silent. Only yields uses it.
	logStalled time.Time
	// leaderExcused is when a leader whose log was still last answered a read. Only unexcusedStillness uses it.
	leaderExcused time.Time

	governor     pacing.Governor
	scrubClaim   scrubClaim
	rebuilds     rebuilds
	leaderHealth leaderHealth
	sought       *sought
	gateways     knownGateways
	backups      backups

	// termStart is the first epoch of this replica's latest term as the leader.
	termStart atomic.Uint64
	// foundHead is where the log ended when this replica first caught up.
	foundHead atomic.Uint64
	// founding says that the log and the store were both found empty, so a cluster may be begun.
	founding bool

	// applyMu orders entries, which come from the log's stream and from this replica's own appends.
	applyMu sync.Mutex
	// mu guards the fields below. No read takes it.
	mu      sync.Mutex
	leader  *leader.Leader
	leading bool
	// last is the newest entry, which this process has had since lastEntry.
	last      *wire.Meta
	lastEntry time.Time
	// foundFull is when etcd last refused an entry for lack of room.
	foundFull time.Time
}

// newReplica returns a replica that lives until running ends, or its follower fails. It starts none of its loops.
func newReplica(running context.Context, config Config, st *state.State, founding bool) *replica {
	r := &replica{
		Config: config, name: config.Address + nameSeparator + rand.Text()[:10], state: st, founding: founding,
		follower: follower.New(running, st, config.Log, config.Store),
		leader:   leader.New(config.Config), last: st.Meta(), lastEntry: time.Now(), queue: newQueue(),
		sought: newSought(time.Now()), scrubClaim: scrubClaim{claimants: map[string]time.Time{}},
	}
	r.ctx, r.archiver = r.follower.Context(), archiver.New(r.Log, r.Store, r.name)
	r.guard = storeguard.New(storeguard.Config{
		Name: r.name, Follower: r.follower, Store: r.Store, Archiver: r.archiver, ObjectAge: r.ObjectAge,
		Leads: r.leads, TermStart: r.termStart.Load, LogIsStill: r.stale,
		LogIsConfirmed: func() bool { return r.confirmation.confirmed.Load() },
	})
	r.finder = storeguard.NewFinder(r.guard)
	r.confirmation = &confirmation{follower: r.follower, guard: r.guard, dial: r.DialTables}
	r.appender = &appender{name: r.name, log: r.Log, follower: r.follower, lastApplied: r.lastApplied, apply: func(entry log.Entry) {
		_ = r.apply(entry) // A failure ends the replica.
		r.queue.poke()     // A push that touches no shard is ready to publish at once.
	}}
	return r
}

func (s *Server) runReplica(running context.Context) error {
	st, founding, err := s.open(running)
	if err != nil {
		return err
	}
	defer st.Close()
	if err := s.checkRollbackStands(running, st.Meta()); err != nil {
		return err
	}
	r := newReplica(running, s.config, st, founding)
	ctx := r.ctx
	defer r.follower.Fail(nil)
	var loops sync.WaitGroup
	if board, hasBoard := r.Log.(log.Board); hasBoard {
		r.notes = notes.New(r.name, board, s)
		loops.Go(func() { r.notes.Run(ctx) })
	}
	loops.Go(r.follow)
	loops.Go(r.guard.CheckAtStart)
	found, isAdmitted := r.guard.AwaitAdmission()
	r.foundHead.Store(found)
	if isAdmitted && r.hasShape() {
		for _, loop := range []func(){r.lead, r.confirmation.confirmLog, r.keepArchive, r.keepMarker, r.keepCheckpoints, r.watchRoom, r.watchSpace, r.watchLeader, r.trimArchive, r.watchBackups, r.repack, r.siftKept, r.refillAdoptedStore, r.tellGivenUp, r.tendStore} {
			loops.Go(loop)
		}
	}
	// Regular reads also show a rewound log, and date the entries that come after them.
	for wait.Sleep(ctx, s.checkDelay()) {
		if r.follower.Sync(ctx) != nil || !state.IsCurrent(st.Meta()) || !r.hasShape() {
			continue
		}
		if cluster := st.Meta().Cluster; s.config.Announce != nil {
			if err := s.config.Announce(rpc.History{Cluster: cluster.Id, Number: cluster.History()}); err != nil {
				r.follower.Fail(err)
				continue
			}
		}
		if s.live.Swap(r) == nil {
			r.warnOfShape(st.Meta().Cluster)
			_ = os.RemoveAll(s.discardedDir()) // It only takes room.
		}
	}
	s.live.Store(nil)
	loops.Wait()
	if errors.Is(context.Cause(ctx), context.Cause(running)) {
		r.leave()
	}
	return context.Cause(ctx)
}

// hasShape stops the replica, and reports false, if its flags disagree with the cluster. It must have caught up, since
// an older state may be from before a resize.
func (r *replica) hasShape() bool {
	err := r.checkShape(r.state.Meta().Cluster)
	if err != nil {
		r.follower.Fail(err)
	}
	return err == nil
}

func (s *Server) checkDelay() time.Duration {
	if s.live.Load() == nil {
		return 10 * time.Millisecond
	}
	return heartbeat
}

func (r *replica) follow() {
	r.follower.Fail(r.Log.Follow(r.ctx, r.state.Position(), r.apply))
}

// apply folds in an entry unless it is already applied, and answers the commands in it.
func (r *replica) apply(entry log.Entry) error {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if entry.Epoch <= r.state.Meta().Epoch {
		return nil
	}
	began := time.Now()
	results, err := r.follower.Apply(entry)
	if err == nil {
		err = checkNotRolledBack(r.state.Meta())
	}
	if err != nil {
		r.follower.Fail(err)
		return err
	}
	r.archiver.Note(entry)
	now, meta := time.Now(), r.state.Meta()
	r.mu.Lock()
	if leads := meta.Leader == r.name; leads != r.leading {
		slog.Info("catalog leader changed", "leader", meta.Leader, "epoch", meta.Epoch)
		r.leading = leads
		r.termStart.Store(meta.Epoch)
		r.leader.TakeOffice(now)
		r.leaderHealth.beginTerm(now)
		r.guard.ForgetTerm()
	}
	r.last, r.lastEntry = meta, now
	r.leader.Observe(now, meta)
	r.mu.Unlock()
	if len(results) > 0 {
		go r.answerOnceSynced(r.queue.settle(results))
	}
	r.follower.Notify()
	observeEntry(meta, meta.Leader == r.name, now.Sub(began))
	return nil
}

// maxSyncWait bounds what a stalled disk adds to a write, which etcd already holds.
const maxSyncWait = time.Second

// answerOnceSynced lets a recovery from this disk find every write that was answered.
// Pebble otherwise keeps the end of its log in this process's memory.
func (r *replica) answerOnceSynced(answer func()) {
	once := sync.OnceFunc(answer)
	impatient := time.AfterFunc(maxSyncWait, once)
	defer impatient.Stop()
	if err := r.state.Sync(); errors.Is(err, state.ErrDamaged) {
		r.follower.Fail(err)
	}
	once()
}

// asLeader runs f with the leader's memory, if this replica leads.
func (r *replica) asLeader(f func(*leader.Leader)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.leading {
		return follower.ErrNotLeader
	}
	f(r.leader)
	return nil
}

func (r *replica) leads() bool { return r.asLeader(func(*leader.Leader) {}) == nil }

// lastApplied returns since when this replica has had the newest entry.
func (r *replica) lastApplied() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastEntry
}

// stale reports whether the log has been still for so long that another replica may have taken the lead.
func (r *replica) stale() bool { return time.Since(r.lastApplied()) > electionAfter }
