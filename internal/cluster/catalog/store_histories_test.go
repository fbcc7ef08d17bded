package catalog

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var storeSeeds = flag.Uint64("store-seeds", 0, "how many random histories of a store to try, if not the tier's number")

// Whatever is copied, swapped or lost, nothing is vouched for falsely, and no last good copy is deleted or refused.
// The judge of a backup is a restore, which reads every byte.
func TestRandomHistoriesOfAStore(t *testing.T) {
	tier.Integration(t)
	seeds := uint64(2)
	if tier.Stress() {
		seeds = 10
	}
	for seed := range cmp.Or(*storeSeeds, seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runLosing(t, func(_ *testing.T, c *losingCluster) {
				h := &storeHistory{losingCluster: c, random: rand.New(rand.NewPCG(seed, 0)), repos: 2}
				h.run()
			})
		})
	}
}

// storeHistory is a cluster, the stores that it might be given, and what has been promised so far.
type storeHistory struct {
	*losingCluster
	random *rand.Rand
	// others holds copies of the store, and the stores that the cluster has left.
	others []*memstore.Store
	// repos counts the repositories whose creation was answered, and damaged says that o/a has lost data.
	repos   uint64
	damaged bool
	// vouched is what the backup must restore at least. hasGoodCopy says that it must have a state in which o/a is whole.
	vouched     uint64
	hasGoodCopy bool
}

func (h *storeHistory) run() {
	steps := []func(){
		h.write, h.write, h.checkpoint, h.wait, h.takeCopy, h.takeCopy, h.tryAnotherStore, h.tryAnotherStore,
		h.backUpOwnStore, h.backUpOverlapped, h.backUpAnotherStore, h.loseObjectOfBackup, h.loseOrHeal, h.loseDisks,
	}
	time.Sleep(3 * archiveEvery) // Every copy is to have the first repositories.
	h.takeCopy()
	for range 25 {
		steps[h.random.IntN(len(steps))]()
	}
	h.backUpOwnStore()
}

func (h *storeHistory) oneIn(n int) bool { return h.random.IntN(n) == 0 }

func (h *storeHistory) read(f func(*state.View)) {
	require.NoError(h.t, h.members[0].server.Load().live.Load().follower.Read(func(v *state.View) error {
		f(v)
		return nil
	}))
}

func (h *storeHistory) tryWrite() error {
	_, err := h.pushFile(h.store, fmt.Sprint("o/r", h.repos))
	if err == nil {
		h.repos++
	}
	return err
}

func (h *storeHistory) write() {
	h.t.Log("a push")
	require.NoError(h.t, h.tryWrite())
}

func (h *storeHistory) checkpoint() {
	h.t.Log("a shard's checkpoint")
	h.part = h.checkpointShard(h.part)
}

func (h *storeHistory) wait() {
	h.t.Log("a wait")
	time.Sleep(time.Duration(h.random.Int64N(int64(3 * objectAge))))
}

// takeCopy makes one that is whole, or lacks one object, or was cut short.
func (h *storeHistory) takeCopy() {
	copied := h.copyOfStore()
	names := copied.Names()
	from := int(h.random.Float64() * float64(len(names)))
	lacking := [][]string{nil, names[from : from+1], names[from:]}[h.random.IntN(3)]
	h.t.Log("a copy without", lacking)
	for _, name := range lacking {
		require.NoError(h.t, copied.Delete(h.t.Context(), name))
	}
	h.others = append(h.others, copied)
}

// pickStore returns a copy of one of the others, as often as not a fresh one.
func (h *storeHistory) pickStore() *memstore.Store {
	i := h.random.IntN(len(h.others))
	if h.oneIn(2) {
		h.takeCopy()
		i = len(h.others) - 1
	}
	return (&cluster{t: h.t, store: h.others[i]}).copyOfStore()
}

func (h *storeHistory) stopOrCrash() {
	only := h.members[0]
	only.cutFromStore.Store(h.oneIn(2))
	_ = only.stop() // It may have refused its store.
	only.cutFromStore.Store(false)
	only.remounted.Store(nil)
}

