package etcd

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/log"
)

// tail is the last entry of a Raft log. An empty or unreadable log has the zero tail.
type tail struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// used reports whether the log has seen a leader. Term 1 only lists the members.
func (t tail) used() bool { return t.Term > 1 }

// disk is a member's folder as it was when the process began.
type disk struct {
	dir  string
	tail tail
	// suspect means that the log is unreadable, or that the last start never
	// finished, which is how a damaged database shows.
	suspect bool
	// unbegun means that the first start was cut short after it had made the log, and before it had listed the members there.
	unbegun bool
}

func readDisk(dir string, logger *slog.Logger) disk {
	d := disk{dir: dir}
	_, err := os.Stat(d.marker())
	d.suspect = err == nil
	if !d.empty() {
		d.tail, err = readTail(datadir.ToWALDir(dir))
		d.unbegun = d.suspect && err == nil && d.tail == tail{}
		if err != nil {
			logger.Error("the Raft log is damaged", "error", err)
			d.suspect = true
		}
	}
	return d
}

// alone is the identity of a member that has no peers.
const alone = "alone"

func (c *Config) identity() string {
	if len(c.Members) == 1 {
		return alone
	}
	return fmt.Sprintf("%s of %s", c.Name, c.memberList())
}

func (c *Config) identityFile() string { return filepath.Join(c.Dir, "identity") }

// claim records which member of which cluster the folder is for, and refuses
// another's. etcd would go by the folder and ignore the flags, and so a member
// started as if alone would vote unchecked. A folder with no data is nobody's yet.
func claim(config *Config) error {
	identity, path := config.identity(), config.identityFile()
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || !HasData(config.Dir) {
		return durable.WriteFile(path, []byte(identity))
	}
	if err == nil && string(recorded) != identity {
		err = fmt.Errorf("%s was made for the member %q, not %q; members can't be changed, so give the same ones or another folder", config.Dir, recorded, identity)
	}
	return err
}

// readRaftLog returns a snapshot and the entries that follow it. That is the newest one but skip, or else the oldest.
func readRaftLog(dir string, skip int) (*walpb.Snapshot, []*raftpb.Entry, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, nil, err
	}
	snapshot := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		snapshot = snapshots[max(0, len(snapshots)-1-skip)]
	}
	reader, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	_, _, entries, err := reader.ReadAll()
	return snapshot, entries, err
}

// LastProposals reads the folder of a stopped member, and changes nothing in it. It returns the last entries
// that the member was asked to append. Some may have been refused, but none that it took since the first is left out.
func LastProposals(dir string) ([]log.Entry, error) {
	_, records, err := readRaftLog(datadir.ToWALDir(dir), 1) // Nothing may follow the newest snapshot.
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", dir, err)
	}
	var txns []*pb.TxnRequest
	for _, record := range records {
		if record.GetType() != raftpb.EntryNormal {
			continue
		}
		request := &pb.InternalRaftRequest{}
		if err := proto.Unmarshal(record.Data, request); err != nil {
			return nil, fmt.Errorf("read %s: %w", dir, err)
		}
		txns = append(txns, request.Txn)
	}
	return log.ProposedBy(txns)
}

func readTail(dir string) (tail, error) {
	snapshot, entries, err := readRaftLog(dir, 0)
	if err != nil {
		return tail{}, err
	}
	if len(entries) == 0 {
		return tail{snapshot.GetTerm(), snapshot.GetIndex()}, nil
	}
	last := entries[len(entries)-1]
	return tail{last.GetTerm(), last.GetIndex()}, nil
}

// HasData reports whether a member has ever run in a folder.
func HasData(dir string) bool {
	_, err := os.Stat(datadir.ToMemberDir(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// SetAside leaves a stopped member as if it had never run. A folder that is a link or a mount point stays where it is,
// on the disk that was chosen for it, and its data is set aside within it.
func SetAside(dir string) error {
	if _, err := os.Readlink(dir); err != nil {
		if err := aside.Keep(dir); !errors.Is(err, syscall.EBUSY) {
			return err
		}
	}
	d := disk{dir: dir}
	for _, note := range []string{(&Config{Dir: dir}).identityFile(), d.marker(), d.overrideMarker()} {
		if err := os.RemoveAll(note); err != nil {
			return err
		}
	}
	return aside.Keep(datadir.ToMemberDir(dir))
}

// overrideMarker records that the last start was unchecked.
func (d disk) overrideMarker() string { return filepath.Join(d.dir, "started-unchecked") }

// spendOverride reports whether this start may skip the check of the disk. With the flag, the
// operator vouches for the disk as it is now. So the flag works once, and then not again until
// there has been a start without it.
func (d disk) spendOverride(asked bool) (bool, error) {
	_, err := os.Stat(d.overrideMarker())
	switch spent := err == nil; {
	case asked && !spent:
		return true, durable.WriteFile(d.overrideMarker(), nil)
	case !asked && spent:
		return false, os.Remove(d.overrideMarker())
	}
	return false, nil
}

func (d disk) empty() bool { return !wal.Exist(datadir.ToWALDir(d.dir)) }

func (d disk) marker() string { return filepath.Join(d.dir, "starting") }

func (d disk) markStarting() error { return durable.WriteFile(d.marker(), nil) }

// markStarted also syncs the folders that etcd made, which it doesn't do itself.
func (d disk) markStarted() error {
	return errors.Join(os.Remove(d.marker()), durable.Sync(datadir.ToSnapDir(d.dir)),
		durable.Sync(datadir.ToMemberDir(d.dir)), durable.Sync(d.dir))
}

// setAsideIfUnbegun lets a member start afresh. etcd would take its log for that of a cluster with no members, and never stand for election.
func (d disk) setAsideIfUnbegun() error {
	if !d.unbegun {
		return nil
	}
	return aside.Keep(datadir.ToMemberDir(d.dir))
}

// vacate is safe only while a majority without this member holds every committed entry. If it is cut short, the marker has it repeated.
// isCache says that the data is known to be of that majority's etcd. Any other is set aside.
func (d disk) vacate(isCache bool) error {
	if err := d.markStarting(); err != nil {
		return err
	}
	if isCache {
		return os.RemoveAll(datadir.ToMemberDir(d.dir))
	}
	return aside.Keep(datadir.ToMemberDir(d.dir))
}
