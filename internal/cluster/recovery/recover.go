package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// quietFor is how long the archive must stand still before its cluster is taken for
// stopped. A leader extends it each second, and another takes over within two.
const quietFor = 4 * time.Second

var (
	errRunning    = errors.New("a cluster is running on this store; stop it first, or recover from a backup into another store")
	errOverlapped = errors.New("another recovery ran at the same time; run this one again, on one machine at a time")
)

// Config says what a recovery can draw on.
type Config struct {
	Store objstore.Store
	// Disks are the databases of the catalogs that have survived.
	Disks []string
	// Cluster picks one by its id, if the store holds several.
	Cluster string
	// Work is a folder with room for two copies of the catalog.
	Work string
	// OnOtherMachines has all shards placed anew. They always are in a store that was filled from a backup.
	OnOtherMachines bool
}

// Recovery is a plan to recover a cluster. It changes nothing until Commit.
type Recovery struct {
	Cluster *wire.Cluster
	// Repos counts the repositories that it brings back.
	Repos uint64
	// Loss says which answered writes may be missing, and what the store lacks. The operator must accept it before Commit.
	Loss string

	store      objstore.Store
	placesAnew bool
	// listing is the whole archive, as it was at listed.
	listing archive.Listing
	listed  time.Time
	history *history
	// reached is the last epoch that any disk or object shows to have been used.
	reached uint64
	// done says that an earlier recovery, which no cluster has started from yet, had more.
	done bool
	// guessed is as in a seed.
	guessed bool
	// lossless says that the history is proved to have every answered write.
	lossless bool
}

