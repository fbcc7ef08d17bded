package catalog

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// rightOfWayTime is enough for a gateway or a client to read a repository again, and to repeat its write.
const rightOfWayTime = 2 * time.Second

// rightOfWay keeps tokens that can push from starving the admin's changes to a repository.
//
// Each write to a name overtakes the others that are in flight, and those go round again. Beside a flood, the admin's might
// never win. So once one of the admin's has lost, tokens' writes to that name wait until it is back, or its time is up.
// All writes pass the leader, so this holds across gateways.
//
// The zero rightOfWay is ready for use.
type rightOfWay struct {
	mu sync.Mutex
	// awaited has a channel for each such name, which is closed when tokens may go on.
	awaited map[string]chan struct{}
}

// claim has tokens' writes to a name wait.
func (w *rightOfWay) claim(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.awaited[name] != nil {
		return
	}
	if w.awaited == nil {
		w.awaited = map[string]chan struct{}{}
	}
	over := make(chan struct{})
	w.awaited[name] = over
	time.AfterFunc(rightOfWayTime, func() { w.end(name, over) })
}

// claimOn returns the channel of a name's claim, or nil.
func (w *rightOfWay) claimOn(name string) chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.awaited[name]
}

// end ends a claim, unless it is nil or has ended.
func (w *rightOfWay) end(name string, over chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if over != nil && w.awaited[name] == over {
		delete(w.awaited, name)
		close(over)
	}
}

// submit has send land a command, in its turn.
func (w *rightOfWay) submit(ctx context.Context, cmd *wire.Command, send func(context.Context, *wire.Command) (*wire.Result, error)) (*wire.Result, error) {
	// A command is of one kind, so at most one of these is set.
	longName := cmd.GetSetRepo().GetName() + cmd.GetDeleteRepo().GetName() + cmd.GetAccept().GetName()
	name, _ := api.SplitLongName(strings.ToLower(longName))
	isTokens := len(cmd.ByToken) > 0
	if over := w.claimOn(name); over != nil && isTokens {
		select {
		case <-over:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	result, err := send(ctx, cmd)
	isAdminsChange := !isTokens && (cmd.GetSetRepo() != nil || cmd.GetDeleteRepo() != nil)
	switch {
	case !isAdminsChange:
	case result.GetOvertaken(), result.GetRefusal().GetCode() == api.CodeChanged && len(cmd.Precondition.GetVersions()) > 0:
		w.claim(name)
	default:
		w.end(name, w.claimOn(name))
	}
	return result, err
}
