//go:build linux && stress

package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

var slow = fault{"slow", func(tr *trial, m *harness.Member) func() {
	tr.Delay(m.Name, 400*time.Millisecond)
	return tr.Heal
}}

// bulky is a push that takes its shards some time to index.
func bulky(word string) contract.Push {
	push := spread("bulky/r", word, 4000)
	for i := range push.Files {
		for range 40 {
			push.Files[i].Content += rand.Text() + "\n"
		}
	}
	return push
}

// neverMissing requires that no answer of a gateway lacks a shard, until stop is called. The gateway may refuse, or be silent.
func (tr *trial) neverMissing(gateway *harness.Member) (stop func()) {
	asked := 0
	return tr.meanwhile(func(ctx context.Context) error {
		asked++
		query := []string{"steady", "/ste+ady/", fmt.Sprint("in_no_file_", asked)}[asked%3]
		page, err := gateway.Admin.Search(ctx, contract.Search{Query: query, TimeoutMS: longestTimeout})
		if err == nil && page.Shards.Missing > 0 {
			return fmt.Errorf("%s answers %s with %+v", gateway.Name, query, page.Coverage)
		}
		return nil
	})
}

// The gateway that has the fault is asked too. There are enough shards for searches to begin on a sample.
func TestNoSingleFaultDuringAPushMakesAShardMissing(t *testing.T) {
	t.Parallel()
	const outlastsTheLeadersPatience = 4500 * time.Millisecond
	for name, pick := range map[string]func(*trial) *harness.Member{
		"etcd leader":    func(tr *trial) *harness.Member { return tr.Leader(harness.Etcd) },
		"catalog leader": func(tr *trial) *harness.Member { return tr.Leader(harness.Catalog) },
		"gateway":        first(harness.Gateway),
		"shard":          first(harness.Shard),
	} {
		t.Run(name, func(t *testing.T) {
			shape := redundant()
			shape.Shards, shape.Members[harness.Shard] = 66, 4
			shape.Flags[harness.Shard] = nil // So many shards would be busy with checkpoints.
			shape.Flags[harness.Catalog] = nil
			tr := begin(t, 80, shape)
			tr.push(spread("steady/r", "steady", 200))
			tr.finds("steady", 200)
			for _, gateway := range tr.Members(harness.Gateway) {
				defer tr.neverMissing(gateway)()
			}
			for _, f := range append([]fault{slow}, faults...) {
				m := pick(tr)
				tr.push(bulky(tr.newWord()))
				tr.survives(f, m, outlastsTheLeadersPatience)
			}
			tr.judge()
		})
	}
}
