//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func TestTheObjectStoreIsDown(t *testing.T) {
	tr := begin(t, 30, minimal(2, 2))
	stop := tr.staysComplete()
	for _, outage := range []struct {
		name  string
		start func()
	}{
		{"fails", func() { tr.Store.Down.Store(true) }},
		{"is full", func() { tr.Store.Full.Store(true) }},
		{"is silent", func() { tr.Isolate(harness.StoreName) }},
	} {
		tr.note("the store %s", outage.name)
		outage.start()
		word, done := tr.newWord(), time.After(snapshotAge)
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		_, err := tr.admin.Push(ctx, spread("refused/"+word, word, 5))
		cancel()
		refusal, ok := errors.AsType[*contract.Refusal](err)
		require.True(t, ok, "a push gives %v", err)
		require.Equal(t, "unavailable", refusal.Code)
		require.Contains(t, refusal.Message+refusal.Hint, "store")
		require.NotEmpty(t, refusal.RetryAfter)
		// Taking away access must not have to wait for the store.
		require.NoError(t, tr.admin.PutRepo(t.Context(), "closed/"+word, contract.Settings{}))
		<-done
		tr.Store.Down.Store(false)
		tr.Store.Full.Store(false)
		tr.Heal()
		tr.servesFor(0)
	}
	stop()
	tr.end()
}

func (tr *trial) machine(m *harness.Member) contract.Machine {
	machines := tr.status().Machines
	if i := slices.IndexFunc(machines, func(machine contract.Machine) bool { return machine.Name == m.Name }); i >= 0 {
		return machines[i]
	}
	return contract.Machine{}
}

func TestEveryReplicaOfSomeShardsIsDown(t *testing.T) {
	tr := begin(t, 31, minimal(3, 1))
	m := tr.Members(harness.Shard)[0]
	lost := tr.machine(m).Shards
	require.Positive(t, lost)
	for _, f := range []fault{kill, pause} {
		tr.note("%s %s", f.name, m.Name)
		undo := f.inject(tr, m)
		stop := tr.meanwhile(func(ctx context.Context) error {
			page, err := tr.search(ctx, "anything")
			if err == nil && (page.Shards.Missing != lost || !page.Has(contract.ReasonMissing)) {
				err = fmt.Errorf("%d shards are down, and a search says %+v", lost, page.Coverage)
			}
			return err
		})
		word := tr.newWord()
		push := spread("meanwhile/"+word, word, 300)
		push.Wait = true
		acks := make(chan *contract.Ack, 1)
		go func() {
			ack, err := tr.admin.Push(t.Context(), push)
			assert.NoError(t, err)
			acks <- ack
		}()
		harness.AwaitIndexed(t, tr.admin, push)
		page, err := tr.search(t.Context(), word)
		require.NoError(t, err)
		require.NotEmpty(t, page.Results)
		require.Less(t, len(page.Results), 300)
		export, err := tr.admin.Export(t.Context(), word)
		require.NoError(t, err)
		require.Equal(t, lost, export.Closing.Shards.Missing)
		require.Len(t, export.Files, len(page.Results))
		// A silent process must not hold an answer far past its timeout.
		hurried, cancel := context.WithTimeout(t.Context(), longestTimeout*time.Millisecond/2)
		require.NoError(t, errorOf(tr.admin.Search(hurried, contract.Search{Query: word, TimeoutMS: 200})))
		cancel()
		require.NotZero(t, harness.Run(t, tr.AdminToken, "verify", "--server", tr.admin.URL).ExitCode, "verify can't vouch for missing shards")
		time.Sleep(snapshotAge)
		stop()
		select {
		case ack := <-acks:
			require.False(t, ack.Searchable, "some of its shards don't have it")
			undo()
		default:
			undo()
			<-acks // It is false only if the minute ran out meanwhile.
		}
		tr.finds(word, 300)
	}
	tr.end()
}

func TestPushesLandWithNoShardUp(t *testing.T) {
	tr := begin(t, 32, minimal(2, 1))
	for _, m := range tr.Members(harness.Shard) {
		m.Kill()
	}
	tr.push(spread("meanwhile/r", "unseen", 100))
	time.Sleep(long)
	tr.StartAll()
	tr.finds("unseen", 100)
	tr.end()
}

