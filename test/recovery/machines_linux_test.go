//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/test/harness"
)

// site is hosts that each run `spur machine` with every role, on a shared folder.
type site struct {
	harness.Workshop
	t                *testing.T
	hosts            []string
	store            string
	machines         map[string]*harness.Spawned
	admin            *contract.Client
	shards, minNodes string
	replicas         string
}

func newSite(t *testing.T, hosts int) *site {
	s := &site{Workshop: harness.NewWorkshop(t), t: t, machines: map[string]*harness.Spawned{}, shards: "3", replicas: "1", minNodes: "1"}
	for range hosts {
		host, _, _ := net.SplitHostPort(harness.FreeAddress(t))
		s.hosts = append(s.hosts, host)
	}
	s.store = filepath.Join(s.Dir, "store")
	s.admin = &contract.Client{URL: "http://" + s.hosts[0] + ":7070", Token: rpc.NewSecret()}
	require.NoError(t, os.WriteFile(filepath.Join(s.Dir, "secret"), []byte(rpc.NewSecret()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(s.Dir, "admin-token"), []byte(s.admin.Token), 0o600))
	return s
}

func (s *site) spawn(hosts ...string) {
	all := strings.Join(s.hosts, ",")
	for _, host := range hosts {
		s.machines[host] = s.Spawn(host, "machine", "--host", host, "--data", filepath.Join(s.Dir, host), "--store", s.store,
			"--secret-file", filepath.Join(s.Dir, "secret"), "--etcd-hosts", all, "--catalog-hosts", all,
			"--shards", s.shards, "--replicas", s.replicas, "--min-nodes", s.minNodes, "--restart-after", "200ms",
			"--gateway", "--http", host+":7070", "--admin-token-file", filepath.Join(s.Dir, "admin-token"))
	}
}

func (s *site) start() {
	s.spawn(s.hosts...)
	harness.Eventually(s.t, "the site", s.admin.Ready)
	harness.AwaitSettled(s.t, s.admin)
}

func (s *site) crash() {
	for _, machine := range s.machines {
		machine.Crash()
	}
}

// awaitLog waits for words in the log of a host's catalog, during which the site must not be ready.
func (s *site) awaitLog(host, words string) {
	s.t.Helper()
	s.awaitLogOf(host, "catalog", words)
}

func (s *site) awaitLogOf(host, process, words string) {
	s.t.Helper()
	harness.Eventually(s.t, process+" to say "+words, func(ctx context.Context) error {
		require.Error(s.t, s.admin.Ready(ctx), "the cluster has started")
		log, err := os.ReadFile(filepath.Join(s.Dir, host, "logs", process+".log"))
		if !strings.Contains(string(log), words) {
			return errors.Join(err, errors.New("it hasn't"))
		}
		return nil
	})
}

func TestThreeMachinesRecoverWithTheBestOfTheirDisks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.start()
	push(t, s.admin, "o/a", "one")
	stored := archived(t, s.store)
	push(t, s.admin, "o/a", "two")
	archived(t, s.store) // By now every catalog has applied it.
	s.crash()
	rewindArchive(t, s.store, stored)
	lose(t, s.Dir, "*/etcd-*", s.hosts[0]+"/catalog", s.hosts[2]+"/catalog")

	s.spawn(s.hosts...)
	s.awaitLog(s.hosts[0], "spur recover")
	s.crash()
	decide := []string{"recover", "--data", filepath.Join(s.Dir, s.hosts[0]), "--accept-loss"}
	for _, host := range s.hosts[1:] {
		require.Regexp(t, "haven't handed in their disks .*"+regexp.QuoteMeta(host), fail(t, decide...))
		succeed(t, "recover", "--data", filepath.Join(s.Dir, host), "--gather", "--accept-loss")
	}
	require.Contains(t, succeed(t, decide...), "the catalog's disk of "+s.hosts[1])
	s.start()
	requireSees(t, s.admin, "o/a@two")
	push(t, s.admin, "o/b", "three")
	verify(t, s.admin)
}