func (h *storeHistory) startOn(store *memstore.Store) {
	h.store = store
	h.members[0].runFor(2 * unfitElectionAfter)
}

func (h *storeHistory) tryAnotherStore() {
	own, swapped := h.store, h.oneIn(3)
	h.t.Log("another store; swapped under the leader:", swapped)
	if !swapped {
		h.stopOrCrash()
	}
	other := h.pickStore()
	if swapped {
		h.store = other
		h.members[0].remounted.Store(other)
	} else {
		h.startOn(other)
	}
	if h.tryWrite() != nil {
		h.stopOrCrash()
		h.startOn(own)
		require.NoError(h.t, h.tryWrite(), "a store that was refused has cost the cluster its own")
		return
	}
	h.t.Log("  it was taken")
	h.others = append(h.others, own)
	var held []string
	h.read(func(v *state.View) { held = heldButForReplacedCheckpoints(v) })
	require.Subset(h.t, other.Names(), held, "a store was taken unasked")
}

// heldButForReplacedCheckpoints leaves out the parts that stay held only for whoever was reading them. Nothing is restored from those.
func heldButForReplacedCheckpoints(v *state.View) []string {
	kept := v.Checkpoints.Of(nil)
	var files []*wire.CheckpointFile
	for shard := range v.Meta().Cluster.Live().All() {
		kept = slices.Concat(kept, v.Checkpoints.Of(&shard))
		files = append(files, v.Checkpoints.KeptFiles(shard)...)
	}
	for _, saved := range kept {
		files = append(files, saved.Files...)
	}
	var keptParts []string
	for _, file := range files {
		keptParts = append(keptParts, file.Parts...)
	}
	return slices.DeleteFunc(v.Objects.HeldObjects("", 1<<20), func(object string) bool {
		_, kind, _, _ := objstore.ParseName(object)
		return kind == "part1" && !slices.Contains(keptParts, object) && !v.Objects.IsOnlyKeptForRefill(object)
	})
}

// runBackup notes what a run that succeeds has vouched for.
func (h *storeHistory) runBackup(config recovery.BackupConfig) error {
	repos := h.repos
	config.Work = h.t.TempDir()
	result, err := recovery.Backup(h.t.Context(), config)
	if err == nil {
		h.vouched = max(h.vouched, repos)
		h.hasGoodCopy = h.hasGoodCopy || result.DamagedRepos == 0
	}
	return err
}

// judgeBackup restores the newest state, and every other that is named.
func (h *storeHistory) judgeBackup() {
	if h.vouched == 0 {
		return
	}
	restoreWhole := func(from objstore.Store) *recovery.BackupResult {
		result, err := restore(h.t, from, memstore.New())
		require.NoError(h.t, err)
		require.Empty(h.t, result.Damaged)
		return result
	}
	newest := restoreWhole(h.backup)
	require.GreaterOrEqual(h.t, newest.Repos, h.vouched)
	fewestDamaged := newest.DamagedRepos
	states, err := recovery.EarlierStates(h.t.Context(), h.backup, h.t.TempDir())
	require.NoError(h.t, err)
	for _, earlier := range states {
		fewestDamaged = min(fewestDamaged, restoreWhole(recovery.AtEpoch(h.backup, earlier.Epoch)).DamagedRepos)
	}
	if h.hasGoodCopy {
		require.Zero(h.t, fewestDamaged, "the last good copy of o/a is gone")
	}
}

func (h *storeHistory) backUpOwnStore() {
	h.t.Log("a backup")
	require.NoError(h.t, h.runBackup(recovery.BackupConfig{From: h.store, To: h.backup}))
	h.judgeBackup()
}