// The late process follows the log and answers searches, but its gateway can't fetch what it must index.
func TestASoleReplicaIndexesLate(t *testing.T) {
	shape := minimal(3, 1)
	shape.Members[harness.Feeder] = 1
	tr := begin(t, 33, shape)
	tr.push(spread("wide/r", "before", 200))
	tr.finds("before", 200)
	undo := tr.starve(tr.Members(harness.Shard)[0])

	// A repository with one file touches one shard, so a third of these are late: more than a report lists.
	const small = 450
	var pushes errgroup.Group
	pushes.SetLimit(16)
	for i := range small {
		pushes.Go(func() error {
			return errorOf(tr.admin.Push(t.Context(), spread(fmt.Sprint("small/r", i), fmt.Sprint("tiny", i), 1)))
		})
	}
	require.NoError(t, pushes.Wait())
	late, began := spread("wide/r", "after", 200), time.Now()
	late.Wait = true
	ack, err := tr.admin.Push(t.Context(), late)
	require.NoError(t, err)
	require.False(t, ack.Searchable)
	require.Greater(t, time.Since(began), 59*time.Second)

	page, err := tr.search(t.Context(), "(before OR after) repo:wide/r")
	require.NoError(t, err)
	require.False(t, page.Partial, "%+v", page.Coverage)
	require.Len(t, page.Results, 200)
	require.Equal(t, map[string]string{"wide/r": "before"}, page.Commits)
	require.Len(t, page.Lag.Behind, 1)
	require.Greater(t, page.Lag.Behind[0].Seconds, 10.0)

	page, err = tr.search(t.Context(), "org:small OR (org:wide tiny)")
	require.NoError(t, err)
	require.False(t, page.Partial, "%+v", page.Coverage)
	require.NotEmpty(t, page.Results)
	require.Equal(t, small+1, len(page.Results)+page.Lag.Repos, "each repository is fresh or counted")
	require.Len(t, page.Lag.Behind, 100)
	require.NotContains(t, fmt.Sprint(page.Lag.Behind), "wide/r", "it isn't among the 100 furthest behind")
	undo()
	tr.finds("after", 200)
	require.Positive(t, tr.end().Checked["lag report"])
}

// starve leaves some shard processes the log and their searches, but nothing to index. They can call only the
// fleet's Feeder, which is kept from both sources of new content. All others can call only the gateways.
func (tr *trial) starve(starved ...*harness.Member) (undo func()) {
	feeder := tr.Members(harness.Feeder)[0]
	gateways := tr.Members(harness.Gateway)
	for _, m := range tr.Members(harness.Shard) {
		if !slices.Contains(starved, m) {
			tr.BlockCalls(m.Name, feeder.Name)
			continue
		}
		for _, gateway := range gateways {
			tr.BlockCalls(m.Name, gateway.Name)
		}
	}
	// A process may be taken for down while it moves, and pushes are then published without it.
	// It must get those while there is still content, or it would be missing and not late.
	tr.servesFor(0) // All have moved, since their reports on this push can go no other way.
	tr.AwaitHealthy()
	tr.servesFor(0)

	tr.BlockCalls(feeder.Name, harness.StoreName)
	for _, gateway := range gateways {
		tr.BlockCalls(feeder.Name, gateway.Name)
	}
	for _, m := range starved {
		tr.BlockCalls(m.Name, harness.StoreName) // A replica turns to the store once its feeder has failed it often.
	}
	return tr.Heal
}

func TestALostMachineIsReplacedWithNoOperator(t *testing.T) {
	tr := begin(t, 34, rebuilding(minimal(4, 2)))
	stop := tr.staysComplete()
	for _, m := range tr.Members(harness.Shard)[:2] {
		tr.note("destroy %s", m.Name)
		m.Kill()
		require.NoError(t, os.RemoveAll(m.Dir))
		tr.servesFor(0)
		tr.AwaitHealthy()
	}
	// Each of the two that are left must hold every shard.
	tr.survives(kill, tr.Members(harness.Shard)[2], 0)
	stop()
	require.Less(t, tr.end().LongestWait.Seconds, 10.0)
}

func TestMachinesAreAddedAndDrained(t *testing.T) {
	tr := begin(t, 35, minimal(2, 1))
	stop := tr.staysComplete()
	holds := func(m *harness.Member, least, most int) {
		tr.Await(m.Name+" to hold its share", func(context.Context) error {
			if machine := tr.machine(m); machine.Serving < least || machine.Shards > most {
				return fmt.Errorf("it is %+v", machine)
			}
			return nil
		})
	}
	added := tr.Add(harness.Shard)
	added.Start()
	holds(added, tr.shards/4, tr.shards/2)
	for _, m := range tr.Members(harness.Shard)[:2] {
		tr.note("drain %s", m.Name)
		_, err := tr.admin.JSON(t.Context(), http.MethodPost, "/api/v1/machines/"+m.Name+"/drain", map[string]bool{"draining": true})
		require.NoError(t, err)
		holds(m, 0, 0)
		tr.servesFor(brief)
		m.Kill()
	}
	tr.servesFor(brief)
	stop()
	tr.end()
}

func TestOnARealS3Server(t *testing.T) {
	endpoints := os.Getenv("SPUR_TEST_S3_ENDPOINTS")
	if endpoints == "" {
		tier.Lacks(t, "an S3 server, which .ci/with-garage starts")
	}
	shape := minimal(2, 2)
	server := harness.NewS3(t)
	shape.StoreFlags, shape.Env = []string{"--store", server.NewBucket(), "--s3-endpoints", endpoints}, server.Env
	tr := begin(t, 36, shape)
	tr.servesFor(long)
	tr.KillAll()
	for _, m := range tr.Members(harness.Catalog, harness.Shard) {
		require.NoError(t, os.RemoveAll(m.Dir))
	}
	tr.StartAll()
	tr.servesFor(0)
	tr.end()
}