func TestALostHostThatComesBackWithItsOldEtcdStartsNothingUntilItHasGathered(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.start()
	push(t, s.admin, "o/a", "one")
	ada := as(t, s.admin, "ada")
	archived(t, s.store)
	s.crash()
	recoverOn := func(host int, flags ...string) {
		succeed(t, append([]string{"recover", "--data", filepath.Join(s.Dir, s.hosts[host]), "--accept-loss"}, flags...)...)
	}
	recoverOn(0, "--gather")
	recoverOn(1, "--lost", s.hosts[2])

	s.spawn(s.hosts...)
	// Of the two empty members only the first by name says so, since an override on both would outvote the third.
	first := min(s.hosts[0], s.hosts[1])
	s.awaitLogOf(first, "etcd-"+first, "members have lost their disks")
	s.crash()
	recoverOn(2, "--gather")
	recoverOn(1)
	s.start()
	requireSees(t, s.admin, "o/a@one")
	_, err := ada.Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err))
}

func TestMachinesGatherAtOnceAndOneThatIsLostIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.start()
	push(t, s.admin, "o/a", "one")
	ada := as(t, s.admin, "ada")
	archived(t, s.store)
	s.crash()
	gather := func(host string) []string {
		return []string{"recover", "--data", filepath.Join(s.Dir, host), "--gather"}
	}
	require.Contains(t, fail(t, gather(s.hosts[0])...), "--accept-loss")
	require.Len(t, glob(t, s.Dir, "*", "etcd-*"), 3)
	first, second := s.Spawn("first", append(gather(s.hosts[0]), "--accept-loss")...), s.Spawn("second", append(gather(s.hosts[1]), "--accept-loss")...)
	first.AwaitSuccess()
	second.AwaitSuccess()
	require.Len(t, glob(t, s.Dir, "*", "etcd-*"), 1)

	decide := []string{"recover", "--data", filepath.Join(s.Dir, s.hosts[1]), "--accept-loss"}
	require.Contains(t, fail(t, decide...), "last ran: "+s.hosts[2]+".")
	succeed(t, append(decide, "--lost", s.hosts[2])...)
	lose(t, s.Dir, s.hosts[2])
	s.start()
	requireSees(t, s.admin, "o/a@one")
	_, err := ada.Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err))
	push(t, s.admin, "o/a", "two")
	verify(t, s.admin)
}

// Release 5d20ddae noted only the store there.
func TestAMachinesFolderThatNamesNoHostsIsNotTakenForTheOnlyOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	push(t, s.admin, "o/a", "one")
	s.crash()
	host := s.hosts[0]
	require.NoError(t, os.WriteFile(filepath.Join(s.Dir, host, "store.json"), fmt.Appendf(nil, `{"store": %q}`, s.store), 0o600))
	decide := []string{"recover", "--data", filepath.Join(s.Dir, host), "--accept-loss"}
	require.Contains(t, fail(t, decide...), "give --host, --catalog-hosts")
	s.Env = []string{"SPUR_HOST=" + host, "SPUR_CATALOG_HOSTS=" + host, "SPUR_ETCD_HOSTS=" + host}
	s.Spawn("recover", decide...).AwaitSuccess()
	s.start()
	requireSees(t, s.admin, "o/a@one")
}

func TestAMachineWaitsForItsStoreToBeMounted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	push(t, s.admin, "o/a", "one")
	s.machines[s.hosts[0]].Stop()
	require.NoError(t, os.Rename(s.store, s.store+".unmounted"))

	// Only the store can show that the folder isn't an old copy.
	s.spawn(s.hosts...)
	s.awaitLog(s.hosts[0], "can't compare the log with the object store")
	harness.Eventually(t, "the gateway to refuse a search", func(ctx context.Context) error {
		_, err := s.admin.Search(ctx, contract.Search{Query: "needle"})
		require.Error(t, err)
		if contract.StatusOf(err) == http.StatusServiceUnavailable {
			return nil
		}
		return err
	})
	_, err := s.admin.Push(t.Context(), commitOf("o/a", "refused"))
	require.Equal(t, http.StatusServiceUnavailable, contract.StatusOf(err), err)
	require.NoDirExists(t, s.store)
	require.NoError(t, os.Rename(s.store+".unmounted", s.store))
	requireSees(t, s.admin, "o/a@one")
	push(t, s.admin, "o/a", "two")
}

