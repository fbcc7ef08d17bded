package oneshard

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/summary"
	"github.com/spur-search/spur/internal/wire"
)

// Summaries are those of one replica.
type Summaries struct {
	Public *summary.Builder
	// Private has a summary for each reader list.
	Private                   map[uint32]*summary.Summary
	PublicBytes, PrivateBytes int64
	PublicCPU, PrivateCPU     time.Duration
}

// ThreadCPU returns the CPU time of the caller's thread, which it has locked.
func ThreadCPU() time.Duration { return cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) }

// Summarize reads every live file. The public filters are sized for so many bytes.
func (e *Engine) Summarize(publicBytes int64) (*Summaries, error) {
	snapshot, err := e.shards[0].Snapshot(new(wire.View))
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	all := &Summaries{Public: summary.NewPublic(publicBytes), Private: map[uint32]*summary.Summary{}}
	return all, locations.Guard(func() error {
		const public = 0
		byList := map[uint32]map[blob.ID][]summary.Location{}
		for i, run := range snapshot.Stack {
			for position := range run.Positions() {
				at := run.At(position)
				if !at.LiveUnder(snapshot.Stack[i+1:], e.shards[0].Position().Epoch) {
					continue
				}
				list := at.Word().List()
				if at.Word().IsPublic() {
					list = public
				}
				if byList[list] == nil {
					byList[list] = map[blob.ID][]summary.Location{}
				}
				byList[list][at.Blob()] = append(byList[list][at.Blob()], summary.Location{Path: slices.Clone(at.Path()), Language: at.Language(), Tier: at.Tier()})
			}
		}
		for _, list := range slices.Sorted(maps.Keys(byList)) {
			began := ThreadCPU()
			if list == public {
				all.PublicBytes = addFiles(all.Public, &snapshot, byList[list])
				all.PublicCPU = ThreadCPU() - began
				continue
			}
			builder := summary.NewPrivate()
			all.PrivateBytes += addFiles(builder, &snapshot, byList[list])
			all.Private[list] = builder.Finish()
			all.PrivateCPU += ThreadCPU() - began
		}
		return nil
	})
}

func addFiles(builder *summary.Builder, snapshot *scan.Snapshot, files map[blob.ID][]summary.Location) (bytes int64) {
	var file summary.File
	var definitions []segment.Definition
	for _, id := range slices.SortedFunc(maps.Keys(files), func(a, b blob.ID) int { return slices.Compare(a[:], b[:]) }) {
		file.ID, file.Locations = id, files[id]
		file.Text, file.Definitions = file.Text[:0], file.Definitions[:0]
		for _, content := range snapshot.Contents {
			for doc := range content.Copies(file.ID) {
				definitions = definitions[:0]
				file.Text = content.AppendDefiningText(file.Text[:0], doc, &definitions)
				file.Definitions = append(file.Definitions, definitions...)
			}
		}
		builder.Add(file)
		bytes += int64(len(file.Text))
	}
	return bytes
}

// ListsOf returns the reader lists of a user.
func (e *Engine) ListsOf(user string) []uint32 {
	if e.lists[user] == nil {
		return nil
	}
	return e.lists[user].ToArray()
}

// BestKey searches for a query's first hit, with no budget. It is nil if there is none.
func (e *Engine) BestKey(ctx context.Context, q Query) ([]byte, error) {
	req, run := e.request(q)
	req.Limit, req.Inline, req.BudgetUs, req.CountOversized = 1, 0, 0, false
	found, err := scan.Search(ctx, e.shards, req, run)
	if err != nil || len(found.Hits) == 0 {
		return nil, err
	}
	return found.Hits[0].Key, nil
}

// FirstRoundCPU returns what a query's first round takes of the caller's thread, with no cut-off.
func (e *Engine) FirstRoundCPU(ctx context.Context, q Query) (time.Duration, error) {
	req, run := e.request(q)
	began := ThreadCPU()
	_, err := scan.Search(ctx, e.shards, req, run)
	return ThreadCPU() - began, err
}
