//go:build stress

package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
)

// withABareMajority runs a test on three members with one down, and on five with two.
func withABareMajority(t *testing.T, test func(t *testing.T, c *cluster, running, down []*member)) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			c.write(5)
			running, down := c.members[size/2:], c.members[:size/2]
			for _, m := range down {
				m.Crash()
			}
			c.write(5)
			test(t, c, running, down)
			c.start(down...)
			c.await(c.members...)
			c.write(5)
			c.requireNothingLost()
		})
	}
}

// requireHeldBack starts a member, and requires that it waits for one that is down.
func (m *member) requireHeldBack(t *testing.T) {
	before := len(m.Output())
	m.spawn()
	var said string
	harness.Eventually(t, "its admission", func(context.Context) error {
		said = m.Output()[before:]
		if !strings.Contains(said, "every member must answer") && !strings.Contains(said, "admission=") {
			return errors.New("it is undecided")
		}
		return nil
	})
	require.NotContains(t, said, "admission=", "it votes")
}

func TestACleanRestartWaitsForTheMembersThatAreDown(t *testing.T) {
	withABareMajority(t, func(t *testing.T, _ *cluster, running, _ []*member) {
		running[0].Stop()
		running[0].requireHeldBack(t)
	})
}

func TestARollbackAfterACleanStopWaitsForTheMembersThatAreDown(t *testing.T) {
	withABareMajority(t, func(t *testing.T, c *cluster, running, _ []*member) {
		m := running[0]
		old := m.Backup(t)
		c.write(50)
		m.Stop()
		m.setDisk(old)
		m.requireHeldBack(t)
	})
}

// The copy is all that the member had when it stopped, and is rolled back to after a later run.
func TestACopyOfAStoppedMemberWaitsForTheOnlyCurrentDisk(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	m, lagging, current, old := c.members[0], c.members[1], c.members[2], t.TempDir()
	c.write(5)
	m.Stop()
	require.NoError(t, os.CopyFS(old, os.DirFS(m.dir)))
	lagging.Pause(t)
	m.spawn("--unchecked")
	m.awaitOutput("starting unchecked")
	c.await(m)
	c.log = log.NewEtcd(c.pool, []string{m.addr})
	c.write(50)
	m.Crash()
	current.Crash()
	lagging.Resume(t)
	m.setDisk(old)
	m.requireHeldBack(t)
	c.start(current)
	c.await(c.members...)
	c.requireNothingLost()
}

func TestOneOfFiveRejoinsWithAnyDiskWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.write(5)
	down, rolledBack, emptied := c.members[0], c.members[1], c.members[2]
	old := rolledBack.Backup(t)
	down.Pause(t)
	c.write(50)
	for m, disk := range map[*member]string{rolledBack: old, emptied: t.TempDir()} {
		m.Crash()
		m.setDisk(disk)
		c.write(5)
		c.start(m)
	}
	for _, end := range []func(*member){(*member).Stop, (*member).Crash} {
		end(c.members[4])
		c.write(5)
		c.start(c.members[4])
	}
	c.members[3].Crash()
	c.write(5) // Only if all three vote again.
	down.Resume(t)
	c.start(c.members[3])
	c.requireNothingLost()
}

// Fifty writes are on three disks, of which two are then rolled back. Stock members would elect a leader without the third.
func TestFourOfFiveElectNobodyWithoutTheOnlyCurrentDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.write(5)
	old := []string{c.members[0].Backup(t), c.members[1].Backup(t)}
	c.members[2].Crash()
	c.members[3].Crash()
	c.write(50)
	c.crashAll()
	for i, m := range c.members[:4] {
		if i < len(old) {
			m.setDisk(old[i])
		}
		m.spawn()
	}
	for _, m := range c.members[:4] {
		m.awaitOutput("every member must answer")
	}
	c.start(c.members[4])
	c.await(c.members...)
	c.requireNothingLost()
}

// Each round stops or crashes some members under writes, and takes back the disks of a minority.
func TestRandomStopsAndRollbacksLoseNothing(t *testing.T) {
	for seed, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " members, seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			pause := func() { time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) }
			c := startCluster(t, size)
			stop := c.keepWriting()
			for range 6 {
				var down []*member
				for _, i := range random.Perm(size)[:1+random.IntN(size)] {
					down = append(down, c.members[i])
				}
				disks := map[*member]string{}
				for _, m := range down[:min(len(down), random.IntN(size/2+1))] {
					disks[m] = m.Backup(t)
				}
				for _, m := range down {
					pause()
					[]func(){m.Stop, m.Crash}[random.IntN(2)]()
				}
				for m, disk := range disks {
					m.setDisk(disk)
				}
				for _, m := range slices.Backward(down) {
					pause()
					m.spawn()
				}
				c.await(c.members...)
			}
			stop()
			c.requireNothingLost()
		})
	}
}
