package catalog

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func (c *cluster) gather(config recovery.Config) {
	_, _, err := recovery.Gather(c.t.Context(), config)
	require.NoError(c.t, err)
}

func (c *cluster) requireDecides(config recovery.Config) {
	c.t.Helper()
	_, err := c.decide(c.t.Context(), config)
	require.NoError(c.t, err)
}

// requireRefused requires that a recovery fails and changes nothing, and returns why.
func (c *cluster) requireRefused(config recovery.Config) error {
	c.t.Helper()
	before := c.store.Names()
	_, err := c.decide(c.t.Context(), config)
	require.Error(c.t, err)
	require.ElementsMatch(c.t, before, c.store.Names())
	return err
}

// requireStartsWith starts the only member on an empty disk and log, and compares its repositories with some names.
func (c *cluster) requireStartsWith(kept string, lost ...string) {
	c.t.Helper()
	m := c.members[0]
	c.log, m.dir = memlog.New(), c.t.TempDir()
	m.runFor(3 * time.Second)
	require.NotNil(c.t, m.repo(kept))
	for _, name := range lost {
		require.Nil(c.t, m.repo(name))
	}
}

// stopWithUnarchived stops the only member after a write that only its disk has, and returns that disk.
func (c *cluster) stopWithUnarchived(repo string) (disk string) {
	time.Sleep(3 * archiveEvery)
	c.storeFull.Store(true)
	c.set(&wire.SetRepo{Name: repo})
	require.NoError(c.t, c.members[0].stop())
	c.storeFull.Store(false)
	return c.members[0].dir
}

// among describes a run on one of the hosts a, b and c.
func (c *cluster) among(host string, dirs ...string) recovery.Config {
	config := c.machine(host, dirs...)
	config.Hosts = []string{"a", "b", "c"}
	return config
}

func keeping(config recovery.Config, keep string) recovery.Config {
	config.Keep = keep
	return config
}

func giveUp(config recovery.Config, hosts ...string) recovery.Config {
	config.Lost = hosts
	return config
}

func (c *cluster) objectsWith(part string) []string {
	return slices.DeleteFunc(c.store.Names(), func(name string) bool { return !strings.Contains(name, part) })
}

func TestARecoveryWaitsForEveryHostThatIsNotGivenUp(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		require.ErrorContains(t, c.requireRefused(c.among("a")), "last ran: b, c.")
		c.gather(c.among("b", disk))
		_, err := archive.ForEmptyLog(t.Context(), c.store)
		require.ErrorIs(t, err, archive.ErrUsed, "gathering has decided something")
		require.ErrorContains(t, c.requireRefused(giveUp(c.among("a"), "typo")), "last ran: c.")
		require.ErrorContains(t, c.requireRefused(c.machine("knows-no-hosts")), "last ran: a, c.")

		c.requireDecides(giveUp(c.among("a"), "b", "c"))
		c.requireStartsWith("o/a")
	})
}

func TestARecoveryThatKnowsOfNoHostNamesTheLastLeaders(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		unheard := func(config recovery.Config) string {
			plan, err := recovery.Prepare(t.Context(), config)
			require.NoError(t, err)
			defer plan.Close()
			return plan.UnheardLeader
		}
		require.Equal(t, "catalog-0", unheard(c.machine("spare")))
		require.Empty(t, unheard(c.machine("spare", disk)))
		require.Empty(t, unheard(giveUp(c.among("a"), "b", "c")))
	})
}

func TestAHostThatWasGivenUpStillCountsIfItGathersBeforeTheStart(t *testing.T) {
	run(t, 1, func(_ *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		c.requireDecides(giveUp(c.among("a"), "b", "c"))
		c.gather(c.among("b", disk))
		c.requireDecides(giveUp(c.among("a"), "c"))
		c.requireStartsWith("o/a")
	})
}

func TestAHostThatWasGivenUpDoesNotStartTheClusterWithItsLaterWrites(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m, disk := c.members[0], c.stopWithUnarchived("o/a")
		host, _, _ := strings.Cut(m.address, ":")
		c.requireDecides(giveUp(c.machine("a"), host))
		c.log = memlog.New()
		m.runFor(3 * time.Second)
		require.Zero(t, c.head())
		require.NoError(t, m.stop())
		c.gather(c.machine(host, disk))
		c.requireDecides(c.machine("a"))
		c.requireStartsWith("o/a")
	})
}

