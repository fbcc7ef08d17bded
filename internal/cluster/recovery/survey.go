package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// quietFor is how long the archive must stand still before its cluster is taken for
// stopped. A leader extends it each second, and another takes over within two.
const quietFor = 4 * time.Second

var errRunning = errors.New("a cluster is running on this store; stop it first, or recover from a backup into another store")

// survey is what a run finds of one cluster on its machine and in the store, before it changes anything.
type survey struct {
	config  Config
	cluster string
	// listing is the cluster's archive, as it was at listed.
	listing archive.Listing
	listed  time.Time
	notes   []archive.Gathered
	// own are this machine's disks, and gathered are those of the notes.
	own, gathered []disk
	// reached is the last epoch that any disk, object or marker shows to have been used.
	reached uint64
	// claimed is the last that a marker shows.
	claimed uint64
}

func takeSurvey(ctx context.Context, config Config) (*survey, error) {
	listing, err := archive.List(ctx, config.Store)
	if err != nil {
		return nil, err
	}
	s := &survey{config: config, listed: time.Now(), reached: listing.Newest().Last}
	if err := s.findOwnDisks(ctx, listing); err != nil {
		return nil, err
	}
	s.listing = listing.Of(s.cluster)
	// A run that decides stores its note before its marker. So this order shows the note of every run whose marker it shows.
	markers, err := archive.ListMarkers(ctx, config.Store, s.cluster, nil)
	if err != nil {
		return nil, err
	}
	s.notes, err = archive.ReadGathered(ctx, config.Store, s.cluster, s.listing.BeforeSeeds().Last)
	if err != nil {
		return nil, err
	}
	s.gathered, err = gatheredDisks(s.notes)
	if err != nil {
		return nil, err
	}
	s.claimed = markers.LastBegun()
	s.reached = max(s.reached, s.claimed)
	for _, d := range slices.Concat(s.own, s.gathered) {
		s.reached = max(s.reached, d.meta.Epoch)
	}
	return s, nil
}

// findOwnDisks picks the cluster, and reads its disks on this machine. listing is the whole archive.
func (s *survey) findOwnDisks(ctx context.Context, listing archive.Listing) error {
	disks, err := readDisks(s.config.Disks)
	if err != nil {
		return err
	}
	s.cluster, err = pickCluster(s.config.Cluster, listing, disks)
	if err != nil {
		return err
	}
	for _, d := range disks {
		if d.meta.Cluster.Id == s.cluster {
			d.host, d.turn = s.config.Host, math.MaxInt
			s.own = append(s.own, d)
		}
	}
	if len(disks) > 0 && len(s.own) == 0 && s.config.Cluster == "" {
		return fmt.Errorf("%s is of the cluster %s, but the store holds %s; check --data and --store, or insist with --cluster %[3]s",
			disks[0].path, disks[0].meta.Cluster.Id, s.cluster)
	}
	if len(listing.Of(s.cluster)) == 0 && s.own[0].meta.LastPush > 0 {
		return checkHolds(ctx, s.config.Store, s.cluster)
	}
	return nil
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

// checkStopped fails if any leader has extended the archive since it was listed.
func (s *survey) checkStopped(ctx context.Context) error {
	if s.config.OnlyAssess && s.listing.Newest().Kind == archive.Backup {
		return nil
	}
	if !s.listing.Newest().Kind.Final() && !wait.Sleep(ctx, quietFor-time.Since(s.listed)) {
		return ctx.Err()
	}
	now, err := archive.List(ctx, s.config.Store)
	if err != nil {
		return err
	}
	entries := now.Of(s.cluster).Where(func(o archive.Object) bool { return o.Kind != archive.Seed })
	switch {
	case s.listing.Ends().Cover(entries):
		return nil
	case entries.Newest().Kind == archive.Backup:
		return errors.New("a backup to this store has ended meanwhile; stop all backups to it, and run this again")
	}
	return errRunning
}

// withoutUnusedSeeds returns the archive less the seeds at its end that are to be decided again, since more disks may have been gathered.
// Such a seed was made from notes that are still here, so a new decision has all that it had. No cluster has answered a write after it.
//
// Any other seed is history to go on from: a move's, an earlier release's, or one whose generation a disk is of.
func (s *survey) withoutUnusedSeeds(ctx context.Context) (archive.Listing, error) {
	listing := s.listing
	for listing.Newest().Kind == archive.Seed {
		end := listing.Newest()
		seed, err := archive.ReadNewest(ctx, s.config.Store, listing)
		hasNote := slices.ContainsFunc(s.notes, func(note archive.Gathered) bool { return archive.WriterOf(recoveryName(note.Name)) == end.Writer })
		isOfSeed := func(d disk) bool { return d.meta.Cluster.History() == seed.Cluster.History() }
		switch {
		case unusable(err) && !errors.Is(err, objstore.ErrUnread):
		case err != nil:
			return nil, err
		case !hasNote, slices.ContainsFunc(s.own, isOfSeed), slices.ContainsFunc(s.gathered, isOfSeed):
			return listing, nil
		}
		listing = listing.Where(func(o archive.Object) bool { return o.Last < end.Last })
	}
	return listing, nil
}
