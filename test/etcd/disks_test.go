//go:build stress

package etcd_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
)

func TestFirstStartWaitsForAllThree(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.members[2].spawn()
	c.members[1].spawn()
	c.members[1].awaitOutput("every member must answer")
	c.start(c.members[0])
	c.await(c.members...)
	c.write(5)
	c.requireNothingLost()
	for _, m := range c.members {
		m.Stop()
	}
}

// rollBackBehindALostMember leaves 50 acknowledged writes on one member alone:
// the second was down when they were made, and the third is then rolled back.
func rollBackBehindALostMember(t *testing.T) (c *cluster, current, lagging, rolledBack *member) {
	c = startTrio(t)
	// Ties go to the first name, so the last is the hardest place for the good disk.
	lagging, rolledBack, current = c.members[0], c.members[1], c.members[2]
	c.write(5)
	c.requireNothingLost()
	old := rolledBack.Backup(t)
	lagging.Crash()
	c.write(50)
	c.crashAll()
	rolledBack.setDisk(old)
	return c, current, lagging, rolledBack
}

func TestAnOldDiskAndALaggingOneElectNobody(t *testing.T) {
	t.Parallel()
	c, current, lagging, rolledBack := rollBackBehindALostMember(t)
	lagging.spawn()
	rolledBack.spawn()
	_, err := c.log.Head(t.Context())
	require.Error(t, err)
	rolledBack.awaitOutput("held back from voting")

	c.start(current)
	c.await(lagging, rolledBack)
	c.write(5)
	c.requireNothingLost()
}

// This is what a stock etcd does, and shows that the test above can fail.
func TestUncheckedTheyLoseFiftyOfFiftyAndReadersStop(t *testing.T) {
	t.Parallel()
	c, _, lagging, rolledBack := rollBackBehindALostMember(t)
	lagging.spawn("--unchecked")
	rolledBack.spawn("--unchecked")
	c.await(lagging, rolledBack)
	require.Equal(t, 50, c.lost(lagging))

	lastRead := c.acknowledged[len(c.acknowledged)-1]
	require.ErrorIs(t, c.log.Follow(t.Context(), lastRead, nil), log.ErrForked)
	c.write(60)
	require.ErrorIs(t, c.log.Follow(t.Context(), lastRead, nil), log.ErrForked)
}

func TestAnOldDiskWaitsWhileAnotherMemberIsDown(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	running, rolledBack, down := c.members[0], c.members[1], c.members[2]
	c.write(5)
	old := rolledBack.Backup(t)
	c.write(50)
	down.Crash()
	rolledBack.Crash()
	rolledBack.setDisk(old)
	rolledBack.spawn()
	rolledBack.awaitOutput("held back from voting")

	c.start(down)
	c.await(running, rolledBack)
	c.requireNothingLost()
}

func TestAMemberRejoinsWhateverItsDiskLost(t *testing.T) {
	overwrite := func(pattern string) func(*testing.T, *member, string) {
		return func(t *testing.T, m *member, _ string) {
			files, err := filepath.Glob(filepath.Join(m.dir, pattern))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(files[0], bytes.Repeat([]byte("damage!!"), 4096), 0o600))
		}
	}
	for name, spoil := range map[string]func(t *testing.T, m *member, old string){
		"old":         func(_ *testing.T, m *member, old string) { m.setDisk(old) },
		"empty":       func(t *testing.T, m *member, _ string) { m.setDisk(t.TempDir()) },
		"damaged log": overwrite("member/wal/*.wal"),
		"damaged database": func(t *testing.T, m *member, old string) {
			overwrite("member/snap/db")(t, m, old)
			require.NotZero(t, harness.Run(t, "", m.args...).ExitCode, "the first start finds the damage")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTrio(t)
			c.write(5)
			old := c.members[0].Backup(t)
			c.write(2100) // Past the entries that a leader keeps, so it must send a snapshot.
			c.members[0].Crash()
			spoil(t, c.members[0], old)
			stop := c.keepWriting()
			c.start(c.members[0])
			stop()
			c.requireNothingLost()

			c.members[1].Crash()
			c.write(5) // Only if it votes again.
		})
	}
}

func TestTwoLostDisksNeedTheOperator(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.write(5)
	c.requireNothingLost()
	c.crashAll()
	first, second, survivor := c.members[0], c.members[1], c.members[2]
	first.setDisk(t.TempDir())
	second.setDisk(t.TempDir())
	for _, m := range c.members {
		m.spawn()
	}
	first.awaitOutput("two members have lost their disks")

	first.Crash()
	first.spawn("--unchecked")
	c.await(survivor, first, second)
	c.write(5)
	c.requireNothingLost()
}

func TestUncheckedLastsOneStart(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.write(5)
	c.crashAll()
	first, second := c.members[0], c.members[1]
	first.spawn("--unchecked")
	second.spawn("--unchecked")
	c.await(first, second)

	first.Crash()
	first.spawn("--unchecked")
	first.awaitOutput("ignoring --unchecked")
	first.awaitOutput("held back from voting")
	require.Equal(t, 1, strings.Count(first.Output(), "starting unchecked"))
}

// Each round crashes some members at staggered times under writes, and takes at most one disk back.
func TestRandomCrashesAndRollbacksLoseNothing(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pause := func() { time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) }
			c := startTrio(t)
			stop := c.keepWriting()
			for range 8 {
				var down []*member
				for _, i := range random.Perm(3)[:1+random.IntN(3)] {
					down = append(down, c.members[i])
				}
				victim, disk := down[random.IntN(len(down))], t.TempDir()
				if random.IntN(3) > 0 {
					disk = victim.Backup(t)
				}
				for _, m := range down {
					pause()
					m.Crash()
				}
				victim.setDisk(disk)
				require.NoError(t, os.RemoveAll(disk))
				for _, i := range random.Perm(len(down)) {
					pause()
					down[i].spawn()
				}
				c.await(c.members...)
			}
			stop()
			c.requireNothingLost()
		})
	}
}