func TestKeepIsRefusedForADiskThatACopyOfTheClusterHasOnlyContinued(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		c.set(&wire.SetRepo{Name: "o/a"})
		require.NoError(t, m.stop())
		original := copyOfFolder(t, m.dir)
		m.runFor(3 * time.Second)
		c.set(&wire.SetRepo{Name: "o/trial"})
		require.NoError(t, m.stop())
		require.ErrorContains(t, c.requireRefused(keeping(c.machine("a", original), "a")), "nothing to choose")
	})
}

func TestDisksThatWereGatheredBeforeTheClusterLastRanCountForNoHost(t *testing.T) {
	for name, goOn := range map[string]func(*cluster){
		"the recovery was abandoned": func(*cluster) {},
		"the recovery was made":      func(c *cluster) { c.requireDecides(c.among("a")) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				disk := c.stopWithUnarchived("o/a")
				c.gather(c.among("b", disk))
				c.gather(c.among("c"))
				goOn(c)
				for _, name := range slices.Concat(c.objectsWith("_gathered."), c.objectsWith("_disk.")) {
					c.members[0].undeletable.Store(name, true)
				}
				c.members[0].start()
				c.stopWithUnarchived("o/later")

				require.ErrorContains(t, c.requireRefused(c.among("a")), "last ran: b, c.")
				c.gather(c.among("b", disk))
				c.gather(c.among("c"))
				c.requireDecides(c.among("a"))
				c.requireStartsWith("o/later")
			})
		})
	}
}

func TestANoteOfADroppedRecoveryCountsForNoHostThoughTheArchiveStandsStill(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		c.gather(c.among("b", disk))
		c.gather(c.among("c"))
		c.storeFull.Store(true)
		c.members[0].start()
		c.stopWithUnarchived("o/later")
		require.ErrorContains(t, c.requireRefused(c.among("a")), "last ran: b, c.")
	})
}

func TestWritesWaitForTheArchiveWhileANoteCannotBeWithdrawn(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.gather(c.among("b", c.stopWithUnarchived("o/a")))
		c.members[0].undeletable.Store(c.objectsWith("_gathered.")[0], true)
		c.storeFull.Store(true)
		c.members[0].start()
		time.Sleep(3 * archiveEvery)
		_, err := c.Submit(t.Context(), &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/early"}}})
		require.Error(t, err)
		c.storeFull.Store(false)
		c.set(&wire.SetRepo{Name: "o/later"})
	})
}

func TestGatheredDisksAreDeletedOnlyOnceTheRecoveredClusterHasReachedItsStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.recoverBeside(c.stopWithUnarchived("o/a"))
		gathered := slices.Concat(c.objectsWith("_gathered."), c.objectsWith("_disk."))
		require.NotEmpty(t, gathered)
		c.takesNoEntries.Store(true)
		c.members[0].runFor(3 * objectAge)
		require.Subset(t, c.store.Names(), gathered)

		c.takesNoEntries.Store(false)
		time.Sleep(3 * objectAge)
		require.Empty(t, slices.Concat(c.objectsWith("_gathered."), c.objectsWith("_disk.")))
	})
}

func TestNoDiskIsGatheredWhileTheClusterRuns(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		time.Sleep(3 * archiveEvery)
		_, _, err := recovery.Gather(t.Context(), c.among("b"))
		require.ErrorContains(t, err, "a cluster is running")
		require.Empty(t, c.objectsWith("_gathered."))
	})
}

func TestAGatheredDiskThatTheStoreHasSpoiltIsNotPassedOver(t *testing.T) {
	for _, kind := range []string{"_disk.", "_gathered."} {
		t.Run(kind, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				disk := c.stopWithUnarchived("o/a")
				c.gather(c.machine("b", disk))
				for _, name := range c.objectsWith(kind) {
					c.store.Plant(name, []byte("spoilt"))
				}
				require.ErrorContains(t, c.requireRefused(c.machine("a")), "can't be read")

				if kind == "_gathered." {
					c.removeObjects(c.objectsWith(kind)...)
				}
				c.gather(c.machine("b", disk))
				c.requireDecides(c.machine("a"))
				c.requireStartsWith("o/a")
			})
		})
	}
}

