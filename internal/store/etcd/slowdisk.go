package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spur-search/spur/internal/wait"
)

const (
	// probeEvery is how often the leader times its disk.
	probeEvery = 250 * time.Millisecond
	// slowSync is an fsync that delays pushes, each of which waits for about two of the leader's.
	slowSync = 100 * time.Millisecond
	// slowProbes in a row tell a slow disk from a moment's stall.
	slowProbes = 2
	// quickerBy keeps members whose disks are all slow from passing the lead around.
	quickerBy = 4
)

// timeSync returns how long one small synced write takes in the member's folder.
func (c *Config) timeSync() (time.Duration, error) {
	if c.fakeSync != nil {
		return c.fakeSync(), nil
	}
	file, err := os.OpenFile(filepath.Join(c.Dir, "probe"), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	_, err = file.WriteString("\n")
	return time.Since(began), errors.Join(err, file.Close())
}

// watchDisk gives up the lead while this member's disk is slow and another's isn't. Raft gets
// past a slow follower by itself, but every write and every read waits for a slow leader.
func (m *member) watchDisk(ctx context.Context, server *running) {
	slowInARow := 0
	for wait.Sleep(ctx, probeEvery) {
		if server.Leader() != server.MemberID() {
			continue
		}
		took, err := m.timeSync()
		if err != nil || took < slowSync {
			slowInARow = 0
			continue
		}
		slowInARow++
		if slowInARow >= slowProbes {
			slowInARow = 0
			m.passLead(ctx, server, took)
		}
	}
}

// passLead makes a member the leader whose disk is far quicker than own, if there is one.
func (m *member) passLead(ctx context.Context, server *running, own time.Duration) {
	for _, other := range server.Cluster().Members() {
		if other.ID == server.MemberID() || !m.isQuicker(ctx, other.Name, own) {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		err := server.MoveLeader(ctx, uint64(server.MemberID()), uint64(other.ID))
		cancel()
		m.Log.Warn("this disk is slow, so another member is asked to lead", "fsync", own, "member", other.Name, "error", err)
		return
	}
}

func (m *member) isQuicker(ctx context.Context, name string, own time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, own)
	defer cancel()
	var took time.Duration
	return m.call(ctx, name, syncTimePath, &took) == nil && took < own/quickerBy
}
