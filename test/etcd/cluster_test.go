//go:build stress

// Package etcd_test runs three or five `spur etcd` processes, and takes their disks away.
package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
)

type cluster struct {
	t        testing.TB
	workshop harness.Workshop
	pool     *rpc.Pool
	log      *log.Etcd
	members  []*member
	// acknowledged is every entry whose Append succeeded. A writer owns these while it runs.
	acknowledged []log.Position
	longestWrite time.Duration
}

type member struct {
	*harness.Spawned
	cluster         *cluster
	name, dir, addr string
	args            []string
}

// newTrio returns three members that have yet to be started.
func newTrio(t testing.TB) *cluster { return newCluster(t, 3) }

func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{t: t, workshop: harness.NewWorkshop(t)}
	secretFile := filepath.Join(c.workshop.Dir, "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(rpc.NewSecret()), 0o600))
	trust, err := rpc.LoadTrust(secretFile)
	require.NoError(t, err)
	c.pool = trust.NewPool()
	t.Cleanup(c.pool.Close)
	names := strings.Split("abcde"[:size], "")
	var peers, addrs []string
	for _, name := range names {
		peers = append(peers, fmt.Sprintf("%s=%s", name, harness.FreeAddress(t)))
	}
	for _, name := range names {
		m := &member{cluster: c, name: name, dir: filepath.Join(c.workshop.Dir, name), addr: harness.FreeAddress(t)}
		m.args = []string{"etcd", "--name", name, "--data", m.dir, "--listen", m.addr, "--members", strings.Join(peers, ","), "--secret-file", secretFile}
		c.members, addrs = append(c.members, m), append(addrs, m.addr)
	}
	c.log = log.NewEtcd(c.pool, addrs)
	return c
}

func startTrio(t testing.TB) *cluster { return startCluster(t, 3) }

func startCluster(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	c.start(c.members...)
	return c
}

// start starts members and waits until they serve.
func (c *cluster) start(members ...*member) {
	for _, m := range members {
		m.spawn()
	}
	c.await(members...)
}

func (c *cluster) await(members ...*member) {
	for _, m := range members {
		harness.Eventually(c.t, m.name+" to serve", func(ctx context.Context) error {
			require.True(c.t, m.Alive(), "%s has ended", m.name)
			_, err := pb.NewKVClient(c.pool.Conn(m.addr)).Range(ctx, &pb.RangeRequest{Key: []byte("x")})
			return err
		})
	}
}

func (c *cluster) crashAll() {
	for _, m := range c.members {
		m.Crash()
	}
}

func (c *cluster) leader() (leader *member) {
	harness.Eventually(c.t, "a leader", func(ctx context.Context) error {
		for _, leader = range c.members {
			status, err := pb.NewMaintenanceClient(c.pool.Conn(leader.addr)).Status(ctx, &pb.StatusRequest{})
			if err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return errors.New("none leads")
	})
	return leader
}

func (m *member) spawn(extra ...string) {
	m.Spawned = m.cluster.workshop.Spawn(m.name, append(m.args, extra...)...)
	m.Dir = m.dir
}

func (m *member) setDisk(from string) { harness.ReplaceDir(m.cluster.t, m.dir, from) }

func (m *member) awaitOutput(text string) {
	harness.Eventually(m.cluster.t, m.name+" to say "+text, func(context.Context) error {
		if !strings.Contains(m.Output(), text) {
			return errors.New("it hasn't")
		}
		return nil
	})
}

func (c *cluster) appendOne(ctx context.Context) error {
	head, err := c.log.Head(ctx)
	if err != nil {
		return err
	}
	entry, err := c.log.Append(ctx, head, []byte(time.Now().String()), nil)
	if err == nil {
		c.acknowledged = append(c.acknowledged, entry.Position)
	}
	return err
}

func (c *cluster) write(n int) {
	for range n {
		harness.Eventually(c.t, "a write", c.appendOne)
	}
}

// keepWriting appends in the background until stop is called.
func (c *cluster) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			_ = c.appendOne(ctx) // A failure acknowledges nothing.
			c.longestWrite = max(c.longestWrite, time.Since(began))
		}
	})
	return func() { cancel(); writer.Wait() }
}

// lost counts the acknowledged entries that a member's log lacks.
func (c *cluster) lost(m *member) (lost int) {
	source := log.NewEtcd(c.pool, []string{m.addr})
	var head log.Position
	harness.Eventually(c.t, "the head", func(ctx context.Context) (err error) {
		head, err = source.Head(ctx)
		return err
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), harness.Patience)
	defer cancel()
	held, done := map[log.Position]bool{}, errors.New("done")
	require.ErrorIs(c.t, source.Follow(ctx, log.Position{}, func(entry log.Entry) error {
		held[entry.Position] = true
		if entry.Position == head {
			return done
		}
		return nil
	}), done)
	for _, position := range c.acknowledged {
		if !held[position] {
			lost++
		}
	}
	return lost
}

func (c *cluster) requireNothingLost() {
	require.NotEmpty(c.t, c.acknowledged)
	for _, m := range c.members {
		require.Zero(c.t, c.lost(m), "acknowledged entries that %s lacks, of %d", m.name, len(c.acknowledged))
	}
}