// An earlier release's recovery left a seed and no note.
func TestASeedWithoutItsDisksIsNotDecidedAgain(t *testing.T) {
	dropGathered := func(c *cluster) {
		c.removeObjects(slices.Concat(c.objectsWith("_gathered."), c.objectsWith("_disk."))...)
	}
	t.Run("it has a disk's writes", func(t *testing.T) {
		run(t, 1, func(_ *testing.T, c *cluster) {
			c.recoverBeside(c.stopWithUnarchived("o/a"))
			dropGathered(c)
			c.recoverBeside()
			c.requireStartsWith("o/a")
		})
	})
	t.Run("it lacks them", func(t *testing.T) {
		run(t, 1, func(t *testing.T, c *cluster) {
			disk := c.stopWithUnarchived("o/a")
			c.recoverBeside()
			dropGathered(c)
			require.ErrorIs(t, c.requireRefused(c.machine("b", disk)), recovery.ErrDiverged)
			c.requireDecides(keeping(c.machine("b", disk), "b"))
			c.requireStartsWith("o/a")
		})
	})
}

// copiesOnOneStore is two copies of a cluster that have both written to its store. The first has o/archived, and then o/kept,
// which is only on its newest disk. The other has run for longer, and has o/other.
type copiesOnOneStore struct{ beforeParting, behind, newest, other string }

func partCopies(c *cluster) (disks copiesOnOneStore) {
	m := c.members[0]
	write := func(repo string, runTime time.Duration) (disk string) {
		config := m.server.Load().config
		config.Dir, config.Log, config.Store = m.dir, link{c.log, m}, memberStore{c.store, m}
		config.ObjectAge = time.Hour // Copies that share a store delete nothing.
		m.startWith(config)
		time.Sleep(runTime)
		c.set(&wire.SetRepo{Name: repo})
		require.NoError(c.t, m.stop())
		return copyOfFolder(c.t, m.dir)
	}
	require.NoError(c.t, m.stop())
	disks.beforeParting = write("o/shared", 3*time.Second)
	otherLog, otherStore, store := c.copyOfLog(), c.copyOfStore(), c.store
	disks.behind = write("o/archived", 15*time.Second)
	c.store = c.copyOfStore() // So only the newest disk has the next write.
	disks.newest = write("o/kept", 3*time.Second)

	c.log, c.store, m.dir = otherLog, otherStore, copyOfFolder(c.t, disks.beforeParting)
	disks.other = write("o/other", 40*time.Second)
	for _, name := range otherStore.Names() {
		data, err := otherStore.Get(c.t.Context(), name, 0, -1)
		require.NoError(c.t, err)
		store.Plant(name, data)
	}
	c.store = store
	return disks
}

func TestARecoveryKeepsTheCopyThatADiskFollowedInAnyOrderOfMachines(t *testing.T) {
	tier.Integration(t)
	for _, order := range []string{"newest behind old none", "none old behind newest"} {
		t.Run(order, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				copies := partCopies(c)
				disks := map[string][]string{"none": nil, "old": {copies.beforeParting}, "behind": {copies.behind}, "newest": {copies.newest}}
				hosts := strings.Fields(order)
				for _, host := range hosts[:3] {
					c.gather(c.machine(host, disks[host]...))
				}
				last := c.machine(hosts[3], disks[hosts[3]]...)
				require.ErrorIs(t, c.requireRefused(last), recovery.ErrDiverged)
				for _, saysNothing := range []string{"none", "old", "typo"} {
					require.ErrorContains(t, c.requireRefused(keeping(last, saysNothing)), "names no single history")
				}
				c.requireDecides(keeping(last, "behind"))
				c.requireStartsWith("o/kept", "o/other")
			})
		})
	}
}

func TestEitherCopyCanBeKeptFromTheStoreAlone(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		partCopies(c)
		choices := regexp.MustCompile(`--keep (copy-\w+)`).FindAllStringSubmatch(c.requireRefused(c.machine("a")).Error(), -1)
		require.Len(t, choices, 2)
		var hasOther []bool
		for _, store := range []*memstore.Store{c.copyOfStore(), c.copyOfStore()} {
			c.store = store
			c.requireDecides(keeping(c.machine("a"), choices[len(hasOther)][1]))
			c.requireStartsWith("o/shared")
			m := c.members[0]
			require.NotEqual(t, m.repo("o/archived") == nil, m.repo("o/other") == nil)
			hasOther = append(hasOther, m.repo("o/other") != nil)
			require.NoError(t, m.stop())
		}
		require.ElementsMatch(t, []bool{true, false}, hasOther)
	})
}