// Prepare finds the longest history that is left. The caller must Close the result.
func Prepare(ctx context.Context, config Config) (*Recovery, error) {
	listing, err := archive.List(ctx, config.Store)
	if err != nil {
		return nil, err
	}
	r := &Recovery{store: config.Store, placesAnew: config.OnOtherMachines, listing: listing, listed: time.Now(), reached: listing.Newest().Last}
	disks, err := readDisks(config.Disks)
	if err != nil {
		return nil, err
	}
	id, err := pickCluster(config.Cluster, listing, disks)
	if err != nil {
		return nil, err
	}
	isOwn := func(d disk) bool { return d.meta.Cluster.Id == id }
	if len(disks) > 0 && config.Cluster == "" && !slices.ContainsFunc(disks, isOwn) {
		return nil, fmt.Errorf("%s is of the cluster %s, but the store holds %s; check --data and --store, or insist with --cluster %[3]s",
			disks[0].path, disks[0].meta.Cluster.Id, id)
	}
	disks = slices.DeleteFunc(disks, func(d disk) bool { return !isOwn(d) })
	if len(disks) > 0 {
		r.reached = max(r.reached, disks[0].meta.Epoch)
	}
	s := &source{store: config.Store, listing: listing.Of(id), work: config.Work}
	if err := s.dropUnusedSeeds(ctx, disks); err != nil {
		return nil, err
	}
	usable, err := s.ofNewestHistory(ctx, slices.Clone(disks))
	if err != nil {
		return nil, err
	}
	if s.listing.Newest().Kind == archive.Backup {
		usable = nil // One that is further on names objects that the backup lacks.
		r.placesAnew = true
	}
	r.history, err = s.longest(ctx, usable)
	if err != nil {
		return nil, err
	}
	if err := r.assess(ctx, s, disks); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// assess fills in what the recovery would bring back and lose, and fails if it can't go ahead.
func (r *Recovery) assess(ctx context.Context, s *source, disks []disk) (err error) {
	if r.history != nil {
		if r.guessed, err = s.isGuess(r.history, disks); err != nil {
			return err
		}
	}
	if s.unusedSeed != nil && !r.replaces(s.unusedSeed) {
		r.Cluster, r.done = s.unusedSeed.Cluster, true
		r.Loss = fmt.Sprintf("The store holds a recovery from %s, at which answered writes may have been lost.\n%s\n%s",
			Moment(time.UnixMilli(s.unusedSeed.TimeMs)), ifLeftBehind, whatLossMeans)
		return nil
	}
	if err := s.checkUnread(r.history); err != nil {
		return err
	}
	if r.history == nil {
		return errors.New("no checkpoint of the catalog in the store is whole, and no catalog's disk is; recover from a backup that is complete")
	}
	meta := r.history.Meta()
	r.Cluster, r.Repos = meta.Cluster, meta.Repos
	if len(s.listing) == 0 && meta.LastPush > 0 {
		if err := checkHolds(ctx, r.store, meta.Cluster.Id); err != nil {
			return err
		}
	}
	if err := r.checkStopped(ctx); err != nil {
		return err
	}
	r.Loss, err = s.describeLoss(r.history, disks)
	if err != nil {
		return err
	}
	lack, err := r.history.lackIn(ctx, r.store, nil)
	if lack.Count > 0 {
		r.Loss += fmt.Sprintf("\nTHE STORE ISN'T WHOLE. It lacks %v.\n"+
			"If it is a copy that wasn't finished, finish that first. Otherwise the cluster repairs what it can.", lack)
	}
	return err
}

// replaces reports whether this recovery is as good as an earlier one. A guess may be longer only because the other copy ran longer.
func (r *Recovery) replaces(seed *wire.LogTail) bool {
	switch {
	case r.history == nil:
		return false
	case r.guessed != seed.Guessed:
		return seed.Guessed
	}
	return r.history.epoch() >= seed.Recovered
}

// pickCluster goes by the caller's word, then by the archive, then by the disks.
func pickCluster(asked string, listing archive.Listing, disks []disk) (string, error) {
	found := map[string]bool{}
	for _, o := range listing {
		found[o.Cluster] = true
	}
	for _, d := range disks {
		id := d.meta.Cluster.Id
		fitsStore := found[id] || len(listing) == 0
		if asked == id || asked == "" && fitsStore {
			return id, nil
		}
	}
	ids := slices.Sorted(maps.Keys(found))
	switch {
	case found[asked]:
		return asked, nil
	case len(ids) == 0:
		return "", errors.New("the store has no copy of the log, and no catalog's disk was found, so there is nothing to recover from; " +
			"check --store, and give --catalog-disk if one has survived")
	case len(ids) > 1 || asked != "":
		return "", fmt.Errorf("pick one of the store's clusters with --cluster: %s", strings.Join(ids, ", "))
	}
	return ids[0], nil
}

// checkHolds guards against a wrong store where no archive can: version 1 kept none.
func checkHolds(ctx context.Context, store objstore.Store, cluster string) error {
	if used, err := archive.HasObjectOf(ctx, store, cluster); err != nil || used {
		return err
	}
	return fmt.Errorf("the store has no object of the cluster %s, whose catalog this is; check --store", cluster)
}

// checkStopped fails if the archive has grown since it was listed.
func (r *Recovery) checkStopped(ctx context.Context) error {
	before := r.listing.Of(r.Cluster.Id).Newest()
	if !before.Kind.Final() && !wait.Sleep(ctx, quietFor-time.Since(r.listed)) {
		return ctx.Err()
	}
	now, err := archive.List(ctx, r.store)
	if err == nil && now.Of(r.Cluster.Id).Newest().Last > before.Last {
		return errRunning
	}
	return err
}

// Done reports whether an earlier recovery that had more is waiting in the store. Commit then does nothing.
func (r *Recovery) Done() bool { return r.done }

// Commit begins a new generation: it stores checkpoints, and then the seed from which the
// first catalog to find etcd empty starts the log. Until the seed, it may be cut short harmlessly.
func (r *Recovery) Commit(ctx context.Context) error {
	if r.done {
		return nil
	}
	h := r.history
	name := "recovery#" + rand.Text()
	recovered := h.Position()
	skipTo := log.Position{Epoch: r.reached + r.epochsToSkip(), Hash: recovered.Hash}
	generation := &wire.Generation{Id: mathrand.Uint64(), After: recovered.Epoch, Superseded: r.writerEnds(), PlacesAnew: r.placesAnew, EndsTokens: !r.lossless}
	marker, err := archive.WriteMarker(ctx, r.store, r.Cluster.Id, skipTo.Epoch)
	if err != nil {
		return err
	}
	if _, err := h.append(skipTo, name, &wire.Batch{Generation: generation, StoreMarker: marker}); err != nil {
		return err
	}
	if err := h.publishPending(name); err != nil {
		return err
	}
	commits, err := h.checkpointTwice(ctx, r.store)
	if err != nil {
		return err
	}
	last, err := h.append(h.Position(), name, &wire.Batch{Commands: commits})
	if err != nil {
		return err
	}
	if err := r.checkStopped(ctx); err != nil {
		return err
	}
	r.Cluster = h.Meta().Cluster
	seed := archive.NewTail(r.Cluster, []log.Entry{last})
	seed.Recovered, seed.TimeMs, seed.AcceptedLoss = recovered.Epoch, time.Now().UnixMilli(), !r.lossless
	seed.Guessed = r.guessed
	err = h.Read(func(v *state.View) error {
		seed.Anchor = v.Checkpoints.Of(nil)
		return nil
	})
	if err != nil {
		return err
	}
	if err := archive.WriteTwice(ctx, r.store, archive.Seed, archive.WriterOf(name), seed); err != nil {
		return err
	}
	return r.withdrawIfOverlapped(ctx, archive.WriterOf(name))
}

// withdrawIfOverlapped deletes this recovery's seed, and fails, if another has stored one meanwhile. Neither has weighed
// the other's, and the later epoch would win. Of runs that overlap, only the first to store its seed can see no other.
func (r *Recovery) withdrawIfOverlapped(ctx context.Context, writer uint64) error {
	listing, err := archive.List(ctx, r.store)
	if err != nil {
		return err
	}
	fresh := listing.Of(r.Cluster.Id).Where(func(o archive.Object) bool {
		return o.Kind == archive.Seed && !slices.ContainsFunc(r.listing, func(known archive.Object) bool { return known.Writer == o.Writer })
	})
	own := fresh.Where(func(o archive.Object) bool { return o.Writer == writer })
	if len(own) == len(fresh) {
		return nil
	}
	for _, seed := range own {
		if err := r.store.Delete(ctx, seed.Name); err != nil {
			return err
		}
	}
	return errOverlapped
}

// publishPending publishes every push that was accepted. The lost entries may have done so, and searches must
// not go back to a commit that they saw replaced. A shard is missing until it has applied them.
func (h *history) publishPending(leader string) error {
	for {
		var oldest []uint64
		err := h.Read(func(v *state.View) error {
			for _, queue := range v.Pending() {
				oldest = append(oldest, queue[0].Push.Seq)
			}
			return nil
		})
		if err != nil || len(oldest) == 0 {
			return err
		}
		slices.Sort(oldest)
		if _, err := h.append(h.Position(), leader, &wire.Batch{Publish: oldest, Visible: h.epoch() + 1}); err != nil {
			return err
		}
	}
}

// checkpointTwice returns the commands that commit two checkpoints of the database as it stands. They
// share no object with each other, or with older ones, whose objects may be what was damaged.
func (h *history) checkpointTwice(ctx context.Context, store objstore.Store) (commits []*wire.Command, _ error) {
	var parent string
	err := h.Read(func(v *state.View) error {
		if kept := v.Checkpoints.Of(nil); len(kept) > 0 {
			parent = kept[0].Id
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for range 2 {
		uploaded, err := h.checkpoint(ctx, store, nil)
		if err != nil {
			return nil, err
		}
		uploaded.Parent = parent
		parent = uploaded.Id
		commit := &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Checkpoint: uploaded}}
		commits = append(commits, &wire.Command{Id: wire.NewCommandID(), Kind: commit})
	}
	return commits, nil
}

// epochsToSkip returns how far a new generation's epochs jump. It skips the gap twice, so that
// even the end of the lost history is a whole gap behind.
//
// It also adds the milliseconds since the last entry, so that two recoveries from one backup never
// share an epoch. That term grows by 1,000 a second, which is many times as fast as the earlier
// recovery's log can.
func (r *Recovery) epochsToSkip() uint64 {
	if r.history.asOf.IsZero() {
		return 2 * wire.GenerationGap
	}
	return 2*wire.GenerationGap + uint64(max(0, time.Since(r.history.asOf).Milliseconds()))
}

// writerEnds lists all that the new generation replaces. If a writer goes on past that, it is another live cluster.
func (r *Recovery) writerEnds() (ends []*wire.WriterEnd) {
	last := map[uint64]uint64{}
	for _, o := range r.listing.Of(r.Cluster.Id) {
		last[o.Writer] = o.Last
	}
	for _, writer := range slices.Sorted(maps.Keys(last)) {
		ends = append(ends, &wire.WriterEnd{Writer: writer, Epoch: last[writer]})
	}
	return ends
}

// append applies an entry of the recovery's own.
func (h *history) append(after log.Position, leader string, batch *wire.Batch) (log.Entry, error) {
	batch.Format = state.NextFormat(h.Meta(), nil)
	batch.Leader = leader
	batch.TimeMs = time.Now().UnixMilli()
	batch.Closed = true
	// No shard runs that could report a refiling as prepared, and its repository's pushes would wait for that.
	batch.RefileThrough = after.Epoch + 1
	payload, err := batch.MarshalVT()
	if err != nil {
		return log.Entry{}, err
	}
	entry := after.Next(payload)
	results, err := h.Apply(entry, asStamped)
	for _, result := range results {
		if result.Refusal != nil {
			return entry, errors.New(result.Refusal.Message)
		}
	}
	return entry, err
}

// Close removes the recovery's copy of the catalog.
func (r *Recovery) Close() {
	if r.history != nil {
		r.history.close()
	}
}
