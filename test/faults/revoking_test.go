//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

const (
	revokeEvery = 150 * time.Millisecond
	// openStock lets revocations go on through a fault that stops pushes from being indexed.
	openStock = 30
	// firstAttempt moves a write on from a gateway that is stuck, while the fault lasts. Each further attempt gets twice as long.
	firstAttempt = 700 * time.Millisecond
)

// revoker closes one public repository after another, and at once asks every gateway for it.
// The checker's clients wait for each answer, so a gateway that is stuck gets few questions from them.
type revoker struct {
	*trial
	running sync.WaitGroup
	// unseen counts the answers that rightly lacked a closed repository.
	unseen atomic.Int64
}

// keepRevoking requires that no revoked right reads, until stop is called.
func (tr *trial) keepRevoking() (stop func()) {
	ctx, cancel := context.WithCancel(tr.Context())
	r := &revoker{trial: tr}
	open := make(chan string, openStock)
	for _, gateway := range tr.Members(harness.Gateway) {
		r.running.Go(func() { r.keepOpening(ctx, gateway, open) })
	}
	r.running.Go(func() { r.keepClosing(ctx, open) })
	tr.Cleanup(r.running.Wait)
	return func() {
		cancel()
		r.running.Wait()
		tr.Logf("answers just after a revocation: %d", r.unseen.Load())
		require.Positive(tr, r.unseen.Load())
	}
}

// keepOpening offers repositories that a stranger could search. It makes each public only once, so no late write reopens it.
func (r *revoker) keepOpening(ctx context.Context, gateway *harness.Member, open chan<- string) {
	for i := 0; wait.Sleep(ctx, revokeEvery); i++ {
		name := fmt.Sprintf("revoked/%s-%d", gateway.Name, i)
		if openRepo(ctx, gateway.Admin, name) != nil {
			continue
		}
		select {
		case open <- name:
		case <-ctx.Done():
		}
	}
}

func openRepo(ctx context.Context, admin *contract.Client, name string) error {
	if err := admin.PutRepo(ctx, name, contract.Settings{Public: true}); err != nil {
		return err
	}
	push := spread(name, "soon_private", 1)
	push.Wait = true
	_, err := admin.Push(ctx, push)
	return err
}

func (r *revoker) keepClosing(ctx context.Context, open <-chan string) {
	gateways := r.Members(harness.Gateway)
	random := oracle.NewGenerator(*randomSeed, 2)
	for {
		var name string
		select {
		case name = <-open:
		case <-ctx.Done():
			return
		}
		for limit := firstAttempt; closeRepo(ctx, oracle.Pick(random, gateways...).Admin, name, limit) != nil; limit = min(2*limit, long) {
			if !wait.Sleep(ctx, revokeEvery) {
				return
			}
		}
		for _, gateway := range gateways {
			r.running.Go(func() { r.searchClosed(ctx, gateway, name) })
			r.running.Go(func() { r.readClosed(ctx, gateway, name) })
		}
		wait.Sleep(ctx, revokeEvery)
	}
}

func closeRepo(ctx context.Context, admin *contract.Client, name string, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return admin.PutRepo(ctx, name, contract.Settings{})
}

func (r *revoker) searchClosed(ctx context.Context, gateway *harness.Member, name string) {
	page, err := gateway.Admin.As("").Search(ctx, contract.Search{Query: "soon_private repo:" + name, TimeoutMS: longestTimeout})
	if err == nil && assert.Empty(r, page.Results, "%s finds %s for a stranger, after it was closed", gateway.Name, name) {
		r.unseen.Add(1)
	}
}

func (r *revoker) readClosed(ctx context.Context, gateway *harness.Member, name string) {
	_, err := gateway.Admin.As("").Repo(ctx, name, "")
	assert.Error(r, err, "%s shows %s to a stranger, after it was closed", gateway.Name, name)
	if contract.StatusOf(err) == http.StatusNotFound {
		r.unseen.Add(1)
	}
}