func TestOfCopiesWhoseHostsHaveOneNameTheMachineThatDecidesIsKept(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		copies := partCopies(c)
		c.requireDecides(keeping(c.machine("a", copies.other), "a"))
		require.ErrorIs(t, c.requireRefused(c.machine("b")), recovery.ErrDiverged, "an earlier choice is no reason to lose writes")
		c.requireDecides(keeping(c.machine("a", copies.newest), "a"))
		c.requireDecides(keeping(c.machine("b"), "a"))
		c.requireStartsWith("o/kept", "o/other")
	})
}

func TestARecoveryKeepsADisksCopyThoughOnlyTheOtherReachedTheStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		m := c.members[0]
		require.NoError(t, m.stop())
		otherLog, otherStore, otherDisk, kept := c.copyOfLog(), c.copyOfStore(), copyOfFolder(t, m.dir), m.dir
		m.runFor(3 * time.Second)
		c.set(&wire.SetRepo{Name: "o/kept"})
		require.NoError(t, m.stop())
		c.log, c.store, m.dir = otherLog, otherStore, otherDisk
		m.runFor(20 * time.Second)
		require.NoError(t, m.stop())

		require.ErrorIs(t, c.requireRefused(c.machine("a", kept)), recovery.ErrDiverged)
		c.requireDecides(keeping(c.machine("a", kept), "a"))
		require.ErrorIs(t, c.requireRefused(c.machine("b")), recovery.ErrDiverged)
		c.requireStartsWith("o/kept")
	})
}

// steppedStore calls a function before each request that lists or changes a store. Such a request fails if that does.
type steppedStore struct {
	objstore.Store
	step func() error
}

func (s steppedStore) Put(ctx context.Context, cluster, label string, begun uint64, data []byte) (string, error) {
	if err := s.step(); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, cluster, label, begun, data)
}

func (s steppedStore) Delete(ctx context.Context, name string) error {
	if err := s.step(); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

func (s steppedStore) ListArchive(ctx context.Context, each func(string) error) error {
	if err := s.step(); err != nil {
		return err
	}
	return s.Store.ListArchive(ctx, each)
}

var errKilled = errors.New("the run was killed")

// decideWithBreak calls meanwhile before a run's nth request. The run then goes on, or is killed if meanwhile says so.
// reached is false if the run has ended before.
func (c *cluster) decideWithBreak(config recovery.Config, nth int64, meanwhile func() error) (reached bool, _ error) {
	var requests atomic.Int64
	var fate error
	settled := make(chan struct{})
	config.Store = steppedStore{config.Store, func() error {
		switch turn := requests.Add(1); {
		case turn < nth:
			return nil
		case turn == nth:
			defer close(settled)
			fate = meanwhile()
		default:
			<-settled
		}
		return fate
	}}
	_, err := c.decide(c.t.Context(), config)
	return requests.Load() >= nth, err
}

// eachBreak calls try with 1, 2 and so on, each time on a fresh copy of the store, until it reports that its run had no such request.
func (c *cluster) eachBreak(try func(nth int64) (reached bool)) {
	original := c.store
	for nth, reached := int64(1), true; reached; nth++ {
		c.t.Log("a break at request", nth)
		c.store = original
		c.store = c.copyOfStore()
		reached = try(nth)
	}
}

// seeded returns how many repositories a cluster would start with, and false if it wouldn't start.
func (c *cluster) seeded() (repos uint64, starts bool) {
	if _, err := archive.ForEmptyLog(c.t.Context(), c.store); err != nil {
		return 0, false
	}
	seedAlone := c.copyOfStore()
	for _, name := range c.objectsWith("_gathered.") {
		require.NoError(c.t, seedAlone.Delete(c.t.Context(), name))
	}
	repos, _ = recoverable(c.t, seedAlone)
	return repos, true
}

func TestAnOverlappingRecoveryThatIsInterruptedLosesNoWrite(t *testing.T) {
	tier.Integration(t)
	for _, lasts := range []int64{0, 1, 2, 1000} {
		t.Run(fmt.Sprint("it makes ", lasts, " more requests"), func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				disk := c.stopWithUnarchived("o/a")
				c.eachBreak(func(nth int64) bool {
					var after atomic.Int64
					var hasOverlapped atomic.Bool
					bare := c.machine("b")
					bare.Store = steppedStore{c.store, func() error {
						if hasOverlapped.Load() && after.Add(1) > lasts {
							return errKilled
						}
						return nil
					}}
					reached, _ := c.decideWithBreak(bare, nth, func() error {
						c.recoverBeside(disk)
						hasOverlapped.Store(true)
						return nil
					})
					if !reached {
						return false
					}
					if repos, starts := c.seeded(); starts {
						require.EqualValues(t, 1, repos)
					}
					c.recoverBeside()
					repos, starts := c.seeded()
					require.True(t, starts)
					require.EqualValues(t, 1, repos)
					return true
				})
			})
		})
	}
}

