package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var (
	// ErrHostsMissing refuses to decide until each host has gathered its disks, or is in Config.Lost.
	ErrHostsMissing = errors.New("nothing was changed, since these hosts of etcd or a catalog haven't handed in their disks since the cluster last ran")
	// ErrDiverged refuses to decide until Config.Keep has chosen.
	ErrDiverged = errors.New("the histories diverge")
	// ErrContested ends a run when another has begun to decide too.
	ErrContested = errors.New("another run of `spur recover` has begun to decide meanwhile; let that one finish, or else run this again, on one machine only")
)

// Config says what a recovery can draw on.
type Config struct {
	Store objstore.Store
	// Host is this machine's name, and Disks are the databases of its catalogs that have survived.
	Host  string
	Disks []string
	// Hosts are all the machines that run etcd or a catalog. Lost are those that the operator has given up.
	Hosts, Lost []string
	// CatalogPort is the port of a catalog on those.
	CatalogPort int
	// Keep chooses between histories that diverge, by a host or by another name that ErrDiverged has offered.
	Keep string
	// Cluster picks one by its id, if the store holds several.
	Cluster string
	// Work is a folder with room for two copies of the catalog, and one more for each further history.
	Work string
	// OnOtherMachines has all shards placed anew. They always are in a store that was filled from a backup.
	OnOtherMachines bool
	// OnlyAssess is for a backup that will be copied, and not recovered in place. So backups to it may go on, and Commit must not be called.
	OnlyAssess bool
}

// Recovery is a decision on how a cluster goes on. It changes nothing until Commit.
//
// It draws on the archive, on this machine's disks, and on those that other machines have stored with Gather. It stores its own
// disks there too. So any later run has all that this one had, and can simply decide again: seeds are never weighed against each other.
type Recovery struct {
	Cluster *wire.Cluster
	// Repos counts the repositories that it brings back.
	Repos uint64
	// Loss says which answered writes may be missing, and what the store lacks. The operator must accept it before Commit.
	Loss string
	// Losses are as in BackupResult.
	Losses []uint64
	// UnheardLeader is the host of the catalog that last led, if the cluster ran on machines, and this run has no disk and has waited for no host only because it knows of none.
	UnheardLeader string
	// TakesBackup says that the store is a backup, which will be the cluster's store and no backup any more.
	TakesBackup bool

	// standIns are that backup's.
	standIns standIns
	survey   *survey
	// usable are the disks of this machine that the recovery could go on from, and current are the notes since the cluster last ran.
	usable     []disk
	current    []archive.Gathered
	history    *history
	placesAnew bool
	// lossless says that the history is proved to have every answered write.
	lossless bool
}

// Prepare finds the history to go on from. The caller must Close the result.
func Prepare(ctx context.Context, config Config) (*Recovery, error) {
	found, err := takeSurvey(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &source{store: config.Store, work: config.Work}
	s.listing, err = found.withoutUnusedSeeds(ctx)
	if err != nil {
		return nil, err
	}
	fromBackup := s.listing.Newest().Kind == archive.Backup
	r := &Recovery{survey: found, placesAnew: config.OnOtherMachines || fromBackup}
	r.TakesBackup = namesState(s.listing.Newest())
	if r.TakesBackup {
		if err := r.surveyBackup(ctx); err != nil {
			return nil, err
		}
	}
	r.current = slices.DeleteFunc(slices.Clone(found.notes), func(note archive.Gathered) bool { return !note.Seen.Cover(s.listing) })
	if missing := checkAllGathered(config, r.current); missing != nil && !fromBackup {
		return nil, r.refuse(ctx, missing)
	}
	if err := r.chooseHistory(ctx, s); err != nil {
		return nil, err
	}
	if err := r.assess(ctx, s); err != nil {
		r.Close()
		return nil, err
	}
	address, _, _ := strings.Cut(r.history.Meta().Leader, wire.LeaderSeparator)
	host, _, _ := net.SplitHostPort(address) // It has none if a recovery wrote the last entry.
	isOneMachine := host == "localhost" || net.ParseIP(host).IsLoopback()
	if !fromBackup && !isOneMachine && len(config.Hosts)+len(found.own)+len(r.current) == 0 {
		r.UnheardLeader = host
	}
	return r, nil
}

func (r *Recovery) surveyBackup(ctx context.Context) (err error) {
	config := r.survey.config
	if !config.OnlyAssess {
		if err := checkUnfollowed(ctx, config.Store, r.survey.cluster, ""); err != nil {
			return err
		}
	}
	r.standIns, err = listStandIns(ctx, config.Store)
	return err
}

// LeaveReceipt has a cluster that has taken its backup for its store count as backed up until then, and no further. So the alerts ask for a new backup.
func (r *Recovery) LeaveReceipt(ctx context.Context) error {
	write := archive.WriteReceipt
	if slices.ContainsFunc(r.survey.listing, archive.Object.IsIncrement) {
		write = archive.WriteOrphanReceipt
	}
	return write(ctx, r.survey.config.Store, r.Cluster.Id, r.history.asOf)
}

// refuse returns a reason not to decide, unless the cluster still runs, which the operator needs to hear first.
func (r *Recovery) refuse(ctx context.Context, reason error) error {
	if err := r.survey.checkStopped(ctx); err != nil {
		return err
	}
	return reason
}

func (r *Recovery) chooseHistory(ctx context.Context, s *source) error {
	disks, err := s.usable(ctx, slices.Concat(r.survey.own, r.survey.gathered))
	if err != nil {
		return err
	}
	r.usable = slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return d.uploaded != nil })
	found, err := s.findBranches(ctx, disks, r.survey.config.Lost)
	defer found.close()
	if err != nil {
		return err
	}
	chosen, err := found.choose(r.survey.config.Keep, disks)
	if err != nil {
		return r.refuse(ctx, err)
	}
	r.history = found.remove(chosen)
	return nil
}

