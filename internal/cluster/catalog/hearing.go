package catalog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// objectionTime is how long a shard process that is starting takes to answer.
	objectionTime = 3 * time.Second
	// confirmPause spaces the calls to a process that has yet to answer.
	confirmPause = 100 * time.Millisecond
	// unconfirmedComplaintEvery outlasts a usual start of all machines.
	unconfirmedComplaintEvery = 30 * time.Second
)

var errUnconfirmed error = api.Errorf(api.CodeUnavailable, "Try again in a moment. If it lasts, Spur's admin must start those processes, or drain the machines that are gone.",
	"this catalog has just started, and waits for shard processes to confirm that its log wasn't rolled back")

// hearing is what the shard processes have said of the log of a catalog that starts. That log may be an
// old copy which lacks a revocation, so only the admin reads until the hearing is over.
//
// It is over once all have confirmed the log, and never while one objects. What the silence of some means depends on the store:
//
//   - The store is a copy, as it is after old files were put back. Then the hearing waits without limit, for all
//     but one zone or machine, whose loss must stop nothing. Push tokens wait too.
//   - Nothing shows that it is. Then all is as after a restart, in which searches need only one shard process and pushes
//     need none. The others have objectionTime.
type hearing struct {
	began time.Time

	mu sync.Mutex
	// confirming and objecting hold the names of processes.
	confirming, objecting map[string]bool
	firstConfirmed        time.Time
	// hasSeenStore says that the look at the store has ended, and onCopy that this or the log has shown a copy.
	hasSeenStore, onCopy bool
}

func (h *hearing) noteVerdict(node *wire.Node, verdict *wire.LogVerdict) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if verdict.RolledBack {
		if !h.objecting[node.Name] {
			slog.Error("only the admin can read from this catalog", "reason", errRolledBack, "process", node.Name)
		}
		h.objecting[node.Name] = true
		return
	}
	if len(h.confirming) == 0 {
		h.firstConfirmed = time.Now()
	}
	delete(h.objecting, node.Name)
	h.confirming[node.Name] = true
}

func (h *hearing) noteStore(isCopy bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hasSeenStore, h.onCopy = true, h.onCopy || isCopy
}

// outcome also returns the processes that have yet to confirm the log.
func (h *hearing) outcome(nodes []*wire.Node) (silent []*wire.Node, isOver bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	silent = slices.DeleteFunc(slices.Clone(nodes), func(node *wire.Node) bool { return h.confirming[node.Name] })
	switch {
	case len(h.objecting) > 0:
		return silent, false
	case len(silent) == 0:
		return nil, true
	case len(h.confirming) == 0 || time.Since(h.firstConfirmed) < objectionTime || !h.hasSeenStore:
		return silent, false
	}
	return silent, !h.onCopy || len(namesInUse(silent, (*wire.Node).FailureDomain)) <= 1
}

// namesInUse returns the zones or machines of those processes that the admin hasn't drained.
func namesInUse(nodes []*wire.Node, nameOf func(*wire.Node) string) (names []string) {
	for _, node := range nodes {
		if !node.Draining {
			names = append(names, nameOf(node))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// trustsPushTokens is for a hearing that isn't over. It may be nil.
func (h *hearing) trustsPushTokens() bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hasSeenStore && !h.onCopy && len(h.objecting) == 0 && time.Since(h.began) >= objectionTime
}

// confirmation holds hearings, and knows whether the log may still be an old copy. It is safe for concurrent use.
type confirmation struct {
	follower *follower.Follower
	guard    *storeguard.Guard
	dial     func(address string) wire.TablesClient
	// confirmed is set once the shard processes have had their chance to report a rollback.
	confirmed atomic.Bool
	// hearing is nil until they are first asked.
	hearing atomic.Pointer[hearing]
}

// checkConfirmed refuses a caller whose rights the log decides, while that may be an old copy. The cluster's own processes pass no credentials.
func (c *confirmation) checkConfirmed(who *wire.Credentials) error {
	if who == nil || who.Admin || c.confirmed.Load() {
		return nil
	}
	return errUnconfirmed
}

// confirmLog holds a hearing, and sets confirmed once that is over.
func (c *confirmation) confirmLog() {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(c.follower.Context())
	defer cancel()

	h := &hearing{began: time.Now(), confirming: map[string]bool{}, objecting: map[string]bool{}}
	c.hearing.Store(h)
	calls.Go(func() { h.noteStore(c.guard.IsOnUnconfirmedCopy(ctx)) })

	type process struct{ name, address string }
	asked, answered, lastComplaint := map[process]bool{}, make(chan struct{}, 1), time.Now()
	for ctx.Err() == nil {
		var nodes []*wire.Node
		if err := c.follower.Read(func(v *state.View) error {
			nodes = v.Placement.Map().Nodes
			if v.Meta().StoreMarker.GetOnUnconfirmedCopy() {
				h.noteStore(true) // The leader may reach the store while this replica doesn't.
			}
			return nil
		}); err != nil {
			return
		}
		silent, isOver := h.outcome(nodes)
		if isOver {
			c.confirmed.Store(true)
			return
		}
		for _, node := range silent {
			if asked[process{node.Name, node.Address}] {
				continue
			}
			asked[process{node.Name, node.Address}] = true
			calls.Go(func() {
				c.askToConfirm(ctx, h, node)
				select {
				case answered <- struct{}{}:
				default:
				}
			})
		}
		if time.Since(lastComplaint) > unconfirmedComplaintEvery {
			lastComplaint = time.Now()
			slog.Warn("until shard processes confirm that the log wasn't rolled back, only the admin can read from this catalog; "+
				"start them, or drain the machines that are gone for good", "machines", namesInUse(silent, (*wire.Node).GetMachine))
		}
		select {
		case <-answered:
		case <-wait.After(confirmPause):
		case <-ctx.Done():
		}
	}
}

// askToConfirm returns once a shard process has confirmed the log, or ctx has ended.
func (c *confirmation) askToConfirm(ctx context.Context, h *hearing, node *wire.Node) {
	for ctx.Err() == nil {
		call, cancel := context.WithTimeout(ctx, peerTimeout)
		verdict, err := c.dial(node.Address).CheckLog(call, &wire.Empty{})
		cancel()
		if err == nil {
			h.noteVerdict(node, verdict)
			if !verdict.RolledBack {
				return
			}
		}
		wait.Sleep(ctx, confirmPause)
	}
}
