package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// probeEvery is how often the leader times its disk.
	probeEvery = 250 * time.Millisecond
	// slowSync is an fsync that delays pushes, each of which waits for about two of the leader's.
	slowSync = 150 * time.Millisecond
	// quickSync is far below it, so that members whose disks are all slow don't pass the lead around.
	quickSync = slowSync / 8
)

// timeSync returns how long one small synced write takes in the member's folder.
func (c *Config) timeSync() (time.Duration, error) {
	if c.fakeSync != nil {
		took := c.fakeSync()
		time.Sleep(took)
		return took, nil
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
	for wait.Sleep(ctx, probeEvery) {
		if server.Leader() != server.MemberID() {
			continue
		}
		// The lead moves while the probe is still waiting, since so are all searches.
		slow := time.AfterFunc(slowSync, func() { m.passLead(ctx, server) })
		_, _ = m.timeSync() // A disk that fails stops etcd by itself.
		slow.Stop()
	}
}

// passLead makes a member the leader whose disk is far from slow, if there is one.
func (m *member) passLead(ctx context.Context, server *running) {
	for _, other := range server.Cluster().Members() {
		if other.ID == server.MemberID() || !m.isQuick(ctx, other.Name) {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		err := server.MoveLeader(ctx, uint64(server.MemberID()), uint64(other.ID))
		cancel()
		m.Log.Warn("this disk is slow, so another member was asked to lead", "member", other.Name, "error", err)
		return
	}
}

func (m *member) isQuick(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, slowSync)
	defer cancel()
	var took time.Duration
	return m.call(ctx, name, syncTimePath, nil, &took) == nil && took < quickSync
}