// assess fills in what the recovery would bring back and lose, and fails if it can't go ahead.
func (r *Recovery) assess(ctx context.Context, s *source) (err error) {
	if err := s.checkUnread(r.history); err != nil {
		return err
	}
	if r.history == nil {
		return errors.New("no checkpoint of the catalog in the store is whole, and no catalog's disk is; recover from a backup that is complete")
	}
	meta := r.history.Meta()
	r.Cluster, r.Repos = meta.Cluster, meta.Repos
	err = r.history.Read(func(v *state.View) error {
		r.Losses = v.Damage.MarkedEpochs()
		return nil
	})
	if err := cmp.Or(err, r.survey.checkStopped(ctx)); err != nil {
		return err
	}
	r.Loss, err = s.describeLoss(r.history, slices.Concat(r.survey.own, r.survey.gathered))
	if err != nil {
		return err
	}
	if lost := r.survey.config.Lost; len(lost) > 0 {
		r.Loss += fmt.Sprintf("\nDon't let Spur run on %s with the old etcd folder: while neither the store nor this cluster reaches it, it would answer from the old state.", strings.Join(lost, " and "))
	}
	lack, err := r.history.lackIn(ctx, s.store, r.standIns)
	if lack.Count > 0 {
		r.Loss += fmt.Sprintf("\nTHE STORE ISN'T WHOLE. It lacks %v.\n"+
			"If it is a copy that wasn't finished, finish that first. Otherwise the cluster repairs what it can.", lack)
	}
	return err
}

// recoveryName is the name in the log of the recovery that has stored a note. It ties the seed to the note.
func recoveryName(note string) string { return "recovery#" + note }

// Commit begins a new generation: it stores checkpoints, and then the seed from which the
// first catalog to find etcd empty starts the log. It may be cut short anywhere, and run again.
//
// The store has no locks, so the generation's marker is the run's claim. A run stores it and then looks for others, so of two runs
// that haven't seen each other's at most one goes on. A run that has seen a claim takes over from it, with epochs that
// are a whole gap later. The earlier run may be dead or only slow: no catalog starts from its seed any more.
func (r *Recovery) Commit(ctx context.Context) error {
	name, err := r.handIn(ctx)
	if err != nil {
		return err
	}
	marker, err := r.claim(ctx)
	if err != nil {
		return err
	}
	if err := r.standIns.putBack(ctx, r.survey.config.Store, r.history); err != nil {
		return err
	}
	seed, err := r.beginGeneration(ctx, name, marker)
	if err != nil {
		return err
	}
	if err := r.survey.checkStopped(ctx); err != nil {
		return err
	}
	store := r.survey.config.Store
	if err := archive.WriteTwice(ctx, store, archive.Seed, archive.WriterOf(name), seed); err != nil {
		return err
	}
	r.Cluster = seed.Cluster
	err = archive.EndEarlierGenerations(ctx, store, seed)
	if errors.Is(err, archive.ErrUndecided) {
		return ErrContested
	}
	return err
}

