package catalogclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// names caches the answers of Describe. Each Begin lists the repositories that have changed
// since the last, and those are dropped. So every entry is true from its Since through epoch.
type names struct {
	mu sync.Mutex
	// leader wrote the log up to epoch. A new leader's log may differ, so a change of leader empties the cache.
	leader string
	// hash is that of the entry at epoch. It catches a leader whose whole machine was rolled back, which keeps its name.
	epoch, hash uint64
	byID        nameCache
}

func newNames() *names { return new(names) }

func (n *names) known() (epoch, hash uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.epoch, n.hash
}

// advance takes the answer to a Begin that asked for the changes after known.
func (n *names) advance(known uint64, begin *wire.BeginResponse) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case begin.Leader == n.leader && begin.Head <= n.epoch && begin.ListsChanges:
		return
	case begin.Leader != n.leader || known > n.epoch || !begin.ListsChanges:
		n.byID = nameCache{}
	}
	for _, id := range begin.Changed {
		n.byID.remove(id)
	}
	n.leader, n.epoch, n.hash = begin.Leader, begin.Head, begin.HeadHash
}

// recall returns what it knows of these repositories that a search's caller may read, and the other ids.
func (n *names) recall(begin *wire.BeginResponse, mayRead func(*wire.RepoName) bool, ids []uint32) (found []*wire.RepoName, rest []uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if begin.Leader != n.leader || begin.View.AccessEpoch > n.epoch {
		return nil, ids
	}
	for _, id := range ids {
		repo := n.byID.get(id)
		if repo != nil && repo.Since <= begin.View.ContentEpoch && mayRead(repo) {
			found = append(found, repo)
		} else {
			rest = append(rest, id)
		}
	}
	return found, rest
}

func (n *names) remember(resp *wire.DescribeResponse) {
	n.mu.Lock()
	defer n.mu.Unlock()
	// An older answer may lack a change that has already been listed.
	if resp.Leader != n.leader || resp.Head < n.epoch {
		return
	}
	for _, repo := range resp.Repos {
		if repo.Since != 0 {
			n.byID.add(repo)
		}
	}
}

// Begin starts a search: see wire.BeginResponse.
func (c *Client) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	damaged := c.damaged.Load()
	req = proto.CloneOf(req)
	req.KnownDamaged = damaged.GetHash()
	req.Known, req.KnownHash = c.names.known()
	begin, err := c.askToBegin(ctx, req)
	if err != nil {
		return nil, err
	}
	if begin.Confirms {
		return begin, nil
	}
	if outdated := release.CheckCluster(begin.Format); outdated != nil {
		return nil, fmt.Errorf("%w: %w", rpc.Unavailable("this gateway is stopping"), outdated)
	}
	c.names.advance(req.Known, begin)
	set := begin.View.GetDamaged()
	switch {
	case len(set.GetHash()) == 0: // A short set comes whole every time.
	case len(set.Repos) == 0: // It is the one that this client has.
		begin.View.Damaged = damaged
	default:
		c.damaged.Store(set)
	}
	c.leaveLeader(ctx, begin.FromLeader)
	return begin, nil
}

// Describe names those of these repositories that a search's caller may read, in
// no order. It calls a catalog only for those that it doesn't remember. The caller must not change them.
func (c *Client) Describe(ctx context.Context, begin *wire.BeginResponse, ids []uint32) ([]*wire.RepoName, error) {
	view := begin.View
	mayRead, err := accessCheck(view)
	if err != nil {
		return nil, rpc.Unavailable("the catalog's answer is malformed: %v", err)
	}
	found, rest := c.names.recall(begin, mayRead, ids)
	if len(rest) == 0 {
		return found, nil
	}
	resp, err := readForSearch(ctx, c, &c.beginReplica, SearchHedge, wire.CatalogClient.Describe, &wire.DescribeRequest{
		ContentEpoch: view.ContentEpoch, AccessEpoch: view.AccessEpoch, AccessHash: view.AccessHash,
		Admin: view.Reader.GetAdmin(), User: begin.User, Repos: rest, FirstPageEpoch: view.FirstPageEpoch,
	})
	if err != nil {
		return nil, err
	}
	c.names.remember(resp)
	return append(found, resp.Repos...), nil
}

// accessCheck returns a view's test of a repository that hasn't changed since the content epoch.
func accessCheck(view *wire.View) (func(*wire.RepoName) bool, error) {
	callers := []*wire.Caller{view.Reader}
	if view.Ranker != nil {
		callers = append(callers, view.Ranker)
	}
	if view.FirstPageReader != nil {
		callers = append(callers, view.FirstPageReader)
	}
	var readers []access.Reader
	for _, caller := range callers {
		lists, err := wire.DecodeBitmap(caller.GetLists())
		if err != nil {
			return nil, err
		}
		readers = append(readers, access.Reader{Admin: caller.GetAdmin(), Lists: lists})
	}
	return func(repo *wire.RepoName) bool {
		refuses := func(reader access.Reader) bool { return !reader.CanRead(access.Word(repo.Word)) }
		return !view.Withholds(repo.Id) && !slices.ContainsFunc(readers, refuses)
	}, nil
}