func TestAMachinesFolderNamesItsStore(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	push(t, s.admin, "o/a", "one")
	dir, backup := filepath.Join(s.Dir, s.hosts[0]), filepath.Join(t.TempDir(), "backup")
	require.Contains(t, succeed(t, "backup", "--data", dir, "--to", backup), "1 repository")
	s.machines[s.hosts[0]].Crash()
	lose(t, dir, "etcd-*")
	succeed(t, "recover", "--data", dir, "--accept-loss")
	require.NoFileExists(t, filepath.Join(dir, "up.json"))
	s.start()
	requireSees(t, s.admin, "o/a@one")
}

// The manual says that it is best to stop them, but on a thousand machines some process will be missed.
func TestProcessesThatOutliveARecoveryForgetWhatWasLost(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2},
		Shards:  4, Replicas: 2, StoreFlags: []string{"--store", store},
	})
	admin := fleet.Members(harness.Gateway)[0].Admin
	push(t, admin, "o/private", "kept")
	stored := archived(t, store)
	require.NoError(t, admin.PutRepo(t.Context(), "o/private", contract.Settings{Public: true}))
	push(t, admin, "o/private", "lost")
	require.NoError(t, admin.PutRepo(t.Context(), "o/lost", contract.Settings{Public: true}))
	push(t, admin, "o/lost", "lost")
	requireSees(t, admin.As(""), "o/private@lost", "o/lost@lost")
	for _, m := range fleet.Members(harness.Etcd, harness.Catalog) {
		m.Kill()
		require.NoError(t, os.RemoveAll(m.Dir))
	}
	rewindArchive(t, store, stored)

	succeed(t, "recover", "--data", t.TempDir(), "--store", store, "--accept-loss")
	fleet.StartAll()
	requireSees(t, admin.As(""))
	// This takes the id of the public repository that was lost.
	push(t, admin, "o/secret", "new")
	requireSees(t, admin.As(""))
	requireSees(t, admin, "o/private@kept", "o/secret@new")
	fleet.AwaitHealthy()
	verify(t, admin)
}

func TestARecoveredMachineBeginsNoNewClusterWhileItsStoreIsNotMounted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	push(t, s.admin, "o/a", "one")
	s.machines[s.hosts[0]].Stop()
	dir := filepath.Join(s.Dir, s.hosts[0])
	lose(t, dir, "etcd-*", "catalog")
	succeed(t, "recover", "--data", dir, "--accept-loss")
	require.NoError(t, os.Rename(s.store, s.store+".unmounted"))

	s.spawn(s.hosts...)
	s.awaitLog(s.hosts[0], "lacks what `spur recover` left there")
	require.NoError(t, os.Rename(s.store+".unmounted", s.store))
	requireSees(t, s.admin, "o/a@one")
}

// The backup's map names processes that the spare machine will never have.
func TestABackupOfMachinesIsTriedOnASpareOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.start()
	push(t, s.admin, "o/a", "one")
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--store", s.store, "--to", backup)
	s.crash()
	requireSees(t, restore(t, backup).Admin, "o/a@one")
}

func TestABackupOfOneMachineIsRestoredOntoThree(t *testing.T) {
	t.Parallel()
	one := harness.Up(t, "--shards", "3", "--nodes", "1")
	push(t, one.Admin, "o/a", "one")
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "backup", "--data", one.Dir, "--to", backup)
	one.Crash()

	s := newSite(t, 3)
	succeed(t, "recover", "--data", filepath.Join(s.Dir, s.hosts[0]), "--store", s.store, "--from", backup, "--accept-loss")
	s.shards, s.minNodes = "24", "3"
	s.spawn(s.hosts...)
	s.awaitLog(s.hosts[0], "--shards 3 --replicas 1")
	s.crash()

	s.shards = "3"
	s.start()
	requireSees(t, s.admin, "o/a@one")
	var holders []string
	for _, machine := range harness.AwaitSettled(t, s.admin).Machines {
		require.Equal(t, 1, machine.Shards)
		holders = append(holders, strings.TrimSuffix(strings.TrimPrefix(machine.Name, "shard-"), "-0"))
	}
	require.ElementsMatch(t, s.hosts, holders)
}