func TestAPowerCutDuringARejoinLosesNothing(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	stop := c.keepWriting()
	for round := range 8 {
		victim := c.members[round%3]
		old := victim.Backup(t)
		victim.Crash()
		victim.setDisk(old)
		c.leader()
		victim.spawn()
		time.Sleep(time.Duration(round) * 60 * time.Millisecond)
		c.crashAll()
		c.start(c.members...)
	}
	stop()
	c.requireNothingLost()
}

func TestCallsAndFollowersPassAPausedMember(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	followed := make(chan log.Position, 100)
	go func() {
		_ = c.log.Follow(t.Context(), log.Position{}, func(entry log.Entry) error { followed <- entry.Position; return nil })
	}()
	for _, m := range c.members {
		m.Pause(t)
		c.write(5)
		harness.Eventually(t, "the follower", func(context.Context) error {
			for len(followed) > 0 {
				if <-followed == c.acknowledged[len(c.acknowledged)-1] {
					return nil
				}
			}
			return fmt.Errorf("it is behind while %s is paused", m.name)
		})
		m.Resume(t)
	}
	c.requireNothingLost()
}

func TestAFolderIsRefusedToAnotherMember(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.crashAll()
	output := harness.Run(t, "", append(c.members[0].args, "--name", "b")...)
	require.NotZero(t, output.ExitCode)
	require.Contains(t, output.Stderr, "members can't be changed")
}

func TestADiskFromBeforeARecoveryIsRefilled(t *testing.T) {
	t.Parallel()
	for name, allRestart := range map[string]bool{"the others run on": false, "all three restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTrio(t)
			rolledBack := c.members[0]
			for _, m := range slices.Concat(c.members, c.members) { // Each rejoin raises Raft's term.
				m.Crash()
				c.start(m)
				c.write(10)
			}
			old := rolledBack.Backup(t)
			c.crashAll()
			for _, m := range c.members {
				require.NoError(t, os.RemoveAll(m.dir))
			}
			c.acknowledged, c.log = nil, log.NewEtcd(c.pool, []string{c.members[1].addr, c.members[2].addr})
			c.start(c.members...)
			c.write(5)

			restarted := []*member{rolledBack}
			if allRestart {
				restarted = c.members
			}
			for _, m := range restarted {
				m.Crash()
			}
			rolledBack.setDisk(old)
			c.start(restarted...)
			c.write(5)
			c.requireNothingLost()
			require.FileExists(t, filepath.Join(rolledBack.dir, "set-aside", "member.1", "founding"))
		})
	}
}

// The members start once without their disks, and found an etcd that no catalog writes to.
func TestFoldersThatArePutBackOneAtATimeLoseNothing(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.write(5)
	c.crashAll()
	own := map[*member]string{}
	for _, m := range c.members {
		own[m] = m.Backup(t)
		m.setDisk(t.TempDir())
	}
	c.start(c.members...)

	for i, m := range c.members {
		m.Crash()
		m.setDisk(own[m])
		if i == len(c.members)-1 {
			m.spawn()
			break
		}
		m.spawn("--unchecked") // Not even the override lets the two logs meet.
		m.awaitOutput("different etcd clusters")
		m.Crash()
		m.spawn()
	}
	c.await(c.members...)
	c.write(5)
	c.requireNothingLost()
}

func TestTheOverrideStartsNoFolderBesideAnotherEtcdThatHasNoLeader(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.write(5)
	c.crashAll()
	returning, silent := c.members[0], c.members[2]
	own := returning.Backup(t)
	for _, m := range c.members {
		m.setDisk(t.TempDir())
	}
	c.start(c.members...)
	returning.Crash()
	silent.Crash()

	returning.setDisk(own)
	returning.spawn("--unchecked")
	harness.Eventually(t, "the override to be refused", func(context.Context) error {
		require.NotContains(t, returning.Output(), "starting unchecked")
		if !strings.Contains(returning.Output(), "different etcd clusters") {
			return errors.New("it hasn't been")
		}
		return nil
	})
}

func TestAFolderWithNoDataTakesOtherMembers(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	waiting := c.members[0]
	waiting.spawn()
	harness.Eventually(t, "the folder to be claimed", func(context.Context) error {
		_, err := os.Stat(filepath.Join(waiting.dir, "identity"))
		return err
	})
	waiting.Crash()
	alone := newCluster(t, 1)
	alone.members[0].setDisk(waiting.dir)
	alone.start(alone.members...)
	alone.write(1)
}

func TestAMemberWhoseHeadHasGoneBadIsRefilled(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	c.write(5)
	c.requireNothingLost()
	bad, head := c.members[2], c.acknowledged[len(c.acknowledged)-1]
	bad.Stop()
	path := filepath.Join(bad.dir, "member", "snap", "db")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	// The head is the one value that has this hash and then ends, where an entry goes on with its parent's.
	parent := c.acknowledged[len(c.acknowledged)-2].Hash
	flips := 0
	for at := range len(stored) - 2*len(head.Hash) {
		if bytes.HasPrefix(stored[at:], head.Hash[:]) && !bytes.HasPrefix(stored[at+len(head.Hash):], parent[:]) {
			stored[at] ^= 1
			flips++
		}
	}
	require.Positive(t, flips)
	require.NoError(t, os.WriteFile(path, stored, 0o600))

	bad.spawn()
	bad.awaitOutput("will be refilled")
	bad.Crash()
	c.start(bad)
	c.write(5)
	c.requireNothingLost()
}
