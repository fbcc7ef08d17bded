//go:build linux && stress

package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/harness"
)

// rolling is a trial on three machines behind a load balancer. Each has one process of every role.
type rolling struct {
	*trial
	balancer *balancer
	store    string
	releases
}

// releases are the two sides of an upgrade.
type releases struct {
	// old and next are their binaries.
	old, next string
	oldFormat int
	// changesShards says that the old release can't read the next one's shards.
	changesShards bool
}

// inEachUpgrade runs a test from the last release's own binary to this one, and from this one to a made-up next.
func inEachUpgrade(t *testing.T, seed uint64, test func(*testing.T, *rolling)) {
	t.Parallel()
	t.Run("from the last release", func(t *testing.T) {
		pair := releases{
			old: harness.LastBinary(t), next: thisRelease,
			oldFormat: harness.LastFormat, changesShards: release.ShardFormat > harness.LastFormat,
		}
		test(t, beginRolling(t, seed, pair))
	})
	t.Run("to the next release", func(t *testing.T) {
		pair := releases{old: thisRelease, next: harness.NextBinary(t), oldFormat: release.Format, changesShards: true}
		test(t, beginRolling(t, seed, pair))
	})
}

const thisRelease = ""

func rollingShape() harness.Shape {
	shape := redundant()
	shape.Members = map[string]int{harness.Etcd: 3, harness.Catalog: 3, harness.Gateway: 3, harness.Shard: 3}
	// The default ages keep a cursor, and the log's whole archive, to the end.
	shape.Flags[harness.Catalog] = []string{"--checkpoint-every", "2s", "--snapshot-age", "1h"}
	return shape
}

func beginRolling(t *testing.T, seed uint64, pair releases) *rolling {
	return beginRollingIn(t, seed, pair, rollingShape())
}

func beginRollingIn(t *testing.T, seed uint64, pair releases, shape harness.Shape) *rolling {
	t.Parallel()
	harness.Binary(t) // A member that had to build it would hold up the fleet's network meanwhile.
	r := &rolling{store: t.TempDir(), releases: pair}
	shape.Binary = pair.old
	shape.StoreFlags = []string{"--store", r.store}
	fleet := harness.NewFleet(t, shape)
	r.balancer = newBalancer(t, fleet.Members(harness.Gateway))
	r.trial = beginOn(t, seed, fleet, shape.Shards, func(c *checker.Config) {
		c.Gateways, c.Proxied = []string{r.balancer.URL}, true
	})
	r.admin = &contract.Client{URL: r.balancer.URL, Token: r.AdminToken}
	r.awaitLeave()
	return r
}

// machine lists its processes in the order in which `spur machine` stops them.
func (r *rolling) machine(number int) (members []*harness.Member) {
	for _, role := range []string{harness.Gateway, harness.Shard, harness.Catalog, harness.Etcd} {
		members = append(members, r.Members(role)[number])
	}
	return members
}

// restart stops a machine, and starts it with a binary. whileStopped may be nil.
func (r *rolling) restart(number int, binary string, whileStopped func(catalog *harness.Member)) {
	r.note("restarting machine %d with %q", number, binary)
	members := r.machine(number)
	r.balancer.without(members, func() {
		for _, m := range members {
			m.Stop()
		}
		r.works()
		if whileStopped != nil {
			whileStopped(r.Members(harness.Catalog)[number])
		}
		for _, m := range members {
			m.Binary = binary
			m.Start()
		}
		r.AwaitHealthy()
	})
	r.awaitLeave()
	r.servesFor(brief)
}

// awaitLeave waits until the status lets any machine stop.
func (r *rolling) awaitLeave() {
	r.Await("leave to stop a machine", func(context.Context) error {
		status := r.fullStatus()
		if etcd := api.DescribeEtcd(status.Etcd); len(status.Catalogs) < 3 || strings.Contains(etcd, api.MemberDown) {
			return fmt.Errorf("the catalogs are %v, and etcd is %s", status.Catalogs, etcd)
		}
		return nil
	})
}

func (tr *trial) fullStatus() (status api.Status) {
	tr.Await("the status", func(ctx context.Context) error {
		text, err := tr.admin.Do(ctx, http.MethodGet, "/api/v1/status", nil, nil)
		if err != nil {
			return err
		}
		status = api.Status{}
		return json.Unmarshal(text, &status)
	})
	return status
}

func (tr *trial) spur(args ...string) harness.Output {
	return harness.Run(tr, tr.AdminToken, append(args, "--server", tr.admin.URL)...)
}

// awaitWaiting waits until the status counts so many processes of the old release.
func (r *rolling) awaitWaiting(processes int) {
	r.Await(fmt.Sprint(processes, " old processes"), func(context.Context) error {
		if upgrade := r.fullStatus().Upgrade; upgrade == nil || len(upgrade.Waiting) != processes {
			return fmt.Errorf("the upgrade is %v", upgrade)
		}
		return nil
	})
}