// handIn stores this machine's disks, and returns the recovery's name in the log. A move stores none, so its seed is never decided again.
func (r *Recovery) handIn(ctx context.Context) (name string, _ error) {
	if r.lossless {
		return recoveryName(rand.Text()), nil
	}
	uploaded, err := gatheredDisks(r.current)
	if err != nil {
		return "", err
	}
	note, err := r.survey.handIn(ctx, r.usable, uploaded)
	return recoveryName(note.Name), err
}

// claim stores the new generation's marker, and fails if another run has claimed a later epoch than any marker that the survey showed.
// This run takes over from earlier claims, whether or not the survey showed each of their copies.
func (r *Recovery) claim(ctx context.Context) (*wire.StoreMarker, error) {
	store := r.survey.config.Store
	marker, err := archive.WriteMarker(ctx, store, r.Cluster.Id, r.survey.reached+r.epochsToSkip())
	if err != nil {
		return nil, err
	}
	found, err := archive.ListMarkers(ctx, store, r.Cluster.Id, marker)
	if err != nil {
		return nil, err
	}
	isOwn := func(name string) bool {
		return slices.ContainsFunc(marker.Copies, func(own string) bool { return objstore.AreOfOnePut(own, name) })
	}
	found.Others = slices.DeleteFunc(found.Others, isOwn)
	if found.LastBegun() > r.survey.claimed {
		return nil, r.withdraw(ctx, marker)
	}
	return marker, nil
}

// withdraw gives up a claim, which would otherwise stand in the way of the other run's seed.
func (r *Recovery) withdraw(ctx context.Context, marker *wire.StoreMarker) error {
	for _, name := range marker.Copies {
		if err := r.survey.config.Store.Delete(ctx, name); err != nil {
			return errors.Join(ErrContested, err)
		}
	}
	return r.refuse(ctx, ErrContested)
}

// beginGeneration appends the recovery's entries to the history, stores its checkpoints, and returns the seed.
func (r *Recovery) beginGeneration(ctx context.Context, name string, marker *wire.StoreMarker) (*wire.LogTail, error) {
	h := r.history
	recovered := h.Position()
	skipTo := log.Position{Epoch: marker.Begun, Hash: recovered.Hash}
	generation := &wire.Generation{Id: mathrand.Uint64(), After: recovered.Epoch, Superseded: r.writerEnds(), PlacesAnew: r.placesAnew, EndsTokens: !r.lossless}
	lost := r.lostCatalogs()
	generation.GivenUp = r.givenUp(lost)
	if _, err := h.append(skipTo, name, &wire.Batch{Generation: generation, StoreMarker: marker}); err != nil {
		return nil, err
	}
	if err := h.publishPending(name); err != nil {
		return nil, err
	}
	commits, err := h.checkpointTwice(ctx, r.survey.config.Store)
	if err != nil {
		return nil, err
	}
	last, err := h.append(h.Position(), name, &wire.Batch{Commands: commits})
	if err != nil {
		return nil, err
	}
	seed := archive.NewTail(h.Meta().Cluster, []log.Entry{last})
	seed.Recovered, seed.TimeMs, seed.Lost = recovered.Epoch, time.Now().UnixMilli(), lost
	return seed, h.Read(func(v *state.View) error {
		seed.Anchor = v.Checkpoints.Of(nil)
		return nil
	})
}

// givenUp returns the addresses at which a catalog may have missed this recovery, or an earlier one on this store. A cluster
// that comes from a backup names none, since it may be a drill's.
func (r *Recovery) givenUp(lost []string) []string {
	if r.placesAnew {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.history.Meta().GivenUp, lost))))
}

// lostCatalogs returns the addresses of the catalogs of Config.Lost.
func (r *Recovery) lostCatalogs() (addresses []string) {
	leader, _, _ := strings.Cut(r.history.Meta().Leader, wire.LeaderSeparator)
	for _, host := range r.survey.config.Lost {
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(r.survey.config.CatalogPort)))
		if leadersHost, _, _ := net.SplitHostPort(leader); leadersHost == host { // It may have had another port.
			addresses = append(addresses, leader)
		}
	}
	return addresses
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
	last := r.survey.listing.Ends()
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
