package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// A refill heals a damaged repository whose content is all still on some replica. It is the full push
// that a client would send, made from the stored tree, with every file named by its id. So it is refused as that would be.

const (
	// A repository is tried about every refillEvery at first, and then ever more rarely.
	refillEvery        = 5 * time.Second
	longestRefillPause = 10 * time.Minute
)

var errNothingToRefill = errors.New("a full push is on its way already")

// RefillDamaged tries to heal the repositories that list names, one at a time, until ctx ends.
func (in *Ingester) RefillDamaged(ctx context.Context, list func(context.Context) ([]string, error)) {
	type schedule struct{ first, next time.Time }
	tried := map[string]schedule{}
	for wait.Sleep(ctx, refillEvery/2+rand.N(refillEvery)) {
		listCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
		names, err := list(listCtx)
		cancel()
		if err != nil {
			continue // The status and its alerts tell of a catalog that doesn't answer.
		}
		// One that was healed is remembered for a while, so that it isn't tried in a loop if its refill is lost in turn.
		maps.DeleteFunc(tried, func(_ string, due schedule) bool { return time.Since(due.next) > longestRefillPause })
		for _, name := range names {
			due, known := tried[name]
			if !known {
				due.first = time.Now()
			}
			if time.Now().Before(due.next) {
				continue
			}
			if err := in.Refill(ctx, name); err == nil {
				slog.Info("pushed a damaged repository again, from its tree", "repo", name)
			} else if !known {
				slog.Warn("a damaged repository can't be healed from what is stored", "repo", name, "reason", err)
			}
			due.next = time.Now().Add(min(time.Since(due.first)/2, longestRefillPause))
			tried[name] = due
		}
	}
}

// Refill pushes a damaged repository's acknowledged commit again.
func (in *Ingester) Refill(ctx context.Context, name string) error {
	before, err := in.getRepo(ctx, name)
	if err != nil {
		return err
	}
	last := before.Repo.GetAcknowledged()
	if !before.NeedsFullPush || last == nil {
		return errNothingToRefill
	}
	sender, stored := Sender{refills: true}, in.cfg.Trees.Open(last.Tree)
	files, err := countWhole(ctx, stored, in.newReferences(sender, before.Point()))
	if err != nil {
		return err
	}
	// With the base, it can't land on a later commit.
	header := api.PushHeader{Repo: name, Commit: last.Id, Base: &last.Id, Full: true, Files: files}
	body, into := io.Pipe()
	defer body.Close()
	go func() { into.CloseWithError(writeFullPush(ctx, into, header, stored)) }()
	_, _, err = in.land(ctx, sender, body, "")
	return err
}

// countWhole counts a tree's files. It fails at the first whose content is gone, before anything has been stored in vain.
func countWhole(ctx context.Context, stored tree.Tree, content *references) (files int, err error) {
	for entry, err := range stored.Scan(ctx) {
		if err != nil {
			return 0, err
		}
		files++
		if !entry.Oversized && entry.Blob != blob.Empty {
			content.need(ctx, entry.Blob)
		}
		if err := content.refusal(); err != nil {
			return 0, err
		}
	}
	content.lookUp(ctx)
	return files, content.refusal()
}

func writeFullPush(ctx context.Context, into io.Writer, header api.PushHeader, stored tree.Tree) error {
	out := bufio.NewWriter(into)
	write := func(line any) error { return errors.Join(json.MarshalWrite(out, line), out.WriteByte('\n')) }
	if err := write(header); err != nil {
		return err
	}
	for entry, err := range stored.Scan(ctx) {
		if err != nil {
			return err
		}
		line := api.PushLine{PathBase64: entry.Path, Attributes: entry.Attributes.Unpack()}
		switch {
		case entry.Oversized:
			line.Oversized = true
		case entry.Blob == blob.Empty:
			line.Content = new("")
		default:
			line.Blob = entry.Blob.String()
		}
		if err := write(line); err != nil {
			return err
		}
	}
	return out.Flush()
}

// anyReplica finds a blob wherever it is left. A replica that has it only in a folder that was set aside takes
// it from there, and one that lacks it gets past the refill with a checkpoint of the one that has it.
type anyReplica func(context.Context, wire.Point, []blob.ID) map[blob.ID]*wire.Found

// Lookup implements Blobs.
func (find anyReplica) Lookup(ctx context.Context, at wire.Point, ids []blob.ID, _ bool) (found map[blob.ID]*wire.Found, complete bool) {
	return find(ctx, at, ids), false
}