// rowsOf returns all rows of a catalog's database that is closed.
func rowsOf(t testing.TB, fs vfs.FS, dir string) map[string]string {
	db, err := pebble.Open(dir, &pebble.Options{FS: fs, ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	all, err := db.NewIter(nil)
	require.NoError(t, err)
	rows := map[string]string{}
	for all.First(); all.Valid(); all.Next() {
		rows[string(all.Key())] = string(all.Value())
	}
	require.NoError(t, all.Close())
	return rows
}

func (r *rolling) epochOf(stopped *harness.Member) uint64 {
	theirs, err := state.Open(vfs.Default, catalog.DatabaseDir(stopped.Dir))
	require.NoError(r, err)
	epoch := theirs.Meta().Epoch
	require.NoError(r, theirs.Close())
	return epoch
}

// foldsAsThisRelease requires that a stopped catalog has the very rows that this release folds from the log's archive.
func (r *rolling) foldsAsThisRelease(stopped *harness.Member) {
	end := r.epochOf(stopped)
	fs, store := vfs.NewMem(), objstore.AttachDir(r.store)
	ours, err := state.Open(fs, "db")
	require.NoError(r, err)
	r.Await("the archive to reach the catalog", func(ctx context.Context) error {
		listing, err := archive.List(ctx, store)
		require.NoError(r, err)
		for _, object := range listing.Where(func(o archive.Object) bool { return o.Last > ours.Meta().Epoch }) {
			tail, err := archive.Read(ctx, store, object)
			require.NoError(r, err)
			for _, entry := range archive.Entries(tail) {
				if entry.Epoch == ours.Meta().Epoch+1 && entry.Epoch <= end {
					_, err := ours.Apply(entry, func(stamp time.Time) time.Time { return stamp })
					require.NoError(r, err)
				}
			}
		}
		if ours.Meta().Epoch < end {
			return fmt.Errorf("it ends at %d of %d", ours.Meta().Epoch, end)
		}
		return nil
	})
	require.NoError(r, ours.Close())
	require.Equal(r, rowsOf(r, fs, "db"), rowsOf(r, vfs.Default, catalog.DatabaseDir(stopped.Dir)))
}

// catalogsAgree stops the catalogs at one entry, and requires that they have the same rows, with the next format's among them.
func (r *rolling) catalogsAgree() {
	r.Await("the catalogs to stop at one entry", func(context.Context) error {
		r.StartAll()
		r.AwaitHealthy()
		for _, m := range r.Members(harness.Etcd) {
			m.Kill()
		}
		var folds []map[string]string
		var epochs []string
		for _, m := range r.Members(harness.Catalog) {
			m.Stop()
			folds = append(folds, rowsOf(r, vfs.Default, catalog.DatabaseDir(m.Dir)))
			if r.next == thisRelease {
				epochs = append(epochs, fmt.Sprint(r.epochOf(m)))
			} else {
				epochs = append(epochs, folds[len(folds)-1][harness.NextRow]) // This release can't open that database.
			}
		}
		if slices.Min(epochs) != slices.Max(epochs) {
			return fmt.Errorf("they are at %q", epochs)
		}
		require.NotEmpty(r, epochs[0])
		for _, fold := range folds[1:] {
			require.Equal(r, folds[0], fold)
		}
		return nil
	})
}

// keepsPaging begins a user's search of 100 files. Each call of the result turns one page, and the last requires that all were found once.
func (tr *trial) keepsPaging() (turn, end func()) {
	word := tr.newWord()
	tr.push(spread("paged/"+word, word, 100))
	require.NoError(tr, tr.admin.PutRepo(tr.Context(), "paged/"+word, contract.Settings{Readers: []string{"user:reader"}}))
	tr.finds(word, 100)
	token, err := tr.admin.NewToken(tr.Context(), "reader", 3600)
	require.NoError(tr, err)
	search, found := contract.Search{Query: word, Limit: 5, TimeoutMS: longestTimeout}, []string{}
	turn = func() {
		page, err := tr.admin.As(token).Search(tr.Context(), search)
		require.NoError(tr, err)
		require.Zero(tr, page.Shards.Missing)
		for _, result := range page.Results {
			found = append(found, result.Blob)
		}
		search.Cursor = page.Cursor
	}
	turn()
	return turn, func() {
		for search.Cursor != "" {
			turn()
		}
		require.Len(tr, found, 100)
		require.Len(tr, slices.Compact(slices.Sorted(slices.Values(found))), 100)
	}
}

// requireNoFailure allows only the refusals and the short pages that the checker asks for. It reads binary files
// too, and finds a broken promise if any other is refused as invalid.
func requireNoFailure(t testing.TB, report *checker.Report) {
	for kind, tally := range report.Errors {
		require.Regexp(t, `: (forbidden|not_found|not_indexed|unauthenticated|changed|base_mismatch|missing_blobs)$|^file: invalid_request$`, kind, tally.Example)
	}
	for reason := range report.Partial {
		require.Contains(t, []string{"limit", "lines", "locations", "budget", "access_lost"}, reason)
	}
}

// requireNoDamage requires that nothing was taken for damage.
func (r *rolling) requireNoDamage() {
	for _, m := range r.Members() {
		require.NotRegexp(r, `(?i)damage|checksum`, m.Log(), m.Name)
	}
	status := r.fullStatus()
	require.Zero(r, int(status.DamagedRepos)+status.Repairing)
}

func TestARollingUpgradeAndItsUndoingFailNoRequest(t *testing.T) {
	inEachUpgrade(t, 101, upgradeAndUndo)
}

func upgradeAndUndo(t *testing.T, r *rolling) {
	turnPage, endPages := r.keepsPaging()
	stop := r.staysComplete()
	require.Contains(t, r.spur("upgrade", "finish").Stdout, "nothing to finish")

	for number := range 3 {
		r.restart(number, r.next, r.foldsAsThisRelease)
		turnPage()
		r.awaitWaiting(4 * (2 - number))
	}
	for number := range 3 {
		r.restart(number, r.old, r.foldsAsThisRelease)
		turnPage()
		if r.changesShards {
			require.Contains(t, r.Members(harness.Shard)[number].Log(), release.ErrTooNew.Error())
		}
	}
	stop()
	endPages()
	status := r.fullStatus()
	require.Equal(t, []any{r.oldFormat, (*api.Upgrade)(nil)}, []any{status.Format, status.Upgrade})
	r.requireNoDamage()
	requireNoFailure(t, r.end())
}

func TestFinishingARollingUpgradeFailsNoRequest(t *testing.T) {
	inEachUpgrade(t, 102, upgradeAndFinish)
}

func upgradeAndFinish(t *testing.T, r *rolling) {
	turnPage, endPages := r.keepsPaging()
	stop := r.staysComplete()
	mustWait, mustWork := r.triesFormat8()
	r.restart(0, r.next, nil)
	mustWait()
	r.restart(1, r.next, nil)
	mustWait()
	r.awaitWaiting(4)
	refused := r.spur("upgrade", "finish")
	require.NotZero(t, refused.ExitCode)
	require.Regexp(t, `still runs in catalog \S+, etcd \S+, gateway \S+, shard shard3`, refused.Stderr)

	r.restart(2, r.next, r.foldsAsThisRelease)
	r.awaitWaiting(0)
	require.Contains(t, r.spur("status").Stdout, "run `spur upgrade finish`")
	turnPage()
	mustWait()
	require.Contains(t, r.spur("upgrade", "finish").Stdout, fmt.Sprint("has format ", r.oldFormat+1))
	turnPage()
	mustWork()
	require.Nil(t, r.fullStatus().Upgrade)
	r.servesFor(2 * brief)

	// A machine that comes back with the old release ends, and harms nothing. With its disks gone, it restores the new formats.
	late := r.machine(0)[:3]
	r.balancer.without(late, func() {
		for _, m := range late {
			m.Stop()
			m.Binary = r.old
			m.Start()
			require.Error(t, m.AwaitEnd())
			require.Contains(t, m.Log(), release.ErrOutdated.Error())
			m.Binary = r.next
			if m.Dir != "" {
				harness.ReplaceDir(t, m.Dir, t.TempDir())
			}
			m.Start()
		}
		r.AwaitHealthy()
	})
	stop()
	endPages()
	r.requireNoDamage()
	requireNoFailure(t, r.end())

	oldBinary := cmp.Or(r.old, harness.Binary(t))
	said, err := exec.Command(oldBinary, "backup", "--store", r.store, "--to", filepath.Join(t.TempDir(), "backup")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), release.ErrTooNew.Error())
	r.requireNoDamage()
	r.catalogsAgree()
}

// Nothing tells a paused process of the finish, and it wakes with its connections open.
func TestAnOldProcessThatSleptThroughTheFinishEnds(t *testing.T) {
	inEachUpgrade(t, 103, sleepThroughTheFinish)
}

func sleepThroughTheFinish(t *testing.T, r *rolling) {
	sleepers := r.machine(2)[:3]
	for _, m := range r.Members() {
		if !slices.Contains(sleepers, m) {
			r.balancer.without([]*harness.Member{m}, func() {
				m.Stop()
				m.Binary = r.next
				m.Start()
				r.AwaitHealthy()
			})
		}
	}
	r.balancer.without(sleepers, func() {
		for _, m := range sleepers {
			m.Pause()
		}
		r.awaitWaiting(0)
		r.Await("the finish", func(ctx context.Context) error {
			_, err := r.admin.Do(ctx, http.MethodPost, "/api/v1/upgrade/finish", nil, nil)
			return err
		})
		for _, m := range sleepers {
			m.Resume()
		}
		_, err := sleepers[0].Admin.Search(t.Context(), contract.Search{Query: "a_word_in_no_file"})
		require.Error(t, err)
		for _, m := range sleepers {
			require.Error(t, m.AwaitEnd())
			require.Contains(t, m.Log(), release.ErrOutdated.Error())
			m.Binary = r.next
		}
		r.StartAll()
		r.AwaitHealthy()
	})
	r.requireNoDamage()
	r.end()
}

// A repair can't wait for the finish, so it is in the new format. The old release must not take that, or the folder, for a loss.
func TestAReplicaThatCannotGoBackGivesNothingUp(t *testing.T) {
	t.Parallel()
	shape, store := minimal(1, 1), t.TempDir()
	shape.Shards, shape.StoreFlags = 1, []string{"--store", store}
	shape.Flags[harness.Shard] = append(shape.Flags[harness.Shard], "--scrub-every", "1s")
	tr := &trial{T: t, Fleet: harness.NewFleet(t, shape)}
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	node := tr.Members(harness.Shard)[0]
	restart := func(binary string) {
		node.Stop()
		node.Binary = binary
		node.Start()
	}
	tr.push(spread("o/before", "word_before", 20))
	tr.finds("word_before", 20)
	tr.awaitLoggedCheckpoint()
	require.NotEmpty(t, manifestsIn(store))
	restart(harness.NextBinary(t))
	tr.push(spread("o/during", "word_during", 20))
	tr.finds("word_during", 20)
	lost := manifestsIn(store)
	for _, path := range lost {
		require.NoError(t, os.Remove(path))
	}
	tr.Await("the repair", func(context.Context) error {
		if found := len(manifestsIn(store)); found == 0 || tr.fullStatus().Repairing > 0 {
			return fmt.Errorf("the store has %d new checkpoints", found)
		}
		return nil
	})
	// While the log is whole, the old release rightly replays all of it.
	tr.awaitFloorPast(0)

	restart(thisRelease)
	// Those attempts are seconds apart, so they outlast the wait after which damage is given up.
	const attempts = 6
	tr.Await("the replica to keep waiting", func(context.Context) error {
		if made := strings.Count(node.Log(), "needs the release that it had before"); made < attempts {
			return fmt.Errorf("it has said so %d times", made)
		}
		return nil
	})
	require.Zero(t, tr.fullStatus().DamagedRepos)
	restart(harness.NextBinary(t))
	tr.finds("word_before OR word_during", 40)
}

// awaitLoggedCheckpoint waits until the log names a checkpoint of shard 0. Its objects reach the store before that, and count for nothing until then.
func (tr *trial) awaitLoggedCheckpoint() {
	tr.Helper()
	trust, err := rpc.LoadTrust(filepath.Join(tr.Dir(), "secret"))
	require.NoError(tr, err)
	pool := trust.NewPool()
	defer pool.Close()
	address, _ := tr.Members(harness.Catalog)[0].Addresses()
	client := catalogclient.New(pool, []string{address})
	tr.Await("a checkpoint of the shard", func(ctx context.Context) error {
		kept, err := client.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{})
		if err == nil && len(kept.List) == 0 {
			return errors.New("the log names none")
		}
		return err
	})
}

// manifestsIn returns the objects of a folder store that hold a shard's manifest.
func manifestsIn(store string) (paths []string) {
	for path := range harness.Files(store) {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("spur-shard ")) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestSpurUpFinishesItsOwnUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "2")
	harness.PushSearchable(t, c.Admin, spread("o/r", "word_before", 20))
	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Binary = harness.NextBinary(t)
	c.Start()
	harness.Eventually(t, "the finish", func(context.Context) error {
		status := harness.Run(t, c.AdminToken, "status", "--json", "--server", c.URL).Stdout
		var found api.Status
		if json.Unmarshal([]byte(status), &found) != nil || found.Format != release.Format+1 {
			return errors.New(status)
		}
		return nil
	})
	require.NoError(t, c.Stop(syscall.SIGTERM))
	old := harness.Run(t, "", "up", "--data", c.Dir, "--listen", harness.FreeAddress(t), "--restart-after", "100ms")
	require.Contains(t, old.Stderr, release.ErrOutdated.Error())
	c.Start()
	page, err := c.Admin.Search(t.Context(), contract.Search{Query: "word_before", TimeoutMS: longestTimeout})
	require.NoError(t, err)
	require.Len(t, page.Results, 20)
}
