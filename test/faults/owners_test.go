//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// answers is what one gateway says to a fixed list of requests.
type answers struct {
	pages  []*contract.Page
	counts []*contract.Count
	// broadStatus is the status of a search that is too broad.
	broadStatus int
}

func (tr *trial) answers() (a answers) {
	ctx := tr.Context()
	for _, query := range []string{"everywhere", "seldom", "nowhere", `/\/\/ \d*7$/`} {
		search := contract.Search{Query: query, Limit: 70, TimeoutMS: longestTimeout}
		for {
			page, err := tr.admin.Search(ctx, search)
			require.NoError(tr, err)
			search.Cursor = page.Cursor
			page.Cursor, page.Snapshot = "", "" // They name the epoch, which moves.
			a.pages = append(a.pages, page)
			if search.Cursor == "" {
				break
			}
		}
		count, err := tr.admin.CountBy(ctx, "repo", query)
		require.NoError(tr, err)
		count.Snapshot = ""
		a.counts = append(a.counts, count)
	}
	_, err := tr.admin.Search(ctx, contract.Search{Query: `/a[ab]{200}[^ab\n]/`})
	a.broadStatus = contract.StatusOf(err)
	return a
}

// coinTosses is a push of random text, on which a regex can need a new state for each byte.
func coinTosses(repo string) contract.Push {
	push, random := contract.Push{Repo: repo, Commit: "tosses", Full: true, Wait: true}, rand.New(rand.NewPCG(1, 2))
	for i := range 1000 {
		var text strings.Builder
		for range 16 {
			for range 900 {
				text.WriteByte("ab"[random.IntN(2)])
			}
			text.WriteByte('\n')
		}
		push.Files = append(push.Files, contract.File{Path: fmt.Sprintf("%d.txt", i), Content: text.String()})
	}
	return push
}

// awaitParts waits until a gateway sends the parts of its searches to their owner.
func (tr *trial) awaitParts(gateway *harness.Member) {
	const sent = `spur_fanout_parts_total{way="sent"}`
	tr.Await("a part to go to its owner", func(ctx context.Context) error {
		before, err := gateway.Metric(ctx, sent)
		_, failure := tr.search(ctx, "nowhere")
		after, _ := gateway.Metric(ctx, sent)
		bypassed, _ := gateway.Metric(ctx, "spur_fanout_bypassed_gateways")
		if after == before || bypassed > 0 {
			return errors.Join(errors.New("it was asked directly"), err, failure)
		}
		return err
	})
}

func TestOwnersOfRangesChangeNoAnswer(t *testing.T) {
	t.Parallel()
	shape := minimal(50, 1) // That is enough for two ranges.
	shape.Shards = 100
	shape.Flags[harness.Catalog] = nil
	shape.Flags[harness.Shard] = []string{"--cores", "0.02"} // So little text makes a search too broad.
	tr := &trial{T: t, Fleet: harness.NewFleet(t, shape)}
	searcher := tr.Members(harness.Gateway)[0]
	tr.admin = searcher.Admin
	tr.push(coinTosses("acme/tosses"))
	tr.push(spread("acme/common", "everywhere", 300))
	tr.push(spread("acme/rare", "seldom", 9))
	tr.finds("everywhere", 300)
	tr.finds("seldom", 9)

	// One of these is in each range.
	nodes := tr.Members(harness.Shard)
	lost := []*harness.Member{nodes[0], nodes[8]}
	withLostShards := func() answers {
		for _, m := range lost {
			m.Kill()
			defer m.Start()
		}
		return tr.answers()
	}
	whole, partial := tr.answers(), withLostShards()
	require.Equal(t, http.StatusUnprocessableEntity, whole.broadStatus)
	require.Equal(t, []int{0, 4}, []int{whole.pages[0].Shards.Missing, partial.pages[0].Shards.Missing})

	owner := tr.Add(harness.Gateway)
	owner.Start()
	tr.AwaitHealthy()
	tr.awaitParts(searcher)
	require.Equal(t, whole, tr.answers())
	tr.awaitParts(searcher)
	require.Equal(t, partial, withLostShards())
	tr.AwaitHealthy()

	// These spare the owner's feeding, since a process with no twin is missing while it changes feeder.
	for name, inject := range map[string]func(){
		"deaf to the searcher": func() { tr.Cut(searcher.Name, owner.Name) },
		"mute to the searcher": func() { tr.Cut(owner.Name, searcher.Name) },
		"slow":                 func() { tr.Delay(owner.Name, 60*time.Millisecond) },
		"cut off from the shards": func() {
			for _, m := range nodes {
				tr.BlockCalls(owner.Name, m.Name)
			}
		},
	} {
		tr.awaitParts(searcher)
		inject()
		require.Equal(t, whole, tr.answers(), "with the owner %s", name)
		tr.Heal()
	}
}

func TestAnOwnerIsKilledPausedCutOffAndSlow(t *testing.T) {
	shape := paired(51) // An odd number staggers the twins, which gives as many routes as processes.
	shape.Members[harness.Gateway] = 2
	tr := begin(t, 74, shape)
	owner, searcher := tr.Members(harness.Gateway)[0], tr.Members(harness.Gateway)[1]
	slow := fault{"slow", func(tr *trial, m *harness.Member) func() {
		tr.Delay(m.Name, brief/10)
		return tr.Heal
	}}
	stop := tr.staysComplete()
	for _, f := range append([]fault{slow}, faults...) {
		tr.awaitEvenFeeding()
		tr.awaitParts(searcher)
		tr.survives(f, owner, brief)
	}
	stop()
	tr.end()
}
