//go:build stress

package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// The store and every machine are lost while pushes land, and a new cluster starts on the backup that followed the old one.
//
// The checker's record has no way to say that a write is lost, so its writes are held shortly before the loss, and it requires all of them.
// Its searches go on throughout. Other pushes go on until the last moment, and are judged by the time that the recovery names.
func TestTheLossOfTheStoreAndEveryMachine(t *testing.T) {
	t.Parallel()
	c := beginCampaign(t, 1)
	archived(t, c.store)
	shop := harness.NewWorkshop(t)
	assistant := shop.Spawn("assistant", "backup", "--store", c.store, "--to", c.backup, "--assist")
	follower := shop.Spawn("follower", "backup", "--store", c.store, "--to", c.backup, "--follow", "--work-dir", t.TempDir())
	t.Cleanup(func() { t.Log(follower.Output(), assistant.Output()) })
	pushes := startPushers(c.admin, 4)
	defer pushes.stop()

	setReaders := func(readers ...string) {
		require.NoError(t, c.admin.PutRepo(t.Context(), "o/closed", contract.Settings{Readers: readers}))
	}
	setReaders("user:ada", "user:bob")
	push(t, c.admin, "o/closed", "closed")
	ada := as(t, c.admin, "ada")
	setReaders("user:ada")
	c.awaitFollowed(time.Now())
	awaitCollected(t, c.anyBundleOf(c.backup))
	c.awaitPushes()
	require.Regexp(t, `backup +following`, harness.Run(t, c.AdminToken, "status", "--server", c.admin.URL).Stdout)
	require.Contains(t, fail(t, "recover", "--data", t.TempDir(), "--store", c.backup), "stop that first")
	require.Contains(t, fail(t, "recover", "--data", t.TempDir(), "--from", c.backup), "This is a backup", "a copy may be made while it follows")

	var said string
	var lostAt time.Time
	c.recovering(func() {
		c.awaitFollowed(time.Now())
		follower.Crash()
		assistant.Crash()
		lostAt = time.Now()
		// The backup lacks these, and so must either announce them or make up for them.
		setReaders()
		_, err := c.admin.JSON(t.Context(), http.MethodDelete, "/api/v1/tokens", map[string]string{"user": "ada"})
		require.NoError(t, err)
		c.pushSecret()
		c.KillAll()
		pushes.stop()
		require.NoError(t, os.RemoveAll(c.store))
		c.emptyDisks(c.Members(harness.Catalog, harness.Shard)...)

		before := glob(t, c.backup, "*", "*")
		said = fail(t, "recover", "--data", t.TempDir(), "--store", c.backup)
		require.Equal(t, before, glob(t, c.backup, "*", "*"))
		c.recoverInTheBackup()
		for _, added := range without(glob(t, c.backup, "??", "*"), before) {
			require.Contains(t, added, ".part1.", "nothing but the catalog is stored before the start")
		}
	})
	c.AwaitHealthy()

	require.Contains(t, said, "THE BACKUP BECOMES THE CLUSTER'S STORE")
	require.Contains(t, said, "A reader who was removed")
	require.NotContains(t, said, "ISN'T WHOLE")
	keptUntil := timeNamedIn(t, said)
	require.False(t, keptUntil.After(lostAt), "the lost revocations are among what it announces")
	t.Logf("the backup was %v behind", lostAt.Sub(keptUntil).Round(time.Second))
	pushes.requireKept(t, keptUntil)

	_, err := ada.Search(t.Context(), contract.Search{Query: "needle"})
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), err)
	requireFinds(t, as(t, c.admin, "bob"), "/^needle closed/")
	c.awaitPushes()
	report := c.finishLoad(harness.Patience)
	t.Log(report)
	require.Empty(t, report.Broken)
	require.Positive(t, report.Checked["location"])
	verify(t, c.admin)
}

// recoverInTheBackup makes that the cluster's store.
func (c *campaign) recoverInTheBackup() {
	c.store = c.backup
	for _, role := range []string{harness.Catalog, harness.Gateway, harness.Shard} {
		c.flags[role] = slices.Concat(c.flags[role], []string{"--store", c.store})
	}
	c.recover("--accept-loss")
}

// timeNamedIn returns the time up to which a recovery says that it keeps every write.
func timeNamedIn(t *testing.T, said string) time.Time {
	named := regexp.MustCompile(`answered after (.*) is lost`).FindStringSubmatch(said)
	require.Len(t, named, 2, said)
	keptUntil, err := time.Parse(time.DateTime+" MST", named[1])
	require.NoError(t, err)
	return keptUntil
}

func backupStatus(ctx context.Context, admin *contract.Client) (status api.Status, _ error) {
	body, err := admin.Do(ctx, http.MethodGet, "/api/v1/status", nil, nil)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err == nil && status.BackupFollower == nil {
		err = errors.New("no backup follows the cluster")
	}
	return status, err
}

// awaitFollowed believes the status that the backup has every write up to a moment.
func (c *campaign) awaitFollowed(until time.Time) {
	c.Await("the backup to catch up", func(ctx context.Context) error {
		status, err := backupStatus(ctx, c.admin)
		if err == nil && !status.LastBackup.After(until) {
			err = fmt.Errorf("it is %d s behind", status.BackupFollower.LagSeconds)
		}
		return err
	})
}

func (c *campaign) anyBundleOf(store string) string {
	bundles := glob(c.T, store, "??", "*.bundle.*")
	require.NotEmpty(c, bundles)
	return bundles[0]
}

// pushers each rewrite a repository of their own, one push after another.
type pushers struct {
	admin *contract.Client
	// answered has, for each pusher, when each of its commits was answered. It may be read after stop.
	answered [][]time.Time
	stop     func()
}

func startPushers(admin *contract.Client, n int) *pushers {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	p := &pushers{admin: admin, answered: make([][]time.Time, n), stop: func() { cancel(); running.Wait() }}
	for i := range n {
		running.Go(func() {
			for ctx.Err() == nil {
				if _, err := admin.Push(ctx, commitOf(fmt.Sprint("busy/r", i), fmt.Sprint("step", len(p.answered[i])))); err == nil {
					p.answered[i] = append(p.answered[i], time.Now())
				}
			}
		})
	}
	return p
}

// requireKept requires that each repository is whole at one commit, which is no earlier than any that was answered by a moment.
func (p *pushers) requireKept(t *testing.T, until time.Time) {
	var want []string
	for i, answered := range p.answered {
		repo, err := p.admin.Repo(t.Context(), fmt.Sprint("busy/r", i), "")
		require.NoError(t, err)
		var step int
		_, err = fmt.Sscanf(repo.Acknowledged, "step%d", &step)
		require.NoError(t, err)
		due, _ := slices.BinarySearchFunc(answered, until, time.Time.Compare)
		require.Positive(t, due)
		require.GreaterOrEqual(t, step, due-1)
		want = append(want, strings.Join([]string{repo.Name, repo.Acknowledged}, "@"))
	}
	requireFinds(t, p.admin, "/^needle step/", want...)
}
