package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/store/durable"
)

const (
	// leastFree is room for the largest entry, in etcd and in a catalog.
	leastFree = 4 << 20
	// growthRoom is allocated past the database's end, for the writes that it gets up to flushEvery after they were answered.
	growthRoom = 4 << 20
)

// roomGuard refuses writes while the disk is full, as etcd does once its quota is.
//
// etcd ends at the first write that its disk refuses, and can't start again without room. Other members would go on, but
// a lone one is all that searches can ask. With no writes it needs no room, and they still can.
type roomGuard struct {
	*member
	server   *etcdserver.EtcdServer
	warnings rate.Sometimes

	mu sync.Mutex
	// allocated is how much of the database's file has its blocks.
	allocated int64
}

// guardRoom returns the interceptor for a lone member's clients, or nil if there are other members.
func (m *member) guardRoom(server *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	if len(m.Members) > 1 {
		return nil
	}
	guard := &roomGuard{member: m, server: server, warnings: rate.Sometimes{Interval: time.Minute}}
	return guard.intercept
}

func (g *roomGuard) intercept(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if !isWrite(req) {
		return handle(ctx, req)
	}
	if err := g.findRoom(); durable.IsFull(err) { // Any other fault is left for etcd to meet.
		g.warnings.Do(func() {
			g.Log.Error("the disk is full, so all writes are refused until there is room", "folder", g.Dir, "error", err)
		})
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return handle(ctx, req)
}

func isWrite(req any) bool {
	switch req := req.(type) {
	case *pb.TxnRequest:
		return !txn.IsTxnReadonly(req)
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.CompactionRequest:
		return true
	}
	return false
}

func (g *roomGuard) findRoom() error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(g.Dir, &disk); err != nil {
		return err
	}
	blocks := disk.Bavail
	if os.Geteuid() == 0 {
		blocks = disk.Bfree
	}
	if free := blocks * uint64(disk.Bsize); free < leastFree && disk.Blocks > 0 {
		return fmt.Errorf("%d bytes are free: %w", free, syscall.ENOSPC)
	}
	return g.allocate(g.server.Backend().Size() + growthRoom)
}

func (g *roomGuard) allocate(size int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if size <= g.allocated {
		return nil
	}
	database, err := vfs.Default.OpenReadWrite(datadir.ToBackendFileName(g.Dir), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(database.Preallocate(0, size), database.Close()); err != nil {
		return err
	}
	g.allocated = size
	return nil
}
