package node

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// An epoch alone doesn't say which history it is of, so a process proves that its history is the log's.
//
// A catalog names the history, and gives the hash of its newest entry. The access table and each
// replica must then join that history's chain of hashes. From there on the process takes only updates,
// assignments and requests that name the same history, and names it in its reports and commands.
//
// A log that is rolled back with no recovery keeps its name. So a request also has the hash of the entry that
// it is about, and a command that of the table's last. Each is refused by a chain that lacks that entry.
// A process that finds such a rollback has the cluster stop: see seen.

const (
	// doubtAfter is how long the log may stand still before a catalog is asked whether it is still this
	// process's. It outlasts a change of leader.
	doubtAfter = 2 * time.Second
	// doubtTimeout keeps a thousand processes from queueing at catalogs that are down.
	doubtTimeout = time.Second
)

var (
	errUnfitTable   = errors.New("the log doesn't lead on from the access table")
	errOtherHistory = errors.New("the log is of another history now")
	errAtHead       = errors.New("the table has reached the log's head")
)

// prove brings a table to the log's head, which shows that it is of the log's history.
func (n *Node) prove(ctx context.Context, cache *access.Cache) (*feed, error) {
	epoch, hash := cache.Table().Position()
	log, err := n.Catalog.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{WithHashes: true})
	if err != nil {
		return nil, err
	}
	if cannotLeadTo(log, epoch, hash) || epoch < log.LogFloor || log.Head >= epoch+wire.GenerationGap {
		return nil, errUnfitTable
	}
	f := newFeed(n, cache, log.History)
	f.provedAt = &wire.Update{History: log.History, Epoch: log.Head, Hash: log.HeadHash, Writer: log.HeadWriter}
	if epoch == log.Head {
		f.table.LearnHashes(log.Hashes)
		return f, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(f.watchHistory(ctx)) }()
	err = n.follow(ctx, f.history, &wire.FollowRequest{After: epoch}, func(u update) error {
		if u.Epoch == log.Head && u.Hash != log.HeadHash {
			return errUnfitTable
		}
		if err := extendTable(cache, u.Update); err != nil {
			return err
		}
		if u.Epoch >= log.Head {
			return errAtHead
		}
		return nil
	})
	switch {
	case errors.Is(err, errAtHead):
		f.table.LearnHashes(log.Hashes)
		return f, nil
	case isExpired(err):
		return nil, errUnfitTable
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	}
	return nil, err
}

// cannotLeadTo reports whether the log's head shows that an entry, known before it was read, isn't in that log.
func cannotLeadTo(log *wire.GetCheckpointsResponse, epoch, hash uint64) bool {
	return epoch > log.Head || epoch == log.Head && hash != log.HeadHash
}

// extendTable applies an update unless the table is past it. It fails if the two are of different chains.
func extendTable(cache *access.Cache, u *wire.Update) error {
	epoch, hash := cache.Table().Position()
	if u.Epoch > epoch && (u.Previous() != epoch || u.Parent != hash) || contradicts(u, cache.Table()) {
		return errUnfitTable
	}
	cache.Apply(u)
	return nil
}

// contradicts reports whether the table has another entry at an update's epoch. A replica that took
// that update would answer for the table's chain from another.
func contradicts(u *wire.Update, table *access.Table) bool {
	hash, kept := table.Hash(u.Epoch)
	return kept && hash != u.Hash
}

// watchHistory returns once the log is known to have left the table's history. No update says so,
// since none follows an entry that was lost.
func (f *feed) watchHistory(ctx context.Context) error {
	for {
		epoch, hash := f.table.Position()
		if !wait.Sleep(ctx, jitter(doubtAfter)) {
			return ctx.Err()
		}
		if f.table.Epoch() != epoch {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, doubtTimeout)
		log, err := f.askCatalog(attempt, &wire.GetCheckpointsRequest{})
		cancel()
		if errors.Is(err, errOtherHistory) || err == nil && cannotLeadTo(log, epoch, hash) {
			return errOtherHistory
		}
	}
}

// askCatalog fails if the answer is of another history, so that nothing is restored or removed by it.
func (f *feed) askCatalog(ctx context.Context, req *wire.GetCheckpointsRequest) (*wire.GetCheckpointsResponse, error) {
	resp, err := f.Catalog.GetCheckpoints(ctx, req)
	if err == nil && resp.History != f.history {
		return nil, errOtherHistory
	}
	return resp, err
}
