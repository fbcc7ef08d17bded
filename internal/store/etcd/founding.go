package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/durable"
)

// A recovery founds a new Raft cluster among the same members, whose terms and indexes begin at 1 again. A disk from
// before it would often seem the newest. So each founding gets a random name, which the members agree on through etcd,
// and which each keeps beside its log.

// foundingRetries outlast the elections of a new cluster, each of which may fail an attempt.
const foundingRetries = 10

var foundingKey = []byte("/spur/founding")

func (d disk) foundingFile() string { return filepath.Join(datadir.ToMemberDir(d.dir), "founding") }

// readFounding returns "" for a folder that has yet to record one.
func (d disk) readFounding() (string, error) {
	name, err := os.ReadFile(d.foundingFile())
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(name), err
}

// learnFounding records the name before the member serves, or else goes on trying beside it: a full etcd can't be given one.
func (m *member) learnFounding(ctx context.Context, server *etcdserver.EtcdServer) {
	err := m.recordFounding(ctx, server)
	for range foundingRetries {
		if *m.founding.Load() != "" || errors.Is(err, etcderrors.ErrNoSpace) || !wait.Sleep(ctx, pollPause) {
			break
		}
		err = m.recordFounding(ctx, server)
	}
	if err == nil {
		return
	}
	m.Log.Warn("this etcd cluster's name isn't recorded yet", "error", err)
	go func() {
		for err != nil && wait.Sleep(ctx, time.Second) {
			err = m.recordFounding(ctx, server)
		}
	}()
}

// recordFounding reads the running cluster's name, and gives it one if it has none.
func (m *member) recordFounding(ctx context.Context, server *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	unnamed := &pb.Compare{Key: foundingKey, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}
	give := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: foundingKey, Value: []byte(rand.Text())}}}
	_, giving := server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unnamed}, Success: []*pb.RequestOp{give}})
	// A full etcd refuses that even if it has a name.
	found, err := server.Range(ctx, &pb.RangeRequest{Key: foundingKey})
	if err != nil || len(found.Kvs) == 0 {
		return errors.Join(giving, err)
	}
	if err := durable.WriteFile(m.disk.foundingFile(), found.Kvs[0].Value); err != nil {
		return err
	}
	m.founding.Store(new(string(found.Kvs[0].Value)))
	return nil
}

// A folder of another founding than most members' may be from before a recovery. But it may as well be the cluster's own, put back after the members
// started once without their disks. So it gives way only to an etcd that has held the log, it is never deleted, and it never shares an election with theirs.

// errStrangers is a reason to wait that --unchecked doesn't override. Raft would take the two logs for one, and overwrite either.
var errStrangers = errors.New("the members' folders are of different etcd clusters")

// discountStrangers takes a disk for an empty one if most of the members are of another founding. It fails if it can't tell which is current.
// The first of members is this one.
func discountStrangers(members []state) ([]state, error) {
	holders := map[string]int{}
	for _, member := range members {
		if member.Founding != "" {
			holders[member.Founding]++
		}
	}
	for founding, count := range holders {
		if count <= len(members)/2 {
			continue
		}
		var judged []state
		for _, member := range members {
			if member.Founding != founding && member.Founding != "" && !member.Waiting {
				return nil, fmt.Errorf("%w: stop %s, which runs with another than most have", errStrangers, member.Name)
			}
			if member.Founding != founding {
				member.Tail = tail{}
			}
			judged = append(judged, member)
		}
		return judged, nil
	}
	if len(holders) > 1 {
		return nil, fmt.Errorf("%w, and no majority agrees; stop all, and put the cluster's folders back, or run `spur recover --gather` on each machine, and then `spur recover` on one", errStrangers)
	}
	return members, nil
}

// checkNoStrangers returns nil unless one of the others is known to be of another etcd than this member's folder.
func (m *member) checkNoStrangers(others []state) error {
	own := *m.founding.Load()
	for _, other := range others {
		if own != "" && other.Founding != "" && other.Founding != own {
			return fmt.Errorf("%w: this one's and that of %s", errStrangers, other.Name)
		}
	}
	return nil
}

// checkOutvoted returns nil if this member's folder may give way to the running members' etcd.
func (m *member) checkOutvoted(running []state) error {
	if m.sharesFounding(running) || slices.ContainsFunc(running, func(s state) bool { return !s.Vacant }) || !m.mayHoldLog() {
		return nil
	}
	return fmt.Errorf("%w: this one has the log, and the others' never had it. Stop all members, and put their folders back, or empty them", errStrangers)
}

// sharesFounding reports whether this member's folder is known to be of the running members' etcd.
func (m *member) sharesFounding(running []state) bool {
	own := *m.founding.Load()
	return own != "" && slices.ContainsFunc(running, func(s state) bool { return s.Founding == own })
}

// mayHoldLog reports false only for a folder that is known to have no entry of Spur's log.
func (d disk) mayHoldLog() bool {
	if d.empty() || d.unbegun {
		return false
	}
	proposed, err := LastProposals(d.dir)
	return err != nil || len(proposed) > 0
}