// backUpOverlapped stalls a run at one of its writes while the cluster and another run go on. Then the first goes on, or dies after that write.
func (h *storeHistory) backUpOverlapped() {
	atMark, dies := !h.oneIn(3), h.oneIn(3)
	h.t.Log("a backup that stalls; at its mark:", atMark, "and dies:", dies)
	h.backUpOwnStore()
	h.checkpoint()
	var left atomic.Int32
	left.Store(1)
	if h.oneIn(4) {
		left.Store(2)
	}
	stalled, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	slow := hookedStore{h.backup, func(kind string) error {
		if atMark && !storesMark(kind) {
			return nil
		}
		turn := left.Add(-1)
		if turn == 0 {
			close(stalled)
			<-resume
		}
		if turn < 0 && dies {
			return context.Canceled
		}
		return nil
	}}
	go func() { ended <- h.runBackup(recovery.BackupConfig{From: readOnly{h.store}, To: slow}) }()
	<-stalled
	h.write()
	h.loseOrHeal()
	h.backUpOwnStore()
	close(resume)
	if err := <-ended; !dies {
		require.NoError(h.t, err)
	}
	h.judgeBackup()
}

func (h *storeHistory) backUpAnotherStore() {
	stopped := h.oneIn(2)
	h.t.Log("a backup of another store; stopped:", stopped)
	config := recovery.BackupConfig{To: h.backup}
	if stopped {
		h.stopOrCrash()
		defer h.startOn(h.store)
		config.StoppedLog = h.entries()
	}
	config.From = h.pickStore()
	if err := h.runBackup(config); !stopped {
		require.Error(h.t, err)
	}
	h.judgeBackup()
}

// loseObjectOfBackup takes one that the store can replace, which the next run must do.
func (h *storeHistory) loseObjectOfBackup() {
	names := h.backup.Names()
	if h.damaged || h.vouched == 0 {
		return
	}
	name := names[int(h.random.Float64()*float64(len(names)))]
	h.t.Log("the backup loses", name)
	require.NoError(h.t, h.backup.Delete(h.t.Context(), name))
	h.backUpOwnStore()
}

func (h *storeHistory) loseOrHeal() {
	h.damaged = !h.damaged
	h.t.Log("o/a is damaged:", h.damaged)
	if h.damaged {
		h.lose("o/a")
	} else {
		h.heal("o/a")
	}
}

// loseDisks loses etcd and the catalog's disk, and recovers from any store that allows it.
func (h *storeHistory) loseDisks() {
	h.t.Log("a recovery")
	ada := &wire.Credentials{TokenHash: fmt.Appendf(nil, "%032d", h.random.Uint64())}
	token := &wire.AddToken{Hash: ada.TokenHash, User: "ada", ExpiresMs: time.Now().Add(time.Hour).UnixMilli()}
	h.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: token}})
	h.begin(ada, 0)
	h.stopOrCrash()
	store := h.pickStore()
	plan, err := recovery.Prepare(h.t.Context(), recovery.Config{Store: store, Work: h.t.TempDir()})
	if err != nil {
		h.startOn(h.store)
		return
	}
	defer plan.Close()
	require.Contains(h.t, plan.Loss, "revocations")
	if tried, err := restore(h.t, store, memstore.New()); err != nil || len(tried.Damaged) > 0 {
		require.Regexp(h.t, "ISN'T WHOLE|entries that can't be used", plan.Loss, err)
		h.startOn(h.store)
		return
	}
	require.NoError(h.t, plan.Commit(h.t.Context()))
	h.others = append(h.others, h.store)
	h.log, h.members[0].dir = memlog.New(), h.t.TempDir()
	h.startOn(store)
	_, err = h.Begin(h.t.Context(), &wire.BeginRequest{Credentials: ada, Query: "needle"})
	require.Error(h.t, err, "the token has outlived a recovery")
	h.repos = plan.Repos
	h.read(func(v *state.View) {
		h.damaged, h.part = len(v.Damage.MarkedEpochs()) > 0, ""
		if kept := v.Checkpoints.Of(new(uint32(0))); len(kept) > 0 {
			h.part = kept[0].Id
		}
	})
	h.checkpoint()

	// A backup with writes that were given up stays as it is, and the cluster gets a new one.
	err = h.runBackup(recovery.BackupConfig{From: h.store, To: h.backup})
	h.judgeBackup()
	if err != nil {
		require.ErrorContains(h.t, err, "It is left as it is")
		h.backup, h.vouched, h.hasGoodCopy = memstore.New(), 0, false
		h.backUpOwnStore()
	}
}