func TestOfTwoRunsThatChooseDifferentCopiesTheLastToSucceedStands(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		copies := partCopies(c)
		c.gather(c.machine("first", copies.newest))
		c.gather(c.machine("other", copies.other))
		c.eachBreak(func(nth int64) bool {
			var hadDecided bool
			reached, err := c.decideWithBreak(keeping(c.machine("a"), "first"), nth, func() error {
				hadDecided = len(c.objectsWith("_seed_")) == 2
				c.requireDecides(keeping(c.machine("b"), "other"))
				return nil
			})
			if err != nil {
				require.ErrorIs(t, err, recovery.ErrContested)
			}
			want := 3 // The first copy's repositories.
			if err != nil || hadDecided {
				want = 2
			}
			repos, starts := c.seeded()
			require.True(t, starts)
			require.EqualValues(t, want, repos)
			return reached
		})
	})
}

func TestARecoveryThatIsCutShortAnywhereGoesOnWhenItIsRunAgain(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		c.eachBreak(func(nth int64) bool {
			reached, _ := c.decideWithBreak(c.machine("a", disk), nth, func() error { return errKilled })
			if repos, starts := c.seeded(); starts {
				require.EqualValues(t, 1, repos)
			}
			c.recoverBeside(disk)
			c.requireStartsWith("o/a")
			require.NoError(t, c.members[0].stop())
			return reached
		})
	})
}

func TestNoClusterStartsFromASeedThatALaterRunIsReplacing(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		disk := c.stopWithUnarchived("o/a")
		c.recoverBeside()
		later := c.machine("b", disk)
		later.Store = hookedStore{c.store, func(kind string) error {
			if !objstore.InArchive(kind) && strings.Contains(kind, "_seed_") {
				return errKilled
			}
			return nil
		}}
		_, err := c.decide(t.Context(), later)
		require.ErrorIs(t, err, errKilled)
		c.members[0].runFor(3 * time.Second)
		require.Zero(t, c.head())
		require.NoError(t, c.members[0].stop())

		c.recoverBeside()
		c.requireStartsWith("o/a")
	})
}

// hedgingStore leaves a spare copy of each marker, as an S3 store does when a write is slow. The copy lands at once, or with the next marker.
type hedgingStore struct {
	objstore.Store
	isLate bool
	spares *[]string
}

func (s hedgingStore) Put(ctx context.Context, cluster, label string, begun uint64, data []byte) (string, error) {
	name, err := s.Store.Put(ctx, cluster, label, begun, data)
	if err != nil || !strings.HasSuffix(label, "_marker") {
		return name, err
	}
	landing := *s.spares
	*s.spares = []string{objstore.NameOfAttempt(name, 1)}
	if !s.isLate {
		landing = *s.spares
	}
	for _, spare := range landing {
		if err := s.PutAs(ctx, spare, data); err != nil {
			return "", err
		}
	}
	return name, nil
}

func TestASpareCopyOfAClaimIsNoRival(t *testing.T) {
	for name, isLate := range map[string]bool{"of its own claim": false, "of the last run's claim": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(_ *testing.T, c *cluster) {
				config := c.machine("a", c.stopWithUnarchived("o/a"))
				config.Store = hedgingStore{Store: c.store, isLate: isLate, spares: new([]string)}
				c.requireDecides(config)
				c.requireDecides(config)
				c.requireStartsWith("o/a")
			})
		})
	}
}
