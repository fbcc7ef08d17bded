//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/test/harness"
)

// operator runs `spur restart run` with a hook that only notes its host and returns, as one that asks for a reboot does.
// The test then restarts those hosts. Each process of a fleet has an address, and so a host, of its own.
type operator struct {
	*rolling
	shop    harness.Workshop
	command *harness.Spawned
	flags   []string
	// batches are those that the test has restarted.
	batches [][]string
}

func (r *rolling) beginRestart(flags ...string) *operator {
	o := &operator{rolling: r, shop: harness.NewWorkshop(r.T), flags: flags}
	o.shop.Env = []string{"SPUR_TOKEN=" + r.AdminToken, "SPUR_SERVER=" + r.balancer.URL}
	o.run()
	return o
}

func (o *operator) path(name string) string { return filepath.Join(o.shop.Dir, name) }

func (o *operator) run() {
	command := []string{"restart", "run", "--state", o.path("state"), "--at-once", "100", "--settle", "0"}
	hook := []string{"--", "sh", "-c", `echo "$1" >>"$0"`, o.path("hooked")}
	o.command = o.shop.Spawn("restart", slices.Concat(command, o.flags, hook)...)
}

var batchLine = regexp.MustCompile(`restarting \d+ hosts?, with \d+ more to go: (.+)\n`)

// nextBatch returns nil once the command has ended.
func (o *operator) nextBatch() (batch []string) {
	o.Await("the next batch", func(context.Context) error {
		said := o.command.Output()
		begun := batchLine.FindAllStringSubmatch(said, -1)
		if len(begun) == len(o.batches) && strings.Contains(said, "Every host") {
			return nil
		}
		if len(begun) == len(o.batches) {
			return errors.New(said)
		}
		require.Len(o, begun, len(o.batches)+1, "it went on before a batch was restarted:\n%s", said)
		batch = strings.Fields(begun[len(o.batches)][1])
		hooked, _ := os.ReadFile(o.path("hooked"))
		if got, want := len(strings.Fields(string(hooked))), len(slices.Concat(o.batches...))+len(batch); got != want {
			return fmt.Errorf("the hook has had %d hosts, and not %d", got, want)
		}
		return nil
	})
	return batch
}

// restartHosts stops all of a batch, and starts it again. It leaves the wait for health to the command.
func (o *operator) restartHosts(batch []string, binary string) {
	o.note("restarting %v", batch)
	members := slices.DeleteFunc(o.Members(), func(m *harness.Member) bool {
		host, _, _ := net.SplitHostPort(m.Advertised())
		return !slices.Contains(batch, host)
	})
	o.balancer.without(members, func() {
		for _, m := range slices.Backward(members) {
			m.Stop()
		}
		o.works()
		for _, m := range members {
			m.Binary = binary
			m.Start()
		}
		for _, m := range members {
			if m.Role == harness.Gateway {
				o.Await("a gateway to be ready", m.Admin.Ready)
			}
		}
	})
	o.batches = append(o.batches, batch)
}

// finish restarts each batch that the command names, and kills the command once on the way.
func (o *operator) finish(binary string) {
	wasKilled := false
	for batch := o.nextBatch(); batch != nil; batch = o.nextBatch() {
		kills := len(batch) > 1 && !wasKilled
		if kills {
			o.command.Crash()
		}
		o.restartHosts(batch, binary)
		if kills {
			wasKilled = true
			o.run()
		}
	}
	o.command.AwaitSuccess()
	o.Log(o.command.Output())
	require.Contains(o, o.command.Output(), "going on with the restart")
	require.Len(o, slices.Concat(o.batches...), len(o.Members()), "each host is restarted once")
	require.LessOrEqual(o, len(o.batches), len(o.Members())/2)
	require.NoFileExists(o, o.path("state"))
}

// sumInShardLogs adds up the values that shard processes have logged under a key.
func (r *rolling) sumInShardLogs(key string) (sum int) {
	for _, m := range r.Members(harness.Shard) {
		for _, found := range regexp.MustCompile(key+`\W+(\d+)`).FindAllStringSubmatch(m.Log(), -1) {
			value, _ := strconv.Atoi(found[1])
			sum += value
		}
	}
	r.Log(key, sum)
	return sum
}

func TestAnUpgradeAndARestartInBatchesFailNoRequest(t *testing.T) {
	shape := rollingShape()
	shape.Members[harness.Shard], shape.Zones = 9, 3
	shape.Shards = 18
	r := beginRollingIn(t, 104, releases{old: harness.LastBinary(t), next: thisRelease}, shape)
	turnPage, endPages := r.keepsPaging()
	stop := r.staysComplete()
	version := strings.TrimSpace(strings.TrimPrefix(harness.Run(t, "", "--version").Stdout, "spur version"))

	r.beginRestart("--to", version).finish(thisRelease)
	turnPage()
	r.awaitWaiting(0)
	require.Contains(t, r.spur("upgrade", "finish").Stdout, fmt.Sprint("has format ", harness.LastFormat+1))
	if release.ShardFormat > harness.LastFormat {
		require.Positive(t, r.sumInShardLogs("bytes_from_twin"))
	}
	r.beginRestart().finish(thisRelease)
	stop()
	endPages()
	r.requireNoDamage()
	requireNoFailure(t, r.end())
}
