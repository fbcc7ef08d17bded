package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// When etcd, the store and the catalogs' disks are all put back to old copies, only shard processes can tell.
// One that does logs it, so that every catalog stops, now and at each later start. The old log may lack a
// revocation, so a catalog that has just started lets only the admin read until the shard processes have had their say.

const (
	// objectionTime is how long the other shard processes have once the first has found the log whole. One that is dead must not stop the cluster.
	objectionTime = 3 * time.Second
	// confirmPause spaces the calls to a process that has yet to answer.
	confirmPause = 100 * time.Millisecond
	// unconfirmedComplaintEvery outlasts a usual start of all machines.
	unconfirmedComplaintEvery = 30 * time.Second
)

var errUnconfirmed = rpc.Unavailable("this catalog has just started, and no shard process has confirmed yet that its log wasn't rolled back")

var errRolledBack = errors.New("a shard process has seen writes that etcd and the object store both lack, so those are old copies. " +
	"Put the newer ones back, or give those writes up with `spur recover --accept-loss`")

func checkNotRolledBack(meta *wire.Meta) error {
	if meta.LostEntry == 0 {
		return nil
	}
	return fmt.Errorf("%w (the log once had another entry %d)", errRolledBack, meta.LostEntry)
}

// checkRollbackStands gives up a disk that has recorded a rollback, once etcd is no longer that old copy.
func (s *Server) checkRollbackStands(ctx context.Context, disk *wire.Meta) error {
	refusal := checkNotRolledBack(disk)
	if refusal == nil {
		return nil
	}
	entries, err := s.config.Log.Read(ctx, disk.Epoch)
	if err != nil {
		return err
	}
	if len(entries) == 0 || entries[0].Position != state.PositionOf(disk) {
		return errOtherHistory
	}
	return refusal
}

// checkConfirmed refuses a caller whose rights the log decides, while that may be an old copy. The cluster's own processes pass no credentials.
func (r *replica) checkConfirmed(who *wire.Credentials) error {
	if who == nil || who.Admin || r.confirmed.Load() {
		return nil
	}
	return errUnconfirmed
}

// trustsPushTokens is for a log that is yet to be confirmed. A push needs no shard, so it waits only as long as one that is starting takes to object.
func (r *replica) trustsPushTokens() bool {
	asked := r.askedAt.Load()
	return asked != nil && time.Since(*asked) >= objectionTime && r.objections.Load() == 0
}

// confirmLog sets confirmed once all shard processes have confirmed the log, or one has and the others have had time to object.
func (r *replica) confirmLog() {
	lastComplaint := time.Now()
	r.askedAt.Store(new(time.Now()))
	for r.ctx.Err() == nil {
		var layout *wire.Map
		if err := r.read(func(v *state.View) error {
			layout = v.Map()
			return nil
		}); err != nil {
			return
		}
		if len(layout.Nodes) == 0 || r.askToConfirm(layout.Nodes) {
			r.confirmed.Store(r.ctx.Err() == nil)
			return
		}
		if time.Since(lastComplaint) > unconfirmedComplaintEvery {
			lastComplaint = time.Now()
			slog.Warn("no shard process has confirmed that the log wasn't rolled back; until one has, only the admin can read from this catalog")
		}
	}
}

// askToConfirm reports whether any has confirmed the log, and waits while one objects. It gives up if none answers for a while, since others may have joined.
func (r *replica) askToConfirm(nodes []*wire.Node) bool {
	round, cancel := context.WithCancel(r.ctx)
	defer cancel()
	giveUp := time.AfterFunc(peerTimeout, cancel)
	defer giveUp.Stop()
	var confirmed atomic.Bool
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if r.awaitConfirmation(round, node) && !confirmed.Swap(true) {
				giveUp.Reset(objectionTime)
			}
		})
	}
	calls.Wait()
	return confirmed.Load()
}

// awaitConfirmation returns true once a shard process has confirmed the log, and false if ctx ends first.
// One that has objected is waited for without limit: its report stops the cluster as soon as the log takes it.
func (r *replica) awaitConfirmation(ctx context.Context, node *wire.Node) bool {
	for {
		verdict, err := r.DialTables(node.Address).CheckLog(ctx, &wire.Empty{})
		if err == nil && !verdict.RolledBack {
			if ctx == r.ctx {
				r.objections.Add(-1)
			}
			return true
		}
		if err == nil && ctx != r.ctx {
			slog.Error("only the admin can read from this catalog", "reason", errRolledBack, "process", node.Name)
			ctx = r.ctx
			r.objections.Add(1)
		}
		if !wait.Sleep(ctx, confirmPause) {
			return false
		}
	}
}
