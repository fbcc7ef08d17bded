package checker

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// watchersOfHistory makes it likely that one of them can read it.
const watchersOfHistory = 2

// watchRead is a read of a watch on one repository's history, or of its feed. It has all that the watcher knew, so it can be judged alone.
type watchRead struct {
	call
	Name string `json:"name"`
	User string `json:"user"`
	// Made is when the watch was, and Given has the patches of the pages that led to this one's cursor.
	Made  window    `json:"made"`
	Given []patchID `json:"given,omitempty"`

	Limit  int              `json:"limit,omitempty"`
	Answer *contract.Events `json:"answer,omitempty"`
	Feed   string           `json:"feed,omitempty"`
}

// patchID is the commit that first made a change, a slash and a path.
type patchID string

// sameChanges follows that commit's id in the id of another that makes its changes again, as a rebase or a merge does.
const sameChanges = "~"

func idOfPatch(commit, path string) patchID {
	first, _, _ := strings.Cut(commit, sameChanges)
	return patchID(first + "/" + path)
}

// keepWatching has some user watch each repository that a historyWriter works on, from some time after it has begun.
func (c client) keepWatching(current *atomic.Pointer[string]) {
	for c.rest() {
		name := current.Load()
		if name == nil {
			continue
		}
		read := watchRead{Name: *name, User: oracle.Pick(c.Generator, c.users...)}
		var watch *contract.Watch
		made := c.timed(c.anyGateway(), c.tokenOf(read.User), callTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
			watch, err = caller.AddWatch(ctx, patchWord+" repo:"+*name)
			return err
		})
		if !made.ok() {
			continue
		}
		read.Made = made.window
		for cursor := ""; current.Load() == name && c.rest(); {
			if page := c.readWatch(read, watch, cursor); page != nil {
				cursor, read.Given = page.Cursor, slices.Concat(read.Given, patchesIn(page))
			}
		}
		c.timed(c.anyGateway(), c.tokenOf(read.User), callTimeout, func(ctx context.Context, caller *contract.Client) error {
			return caller.DeleteWatch(ctx, watch.ID)
		})
	}
}

// readWatch returns nil after a failure, or if it has read the feed.
func (c client) readWatch(read watchRead, watch *contract.Watch, cursor string) *contract.Events {
	if !c.OneIn(5) {
		read.Limit = oracle.Pick(c.Generator, 1, 2, 1000)
	}
	read.call = c.timed(c.anyGateway(), c.tokenOf(read.User), longTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
		if read.Limit == 0 {
			read.Feed, err = caller.Feed(ctx, watch)
		} else {
			read.Answer, err = caller.Events(ctx, watch.ID, cursor, read.Limit)
		}
		return err
	})
	c.recorder.add(event{Watch: &read})
	return read.Answer
}

func patchesIn(page *contract.Events) (ids []patchID) {
	for _, e := range page.Events {
		ids = append(ids, idOfPatch(e.Commit, e.Path))
	}
	return ids
}
